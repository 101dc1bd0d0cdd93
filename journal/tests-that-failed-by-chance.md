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
