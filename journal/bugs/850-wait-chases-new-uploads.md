# 850: `brokers --wait` never returned while uploads kept a link busy

State: fixed.

**Found by** `drills.procedures cold-start`, with an upload a second on 16 Mbit uplinks. It gave up after 240 s.

**Cause.** The manual promises a wait for the files that were acknowledged before the command. But each poll asked about the files of that moment, and on a busy link some copy was always more than a second from arriving. One copy that timed out also made a broker lag for all moments alike, which could starve `revoke` in the same way.

**Fix.** The command says how long it has waited (`GET /v1/broker?age=N`), so a broker keeps no state for it and no clocks are compared. A vault notes when the oldest write that a peer lacks began. `revoke` uses the same question, as of the moment at which the leaver stopped counting.

**What still counts, however new.** A write that was acknowledged from one disk, and a borrowed part. The command also begins again whenever a broker is silent, not ready, new or gone, since one of a later file's two disks may have gone.

**A design that was dropped.** Ignoring later writes only in pools of three would have left the move of a lone broker starving, and a third broker that has joined has no vote at first.

**When uploads outrun the link.** At three times the link's rate the wait took 200 s, or gave up. A round of catching up that failed on any file made the peer lag as of every moment, and under such a load each round did.
Each owed namespace now has the date of the earliest write that the peer may lack, and the answer is computed from those dates. A debt is struck off as soon as its last blob arrives, and not at the end of its round.

The oldest debt is sent first. That had been rejected, because one that can never be sent would hold up all later ones. So a debt that fails takes the time of its failure as its place in the queue, and keeps its date.
That alone still cost a later write one round, as an existing test showed, so it also goes last in the very next round.

A wrong date would let a last copy be wiped, so whatever is not known counts as infinitely old: all that is owed to a peer that has restarted, and what a full comparison leaves unsent.

**Cost.** None measured.

**Tests.** `test_a_later_write_counts_only_if_one_disk_has_it` and the last two in `tests/vault/test_vault_levels.py`, and `tests/cli/test_waiting_for_brokers.py`.
