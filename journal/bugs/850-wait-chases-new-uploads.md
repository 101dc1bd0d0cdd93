# 850: `brokers --wait` never returned while uploads kept a link busy

State: fixed, unless uploads outrun the link.

**Found by** `drills.procedures cold-start`, with an upload a second on 16 Mbit uplinks. It gave up after 240 s.

**Cause.** The manual promises a wait for the files that were acknowledged before the command. But each poll asked about the files of that moment, and on a busy link some copy was always more than a second from arriving. One copy that timed out also made a broker lag for all moments alike, which could starve `revoke` in the same way.

**Fix.** The command says how long it has waited (`GET /v1/broker?age=N`), so a broker keeps no state for it and no clocks are compared. A vault notes when the oldest write that a peer lacks began. `revoke` uses the same question, as of the moment at which the leaver stopped counting.

**What still counts, however new.** A write that was acknowledged from one disk, and a borrowed part. The command also begins again whenever a broker is silent, not ready, new or gone, since one of a later file's two disks may have gone.

**A design that was dropped.** Ignoring later writes only in pools of three would have left the move of a lone broker starving, and a third broker that has joined has no vote at first.

**Limits.** With uploads at three times the link's rate the wait took 200 s, because older files share the link with newer ones. Brokers from before 0.4.0 ignore `age`, so an upgrade from them needs a lull in uploads.

**Still open.** A round of catching up that fails on any file makes the peer lag as of every moment, and under such a load each round does. An expected failure in `tests/vault/test_vault_levels.py` shows that much.
Finishing older debts before taking up newer ones was weighed: one namespace that can never be sent would then hold up all later ones. It needs a date on each debt, and a mistake there would let a last copy be wiped.

**Cost.** None measured.

**Tests.** `test_a_later_write_counts_only_if_one_disk_has_it` in `tests/vault/test_vault_levels.py`, and `tests/cli/test_waiting_for_brokers.py`.
