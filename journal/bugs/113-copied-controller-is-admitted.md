# 113: a copy of a controller's folder was admitted

State: fixed.

Found by independent testing of the guards.

**How it showed.** Two processes with one controller's key took the campus from each other five times a second.

**Cause.** The leader let any new connection of a controller replace the old, so that one whose link had broken could come back at once.

**Fix.** A hello carries a random id of its run. While a link lives, only the same run at the same address may replace it; a dead controller's link falls
silent within seconds. That alone would let the copy win the race to each new leader, so an address other than the ledger's also waits 5 s for the original to return.
The copy is told why, about once a second.

**Rejected.** Dialling the recorded address to see who answers. A controller that listens on all addresses and changes `advertise` would be taken for its own original for ever.

**Cost.** A controller that moves waits 5 s. One that restarts with its old link unnoticed waits for that link's silence. One new field in `SiteHello`.
A copy with the same advertised address can win the race to a new leader; the original is then the one turned away, and they do not alternate.

**Tests.** `test_a_copy_of_a_running_controller_is_turned_away` and the one after it, in `tests/broker_core/test_core_access.py`.
