# 602: some of the checks' excuses had had no second reader

State: fixed.

**Found by.** A review of the checks.

**Cause.** Each excuse was added to end one false alarm, and nobody asked what else it let through. `drills/history/saved.py` said that it had one.

**Verdicts,** by a reader who wrote none of them.

| Excuse | Verdict | What it let through, and what it is now |
|---|---|---|
| 902d70e: a save is first seen after a holder took the job over | Needed, and too wide | The named holders could be in one lab, which no later status may show. They must now span two labs themselves. |
| 793bab7: a save that only a reader met may have replaced a holder | Needed, and too wide | It never asked when that save was made, so it excused a copy that was gone long before. It no longer holds if a later read lacks the save, if its work was not yet done, or if the next status still names the host. |
| 6b71bd0: a hold for inputs that no host can get | Too wide, and removed | Any refusal by the vault, to any instance that the job ever had, excused a hold. No simulated fault loses inputs, so in a seeded run it could only hide the pool's own mistake. The one test that loses them now tells the oracle. |
| Rule 5: a surplus copy ([422](422-copy-keeps-job-off-its-host.md)) | Needed, and too wide | The controller's order was enough, for ever. Now two labs besides the runner must really have the copy as the order goes out, and a job that suits the host must wait or have to move, or the runner must need the disk itself. An order ends when it is obeyed, or the host is named again. |
| `drills.upgrade --hosts-first`: a job may wait in place of saving | Right for 0.3.0 ([312](312-new-host-under-old-controller.md)), too wide for f0639de | Those controllers can save, so every job must now save after every step, and upgrading the servers may interrupt none. |

The docstring lists the rest. They allow for what the record cannot show, and stand.

**What is still excused.** If a save wrongly counted its runner, and was first seen only after a holder of the save before had fetched it and taken over, the record cannot tell. The simulation's
oracle sees every commit. That oracle asks whether a job waits, but not whether disk is all that it lacks. From 0.3.0, a job that is seen waiting is not looked at again until the next step.

**Wrong turns.** The first narrowing of rule 5 took a lost runner, which the record still names, for a live one, and raised a false alarm on seed 880222 of `--crowd`. It also let any job that had
lately saved count as waiting.

**Runs.** Thirteen records of real drills pass as before. None of them needs either excuse of P1, so only forged records exercise those.
Seeds 880000 to 880299 pass with `--crowd`, where 28 met a surplus copy, and 881000 to 881299 with `--streams --upkeep`, where none did.
At 7aa8918, 300 more with `--streams --upkeep` and 200 with `--crowd --streams` pass, but one of 300 with `--crowd` (883000 to 883299) fails. In seed 883088 a job whose holder is full needs a whole copy of 96 MiB over a lab's
link that smaller saves keep at its budget, and is not saved within the 130 s of `duties.py`. It gets its band's tenth and `status` names the link, as the manual says, so the demand may be too high. No excuse was added. The seed takes
another course, and passes, without the earmark of [883](883-restore-starves-for-its-copys-disk.md).

The upgrade drill passes hosts first from both releases. From f0639de no job waited.

**Test.** `tests/history/test_doctored_records.py` and `tests/chaos/test_checks_can_fail.py` have a case for each of the first four that the wider excuse passed.
