# The history checker

## The problem

The simulation drives the cores, and shares their types and their authors' beliefs. It says nothing of the shells, etcd or a
real disk. The drill's own verdict covers each job's final answer, but not what was shown on the way, nor whether a "saved"
checkpoint was on any disk. So the checker was written from the promises and the manual, without reading `src/`.

## Choices

- **A witness, besides the runner's record.** The runner's client stays with a broker that works, gives up after 2 s, and writes a
  status only when it changes. It would never hear a stale answer from a leader that wakes from a pause. The witness picks a
  broker at random for each request, waits 45 s, and writes every answer with both of its times.
- **No search for a linearisation.** Checkpoint, epoch and length only grow, so it is enough that no read is lower than one
  which ended before it began. That is a sort.
- **A second reader of the store.** The format page first had too little to write one from, and gained "A record, byte by byte".
- **Disks are judged afterwards.** A survey races with the next save. A copy must be there if statuses on both sides of the
  survey name that holder for that checkpoint. If the ledger moved on, that copy or a later one must be. 98% of the copies read
  on one machine were matched to a claim this way.
- **The slowest job, not the first.** The first save after a leader's loss came within 3.6 s in every `servers` run. Both misses
  below were a single job or two, which only the slowest shows.
- **The witness's jobs need a host.** The first idea was a label that no host has, so that they would only queue. The pool
  rightly refuses those, so the scenarios have one 64 MB host for them.

## Every run

On a shared 32-core VM, with a load average of 30 to 150. P1 to P4 held in all. "Save" is the slowest job's, after any server's fault.

| Scenario | Seed | Product | Faults | Jobs | Restores | Claims | Save, s | Progress |
|---|--:|---|--:|--:|--:|--:|--:|---|
| servers | 1 | db94908 | 10 | 55 | 0 | 3,012 | 5.04 | **Missed**, finding 1 |
| servers | 1 | cf57df2 | 10 | 51 | 0 | 3,348 | 4.0 | Held |
| servers | 1 | 8e13335 | 10 | 54 | 0 | 3,543 | 6.4 | **Missed**, finding 2 |
| servers | 1 | 450e7af | 10 | 59 | 0 | 3,599 | 3.5 | Held |
| blackout | 1 | db94908 | 2 | 31 | 0 | 1,444 | 6.3 | Held |
| blackout | 1 | cf57df2 | 2 | 27 | 0 | 1,148 | 5.1 | Held |
| blackout | 1 | 8e13335 | 2 | 27 | 0 | 1,141 | 6.6 | Held |
| hosts | 1 | db94908 | 64 | 38 | 57 | 2,430 | | Held |
| hosts | 2 | 5f81585 | 64 | 42 | 51 | 2,550 | | Held |
| cut-off | 1 | db94908 | 3 | 45 | 2 | 2,443 | 8.6 | Held, finding 4 |
| cut-off | 2 | 5f81585 | 3 | 43 | 0 | 2,359 | 8.2 | Held |
| one-broker | 1 | db94908 | 17 | 38 | 0 | 1,995 | 4.6 | Held |
| one-broker | 2 | 5f81585 | 17 | 38 | 0 | 1,910 | 1.5 | Held |
| mayhem | 1 | db94908 | 70 | 43 | 31 | 2,144 | 18.7 | Held |
| mayhem | 2 | cf57df2 | 70 | 38 | 27 | 1,925 | 27.7 | Held |
| mayhem | 3 | 5f81585 | 70 | 45 | 34 | 2,369 | 27.1 | Held |
| last-copy | 1 | cf57df2 | 6 | 5 | 1 | 645 | | Held; one job rightly held |
| last-copy | 2 | 5f81585 | 6 | 5 | 1 | 673 | | Held; one job rightly held |

The 5 s is judged only where one server fails, with no other fault in force. On eight separate machines, at 3f79cb0:

| Run | Cuts | Result |
|---|--:|---|
| Power loss | 19 | Every check held. 48 jobs, 85 restores, 279 claims tested on disks as the cuts left them. |
| The same with the hosts' `fsync`, `fdatasync` and `syncfs` made empty by a preloaded library | 2 | P1 broken, as it should be: 44 of 44 claimed copies were missing. Ten jobs were held, saying that every copy was gone. |

That run was to be repeated at c5a8af1, with 64 MB files changed in place, but no machines could be had. So the capture and the
ledger have changed since a real power cut last tested them.

Three rehearsals of `attach` on a local pool failed before one passed: it paged a listing that has no pages; a copy of numpy
lacked a file, which killed each host at its first job; and the commit that it ran could not be imported.

### The second round

A second tester repeated every scenario with fresh seeds, three at a time, with a load average of about 20 to 30. `silent` is new, because
no scenario paused a controller with no other fault in force. After each fix, the seed that had failed was run again.

| Scenario | Seed | Product | Faults | Jobs | Restores | Claims | Save, s | Result |
|---|--:|---|--:|--:|--:|--:|--:|---|
| servers | 101 | c5a8af1 | 10 | 59 | 0 | 3,675 | 4.2 | Held |
| blackout | 102 | c5a8af1 | 2 | 30 | 0 | 1,410 | 3.3 | Held; no job outlived the pause |
| silent | 103 | c5a8af1 | 11 | 59 | 0 | 3,561 | 6.6 | **Missed**, finding 6 |
| mayhem | 104 | c5a8af1 | 70 | 50 | 35 | 2,557 | 37.3 | Held |
| hosts | 105 | c5a8af1 | 64 | 43 | 64 | 2,720 | | Held |
| cut-off | 106 | c5a8af1 | 3 | 41 | 0 | 2,332 | 7.9 | Held |
| one-broker | 107 | c5a8af1 | 17 | 40 | 0 | 1,387 | 1.8 | Held |
| last-copy | 108 | c5a8af1 | 6 | 5 | 1 | 671 | | Held; one job rightly held |
| blackout | 109 | c5a8af1 | 2 | 32 | 0 | 1,428 | 3.6 | Held |
| servers | 101 | 69d578e | 10 | 59 | 0 | 3,647 | 3.3 | Held; **a P1 check failed**, finding 7 |
| silent | 103 | 69d578e | 11 | 57 | 0 | 3,535 | 3.9 | Held |
| mayhem | 104 | 69d578e | 70 | 44 | 32 | 2,172 | 38.3 | Held |
| silent | 110 | 69d578e | 11 | 61 | 0 | 3,572 | 4.0 | Held |
| silent | 111 | 69d578e | 11 | 59 | 0 | 2,640 | 3.9 | Held |
| cut-off | 112 | 69d578e | 3 | 44 | 0 | 2,226 | 3.6 | Held |
| hosts | 113 | 69d578e | 64 | 42 | 61 | 2,783 | | Held |
| blackout | 114 | 69d578e | 2 | 32 | 0 | 1,371 | 4.3 | Held |
| one-broker | 115 | 69d578e | 17 | 39 | 0 | 2,010 | 1.7 | Held |
| last-copy | 116 | 69d578e | 6 | 5 | 1 | 672 | | Held; one job rightly held |
| servers | 101 | 71002dd | 10 | 59 | 0 | 3,739 | 3.0 | Held |
| mayhem | 104 | 71002dd | 70 | 46 | 36 | 2,261 | 38.9 | Held |
| blackout | 117 | 71002dd | 2 | 30 | 0 | 1,485 | 2.6 | Held; no job outlived the pause |

| The simulation, seeds 20000 to 23999 | Pool hours | Failed |
|---|--:|---|
| c5a8af1 | 189 | None |
| 69d578e | 187 | **Seed 22434**, finding 8 |
| 71002dd | 187 | None |

The stall check leaves out a job that ends before its next save. In `servers` 101 and `silent` 103 at c5a8af1 there were eight such
cases, and each job had ended within 3.9 s of the fault.

### The third round

A third tester read the manual of 0.2.0, and added five scenarios and six checks. One run at a time, on a machine that simulations kept
full. P1 to P4 held in all.

