# Tests that failed by chance

**The problem.** About half of the suite's runs on an idle machine failed, each in a different one of 4,900 tests.

**Options.** Repeating a failed test would hide faults of the product, and some of these were such faults. So the live tests ran in a loop for two hours, with twelve workers on ten cores of a busy machine, and each failure was traced.

| Test | Cause | At fault |
|---|---|---|
| A draft that only its peer had | [2930](bugs/2930-neighbour-drops-its-base-at-each-save.md), and a queue on a full link | Both |
| Calls under the freezes of `files` | A `recvmsg` that is held while it runs may be beyond mending, and the job is then ended by design. The test's process 1 took nobody with it, so the test hung. | The test |
| Rot on every holder | The whole copy that repaired one holder passed the other, and replaced its bad page unread | The test |
| A broker's two processes | A third ran for a moment: `stat` | The test |
| Four ranks of Open MPI | See below | The test, mostly |

**Open MPI** said that a rank had not finalized. The first guess, starved CPU, was wrong. Under dumps that took 85% of the time, `MPI_Finalize` took 1.6 and 1.8 s in two of 32 runs, and at most 0.6 s in the others. Each of the two lasted through four dumps, though the job ran between them. That fits a segment that is dropped in a dump, and whose later attempts each meet another; no packets were recorded. Open MPI seems to wait 2 s for that message. The test now tells it not to mind. A real job can fail in the same way, if a pause of a second or more begins within that one exchange.

It then failed once more, with the right output from all three jobs, and its message was not kept. They had started in turn, ten seconds apart, so the second had probably ended before its first dump. Each is now disturbed from its own start.

**Left.** An emulated guest runs at idle priority, so its self-test fails if other work fills every core for a minute.

## Making the rest likelier

About one run in three still failed, and a plain loop found one failure in half an hour. So the tests ran on four cores under a throwaway `sitecustomize`, which reached every node too.

| Change | Tests run | Found |
|---|--:|---|
| Delays of up to 0.4 s around threads' work, sleeps, `fsync` and each line of a test. Rare places were delayed most. | 3,600 | The pacer, the halt and 3031, below |
| Delays of up to 1.6 s, and each sandbox's pids about to wrap | 830 | Only jobs of a second that ended before enough snapshots |
| Periodic looks fifteen times as often | 1,120 | 3030 |
| Quick tests up to 40 times each, shuffled | 24,000 | Nothing |
| Tests of freezes, signals and dumps 14 times each, unchanged | 4,700 | 3004, twice |
| Two hash seeds, comparing the time of every simulated event | 1,060 twice | No difference |

Each cause, with those that the plain loop found:

| Test | Cause | At fault |
|---|---|---|
| The engine's priority | [3000](bugs/3000-engine-lowered-in-a-dump.md) | The product |
| Receiving under freezes and dumps | [3004](bugs/3004-recvmmsg-left-a-message-short.md). It hangs the test just as in the first table, so that sighting may have been this too. | The product |
| A fork server's end | [3002](bugs/3002-leftovers-hang-after-a-restore.md) | The product |
| `check --within`, three times, and a forking shell | Jobs stood still for up to 13 s, each time as a drill of many hosts began or ended on the same machine. Raising `--within` from 24 s to 60 did not prevent the last. | Probably the machine |
| An exit in answer to a shutdown | [3030](bugs/3030-shutdown-during-a-look-counts-as-a-kill.md) | The product |
| Exit 85 empties the sandbox | It asked after a pid 30 s after its end. The suite uses up 32,768 pids in about that time. Processes now go by their start time too. | The test |
| Jobs written for 0.4 | The job used its loop's variable after a save at its last step, and so after no step at all | The test |
| Brokers given up while cut off | `recover` found no halt, and the halt came after it. Either another broker had halted first, or the halt was not yet written; no log was kept. Five tests now wait for both. | The test |
| A small blob passes large ones | A real clock, in a queue of 0.1 s | The test |

Three more were changed without a failure. Brokers took a port of 127.0.0.1 that had been free a moment before. A full collection of pytest's 300,000 objects stopped some test for 0.19 s. And jobs over a limit slept for only 2 or 8 s, though one slow look at the disk puts off the next by fifty times as long.

**A wrong guess** was that many tests assert what they have not waited for. Delays found two. Repeating the tests that disturb a job at random moments, and looking more often, found faults of the product.

**Left.** Some tests need a job to get on within seconds: those of time limits, of `check --within`, and of calls under constant snapshots. Five such failed under the longer delays, and one on starved cores, where the longest test also ran out of time. Jobs have the idle class on the disk too, which `mq-deadline` may keep waiting for 10 s.

## Four in 0.6.0

| Test | Cause | Done |
|---|---|---|
| `ps` through a relay | It met a snapshot, and listed the engine among the job's processes. | `ps` shows only what is below the reaper. |
| A displaced job that shares memory | A wrong guess, by reading: one slow measure of a job ended its lending for good. It failed again, on a quiet machine. A job that is saved before it has first been looked at had no peak of memory on record, so no host would share with it: 25 of 25 that were saved at once. | It takes two slow measures in a row. A first save measures the job, and 25 of 25 have a peak. |
| `backup rotate` | It leaves a fifth of the broker's disk free, and the machine had less. We first took it for a full disk, as the error said only that. | The error names the reserve. The tests set it, and a new one meets it. |
| A job that exits with 85 all the time | One of its runs had no save and no decline, and it did not come again in 66 runs. A save that meets the end of a run is answered at that end, so the test's fixed gap began there, and met the next end too. Of 60 runs, 27 to 49 were saved at gaps up to 50 ms, and 7 at 60 ms, near a run's length. | After such a miss the test waits an eighth of its gap. |
