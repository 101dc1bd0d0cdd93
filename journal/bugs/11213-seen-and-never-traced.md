# 11213: what was seen, and never traced

State: open.

**Found by** independent review of 0.6.0's records.

| Seen | Record |
|---|---|
| An agent was missing after a second restore, in 3 of 8 runs of 0.5.1 and none of 21 since | [Checking 0.6](../checking-0.6.md) |
| Released jobs waited two minutes "for a free slot" that their host had | [Real full hosts](../real-full-hosts.md) |
| 27 of 50 restores of 2 GB jobs did not end within the drill's time, and were not judged | The same, and [computing jobs](../computing-jobs.md) |
| With 20,000 jobs: a healthy job was interrupted, and the last job ended at 1,880 s against 1,050 | [Where the time goes](../where-the-time-goes.md#the-checkers-verdicts) |
| 694 statuses of a stampede showed too little work at risk. The three that were read were 2.5 s short of 69. | The same |
| Of 3,400 simulated restores under churn, 1, 2 and 7 were stranded, and 9 at classes. After a lab's power cut, only 87% ran within five minutes. | [The week's misses](../misses-of-the-week.md), [pacing](../pacing-by-setbacks.md) |
| No job that ended during a simulated cut of 500 hosts had handed in its results 15 minutes after it | [Trials](../trials.md#left) |
| Seeds 1037, 1038, 1047, 1072, 1171 and 1188 of `drills.chaos --long-jobs` failed on dd2eb69c, which may be the check's fault. On 0.6.0, 110011188 and 110020990 failed a duty, with options that were not recorded. | [Fault simulation](../fault-simulation.md) has the last two |
| Brokers and controllers of 0.5.0 grew by 1.4 and 1.8 MiB an hour, and a leader reached 1.6 GB | [Measuring 0.5.0](../measuring-0.5.0.md), [real full hosts](../real-full-hosts.md) |
| One of six emulated pools of full size never finished its first saves, after 70 s of overloaded cores | [Where it breaks next](../where-the-time-goes.md#where-it-breaks-next) |
| A first pause grew 18 times for 10.6 times the size, and brief programs lose 13 to 18% before any restore | [Real programs](../real-programs-benchmark.md), [full speed](../full-speed.md) |

That run of 20,000 jobs also doubted 3 holders' claims and 37 users' charges. A later run raised both doubts again, and there [they were the checks' own](../doubts-at-full-size.md). The earlier record was not read again.
The later run's 28 doubted statuses were sound too, but each came of a cut-off or a reclaim, so they do not explain the stampede's.

**Growth, measured since.** A leader's core kept under 2 bytes a job over 3,000 jobs that ran, saved and were removed. A real broker of 64 MB had 370 with 6,000 connections open, and 124 after each of four such rounds. Neither leaks. Controllers were not measured, nor any run of hours.

**No test.** No cause is known, and each came from a long run.

[Checking the fixes](../checking-the-fixes.md) has three more that were seen once.
