# 944: one job that could not be saved kept all new jobs off its campus

State: fixed.

**Found by** reading the controller's admission, and then shown in the imitated pool.

**Cause.** A campus of fewer than three labs takes jobs no faster than it can send their first copies. A large job whose copy had nowhere to go counted as owed for as long as it ran.

**Fix.** A job that says `no_second_lab`, or is too large to restore, sends nothing and is not counted.

**Cost.** While the other campuses are away, such a campus goes on taking jobs, and their first copies queue when those return.

**Test.** `test_a_job_that_cannot_be_saved_does_not_keep_new_jobs_off_a_campus_that_saves_afar` in `tests/site/test_site_room.py`.

**A check that was wrong.** `python -m drills.chaos --seeds 941030 --crowd` failed, also at ef89e21: for 130 s a new job could have been started on a free slot.
That campus has two labs and an uplink with a budget of 2 MB/s. It took two jobs in that time, and was sending first copies of 32 and 96 MiB at the whole budget.
"It takes jobs no faster than it can send their first copies" (docs/scheduling.md) describes just that. `Duties._unplaced` excused saves that cross an uplink, but not this wait for them, and so demanded more than is promised.
Independent testing agreed. The check now excuses a new job's wait, but only on a campus of fewer than three labs, while a first copy from there is crossing. It does not ask whether the uplink has budget to spare.

**The simulation's excuse.** A new job's wait is excused while its campus sends first copies. The first form excused any such copy, however idle the uplink, and an independent reading showed that it passed a planted bug like 415, which used 4 of 24 slots. It now needs a campus of fewer than three labs, whose own first copies take 80% of its uplink's budget. That catches the planted bug, and passes 151 seeds with `--crowd`.