| Scenario | Seed | Product | Load | Faults | Jobs | Restores | Claims | Save, s | Result |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| drafts | 201 | 5e81044 | 42 | 64 | 14 | 43 | 80 | | **At risk**, finding 9; and finding 10 |
| mayhem | 202 | 5e81044 | 57 | 70 | 48 | 37 | 2,202 | 45.0 | **At risk**, finding 9 |
| upkeep | 204 | 92dd425 | 66 | 61 | 55 | 44 | 3,070 | 17.1 | **No backup**: the witness ran the command on the wrong machine |
| rescues | 205 | 256ccef | 45 | 39 | 18 | 15 | 544 | 26.9 | Held, with 100 gaps and 2 rescues |
| upkeep | 204 | 256ccef | 38 | 61 | 57 | 45 | 3,167 | 20.6 | **A drained holder**, finding 11 |
| standbys | 206 | 256ccef | 44 | 23 | 4 | 15 | 99 | 7.4 | **No standby seen in time**, finding 12 |
| deposed | 207 | 256ccef | 41 | 7 | 50 | 0 | 2,523 | 4.6 | Held |
| standbys | 206 | eeb062d | 40 | 23 | 4 | 18 | 530 | 7.0 | Held, with 16 restores beside a standby |
| large-campus | 208 | eeb062d | 55 | 3 | 108 | 0 | 6,054 | 3.4 | **At risk**, wrongly: finding 13 |
| servers | 203 | eeb062d | 29 | 10 | 62 | 0 | 3,530 | 3.2 | Held |
| deposed | 207 | e820cf2, as a control | 24 | 7 | 51 | 0 | 2,564 | 13.9 | **At risk**; no stale read, finding 14 |
| last-copy | 209 | eaa4b0d | 27 | 6 | 5 | 1 | 669 | | Held; one job rightly held |
| cut-off | 210 | eaa4b0d | 27 | 3 | 44 | 0 | 2,461 | 8.2 | Held |
| hosts | 211 | eaa4b0d | 44 | 65 | 29 | 44 | 1,447 | | Held, through a stall of the disk like that of finding 13 |

After the last fixes, every scenario ran again, six at a time: seeds from 301 are fresh, and the others had failed before.

| Scenario | Seed | Product | Load | Faults | Jobs | Restores | Claims | Save, s | Result |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| upkeep | 304 | 9634432 | 95 | 60 | 46 | 37 | 2,482 | 17.8 | **No backup**, finding 16 |
| drafts | 201 | 9634432 | 95 | 64 | 13 | 35 | 109 | | **A P1 check failed**, wrongly: finding 17 |
| drafts | 303 | 9634432 | 95 | 64 | 17 | 36 | 117 | | Held |
| large-campus | 301 | 9634432 | 93 | 4 | 115 | 0 | 7,388 | 3.5 | Held |
| large-campus | 208 | 9634432 | 92 | 4 | 120 | 0 | 7,563 | 3.4 | Held |
| rescues | 302 | 9634432 | 88 | 40 | 16 | 18 | 530 | 28.0 | Held |
| mayhem | 305 | 9634432 | 65 | 70 | 49 | 34 | 2,514 | 20.4 | Held |
| upkeep | 204 | 9634432 | 65 | 60 | 55 | 40 | 2,973 | 20.9 | Held |
| mayhem | 202 | 9634432 | 64 | 70 | 50 | 28 | 2,402 | 28.8 | Held |
| standbys | 306 | 9634432 | 60 | 23 | 4 | 19 | 536 | 27.6 | Held |
| standbys | 206 | 9634432 | 58 | 23 | 4 | 18 | 540 | 10.4 | Held |
| hosts | 307 | 9634432 | 54 | 64 | 39 | 60 | 2,533 | | Held |
| deposed | 310 | 9634432 | 45 | 7 | 45 | 0 | 2,574 | 13.5 | Held |
| cut-off | 311 | 9634432 | 44 | 3 | 44 | 0 | 2,288 | 8.5 | Held |
| silent | 309 | 9634432 | 43 | 11 | 59 | 0 | 3,475 | 3.7 | Held |
| servers | 308 | 9634432 | 43 | 10 | 62 | 0 | 3,582 | 3.2 | Held |
| servers | 1 | 9634432 | 40 | 10 | 59 | 0 | 3,635 | 3.3 | Held |
| power | 315 | 9634432 | 41 | 0 | 86 | 0 | 5,658 | | Held; on one machine, so with no cut |
| blackout | 312 | 9634432 | 38 | 2 | 32 | 0 | 1,467 | 3.5 | Held |
| silent | 103 | 9634432 | 38 | 11 | 59 | 0 | 3,650 | 3.6 | Held |
| deposed | 207 | 9634432 | 37 | 7 | 51 | 0 | 2,668 | 13.6 | Held |
| servers | 101 | 9634432 | 37 | 10 | 59 | 0 | 3,623 | 3.0 | Held |
| one-broker | 313 | 9634432 | 37 | 17 | 35 | 0 | 1,991 | 1.6 | Held |
| last-copy | 314 | 9634432 | 27 | 6 | 5 | 1 | 674 | | Held; one job rightly held |
| upkeep | 304 | f49053f | 19 | 63 | 54 | 41 | 2,977 | 19.9 | Held |
| servers | 316 | f49053f | 19 | 10 | 60 | 0 | 3,681 | 3.3 | Held |

At 9634432 the simulation passed seeds 810000 to 812999, and 22434. `drills.upgrade --old e820cf2` passed beside the first six runs, with 47 jobs.
After each stop, every long job had saved again in 4.0 to 5.8 s.

### After the last fix of 0.2.0

At 9ad1b80, which changed how brokers read committed output, `servers` 901, `mayhem` 902 and `upkeep` 903 ran once each, side by side
and beside the test suite, at loads of 6 to 62 on 32 cores, with uncapped links. Every check held over 141 faults, 168 finished jobs,
82 restores, 9,793 reads of output and 9,200 holders' claims; after a lone fault, the slowest submission took 3.0 s and the slowest save 4.4 s.

At 2a4c634, which ends only the channel when a ping cannot be answered, `servers` 911 and `mayhem` 912 ran once each, side by side,
at loads of 1 to 21 on 32 cores, with uncapped links; `upkeep` was not repeated. Every check held over 80 faults, 110 finished jobs,
34 restores, 6,640 reads of output and 6,326 holders' claims; after a lone fault, the slowest submission took 3.0 s (3.1 s by the drill's
own measure) and the slowest save 3.6 s. Neither run aims at the unanswered ping itself.

### The fourth round

0.3.0 moved the vault into a child process and packed its small blobs, and the checker had never looked at a vault. A fourth tester added five
scenarios and six checks, most from the format's page.

- **A second reader of the vault,** as of the store. Reading output through the API cannot tell one copy from three.
- **Faults on the child are the runner's,** not an errand's. The broker is meant to exit, and only the runner can start it again. The exit is
  still recorded, and judged: with an error, at once after a kill, and after 15 s of a pause, give or take 3.
- **Rot hits only a shelf that is the same on all three brokers,** so that a sound copy always exists, and any loss is the product's.
- **"No vault lags" is checked at the moment when it becomes true,** which is when an administrator would act on it. That found finding 22.
- **A control.** `signals` was also run on d301b0f, before every process was traced. 38 of its 45 signalled jobs failed the check.

A second reading of the older fault tests found them weaker since packs: all print a few bytes, so none rotted, lost, scrubbed, collected or synced
a job's blob that has a file of its own. Twelve now run both ways (316dd60). The other changes to 0.2.0's fault tests were as strict as before.

Two to five runs at a time, on a machine that other work kept full. Seeds from 2001 came after the product was frozen.

