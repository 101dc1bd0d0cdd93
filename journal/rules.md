# What each scheduling rule gains

`python -m experiments.ablations` switches off one rule at a time, on the case that it is for. These are simulated, on seeds 1 to 3, at 58f4399. A pair is the median and p99 of running again.
Seed 2 is missing from some rows, because [a loop](power-offs.md#a-loop) ended one machine's runs. Lost time is of the hours round the event, and one seed's varies by a tenth of itself.
That commit sometimes passed over a free holder, which made both columns of the power-offs worse.

| Rule | Case | Measure | With | Without |
|---|---|---|---|---|
| Replicas | A campus goes off | Running within 5 minutes, of about 500 | 35, 53, 41 | 0, 0, 0 |
| Replicas, and so exchange | *Full*, 16:30 to 19:00 | Lost time | 2.97, 3.43, 3.49% | 3.30, 3.75, 3.78% |
| Exchange alone | The same | | 2.97, 3.49% | 3.27, 3.74% |
| Leaving a lab before it closes | 17:15 to 18:15 | Lost time | 0.50, 0.63% | 1.03, 1.39% |
| Free slots in each lab | Three labs | Running again | 25; 196, 10; 296 s | 86; 523, 116; 865 s |
| A holder with a free slot | The same | Its median | 25, 19, 10 s | 33, 33, 35 s |
| No free holder in a strained lab | The same | Its median | 25, 10 s | 32, 34 s |
| Avoiding a lab that has just lost a host | The same | Lost time | 3.89, 3.62, 3.33% | 4.61, 3.87, 3.65% |
| Spares (later, seed 2, three campuses) | The same | Two labs again, p95 | 180, 273, 241 s | 307, 491, 371 s |
| Noise in the choice of a lab | Three labs; *Thin* | Lost time | 3.89, 3.62, 3.33%; 1.27, 1.99% | 5.55, 3.73, 3.43%; 1.25, 2.40% |
| Waiting on trial for a silent runner | Class changes | Lost time | 0.64, 0.73% | 0.68, 0.85% |
| Sparing worn disks | Three labs; *Thin* | Lost time | 3.89, 3.33%; 1.27, 1.84, 1.99% | 4.60, 4.23%; 1.66, 2.19, 1.72% |
| Two minutes of queue for an uplink, not 10 s | *Full* | Lost time | 2.97, 3.49% | 3.19, 3.39% |
| Short jobs first | *Full* | Lost time | 2.97, 3.43, 3.49% | 2.95, 3.33, 3.45% |
| Moving off a thin uplink | That campus under a backlog | Lost time | 10.9, 4.9, 9.3% | The same |

The first nine rows show a gain, and the next three a small one that is near the noise. The last three show none:

- **The queue for an uplink** is a limit that must have some value.
- **Short jobs first** is for the worst 1%, which these hours are too few to show. [An earlier run](controller.md#what-each-rule-gains) had 33% against 55%.
- **Moving off a thin uplink** never acted under a backlog. With a tenth of the slots free it lost 2.31% against 2.29, and when a backlog ended it moved three jobs in five hours. It is deleted.

**Also deleted** for gaining nothing: staging, copies ahead of a closing, the place in the queue of a job that waits on two campuses, a replica's expected life, the margin for its first copy,
and the thin campus's limit on intervals. Seven figures went with them, and three came with new rules.

**`Tuning` still has over 100 figures, against an aim of 25.** About 15 are the weights of placement that were tried here, and about 25 are pacing's costs. Most of the rest are
timeouts and backoffs of the detector, the health record and the link scheduler. Those are for faults that the simulator does not have, so it cannot say which to drop.
