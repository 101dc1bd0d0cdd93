# A controller's memory

**Problem.** In a soak of 400 agents (a642882), each controller grew by 0.1 MiB a minute, from 46 MiB to 53 in 65 minutes, with no sign of an end.

**Outcome.** We found no leak. The heap was filling with holes, and servers now call `malloc_trim` after each periodic collection.

| Where we looked | Found |
|---|---|
| Every container of the campus cores, over a simulated hour of 324 churning hosts | All level, or bounded by the number of hosts, except the list of who has which inputs, which stops at 1,000 bundles |
| The same, after 63 seeds of the fault simulation | No job, holding or transfer left |
| `tracemalloc` in a real controller | A few kilobytes a minute, and slowing |
| `mallinfo2` in that controller | Bytes in use level at 14.8 MB, while the heap grew by 0.2 MB a minute |

We first suspected the cores, and then a buffer for each connection, but the new pages were all at the top of the heap. The likely cause,
which we did not prove, is that uvloop takes 256 KiB for each TLS read and shrinks it to the message, so that no hole is large enough for the next.

With 30 real hosts and 12 short jobs at a time, a controller's resident heap grew by 0.25 MiB a minute before, over 3 minutes.
With the trim it grew by 0.07 MiB a minute in the first 3, and by 0.02 in the next 13. The heap's address range still grows by
0.2 MB a minute, but those pages are not resident.

The two-hour soak of 4dd07d3 bore that out: 46.0 MiB at minute 10, 47.0 at minute 80, and 46.9 at the end. Agents looked like a second leak,
at 0.03 MiB a minute for 80 minutes, and we said so too early: their mean then stayed between 42.2 and 42.5. The broker's heap was 107 MiB, against 48 in the
soak before. Between them, idle connections came to be kept for ten minutes, and it held about 600 files open; that cause was not proved.