| Scenario | Seed | Product | Load | Faults | Jobs | Restores | Claims | Save, s | Result |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| mayhem | 1001 | d301b0f | 34 | 70 | 48 | 37 | 2,580 | 19.3 | Held |
| servers | 1002 | d301b0f | 34 | 10 | 59 | 0 | 3,811 | 4.5 | Held |
| one-broker | 1004 | d301b0f | 139 | 17 | 28 | 0 | 1,563 | 3.4 | Held |
| upkeep | 1003 | d301b0f | 135 | 58 | 36 | 41 | 2,312 | 20.7 | Held |
| vaults | 1011 | e4c981b | 137 | 9 | 48 | 0 | 2,993 | 19.9 | **Missed**, finding 19 |
| wipes | 1012 | e4c981b | 137 | 30 | 61 | 15 | 2,425 | 4.6 | **A leak**, finding 20 |
| rot | 1013 | e4c981b | 137 | 33 | 68 | 14 | 2,386 | 7.3 | **Not mended**, finding 21 |
| blackout | 1005 | d301b0f | 136 | 2 | 28 | 0 | 1,245 | 6.1 | Held |
| hosts | 1006 | d301b0f | 113 | 64 | 36 | 61 | 2,403 | | Held |
| signals | 1021 | 8efd6ac | 84 | 12 | 31 | 7 | 1,951 | 3.8 | Held |
| paced | 1022 | 8efd6ac | 82 | 30 | 85 | 6 | 2,732 | 10.1 | Held |
| servers | 1031 | 028c040 | 54 | 10 | 57 | 0 | 3,527 | 3.8 | Held |
| deposed | 1032 | 028c040 | 56 | 7 | 47 | 0 | 2,432 | 13.9 | Held |
| rot | 1013 | d658bb8 | 65 | 33 | 84 | 22 | 2,609 | 6.3 | Held |
| vaults | 1011 | d658bb8 | 64 | 9 | 59 | 0 | 3,349 | 4.1 | **Said to be level**, finding 22 |
| silent | 1033 | 028c040 | 58 | 11 | 57 | 0 | 3,414 | 4.4 | Held |
| wipes | 1012 | d658bb8 | 49 | 30 | 90 | 14 | 3,294 | 1.7 | Held |
| cut-off | 1042 | cb80137 | 59 | 3 | 44 | 0 | 2,135 | 8.2 | Held |
| large-campus | 1041 | cb80137 | 63 | 4 | 123 | 0 | 6,810 | 6.3 | **Missed**, finding 23 |
| standbys | 1043 | cb80137 | 62 | 23 | 4 | 18 | 506 | 1.9 | Held |
| last-copy | 1045 | cb80137 | 46 | 6 | 5 | 1 | 672 | | Held; one job rightly held |
| vaults | 1011 | 48c2dc1 | 48 | 9 | 62 | 0 | 3,815 | 3.9 | Held |
| rescues | 1044 | cb80137 | 46 | 39 | 17 | 16 | 571 | 35.9 | Held |
| signals | 1021 | d301b0f, as a control | 43 | 12 | 31 | 6 | 1,891 | 4.2 | **P2**, as it should |
| mayhem | 1046 | cb80137 | 45 | 70 | 46 | 35 | 2,592 | 21.5 | Held |
| drafts | 1047 | cb80137 | 47 | 64 | 17 | 39 | 110 | | Held |
| hosts | 1048 | cb80137 | 39 | 64 | 43 | 61 | 2,869 | | Held |
| deposed | 1052 | bca4b57 | 39 | 7 | 46 | 0 | 2,650 | 7.6 | Held |
| mayhem | 1053 | bca4b57 | 39 | 70 | 49 | 42 | 2,796 | 21.4 | Held |
| servers | 1051 | bca4b57 | 39 | 10 | 62 | 0 | 3,473 | 3.9 | Held |
| large-campus | 1041 | 4dd07d3, as a control | 46 | 4 | 127 | 0 | 7,592 | 5.1 | **Missed**, finding 23 |
| servers | 2002 | 69d8076 | 145 | 10 | 58 | 0 | 1,946 | 5.7 | **Missed**, findings 24 and 25 |
| vaults | 2001 | 69d8076 | 143 | 9 | 58 | 0 | 2,228 | 6.8 | **Missed**, finding 24 |
| large-campus | 1041 | 69d8076 | 140 | 4 | 118 | 0 | 4,903 | 3.6 | Held |
| wipes | 2003 | 69d8076 | 99 | 30 | 88 | 13 | 2,937 | 2.5 | Held |
| mayhem | 2005 | 8c26920 | 96 | 68 | 43 | 33 | 2,231 | 16.8 | Held |
| rot | 2004 | 8c26920 | 95 | 33 | 78 | 8 | 2,852 | 2.9 | Held |
| paced | 2007 | 8c26920 | 61 | 30 | 93 | 9 | 3,074 | 1.4 | Held |
| silent | 2006 | 8c26920 | 61 | 11 | 53 | 0 | 3,459 | 4.5 | Held |
| upkeep | 2008 | 8c26920 | 57 | 63 | 50 | 39 | 2,941 | 10.7 | Held |
| hosts | 2009 | 8c26920 | 38 | 64 | 44 | 56 | 2,754 | | Held |
| deposed | 2010 | 8c26920 | 38 | 7 | 48 | 0 | 2,774 | 5.2 | Held |
| signals | 2012 | 8c26920 | 75 | 12 | 32 | 5 | 1,889 | 2.0 | Held |
| one-broker | 2013 | 8c26920 | 75 | 17 | 38 | 0 | 1,884 | 3.0 | Held |
| large-campus | 2011 | 8c26920 | 67 | 4 | 122 | 0 | 7,118 | 5.1 | **Missed**, finding 25 |
| blackout | 2015 | 8c26920 | 49 | 2 | 29 | 0 | 1,414 | 3.5 | Held |
| cut-off | 2014 | 8c26920 | 50 | 3 | 42 | 0 | 2,542 | 8.7 | Held |
| standbys | 2017 | 8c26920 | 41 | 23 | 4 | 18 | 541 | 9.6 | Held |
| rescues | 2016 | 8c26920 | 42 | 41 | 17 | 23 | 580 | 31.1 | Held |
| last-copy | 2019 | 8c26920 | 42 | 6 | 5 | 1 | 672 | | Held; one job rightly held |
| drafts | 2018 | 8c26920 | 42 | 64 | 14 | 33 | 105 | | Held; one job rightly held |
| power | 2020 | 8c26920 | 46 | 0 | 86 | 0 | 5,594 | | Held |
| servers | 2002 | ab1f901 | 76 | 10 | 61 | 0 | 3,198 | 3.7 | Held |
| vaults | 2001 | ab1f901 | 77 | 9 | 61 | 0 | 3,699 | 2.5 | Held |
| large-campus | 2011 | ab1f901 | 79 | 4 | 120 | 0 | 7,259 | 3.5 | Held |
| mayhem | 2024 | ab1f901 | 132 | 70 | 38 | 33 | 1,812 | 20.9 | Held |
| mayhem | 3003 | 6843caa | 132 | 70 | 40 | 37 | 1,809 | 40.2 | Held |
| large-campus | 1041 | ab1f901 | 126 | 4 | 118 | 0 | 6,086 | 5.8 | **Missed**, finding 26 |
| servers | 3001 | 6843caa | 130 | 10 | 53 | 0 | 2,838 | 3.4 | Held |
| vaults | 3002 | 6843caa | 129 | 9 | 57 | 0 | 3,058 | 2.7 | Held |
| signals | 3005 | 6843caa | 66 | 13 | 34 | 5 | 1,894 | 1.3 | Held |
| upkeep | 3004 | 6843caa | 66 | 62 | 51 | 39 | 2,832 | 15.6 | Held |

The simulation passed seeds 900000 to 900399, 901000 to 901399, 910000 to 912999 at 69d8076, and 920000 to 921999 at ab1f901; 1,400 of
them with `--upkeep`. Upgrades from 4dd07d3 passed at 028c040, 8c26920 and 6843caa. One from e820cf2 to 8c26920 failed: finding 27.

### The fifth round

