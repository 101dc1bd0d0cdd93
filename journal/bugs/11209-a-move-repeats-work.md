# 11209: a move repeats the work that was done while its save was sent

State: open only for the way of its last changes. It costs time, and no answer.

**Found by** independent review of 0.6.0's records. [With 20,000 jobs](../where-the-time-goes.md#work-that-was-repeated), 555 moves repeated a median of 30 s, and 190 at worst. A scripted drain over links of 1 MiB/s repeats 72 s.

**Cause.** The job ran on while its whole copy queued, and then resumed from that copy.

**Fix.** [The whole copy goes ahead](../waiting-is-free.md), and the job leaves from a later save. In the benchmark of a busy controller, about 200 moves repeated 1.3 s each, and 4 at worst. Before, they repeated 58 s each, and 142 at worst. With 20,000 real jobs the median was 8.2 s, before the last changes went to the next host beside the holders. The cost is a second save.

A capture that was dated a few milliseconds before its order also caused a needless save, which doubled that drain's time.

**What is left.** That drain's job rewrites all its 32 MiB between saves, so its last changes take as long as a whole copy. Stopping it at its last capture would lose the same time, and was not built.

**Tests.** In `tests/site/test_site_stale_moves.py` and `tests/site/test_site_sharing.py`, and an expected failure in `tests/site/test_site_known_limits.py`.
