# Checking 0.5.1

Everything ran on one machine of 32 cores, too much of it at once: the load was mostly 100 to 400. That left many runs unfinished, and says little about time limits. So 0.5.1 is not yet called released.
After 0867bc94, only the connectors and [8603](bugs/8603-filter-unseen-during-a-redirection.md)'s fix changed.

## The promises

| `promises-*`, on fresh seeds | Ran | Every check held |
|---|--:|--:|
| At cbf78b8f | 46 | 41 |
| At 0867bc94 | 27 | 23 |

No answer was wrong. The seven of 150 hosts or more were not run.

| Failure | Seed | What |
|---|---|---|
| `frozen`, at both | 261940, 67855 | The 5 s were missed ([419](bugs/419-five-seconds-missed.md)): by 1.8 s, and at a load of 320 by 136 s. |
| `large-campus` and `machines`, at the second | 624884, 78735 | Likewise, by 14.5 and 1.1 s |
| `vms`, at the second | 338798 | Two emulated guests had not ended in time, at a load of 390. Not traced. |
| `flips`, at the first | 337324 | [8600](bugs/8600-flipped-bits-end-an-agent.md) |
| `savers`, run only at the first | 867515 | [8602](bugs/8602-a-finished-job-goes-back.md) |
| `rescues`, at the first | 185459 | One lab's link carried 102% of its budget. Not traced. |
| `full`, at the first | 165619 | Four hosts on a tmpfs called themselves unsafe, so it never began. Probably other pools' agents had used up the kernel's 64 programs for one trace event. |

In `last-copy` at the second, two jobs were held because the drill had destroyed all their copies.

## The scripts of known bugs

313 of the 322 that need no guest were right. All ran at 1e2a4690, and 85 again at 0867bc94: those of upgrades and connectors, and all that had not been right. Three of those were set up only at a third try.

| Not right | Why |
|---|---|
| 201, 202, two of 204, 311, two of 2301, 2555 | They are open bugs. |
| 216 | It waits for less than the grace of a leftover process. |

Of the seven with a guest, those of 4208, 4303, 4312, 4514 and 4515 were right at cbf78b8f. That of 4109 was not repeated, and that of [4112](bugs/4112-restore-takes-the-jobs-memory.md) has never passed unchanged.

## The rest

- The demo passed at 141712fc from a clean clone, a wheel and a git URL, as root.
- The compact storm, power-off and stampede under snapshots gave right answers at 1e2a4690, with seeds 79049, 362410 and 753073.
- [The procedures and upgrades](procedures-with-a-backlog.md#on-the-code-of-051) ran only in part.
- The tests took 25 minutes on eight workers, so they now get eleven. A run on busy cores found 8603.
