# 4703: tests fail by chance

State: partly fixed. Found by independent review of 0.5.0. See also [the earlier record](../tests-that-failed-by-chance.md). These were traced at loads of 50 to 130 on 32 cores.

| Test | Cause | Done |
|---|---|---|
| The engine's priority | An agent that is not root gave up if another had the kernel's turn. Only the test tried again. | The agent waits up to 1 s for a turn, before the pause. The test's retry is gone, and a new one refuses three turns. |
| A guest's self-test | It ran at the lowest priority, so an owner's work could also cost a host its KVM. | It runs at the agent's priority, like the proof of snapshots. |
| Jobs over their disk | One stalled look put off the next by fifty times as long. | The quicker of the last two looks sets the gap. It costs one more walk of a directory that has just grown. |
| `check` of later stages | Slow starts used up its 30 restores ([3031](3031-check-may-not-reach-later-stages.md)). | Fixed in the product. A case with slow starts forces it. |
| `check` of exit 85 | [6703](6703-a-stop-at-exit-85-hangs.md) | Fixed in the product |
| `check --within`, and `check` of a declined job | Jobs have the disk's idle class, and the verdict goes by the clock. | Their files are in memory. |
| Flipped bits of a state file | It timed out three times, and takes 1.4 s alone. Probably each rewrite of its file waited for a busy disk. | Its file is in memory. |
| Any that tells a job to finish | `Path.glob` raised when the host removed a folder meanwhile. | `tests/live_folders.py` |

**Left.**

- `check` and time limits go by the clock, so their tests can fail if a job gets no CPU for seconds. So can `test_vm_pool.py`, whose guest gives way to all other work, as it must.
- The live tests of drafts must still kill the runner between a draft and the next save ([6701](6701-no-draft-during-a-slow-save.md)).
- The one failure of `test_four_ranks_in_mid_exchange` whose message was lost has not come again.

`test_scrubbing_repairs_what_nobody_reads[packed]` failed once under a load of 200. By reading, a late copy and the catch-up each stored the blob, and the test spoiled only the second, which needs no repair. The tests that spoil a blob now wait for its copies first.

`test_a_signal_during_the_exit_changes_nothing` failed once under load, with an exit of 139. That was [8100](8100-an-end-judged-before-its-exit-was-heard.md).

`test_an_open_still_waits_for_its_own_fifo[cat d/a-sh -c 'seq 3 >c'-only given another mode]` failed once at 54ed0062, under a load of about 40. The snapshot was declined because the waiter's count of sleeps had changed, which harms no job. One cause gives just that, though nothing shows that it was this run's. The agent opens the FIFO to look for content, and closing it wakes the waiter. A child that another thread is starting has a copy of that descriptor, so the waking can come late. It is now closed after the last look at the counts, and a test in `tests/snapshot/test_fifo_waiters.py` forces the late copy.

**Why `check` depended on the clock.** With three tests on one core, "saves when due" failed, and 18 others passed. `check` spaces its saves by a quarter of the plain run's time. That run had been starved, and the resumed one was not, so it ended before its second save fell due, and the verdict was that it may have started over.
A job with a slow first start got that verdict on idle cores too. A job of files that outruns the gap is now restored again, and saved twice at once. The case "far quicker once it has begun" forces it. What is left is `--within`, which is time on the clock by design.

**No test.** These are faults of tests, which show only by chance.
