# 11212: figures that are missed at full size

State: open.

**Found by** independent review of 0.6.0's records.

| Figure | Seen | Record |
|---|---|---|
| Restores take a few seconds | With 20,000 jobs, a median of 15 s and a p99 of 177 s after kills. They queue for the one lab with free slots. | [Where the time goes](../where-the-time-goes.md) |
| Jobs are all back 140 s after a reboot | In simulation over 1% are not, and with twice the jobs over a tenth. | [Old against new](../where-the-time-goes.md#old-against-new-in-simulation) |
| Servers do not stand still | A full collection of garbage has taken 2 s. A leader now makes one only if its machine is short of memory, and a controller also once its memory has doubled, at most every six hours. | [Bounded steps](../bounded-steps.md#collecting-garbage) |
| Campuses are evenly used | In 22 to 30 hours of a simulated week, one is over 15 points from the pool's busy share | [The week's misses](../misses-of-the-week.md) |
| An owner has the CPU back in 0.1 s | Up to 0.37 s on busy cores | [Saving at a reclaim](../saving-at-a-reclaim.md) |

**No test.** Each is a time or a share at full size or under load, which a benchmark or a drill measures.
