# 11209: a move repeats the work that was done while its save was sent

State: fixed. It cost time, and no answer.

**Found by** independent review of 0.6.0's records. [With 20,000 jobs](../where-the-time-goes.md#work-that-was-repeated), 555 moves repeated a median of 30 s, and 190 at worst. A scripted drain over links of 1 MiB/s repeats 72 s.

**Cause.** The job ran on while its whole copy queued, and then resumed from that copy.

**Fix.** [The whole copy goes ahead](../waiting-is-free.md), and the job leaves from a later save. In the benchmark of a busy controller, about 200 moves repeated 1.3 s each, and 4 at worst. Before, they repeated 58 s each, and 142 at worst. With 20,000 real jobs the median was 8.2 s, before the last changes went to the next host beside the holders. The cost is a second save.

A capture that was dated a few milliseconds before its order also caused a needless save, which doubled that drain's time.

## The last changes

That drain's job rewrites all its 32 MiB between saves, so its last changes take as long as a whole copy. It still repeated 73 s, and at full size a queue made that 213 s.

**Fix.** If the last changes would take over 5 s, or a second save has got old too, `Due.stops_for` makes the next capture the instance's last. From there the job is treated as after a reclaim: its next host goes on from that capture on trial, and the save follows.
A quick move is as it was, and repeats at most about 7 s and the making of its candidate.

**This spares no time.** In that drain the job had done 448 steps after 330 s before, and 447 now. It stands still where it ran in vain, which frees its cores and is not charged.

| Design | Verdict |
|---|---|
| Freeze the job, and thaw it if the move fails | Not built. A long pause counts against a program's timers ([2931](2931-pause-uses-up-a-timeout.md)). |
| Stop it as soon as its next host has a copy | Built, and broke two tests of rule 12. A job was stopped for hosts that could not make a candidate, and was then held. |
| Stop it once that host has made a candidate from the older copy | Kept. |

An order to stop lapses after 20 s, and a capture that fails leaves the job running.

**Cost.** Such a move makes a candidate twice. If the next host goes just then, the job waits for another slot. Its old host is empty only once the trial is saved, which was over 330 s for that drain, against 118.

**Left.** A host of 0.6.0 runs on. So does a job that is too near its lab's closing for another capture, or that gives its slot to a restore and leaves from its replica.

## No saves while the copy crosses

A save would outlive the checkpoint that is on its way, so a job had no protection until that had arrived (seed 42001211). It now makes drafts, as often as it would be saved. The fault simulation's duty still asks for a save within 130 s, so a longer crossing fails it.

**Tests.** `tests/site/test_site_slow_moves.py`, `tests/site/test_site_stale_moves.py` and `tests/site/test_site_sharing.py`.
