# 4702: tests and checkers were loosened

State: partly fixed. Found by independent review of 0.5.0. Each entry was read, and where it could be its old form was run, by someone who had not written it.

| Entry | Verdict |
|---|---|
| P1: a copy that made way | **Sound.** Rule 5 lets it go. A status must first show two others in two labs, which then answer for the save. |
| P1: a holder that came by a repair | **Sound by reading.** It needs the save on the disk of the holder that was replaced, while that is still down. Fifteen real records with 28,722 claims pass without either excuse, so this one has still met only forged records. |
| Fault tests pinned to `files` | **Twinned.** 29 live cases marked `both_ways` run under snapshots too, and so does the checkpoint that no host could restore. They found no fault. The twin of the twenty evictions has no killer like earlyoom, and that of a salvage lets stdout be one line ahead of its file. `drills.run --snapshots` does the same for drills. |
| Dying relays, slow hosts | **Put back:** the hour, the power-off and the 50 broken transfers. They pass. |
| A holder that refuses a draft's base | **Put back.** A newer save must follow, once one is due. |
| `test_check`'s 60 s | **Put back** to 24, with its files in memory. |
| MPICH over TCP | **Put back,** but it ends with `MPI_Abort`: [6700](6700-mpich-finds-no-tcp-device.md). |
| `test_measured_use`'s 60 s | **Fixed.** One slow look no longer puts off the next. `test_looks_at_the_disk.py` holds it to 2 s, on a clock of its own. |
| Rot on every holder | **Tightened.** One holder must be named from the first flips. The other's page may be replaced unread, which harms nothing. |
| A lost neighbour's four seeds | **Put back,** for each seed, by the fix of [6701](6701-no-draft-during-a-slow-save.md). |
| Drafts on a full link | **Weaker.** The old live tests were run again with 6701 fixed. The first passed 5 times of 5, and the second once: on fast cores nearly every capture is saved, so no draft follows a draft. On a link of 32 Mbit drafts came every second and were made again, but the second failed 4 times of 4, by reading because 4 s of work is quicker to redo than to send. Both now have a twin on a really full link in `tests/site/test_site_drafts.py`, in the simulation. |
| A brief fill (225) | **Put back** on a tmpfs, by the fix of [6704](6704-brief-fill-of-a-tmpfs.md). |
| Open MPI's rank that did not finalize | **Weaker,** until 2931 is fixed. That bug has a strict expected failure, where this test met it by chance. |
| `recvmsg` under freezes | **Sound.** The guarantees send such a job back. Only the freezer's own kill passes, and the other cases gained a check of their exit status. |
| R's warning | **Sound.** One exact line is dropped, which the guarantees allow. |
| Deleted expected failures | **Back:** 116, 201, 202, 311 and 315, and 204 and 222 of `test_known_gaps.py`. |
| Expected failures turned round | **Back** for 854 and 2555. 1121 follows the rule of 2303, that work thrown away does not count. |
| A later stage (605) | **Back** under `files`, as `LATER_STAGES`. |
| A lab's token (955) | **Cannot be.** A token that knows only addresses at which nothing answers can reach nobody. |
| Eighteen files of 0.4.0's protections | **Partly back,** in `test_unsound_safe_points.py` and `test_emptied_logs.py`. The rest went with their features (4701). 511 still has only a mock. |
| Waiting for a halt before `recover` | **Sound.** The race of a halt that is shown but not written was fixed in 1b44f499, and has its own test. A `recover` that comes before the halt leaves the pool halted, which loses nothing. |
| Two procedures' checks | **Sound.** Output with a gap on record must be whole and right, and a recovery is repeated only while `state` asks for it. |
| Benchmarks | **No tests.** They assert nothing. Their figures hold only for the budgets that they set, and for a reboot that is announced. |
| The simulation | **Put back,** as below. |
| Outside suites, upgrade drills | Not judged here. |

## The simulation

Every duty has its 130 s again, whatever the links carry. A snapshot that outgrows its host is no excuse. No host is added and no restricted job is cancelled until every job that the pool's own hosts could finish has ended.
Two things stay. A holder of 0.4.0 is upgraded after the last job's end, as nothing else can export a snapshot. Rule 5 lets a copy make way for a snapshot, but only once two other labs really have it.
`--ill-timed` brings the faults behind 3053, 4405 and 4406, and `tests/chaos/test_ill_timed_faults.py` takes each fix out. It allows 20 s of loss at an agent's stop, since an agent waits for no save of a younger instance.

Three checks that became weaker in that work are back, each with a test in `tests/chaos/test_checks_are_fair.py`. A run has one capture out of turn, and another only if the imitation itself failed that one.
A job whose snapshots find no room must be moved to an idle, larger host. What queues for a full link must arrive, now within 260 s where it had 520.

## Tests that 0.5.1's fixes changed

A second reading found seven weaker. Five were tightened again. Of the leftovers' cases, four of a bare `sleep` now succeed on purpose (2553), and new ones cover a real filter. `test_restored_leftovers.py` no longer has process 1 adopt its orphans.

Random states had stopped lowering the limit on descriptors, and do so again.

The expected failures of 314, 780 and 5520 were replaced by tests that supply a new fact: a logged join, a child that is seen to end, and the date of a list. The old forms of 314 and 5520 still fail. By reading, 314 remains for a host that joined under 0.5.0, and 780 for a job none of whose children lives through a look.

A last reading found two more that were weaker, and both are strict again. `drills/procedures/reading_back.py` accepted a hold as ended without checking that the job had ended. The oracle allowed one capture's number to be out of turn more than once.

New tests were once written over `test_site_crowds.py`, whose six were lost unnoticed until a second reading. They are back, and pass.

**No test.** It is a fault of tests, and not of the product.