A fifth tester compared the design and the manual with [the list below](#every-promise-and-what-covers-it), and took the gaps that a real run could close: saves held up in
flight (`frozen`, `delayed`), holds (`holds`), damaged checkpoints (`decay`), a campus's five minutes (`long-cut`) and links' budgets. This tester read the product's code, but only to diagnose failures.

- **Damage hits one lab for each job.** P1 then leaves a sound copy, so any loss is the product's.
- **Each job is held once.** A release that timed out may still arrive, and would rightly end a second hold.
- **Usage is still not checked.** A failover may lose a minute of it, and in runs of three minutes with four failovers that bounds nothing.
- **Two variants of `frozen` were not kept.** One had lab links of 20 Mbit/s. The other paused the servers back to back, and controllers that had just restarted.

Three to ten runs at a time, beside other work. The product was frozen at 97700cb. It was then fixed four times for what this check found. Every scenario ran at 97700cb, d512c8f
and 12b6cce. The round at 620226c was cut short for the next commit, and at f636911 only the two failed seeds and two fresh ones ran.

| Scenario | Seed | Product | Load | Faults | Jobs | Restores | Claims | Save, s | Result |
|---|--:|---|--:|--:|--:|--:|--:|--:|---|
| frozen | 4001 | e513536 | 57 | 12 | 182 | 10 | 12,503 | 12.8 | **At risk**, as it should; and **a P1 check**, wrongly: findings 31, 32 |
| frozen | 4001 | a6f59f2 | 63 | 12 | 182 | 13 | 12,015 | 12.8 | Held |
| delayed | 4002 | a6f59f2 | 63 | 12 | 188 | 8 | 10,963 | 12.3 | **A P1 check**, wrongly; **a job taken early**: findings 32, 33 |
| frozen, thin | 4003 | a6f59f2 | 63 | 12 | 183 | 12 | 5,002 | 24.0 | **At risk**, finding 31; **missed**, finding 35 |
| frozen, back to back | 4004 | fc556be | 47 | 19 | 148 | 0 | 6,199 | 17.5 | Held |
| frozen | 4005 | fc556be | 48 | 12 | 186 | 14 | 12,831 | 12.7 | Held |
| frozen, thin | 4003 | fc556be | 48 | 12 | 186 | 11 | 5,487 | 18.0 | **Missed**, finding 35 |
| holds | 4011 | 6782c0a | 50 | 51 | 42 | 71 | 2,672 | 9.8 | **Progress**, wrongly: finding 34 |
| decay | 4012 | 6782c0a | 49 | 52 | 45 | 43 | 2,406 | 13.0 | **Progress**, wrongly: finding 34 |
| long-cut | 4013 | 6782c0a | 59 | 1 | 12 | 4 | 6,727 | 1.1 | Held |
| frozen, back to back | 4004 | 661a3f7 | 80 | 19 | 139 | 0 | 5,004 | 18.2 | Held |
| frozen | 4001 | 661a3f7 | 79 | 12 | 175 | 11 | 11,566 | 12.8 | Held |
| delayed | 4002 | 661a3f7 | 78 | 12 | 188 | 6 | 11,308 | 12.3 | Held |
| frozen, thin | 4003 | 661a3f7 | 78 | 12 | 183 | 11 | 4,827 | 19.1 | **Missed**, finding 35 |
| paced | 4021 | 444cfd5 | 40 | 30 | 88 | 11 | 3,305 | 1.4 | Held |
| drafts | 4023 | 444cfd5 | 40 | 64 | 17 | 33 | 101 | | **Over budget**, finding 36 |
| rescues | 4022 | 444cfd5 | 38 | 40 | 20 | 18 | 599 | 49.5 | **Over budget**, finding 36 |
| delayed | 4002 | 5b18753 | 39 | 12 | 193 | 4 | 11,466 | 11.5 | Held |
| standbys | 4032 | 97700cb | 23 | 23 | 4 | 18 | 550 | 4.3 | Held |
| decay | 4033 | 97700cb | 24 | 52 | 47 | 46 | 2,499 | 14.9 | Held |
| mayhem | 4031 | 97700cb | 26 | 70 | 56 | 31 | 2,971 | 16.5 | Held |
| servers | 5004 | 97700cb | 36 | 10 | 58 | 0 | 3,858 | 3.2 | Held |
| drafts | 5003 | 97700cb | 36 | 64 | 16 | 44 | 121 | | Held |
| rescues | 5002 | 97700cb | 37 | 40 | 15 | 16 | 494 | 25.7 | Held |
| frozen | 5005 | 97700cb | 37 | 12 | 183 | 16 | 12,766 | 12.9 | Held |
| long-cut | 5001 | 97700cb | 38 | 1 | 12 | 4 | 6,731 | 1.2 | Held |
| mayhem | 5006 | 97700cb | 45 | 70 | 47 | 32 | 2,688 | 22.8 | Held |
| vaults | 5007 | 97700cb | 46 | 9 | 62 | 0 | 3,986 | 2.3 | Held |
| silent | 5008 | 97700cb | 47 | 11 | 53 | 0 | 3,422 | 3.7 | Held |
| upkeep | 5010 | 97700cb | 61 | 61 | 50 | 46 | 2,931 | 24.8 | Held |
| delayed | 5009 | 97700cb | 56 | 12 | 184 | 0 | 10,910 | 12.7 | Held |
| hosts | 5011 | 97700cb | 64 | 64 | 43 | 54 | 2,618 | | Held |
| wipes | 5013 | 97700cb | 63 | 31 | 88 | 12 | 3,135 | 1.8 | Held |
| rot | 5012 | 97700cb | 60 | 33 | 84 | 19 | 3,069 | 6.3 | **Not mended**, finding 38 |
| deposed | 5015 | 97700cb | 51 | 7 | 47 | 0 | 2,602 | 5.2 | Held |
| paced | 5014 | 97700cb | 51 | 31 | 89 | 18 | 3,132 | 1.4 | Held |
| cut-off | 5016 | 97700cb | 48 | 3 | 42 | 0 | 2,400 | 7.8 | Held |
| holds | 5017 | 97700cb | 52 | 52 | 42 | 75 | 2,608 | 8.4 | Held |
| decay | 5018 | 97700cb | 55 | 51 | 42 | 38 | 2,253 | 11.8 | Held |
| standbys | 5019 | 97700cb | 65 | 23 | 4 | 17 | 536 | 7.3 | Held |
| signals | 5022 | 97700cb | 68 | 13 | 31 | 5 | 1,932 | 1.4 | Held |
| one-broker | 5023 | 97700cb | 59 | 17 | 39 | 0 | 1,934 | 2.0 | Held |
| large-campus | 5021 | 97700cb | 60 | 4 | 119 | 0 | 7,668 | 3.3 | Held |
| blackout | 5024 | 97700cb | 47 | 2 | 28 | 0 | 1,356 | 3.0 | Held |
| last-copy | 5025 | 97700cb | 34 | 6 | 5 | 1 | 671 | | Held; one job rightly held |
| power | 5020 | 97700cb | 53 | 0 | 79 | 0 | 5,515 | | Held |
| paced | 6004 | d512c8f | 58 | 30 | 93 | 6 | 3,063 | 2.7 | Held |
| wipes | 6003 | d512c8f | 58 | 30 | 95 | 14 | 3,084 | 1.8 | Held |
| vaults | 6002 | d512c8f | 57 | 9 | 61 | 0 | 3,780 | 2.3 | Held |
| rot | 5012 | d512c8f | 49 | 33 | 82 | 14 | 3,068 | 2.2 | **A job never started**, finding 39 |
| rot | 6001 | d512c8f | 49 | 34 | 91 | 9 | 2,942 | 6.2 | **Two never started**, finding 39 |
| long-cut | 6005 | d512c8f | 46 | 1 | 12 | 4 | 6,744 | 2.2 | Held |
| drafts | 6007 | d512c8f | 29 | 64 | 16 | 40 | 110 | | Held |
| servers | 6008 | d512c8f | 28 | 10 | 65 | 0 | 3,663 | 3.1 | Held |
| rescues | 6006 | d512c8f | 30 | 40 | 18 | 18 | 595 | 42.4 | Held |
| mayhem | 6010 | d512c8f | 35 | 70 | 48 | 29 | 2,729 | 22.8 | Held |
| frozen | 6009 | d512c8f | 36 | 12 | 189 | 15 | 13,273 | 12.8 | Held |
| silent | 6011 | d512c8f | 42 | 11 | 57 | 0 | 3,637 | 3.5 | Held |
| upkeep | 6013 | d512c8f | 44 | 63 | 56 | 39 | 3,206 | 30.4 | Held |
| delayed | 6012 | d512c8f | 40 | 12 | 187 | 2 | 10,988 | 11.8 | Held |
| hosts | 6014 | d512c8f | 39 | 65 | 44 | 65 | 2,537 | | Held |
| cut-off | 6016 | d512c8f | 28 | 3 | 45 | 0 | 2,266 | 8.6 | Held |
| deposed | 6015 | d512c8f | 30 | 7 | 49 | 0 | 2,730 | 5.0 | Held |
| holds | 6017 | d512c8f | 31 | 51 | 43 | 77 | 2,770 | 7.0 | Held |
| standbys | 6019 | d512c8f | 32 | 23 | 4 | 18 | 547 | 6.4 | Held |
| decay | 6018 | d512c8f | 32 | 51 | 45 | 31 | 2,263 | 9.9 | Held |
| signals | 6022 | d512c8f | 32 | 13 | 33 | 3 | 2,082 | 1.6 | Held |
| large-campus | 6021 | d512c8f | 35 | 4 | 121 | 0 | 7,917 | 3.5 | Held |
| blackout | 6024 | d512c8f | 31 | 2 | 32 | 0 | 1,420 | 3.9 | Held |
| one-broker | 6023 | d512c8f | 31 | 17 | 40 | 0 | 2,184 | 1.6 | Held |
| power | 6020 | d512c8f | 39 | 0 | 80 | 0 | 5,656 | | Held |
| last-copy | 6025 | d512c8f | 53 | 6 | 5 | 1 | 675 | | Held; one job rightly held |
| paced | 7002 | 620226c | 69 | 30 | 91 | 11 | 2,974 | 1.5 | Held |
| rot | 5012 | 620226c | 69 | 33 | 83 | 15 | 3,048 | 6.4 | Held |
| wipes | 7003 | 620226c | 69 | 31 | 85 | 17 | 3,196 | 1.4 | Held |
| rot | 7001 | 620226c | 69 | 33 | 94 | 17 | 3,218 | 4.2 | Held |
| vaults | 7005 | 620226c | 65 | 9 | 57 | 0 | 4,150 | 2.4 | Held |
| rot | 6001 | 620226c | 63 | 34 | 96 | 10 | 3,126 | 2.7 | **Collected late**, finding 40 |
| long-cut | 7004 | 620226c | 55 | 1 | 12 | 4 | 6,744 | 2.3 | Held |
| drafts | 7007 | 620226c | 35 | 64 | 16 | 40 | 82 | | Held |
| servers | 7008 | 620226c | 34 | 10 | 61 | 0 | 3,683 | 3.3 | Held |
| rescues | 7006 | 620226c | 35 | 40 | 18 | 19 | 571 | 35.4 | Held |
| frozen | 7009 | 620226c | 34 | 12 | 180 | 13 | 12,717 | 12.8 | Held |
| mayhem | 7010 | 620226c | 34 | 70 | 55 | 33 | 2,813 | 29.2 | Held |
| silent | 7011 | 620226c | 35 | 11 | 57 | 0 | 3,434 | 3.5 | Held |
| upkeep | 7013 | 620226c | 61 | 64 | 52 | 39 | 2,791 | 26.3 | Held |
| hosts | 7014 | 620226c | 63 | 64 | 41 | 60 | 2,443 | | Held |
| delayed | 7012 | 620226c | 61 | 12 | 182 | 0 | 10,294 | 11.7 | Held |
| deposed | 7016 | 620226c | 128 | 7 | 41 | 0 | 2,280 | 5.0 | Held |
| holds | 8003 | 12b6cce | 132 | 51 | 40 | 74 | 2,149 | 11.6 | Held |
| rot | 8002 | 12b6cce | 131 | 33 | 86 | 14 | 2,781 | 2.9 | Held |
| paced | 8001 | 12b6cce | 130 | 30 | 79 | 11 | 2,724 | 2.1 | **Collected late**, finding 40 |
| mayhem | 8005 | 12b6cce | 130 | 70 | 47 | 31 | 2,370 | 20.8 | Held |
| servers | 8004 | 12b6cce | 126 | 10 | 59 | 0 | 3,308 | 2.9 | Held |
| power | 7015 | 620226c | 105 | 0 | 76 | 0 | 4,645 | | Held |
| long-cut | 8006 | 12b6cce | 101 | 1 | 12 | 4 | 6,698 | 1.3 | Held |
| drafts | 8008 | 12b6cce | 62 | 64 | 14 | 36 | 111 | | Held |
| wipes | 8010 | 12b6cce | 60 | 30 | 103 | 17 | 3,306 | 3.7 | Held |
| vaults | 8009 | 12b6cce | 60 | 9 | 63 | 0 | 4,018 | 2.3 | Held |
| rescues | 8007 | 12b6cce | 58 | 40 | 16 | 15 | 541 | 32.9 | Held |
| frozen | 8011 | 12b6cce | 52 | 12 | 179 | 13 | 12,033 | 12.7 | Held |
| silent | 8012 | 12b6cce | 52 | 11 | 53 | 0 | 3,476 | 3.4 | Held |
| hosts | 8013 | 12b6cce | 54 | 64 | 41 | 53 | 2,639 | | Held |
| upkeep | 8014 | 12b6cce | 57 | 62 | 54 | 41 | 2,873 | 7.3 | Held |
| decay | 8015 | 12b6cce | 61 | 51 | 45 | 41 | 2,285 | 7.4 | Held |
| signals | 8021 | 12b6cce | 96 | 12 | 33 | 3 | 1,844 | 1.7 | Held |
| large-campus | 8017 | 12b6cce | 85 | 4 | 118 | 0 | 7,532 | 3.6 | Held |
| delayed | 8016 | 12b6cce | 80 | 12 | 182 | 1 | 10,065 | 12.2 | Held |
| deposed | 8019 | 12b6cce | 89 | 7 | 47 | 0 | 2,330 | 13.9 | Held |
| cut-off | 8018 | 12b6cce | 90 | 3 | 43 | 0 | 2,308 | 8.7 | Held |
| standbys | 8020 | 12b6cce | 87 | 23 | 4 | 16 | 497 | 18.1 | Held |
| last-copy | 8024 | 12b6cce | 40 | 6 | 5 | 1 | 673 | | Held; one job rightly held |
| one-broker | 8022 | 12b6cce | 38 | 17 | 39 | 0 | 2,050 | 1.6 | Held |
| blackout | 8023 | 12b6cce | 37 | 2 | 30 | 0 | 1,469 | 5.4 | Held |
| power | 8025 | 12b6cce | 20 | 0 | 85 | 0 | 5,820 | | Held |
| paced | 8001 | f636911 | 25 | 30 | 93 | 12 | 3,195 | 1.2 | Held |
| mayhem | 9001 | f636911 | 25 | 70 | 50 | 34 | 2,906 | 25.4 | Held |
| servers | 9002 | f636911 | 24 | 10 | 66 | 0 | 3,865 | 3.8 | Held |
| rot | 6001 | f636911 | 18 | 34 | 94 | 15 | 3,082 | 2.6 | **A job held**, finding 43 |

`uplinks-faults` 4024 at 5b18753 has no witness. One uplink reached 101% of its budget, which the check excuses as its broker had just returned.

| The simulation | Seeds | Seeds with `--upkeep` | Failed |
|---|---|---|---|
| 5b18753 | 950000 to 950399, 952000 to 955999 | 951000 to 951399, 956000 to 959999 | None |
| 97700cb | 960000 to 963999 | 964000 to 967999 | **961189**, finding 37 |
| aa08bc8 | The same | The same | None |
| d512c8f | 970000 to 973999 | 974000 to 977999 | None |
| 620226c | 980000 to 983999 | 984000 to 987999 | **980524** and **986112**, findings 41 and 42 |
| 12b6cce | 990000 to 992999, and 980524 | 994000 to 996999, and 986112 | **986112** |
| f636911 | 1000000 to 1000999, and 980524 | 1001000 to 1001999, and 986112 | None |

Upgrades from 4dd07d3 passed twice at 97700cb, and at d512c8f and 12b6cce. In the second at 97700cb, finding 27's slow saves came again: two jobs waited 16 s, after the same coincidence.

### Other ways of saving

Until 0.4 every checked job offered plain safe points. `savers` and `vms` print the same chain from a program that keeps its state in memory, so the old checks apply.
A guest's clock falls behind, so its work at risk is checked only against the time of the commit. On two cores, with emulated guests:

| Scenario | Seed | Product | Restores | Result |
|---|---|---|---|---|
| `savers` | 477933 | Rebased while it ran | 23 | P1 to P4 held. Two agents loaded a newer `native.c` than their Python, and stopped three instances with EFAULT. |
| `savers` | 477933, 530397 | Fixed copies of the tree | 26, 33 | All held |
| `vms` | 944134, 917862 | The same | 9, 9 | All held |
| `savers` | 476979 | Made to commit the output of the capture before | | P2 and P3 broken, in 12 jobs of all three kinds |
| `vms` | 361347 | The same | 9 | P2 and P3 broken, in both jobs |

## Findings

1. After a leader went silent, two or three jobs in ten saved 2 to 3 s later than the rest, once at 5.04 s. A host that a follower
   had turned away could move on to the silent leader. It now moves only to a broker that answers a ping.
2. After a leader's kill, with 1% of the machine idle, one job saved at 6.4 s and the rest by 4.1 s. The likely cause is an order for
   a transfer across campuses that was lost in the failover and repeated only after 3 s. Since 4f6c870 it is repeated after 0.5 s.
   The same seed passed on a quieter machine, so one run is all that speaks for the fix here.
3. A broker that woke from a pause logged a traceback for each peer that had left. Fixed.
4. A cut-off campus lost two healthy jobs after 9 s, because they had holders outside it. Their trials there had run to the end, and a finished trial was promoted at once. It now waits out the campus's five minutes too.
5. Open: after all the servers are paused for 40 s, controllers are back in under 2 s but hosts are still backing off, so the first
   save takes 4 to 5 s.
6. After a controller went silent, a job on *another* campus with a holder on that one saved at 6.3 to 6.6 s, three times in eleven.
   Its order was repeated every 3 s. Hosts that asked for only every second heartbeat's answer took up to 4.3 s to find a new
   controller, and so missed the first repeat. Since 5738168 a young order is repeated every 0.4 s, and only a controller's hosts
   beyond 1,500 ask less often. The worst of 33 such faults was then 4.0 s.
7. A holder's disk had a version's record and no pages, 28 ms after its job had succeeded. A finished job's folder was removed in no
   particular order, so a crash at that moment would leave a broken version. Nothing that was needed was lost. Since 494b224 the
   records go first. The survey met that moment once in 19 runs, so the passing rerun says little.
8. In the simulation, a job was never saved again, and its status said so. It had captured with no base, so its transfer was sized as a whole
   32 MiB copy. The only possible holder in one lab had 16 MiB spare, and refused on that size, though it had an older copy to share blocks with.
   Since 71002dd a host that has a copy of the job lets its store judge.
9. `status` counted the work at risk from a save's commit. On thin links it showed 0.1 s where a kill would have lost 32 s. It now
   counts from the safe point.
10. `drafts` hardly makes drafts: its links are so thin that first copies and repairs fill them, and it had 42 saves, 2 gaps and no rescue.
    Hence the check that a run met its feature, and `rescues`, with smaller states and more jobs to a link. `drafts` is unchanged.
11. 20 ms after `drain --wait` had called a lab empty, a restore named one of its hosts as a third holder again, for the copy that was
    still on its disk. It happened in 1 of 30 drains, and f22ccbb fixed it.
12. The checker's fault. It read a copy again whenever the job's records had changed meanwhile, and with 150 MB copies fell 100 s behind.
    A copy that verifies needs no second reading, so only damage is now read again.
13. The checker's fault. Other work stalled the disk for 45 s, and the ledger went through three terms. Three jobs ended meanwhile, were
    still shown as running, and the check took that time for work. It now stops at a job's last line, and still fails runs 201 and 202.
    No job was interrupted. The kill of the leader found none, so this run has three faults of four.
14. 0.1.0 could answer a stale read from a deposed leader, and `deposed` was written to show that. It did not, in seven cuts. The guess is that a
    leader under load always has a write waiting, behind which its reads wait too. So the fix rests on `server/test_ledger_contract`.
    Before its first run, `deposed` was left out of the 5 s, which is promised for a death or a pause.
15. A node could log uvloop's traceback "the handler is closed", when it gave up a dial just as the handshake ended. Harmless, and fixed in 3f4d724.
16. Taking, verifying and restoring a backup each cost 5 s for every million jobs in arrays, even cancelled ones, and the witness adds a million
    every 10 s. Alone, two such arrays took a backup from 0.7 s to 11 s. The witness's 30 s stayed as it was, and f49053f fixed the backup.
17. The checker's fault. A checkpoint was saved in two labs, its runner was reclaimed, and that host later replaced a paused holder, with a copy
    that verified. The check still took it for the runner. A former runner now counts, but only once the checkpoint has been shown as saved
    without it. A second reader judged that as strict, and the same record passes.
18. Open: after 2 of 21 cuts of a leader from the other brokers alone, a job's next save took 13.5 s, as it did twice in 0.1.0, and 13.9 s at 12b6cce. Nothing promises better.
19. With the leader's vault paused alone, saves stopped for the whole pause: 6.7, 11.6 and 19.9 s. The other vaults' questions reached the
    leader's core only through its child. Since 0cbd027 they go straight there, and the same seed took 2.6 s.
20. After wipes, one broker kept a segment that was never committed, for good. Another had pushed it back just after a trim, and the
    shelf was then the size that had been noted as trimmed. Fixed in 0cbd027.
21. Four rotten packs were not mended 60 s after the run's end. The tester took that for the check's fault, since the manual gave a scrub no
    time, and allowed ten minutes (8171bdd). A second reader refused that as less strict. It was undone, and 0cbd027 made the scrub quicker.
22. All three brokers said that no vault lagged, while a paused one lacked four finished jobs. Only a write that *failed* counted, and these
    were hanging. Finding 19 had hidden this, as no job could end during the pause. Fixed in d56dedc.
23. A controller lost power 8 s after the campus's own had woken, so hosts had no standby yet. Those that the heir turned away spent a second
    dialling the dead one, and a save took 6.3 s. 0.2.0 took 5.1 s with that seed. Fixed in 688b309 and 8c26920.
24. Two runs side by side missed the 5 s once each, at loads of about 160, with tasks waiting for the disk 63% of the time. In `vaults` (6.8 s)
    the other run stalled in the same seconds with no fault at all. In `servers` (5.7 s) the controllers were back after 2.5 s, and one job's next capture
    came 2.7 s later. The guess was that the job had no CPU. Finding 25 may explain a second of it. Both seeds held at ab1f901, at half the load.
25. With finding 23 fixed, a job still took 5.1 s, while saves around the fault were 1.0 s apart. The slowest jobs were those with no save in flight:
    a new controller began each inherited job's interval afresh. Since ab1f901 it counts `checkpoint_every` from the last save, and that seed took 3.5 s.
26. At ab1f901 and a load of 150, the seed of finding 23 missed again, with one job at 5.8 s and the rest by 3.7 s. The load was the first suspect, wrongly.
    The job had no holders yet, and its runner was among the first four hosts to reach the heir. The third lab's first host came 38 ms later, and by then
    a holder had been chosen abroad. That campus had lost the same controller, and the idle holder came back only after 4.9 s. Waiting for the labs at home
    would delay every such save, so since 3676b30 the choice is undone when one returns. In 100 simulated runs of that fault, first saves over 3.5 s fell
    from 14 to none, and the worst from 5.0 to 3.1 s. The real seed then took 3.9 s, though it need not have met the same race. This finding's tester
    wrote the fix, so the simulated runs are not independent of it.
27. An upgrade from 0.1.0 got every answer right, and failed on the traceback that a broker of 0.1.0 logs for a write that meets its stop. The drill was left
    as strict. Open: in that run two jobs' saves took 13 s, after a lab was restarted undrained in the second that its campus changed controllers.
28. Simulation seed 922372 with `--upkeep` never ended, because a controller looped within one instant. A move off a thin uplink booked the slot of the holder
    abroad. The move's own booking then hid the free slot, so it was abandoned, which freed the slot, and it was wanted again. Since f205a00 a booked slot counts.
    The simulation printed nothing, and the hang was noticed by chance. Since 86fd13c a seed fails, with its stack, after 60 s of CPU.
29. The simulation's fault. In seeds 930929 and 940289 with `--upkeep`, an old ledger brought back drains that had been ended, of every host that a job could use.
    Nobody ended them again, and the wait was taken for a stall. Since e088681 the drill's administrator ends those drains, and no others.
    Another reader checked that change and accepted it. `status` also counted the idle, drained hosts as busy, until fc556be.
30. Simulation seed 940726 failed as a stall. A transfer to another campus halves its rate at each refusal, down to an eighth, and kept the rate
    at which it was admitted. So a restore of 32 MiB took 146 s on an uplink that had fallen idle, and the drill allows 130 s without progress.
    Since fad8ced it bids once more. At 661a3f7 that seed passes with and without `--upkeep`, and 922372, 930929 and 940289 pass with it.
31. [The hour](the-hour.md) found the work at risk understated after a pause of the servers, which `blackout` had missed in every run: ten jobs and one pause
    seldom catch a save in flight. `frozen` has forty jobs and twelve pauses, and catches about 200. At e513536 it failed, by up to 11.9 s, after pauses of
    the brokers alone and of the controllers alone too. The first fix, a6f59f2, passed that seed. On thin links it still failed once, for a job that was captured
    10 ms after the servers froze. 56fadf7 and 489f006 followed.
32. The checker's fault. After a cut or a pause, a status could be seconds on its way. The witness then read a holder that a later save had replaced, and
    found nothing. An empty disk is now excused, but only if the last save decided before the disk was read was first shown without that host.
    The first wording took any later save. A second reader forged two records that it let through, and accepted this one as strict.
33. No check judged the five minutes of a cut-off campus, as the cut excused any loss. The new check found one at once. A campus that another's controller
    was serving lost a job after 2.2 s, which had started 0.06 s before the cut. Idle hosts are missed later than busy ones, so the cut did not yet show.
    Since f29210d a trial abroad waits until it would.
34. The checker's faults, in the first runs of two scenarios. It took a hold for an interruption, having guessed a field's name. It also took for a sound host
    a runner whose own copy it had damaged. That instance was rightly given up and restored.
35. With forty jobs on lab links of 20 Mbit/s, the slowest save after one server's pause took 6 to 9 s, and 18 to 19 s where a pause of hosts followed. Between faults, one save
    in twenty there came over 4.4 s after the last, and the worst 8.0 s. The product was not changed, and the manual now says that the 5 s is not promised on such links.
36. The first check of links' budgets found labs of 4 and 8 Mbit/s at 125% and 105%. Bytes came in lumps of one 256 KiB piece, which is a second's budget there. That was one
    of four causes, fixed in 5d4f6c7, 4b96f2b and 0544401. Open: in a run by the fix's author, `rescues` 52777 still reached 99.6%, after a controller's kill.
37. The simulation's fault. In seed 961189 an old ledger lost a revocation, and a stranded job waited for that host. The manual says to repeat a lost `revoke`, and the drill's
    administrator did not. Since aa08bc8 it does. Another reader checked that change and accepted it.
38. A pack that rotted a second time was not mended. The scrub remembered how much damage it had seen to, though a trim had since rewritten the pack. Fixed in d512c8f.
39. Three jobs were acknowledged with an input that was rotten on all three brokers. A new upload linked a part from the user's earlier ones unread, so the client was never asked
    for its sound copy. 0.1.0 and 0.2.0 do that too. The jobs were then tried every second for good, and shown as being prepared. Since 620226c the part is verified first, and
    such a job is held. The run had gone beyond its premise: linked parts share their bytes, so rot in one shelf reached others, and in the end a third broker. The scenario is unchanged.
40. Removed files stayed for over 75 s, and one broker kept a surplus blob for over 60 s. The times suggest that its vault's 6 s pause fell in a round of collection, and was
    taken for work, which earns a rest of two minutes. That was not traced, and `paced` then failed likewise at a load of 130. Since f636911 only CPU time earns a rest, and both seeds
    passed that check, though on a quieter machine. No test tells the two clocks apart.
41. In simulation seed 980524 a job went unsaved for ten minutes. Two finished jobs had results over their owner's quota, and had to save their ends before they could be held. The rates
    granted for those results filled the uplink, and gave way to nothing. Since 12b6cce they give way to an overdue save.
42. In simulation seed 986112 with `--upkeep`, a host kept its copy of another campus's finished job. The news of the end came while it was paused. Its controller forgot the copy,
    and then dropped the news as the host was silent. Fixed in f636911.
43. Since [traced](checks-that-can-fail.md#the-input-that-rotted-on-three-brokers): a job was held, saying rightly that no broker had an intact copy of an input. In the second of its submission the witness rotted an older upload of that user's on two brokers,
    and 6 s earlier another on two. The likely cause is that of finding 39: the part is linked between uploads, so all its copies were hit. That was not traced. If so, the witness should
    compare every shelf that shares a file before it rots one. Mending one shelf also leaves the others' links rotten until each is scrubbed.

## Every promise, and what covers it

Read from the project's brief, the README and the manual of 0.5.0. *History* is this checker, with the scenarios that bear on it. *Chaos* is the simulation.
Other names are under `tests/`, and were matched to promises by their names and a search, not read again. Figures of speed and size are measured, not promised, and are left out.

| Page | Promise | Covered by |
|---|---|---|
| The aims | A storm of saves, a lab's power-off and a stampede of restores break no promise | History, `storm`, `power-off`, `stampede`, their twins with snapshots, `full-hosts` and `full-hosts-small` |
| | A host that pauses for 40 s, and finds its job restored, commits nothing | History, `false-deaths`, which catches [a planted fault](#faults-planted-in-a-live-pool) |
| guarantees | P1: two labs besides the runner have it, whole and synced; `status` shows the latest | History, all; syncs by `power` and `checkpoint/test_copy_power_loss`; chaos |
| | P2: the latest save, whole | History, all; chaos; damaged copies by `decay` and `acceptance/test_lost_hosts` |
| | P3: one instance commits, each byte once | History, all; chaos |
| | P4: durable before acknowledged; queued or refused; nothing evicted | History, all; with a queue for the same slots, `backlog`; `acceptance/test_short_of_room` |
| | Reads never go back, whichever broker answers | History, all |
| | `status` shows the work at risk to within 5 s | History, all |
| | Every job finishes, and no instance is stopped without a listed reason | History, all |
| | A snapshot has memory, files and output of one instant | History, `false-deaths`, `savers`, `backlog`, `requests` and the full hosts; any scenario with `checkpoint = "snapshot"` |
| | A restored job notices only the listed differences; all else is declined, and the job runs on | `snapshot/`, `acceptance/test_snapshots_in_trouble`, `drills.unchanged`, `drills.composed`. History's jobs are plain Python and shell. |
| | A snapshot resumes only on a host of its CPU class and release | `acceptance/test_unlike_hosts`, `drills.platforms`; chaos with `--snapshots` |
| | Software and data are checked before a save or an end counts | `acceptance/test_damage_in_use`, `acceptance/test_direct_reads` |
| | A job with `campuses` reaches no other campus's hosts | History, `restricted`, which catches a planted leak; chaos |
| | Outside faults, the charge lies between kept work and the instances' lives | History, all |
| | A full or damaged disk on any node costs only time | History, `full`, `flips` and `broken-lab` |
| | A lost runner, lab or holder costs only unsaved work, and no retry | History, `hosts` and `mayhem`: its jobs have no retries |
| | With every copy away a job is stranded, and with every copy gone it is held | History, `last-copy`; `acceptance/test_lost_hosts` |
| | 5 s after one server's death or pause, and no job interrupted | History, `servers`, `silent` and `large-campus` |
| | An empty or old broker catches up before it votes | History, `mayhem` (empty); `server/test_broker_faults` (old) |
| | With every server away, no job restarts | History, `blackout` and `one-broker` |
| | A cut-off campus keeps its jobs for 5 minutes | History, `cut-off`, `delayed` and `long-cut`; `site/test_site_outages` |
| | The pool returns by itself from a total power loss | History, `cold`; with unsynced writes lost, `power` on separate machines |
| | Lost, late or repeated messages and jumping clocks cost only time | Chaos; late ones also by History, `delayed` and `frozen` |
| | Rule 9: a deposed leader answers no read | History, `deposed`, `servers`; `server/test_group_commit`, `server/test_ledger_contract` |
| | Rules 1, 5, 6 and 7: guarded changes, deletion, takeovers, one start | Chaos, at every step; History sees only their effects |
| | Rule 1: a hold closes the epoch, and a release resumes from the last save | History, `holds` |
| | Rule 8: a damaged copy is set aside, and another used | History, `decay`; `checkpoint/` |
| | Rule 13: restores come first | `site/test_site_restoring` |
| | Rule 14: the vault keeps what is referred to; quotas | History, `wipes`, `paced` and `rot`; `vault/`. The ledger's reserve by `vault/` alone. |
| | Rule 15: clones; a ledger that went back halts | `acceptance/test_boundaries`, `acceptance/test_lost_servers`; chaos |
| vault | A majority has each write; rule 2 | History, all, on the disks; syncs by `vault/test_vault_service` and `power` |
| | A read is never short or wrong, and mends; a scrub mends the rest | History, `rot`; torn appends and bad sectors by `vault/test_vault_pack` |
| | An empty vault serves and catches up; `brokers --wait` means that none lacks a file | History, `wipes`, `paced`, `vaults`, `mayhem` and `servers`; an old disk by `vault/test_vault_replication` |
| | A broker exits with a vault that is dead or silent for 15 s; the 5 s holds meanwhile | History, `vaults`; `server/test_vault_process` |
| | A vault of version 1 opens | `drills.upgrade`; `vault/test_vault_pack` |
| scheduling | A draft is never shown as saved, or resumed from unless saved; numbers only rise | History, `rescues` and `drafts`; chaos; `site/test_site_drafts` |
| | A draft's work is shown as at risk | History, all; `site/test_site_drafts` |
| | So is the work of a save that was held up on its way | History, `frozen` and `delayed`; `site/test_site_outages`. The listing's and the metrics' figures are not read. |
| | Moves before a lab closes; a replica outlives its campus; no job starves; fair shares | Chaos and the simulator; `site/test_site_replicas`, `site/test_site_turns`, `simulator/test_fair_shares` |
| | `save` and `hold` keep all the work before the request, or say that they could not | History, `requests`; `site/test_site_planned_stops`; behind an older request, `client/test_saves` alone |
| | An agent's stop and a time limit save first | `acceptance/test_planned_stops`, `acceptance/test_time_limits`; chaos |
| | Links stay within their budgets | History, wherever bytes are counted, and pressed by `paced`, `rescues` and `drafts`; `policy/test_policy_bandwidth`, `vault/test_vault_uplinks` |
| copy-store | A version keeps files, links, modes and times; a crash leaves it whole or absent | `checkpoint/`; History for one plain file |
| | A runner that keeps only deltas misses no change, and outlasts both holders | History, `large-copies` and `bases`; `checkpoint/` |
| | A relay may break at any point | History, `relays`; chaos with `--streams` |
| saving | A directory in memory keeps P1 to P4 | History, `memory`; moves and cleaners by `acceptance/test_directories_in_memory` |
| batches | A job starts after its parents or their reruns, is held meanwhile, and reads exactly their results, which cannot be removed | History, `workflows`; chaos with `--workflows` |
| | What is left of an array is never read as the whole | `broker_core/test_core_dependencies`; chaos with `--workflows` |
| | A sweep's rows, an `Executor`'s calls and Snakemake's jobs each have one outcome | `drills.batches`, `cli/test_executor`, `cli/test_snakemake` |
| networks | Only the servers' ports are needed; a relay's death only delays | History, the full hosts, and any scenario with `--nat`; chaos with `--networks`; `deploy/test_firewalls` |
| users | A revoked token stays revoked, and the audit log has each acknowledged act once | History, `requests`, for users and tokens; other acts and expiry by `broker_core/` |
| brokers | A deputy controller takes a large campus over | History, `large-campus`; `site/test_site_deputy` |
| | Growing, replacing and cold starts lose nothing | `server/test_broker_faults`, `server/test_cold_start_choice` |
| | Of two brokers, both have each write unless the second is away | `server/test_two_disks`, `server/test_mirror_level`, `drills.procedures` |
| administering | A drained lab empties, gets nothing new, and stays drained | History, `upkeep`; chaos; `site/test_site_drains` |
| | A backup has the ledger and its files; an interrupted one leaves the last whole | History, `upkeep`; `acceptance/test_looking_after` |
| | A restore reuses no id, and takes hosts back | `drills.procedures restore`; `acceptance/test_looking_after`, `server/test_restore` |
| | After it, a job goes on from its latest save, and lost output is salvaged or named | `drills.procedures restore restore-unsalvaged`, which record what users were shown, under load and kills; `acceptance/test_after_a_restore` |
| | Old and expired certificates renew with no job interrupted; a revoked one does not | History, `upkeep`; revocation and expired brokers by `acceptance/test_looking_after` |
| | Jobs run through a rolling upgrade, and stored data opens | `drills.upgrade` |
| | A failover loses at most a minute of usage | `broker_core/test_core_upkeep`; never under real faults |
| owners | Limits are kept, and drop no copy | `host/test_host_limits`, `drills.bench.owners`. History, `upkeep`, shows only that P1 to P4 hold on limited hosts. |
| | A reclaim or the owner's return kills jobs; `leave` removes everything | History, `hosts`; `host/test_host_owners`, `deploy/test_owner_commands` |
| commands, api | A key gives one job; a cancel is final; a follower sees each byte once | History, all |
| | A change takes effect once, and never after a later one | `api/test_late_requests`, `server/test_late_plain_requests`; History for submissions and tokens |
| | `rerun`, `remove`, a release with larger limits; a refusal changes nothing; limits | `api/`, `broker_core/`, `acceptance/test_failing_jobs` |
| | An input's outward link is sent as a copy; a declared result's link brings its target | `files/test_bundles` |
| | Broken uploads and downloads resume | `client/test_cut_transfers` |
| jobs | The sandbox; limits on memory and disk; exit 85 | `runtime/`, `acceptance/test_boundaries`, `drills.programs` |
| | A missing result fails the job, and so does a leftover process that was still at work | `files/test_bundles`, `runtime/test_leftovers` |
| | Any of five signals from outside, to any process, is a kill and uses no retry | History, `signals`; other ways of taking them by `runtime/test_outside_signals` |
| | Calls that tracing or a freeze cuts short are carried on, with the listed exceptions | `runtime/test_interrupted_calls` alone |
| saving | Exit 85, restart files and background saves keep P1 to P3 | History, `savers` |
| vms | The same promises for a guest | History, `vms`; `vm/`, `drills.bench.vms`. Never under KVM. |
| monitoring | Any broker shows the leader's figures; a user sees only totals of others' jobs | `web/`, `api/`; never under faults |
| deploy | Users see only their own; a host speaks only for itself; revocation; a server's token admits one machine | `api/`, `broker_core/test_core_members`, `acceptance/test_boundaries`, `deploy/test_real_deployment` |
| | A login on a host that runs as a service sees nothing of jobs | `runtime/test_command_lines`, `drills.desktop` |

### What no record checks

These rest on tests or the simulation, and no real run under load and faults has been held to them:

- Replicas after the loss of a whole campus, moves before a lab closes, fair shares, and the order of restores.
- `daily_writes` over a day, and anything else that takes hours: the longest job here runs seven minutes.
- Declined snapshots, unlike hosts, containers, tokens' expiry, the web page and the metrics.
- A real restore from a backup with holders' disks read. `drills.procedures` checks only what users see.

Nobody checks these at all:

- That a relay can read nothing. No run looks into its memory.
- KVM, arm64, WSL2, and desktops that really suspend.

## Jobs that print no sign of a restore

Under snapshots a job keeps its first epoch and prints no first line, so the checks that read those would pass on nothing. Having it probe for a new host would have made it a changed program. The checker uses other facts:

| Fault | Shown by |
|---|---|
| Memory that is older than the output | The chain breaks, as each line has fresh randomness. The last link is also read from the saved memory on holders' disks. |
| Memory and output that went back together | A line that a save covered is dated after `status` showed that save. |
| A stale instance's commit | A line is dated outside the life of the instance whose part of the output it is in, or a saved copy's root covers another epoch. |

`tests/history/` plants each in a record whose history looks sound. [The twins' results](snapshots-against-files.md#in-the-drills).

### Faults planted in a live pool

Each is `promises-false-deaths` with `--tidepool`. The scenario held without them.

| Planted | Seed | The drill's own verdict | The checker |
|---|--:|---|---|
| `drills/forgetful.py`: a host restores the checkpoint before the save | 672836 | Four of four wrong | P2 and P3 broken in all four, by their chains |
| `drills/unfenced.py`, first try | 894443 | All right | Only Progress and Reach broken. No stale save was made: the fault was timed wrongly, and the vault refused the old runner's output. |
| `drills/unfenced.py`: a replaced runner wakes and commits | 198614 | **All right** | P1 to P3 broken. All three paused jobs, by their lines' times and by the epochs of 81 saves. |

## A holder that came by a repair

[The run of 20,000 jobs](real-full-hosts.md) failed P1's check twice. The check was wrong: it held each holder to the time of the save, though a repair may change the holders before any status is read.

| Option | Judgement |
|---|---|
| Date every holder from the status that first names it | Weaker. A save that was called so before its copy was whole would pass. |
| Do so if any fault may have caused a repair | As weak in a large pool, which always has one. |
| **Do so only if the replaced holder is found** | Chosen. It must have been stopped between the save and the status, and its disk must show the save before it returns. Two labs must then have had the save without the excused host. |

A second reader forged a breach that the first wording let through, in which the replaced holder had itself been seen without the save. That is closed. The run's record was not kept, so the new check has met only forged ones.

`_made_way` excused a missing copy by any status that had been *sent* before the look ended, even if the disk had been off since long before. The status must now have been answered before the look began, and before the disk last changed.

## First runs with snapshots as the default

One run each, with fresh seeds, on a machine that was busy with other work.

| Commit | Every check held | Broken |
|---|---|---|
| `dd2e05eb` | savers, drafts, mayhem, memory, resume, signals, holds, hosts, stale, last-copy, one-broker, upkeep | rescues, seed 13551: a lab carried 100% of its budget. rot, seed 1806: one broker kept blobs that a job never committed. |
| `73e65821` | storm-snapshots, power-off-snapshots | |
| `00d9df91` | neighbours, relays, workflows, wipes, decay, bases | |

Neither break lost anything, and neither has been traced or run again.

## An account of repeated steps

The check of reclaims and reboots used to excuse a stop whenever a harsher fault was in force anywhere. A large pool always has one, so it judged 276 of 2,358 reclaims. And it did not judge an instance that met no fault at all.

`drills/history/account.py` judges every instance that repeated a step. A fault excuses it only if it hit the job's own runners or holders, or a server, before the next save. A move, a hold, a cancel, a failure and a rival that won excuse it too.

A second reader found that a move also excused the job's earlier instances. Now it excuses only the one that moved. It does not bound what a move or a hold repeats, and it cannot see who has a draft, or the capture that an erased host hands over. So in an erased lab any fault on the campus counts.

**A wrong guess.** Its first run blamed the pool for four steps of a trial that met no fault. The trial had drawn a failing exit code, and the history says only that it "was lost". The check now reads that from the job's own last line.

`promises-lost-answers` had been shortened from 3 s of lost answers to 1.5, so that it no longer met [9730](bugs/9730-a-replaced-controller-protects-nothing.md). `promises-failing-uplink` has the 3 s again. The upgrade drill has its flowing queue back, and waits for it after each step.
