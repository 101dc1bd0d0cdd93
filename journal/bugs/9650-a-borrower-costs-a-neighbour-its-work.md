# 9650: a job that borrows memory can cost a neighbour its unsaved work

State: partly fixed. It costs time, and no answer or retry.

**Found by** running `JobCgroup` under Linux 6.1 in an emulated machine that lent 600 MB, to jobs with limits of 500 and 50 MB.

| The small job takes | Then the large one takes | The kernel kills |
|---|---|---|
| 600 MB, while the large one has 400 | | The small one, at its own limit |
| 380 MB | 450 MB | The small one, as lost |
| 330 MB | 490 MB | **The large one, as lost** |

**Cause.** So that a job can be saved at its limit, it may [borrow](../steering.md#growth) the lent memory that the others are not using. If they want it before the borrower has been saved, the limit of all jobs is met, and the kernel kills the largest.

**Fix.** All jobs together now have a `memory.high`, halfway from what is lent to their hard limit. The kernel slows them there, which leaves the time to save the borrower and end it.

[The third case again](../../experiments/borrowed-memory/init), under Linux 6.1 in emulation, one run each. The borrower was killed by hand.

| The large job takes its 490 MB | The borrower goes after | Before | Now |
|---|---|---|---|
| Page by page | 10 s | Killed | Lives, and all jobs peak at 723 MB of 762 |
| Page by page | 40 s | Killed | Lives, at 755 |
| In one call, with `MAP_POPULATE` | Either | Killed | Killed |

**Cost.** The borrower's snapshot is slowed too: 8 MB more took it 7 s in one run, and over 5 s in the other. A whole agent was not run there.

**What is left.** That kernel slows a process only as it leaves a system call, so one large call still reaches the hard limit, and so would a borrower that stayed for about a minute. The expected failure in `tests/runtime/test_cgroups.py` stands for that.

| Option | Verdict |
|---|---|
| Have the kernel choose the borrower | It chooses by size and `oom_score_adj`. Every job already has the highest score, so that it goes before the owner's programs. |
| Lend only unreserved memory | It would end this, but on a full host every job that passed its limit would lose its own unsaved work. |
| Raise the hard limit by what may be borrowed | It would end this, and let jobs take up to twice what the owner lends. |
