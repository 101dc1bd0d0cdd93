# 9650: a job that borrows memory can cost a neighbour its unsaved work

State: open. It costs time, and no answer or retry.

**Found by** running `JobCgroup` under Linux 6.1 in an emulated machine that lent 600 MB, to jobs with limits of 500 and 50 MB.

| The small job takes | Then the large one takes | The kernel kills |
|---|---|---|
| 600 MB, while the large one has 400 | | The small one, at its own limit |
| 380 MB | 450 MB | The small one, as lost |
| 330 MB | 490 MB | **The large one, as lost** |

**Cause.** So that a job can be saved at its limit, it may [borrow](../steering.md#growth) the lent memory that the others are not using. If they want it before the borrower has been saved, the limit of all jobs is met, and the kernel kills the largest.

**Why it stays.** The kernel chooses by size and `oom_score_adj`, and every job already has the highest score, so that it goes before the owner's programs. Lending only unreserved memory would end this, but on a full host every job that passed its limit would lose its own unsaved work.
