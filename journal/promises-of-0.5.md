# Checking the promises of 0.5.0

Most `promises-*` drills had not run since snapshots became the default, and drafts, NAT, pacing and the vaults had been rewritten. A tester who wrote none of that [listed the promises](history-checker.md#every-promise-and-what-covers-it), ran the drills on fresh seeds under the history checker, and repeated them after the last fixes. That tester wrote the fix of finding 2.

**P1 to P4 held in every finished run without a planted fault.** In the repeat, 43 of 48 runs passed every check. It had 1,352 faults, 1,804 jobs, 985 restores and 104,887 holders' claims tested on their disks.
[A last repeat](#the-last-repeat) followed further fixes, and added the large scenarios. `frozen` still fails its 5 s.

## Findings

1. **A job never ended.** Its program had written its result, and it was saved 135 more times. This was the second sighting of [2631](bugs/2631-a-composed-job-never-ended.md). A likely cause was forced, and fixed in fca4e86d. The later passes say little, as it was met only once.
2. **`save` succeeded for a job whose host had just died,** and 9 s of work was lost. No run had checked that promise before. [2990](bugs/2990-lost-job-called-saved.md) is fixed.
3. **After a leader's pause, plain HTTP submissions were refused for 5.1, 8.0, 10.3, 12.4 and 13.2 s.** This is [2991](bugs/2991-old-connections-are-refused-after-a-failover.md), fixed since. In the first, 7 to 24% of the cores were idle, and the new leader was ready after 2.7 s. The drill's own client took 8.7 s then, which was not traced.
4. **Four runs were starved** by others on the same cores, whose idle time was logged every 2 s. This is the condition of [419](bugs/419-five-seconds-missed.md).
   - In `workflows` it was 0% nearly throughout, and snapshots of 1 MB took up to 4 s. One late child exited 0.2 s before its user gave up. The other had started 4 s before.
   - In `frozen` two saves took 5.2 and 5.3 s, at 0 to 8% idle.
   - `silent` and `machines` both stopped saving in the same second, 10 and 5 s before their next faults, as the 265 hosts of `large-campus` started beside them. That left 0 to 1% idle for 40 s. Saves then took 13, 36 and 15 s. After their 15 other faults the worst was 3.8 s.
5. **Two runs did not meet their feature,** and broke no promise. `rescues` is sized for 300 KB, and with snapshots of 9 MB it made 25 saves and no rescue. `savers` drew one job with restart files, whose host never failed.

Also left: a drill with the hook did not exit after SIGTERM, and had to be killed.

## What was not run

- `full-hosts`, for want of cores, and `power`, which needs separate machines. So no real power cut has tested this code.
- In the repeat, for want of time: `delayed`.
- Most of the repeat ran at df1c768e. Only the fix of 2631 came after it, and the snapshot runs with most pauses were made again on that.
- [Some promises](history-checker.md#what-no-record-checks) have no recorded check at all.

## The repeat

Up to four at a time, on ten to twelve cores. "Snapshots" adds `checkpoint = "snapshot"`, and "NAT" is `--nat 0.3`. The restores from a backup are `drills.procedures restore restore-unsalvaged --length 100`.

| Scenario | Seed | Commit | Faults | Jobs | Restores | Claims | Result |
|---|--:|---|--:|--:|--:|--:|---|
| long-cut | 245788 | df1c768e | 1 | 12 | 1 | 8,859 | Held |
| mayhem, snapshots, NAT | 527548 | df1c768e | 70 | 45 | 33 | 1,994 | Held |
| savers | 572258 | df1c768e | 38 | 34 | 37 | 1,937 | **Reach,** finding 5 |
| requests | 497326 | df1c768e | 39 | 29 | 52 | 585 | Held |
| workflows | 272567 | df1c768e | 39 | 32 | 28 | 2,026 | Held |
| restricted | 566466 | df1c768e | 33 | 9 | 0 | 631 | Held |
| full-hosts-small | 542042 | df1c768e | 3 | 84 | 40 | 1,160 | Held |
| Two restores from a backup | 264510 | df1c768e |  |  |  |  | Held |
| false-deaths | 201719 | df1c768e | 7 | 4 | 7 | 262 | Held |
| rescues | 256434 | df1c768e | 40 | 16 | 20 | 458 | Held |
| drafts | 548227 | df1c768e | 64 | 14 | 43 | 65 | Held |
| upkeep | 202857 | df1c768e | 62 | 50 | 37 | 3,197 | Held |
| cold | 554339 | df1c768e | 36 | 33 | 37 | 2,416 | Held |
| wipes | 683258 | df1c768e | 30 | 79 | 12 | 2,936 | Held |
| rot | 437464 | df1c768e | 34 | 84 | 15 | 3,005 | Held |
| last-copy | 293026 | df1c768e | 6 | 4 | 1 | 648 | Held. Two jobs were rightly held, with every copy wiped. |
| backlog | 228544 | df1c768e | 64 | 38 | 56 | 204 | Held |
| mayhem | 142688 | df1c768e | 70 | 44 | 34 | 2,630 | Held |
| servers | 832926 | df1c768e | 10 | 56 | 0 | 3,638 | **The 5 s,** finding 3 |
| stale | 110299 | df1c768e | 3 | 6 | 3 | 1,388 | Held |
| resume | 651358 | df1c768e | 38 | 35 | 23 | 2,258 | Held |
| relays | 809261 | df1c768e | 33 | 4 | 12 | 268 | Held |
| flips | 284655 | df1c768e | 32 | 49 | 11 | 3,154 | Held |
| full | 595714 | df1c768e | 20 | 40 | 31 | 2,471 | Held |
| vaults | 288435 | df1c768e | 9 | 56 | 0 | 3,995 | Held |
| decay | 506520 | df1c768e | 51 | 40 | 36 | 2,643 | Held |
| hosts | 779640 | df1c768e | 64 | 37 | 50 | 2,505 | Held |
| large-copies | 718625 | df1c768e | 23 | 4 | 18 | 605 | Held |
| bases | 523019 | df1c768e | 6 | 1 | 3 | 153 | Held |
| neighbours | 546313 | df1c768e | 7 | 4 | 3 | 57 | Held |
| memory | 914863 | df1c768e | 64 | 38 | 62 | 2,653 | Held |
| cut-off | 458955 | df1c768e | 3 | 41 | 0 | 2,313 | Held |
| blackout | 611866 | df1c768e | 2 | 29 | 0 | 1,235 | Held |
| holds | 218935 | df1c768e | 51 | 39 | 73 | 2,521 | Held |
| deposed | 711495 | df1c768e | 7 | 44 | 0 | 2,579 | Held |
| paced | 228277 | df1c768e | 30 | 73 | 15 | 2,599 | Held |
| full-hosts-small | 421735 | fca4e86d | 3 | 84 | 32 | 1,158 | Held |
| savers | 223885 | fca4e86d | 38 | 25 | 39 | 1,451 | Held |
| hosts, snapshots | 805845 | fca4e86d | 64 | 33 | 55 | 2,071 | Held |
| mayhem, snapshots, NAT | 178827 | fca4e86d | 70 | 39 | 34 | 1,866 | Held |
| signals | 428978 | fca4e86d | 12 | 30 | 4 | 2,179 | Held |
| one-broker | 861877 | fca4e86d | 17 | 40 | 0 | 2,004 | Held |
| silent | 792440 | fca4e86d | 11 | 48 | 0 | 3,143 | **The 5 s,** finding 4 |
| machines | 387578 | fca4e86d | 14 | 29 | 0 | 1,898 | **The 5 s,** finding 4 |
| large-campus | 227560 | fca4e86d | 4 | 104 | 0 | 7,396 | Held |
| frozen | 708456 | fca4e86d | 12 | 137 | 14 | 9,566 | **The 5 s,** finding 3 |
| vms | 893842 | fca4e86d | 11 | 2 | 9 | 189 | Held |
| broken-lab | 173626 | fca4e86d | 7 | 26 | 5 | 1,918 | Held |

## The first pass

Two at a time on six cores, after the first few had shown that three are too many. cf7365cf and 61648398 were not on the main line, and differed from it only in the drills.

| Scenario | Seed | Commit | Faults | Jobs | Restores | Claims | Result |
|---|--:|---|--:|--:|--:|--:|---|
| mayhem, snapshots, NAT | 722492 | c52518b4 | 70 | 29 | 22 | 857 | Held |
| drafts | 326650 | c52518b4 | 64 | 12 | 50 | 80 | Held |
| savers | 474543 | c52518b4 | 37 | 12 | 34 | 1,514 | **Progress:** a job never ended, finding 1. Also Reach. |
| rescues | 505513 | c52518b4 | 40 | 10 | 12 | 341 | Held |
| workflows | 461908 | c52518b4 | 39 | 13 | 30 | 650 | **Dependencies:** two children were late, finding 4 |
| upkeep | 661012 | c52518b4 | 54 | 26 | 26 | 1,289 | Held |
| cold | 843358 | c52518b4 | 36 | 21 | 37 | 1,541 | Held |
| wipes | 804273 | c52518b4 | 30 | 59 | 8 | 1,852 | Held |
| false-deaths, `unfenced.py` | 894443 | cf7365cf | 7 | 4 | 15 | 332 | **Progress and Reach.** The fault was planted wrongly. |
| false-deaths, `forgetful.py` | 672836 | 2fc8ee75 | 8 | 4 | 8 | 135 | **P2 and P3, as planted** |
| false-deaths | 477034 | 2fc8ee75 | 8 | 4 | 8 | 347 | Held |
| rot | 753505 | 2fc8ee75 | 33 | 84 | 14 | 2,932 | Held |
| requests | 361507 | 2fc8ee75 | 39 | 27 | 42 | 562 | **Requests,** finding 2 |
| false-deaths, `unfenced.py` | 198614 | 61648398 | 7 | 4 | 7 | 252 | **P1 to P3, as planted** |
| full-hosts-small | 276955 | 61648398 | 3 | 84 | 41 | 1,149 | Held |
| Two restores from a backup | 538698 | 61648398 |  |  |  |  | Held |
| backlog | 174020 | e0748cb2 | 65 | 29 | 54 | 191 | Held |
| last-copy | 710553 | e0748cb2 | 6 | 6 | 3 | 786 | Held |
| hosts, snapshots | 884055 | e0748cb2 | 64 | 29 | 49 | 1,707 | Held |
| hosts, snapshots | 374984 | e0748cb2 | 64 | 28 | 43 | 1,694 | Held |
| workflows | 561802 | e0748cb2 | 38 | 29 | 29 | 2,034 | Held |
| rescues, snapshots | 928233 | e0748cb2 | 38 | 13 | 17 | 22 | **Reach,** finding 5 |
| relays | 524083 | e0748cb2 | 31 | 4 | 13 | 271 | Held |
| stale | 305767 | e0748cb2 | 3 | 6 | 3 | 1,504 | Held |
| flips | 191292 | e0748cb2 | 32 | 45 | 6 | 2,924 | Held. Two hosts rightly stopped on damaged certificates. |
| large-copies | 360739 | e0748cb2 | 23 | 4 | 16 | 618 | Held |
| neighbours | 471095 | e0748cb2 | 15 | 4 | 3 | 47 | Held |
| restricted | 756595 | e0748cb2 | 33 | 12 | 3 | 724 | Held |
| full | 389912 | e0748cb2 | 20 | 36 | 28 | 2,105 | Held |
| paced | 435602 | e0748cb2 | 31 | 68 | 8 | 2,477 | Held |
| vaults | 157094 | e0748cb2 | 9 | 57 | 0 | 3,798 | Held |
| servers | 995116 | e0748cb2 | 10 | 55 | 0 | 3,518 | Held |
| resume, snapshots | 255511 | 75e0011a | 39 | 24 | 29 | 1,595 | Held |
| bases | 441024 | 75e0011a | 6 | 1 | 3 | 155 | Held |
| decay | 742420 | 75e0011a | 52 | 37 | 33 | 2,305 | Held |
| memory | 662098 | 75e0011a | 64 | 35 | 52 | 2,236 | Held |
| machines | 900353 | 75e0011a | 14 | 38 | 0 | 2,406 | Held |
| cut-off | 618743 | 75e0011a | 3 | 42 | 0 | 2,459 | Held |
| frozen | 242925 | 75e0011a | 12 | 108 | 9 | 4,835 | **The 5 s,** findings 3 and 4 |
| deposed | 651155 | 75e0011a | 7 | 36 | 0 | 2,105 | Held |
| broken-lab | 551188 | 75e0011a | 7 | 29 | 10 | 1,852 | Held |
| vms | 182526 | 75e0011a | 11 | 2 | 9 | 170 | Held |
| holds | 437963 | 75e0011a | 51 | 32 | 62 | 2,173 | Held |
| savers | 273093 | 75e0011a | 37 | 20 | 33 | 1,579 | Held |
| blackout | 883801 | 75e0011a | 2 | 31 | 0 | 1,448 | Held |
| silent | 261144 | 75e0011a | 11 | 57 | 0 | 3,844 | Held |
| one-broker | 994112 | 75e0011a | 17 | 39 | 0 | 2,281 | Held |
| signals | 216702 | 75e0011a | 13 | 37 | 4 | 2,319 | Held |
| delayed | 899832 | 75e0011a | 12 | 152 | 0 | 7,989 | Held |
| large-campus | 550272 | 75e0011a | 4 | 112 | 0 | 7,357 | Held |
| long-cut | 955322 | 75e0011a |  |  |  |  | Stopped after 30 s, to begin the repeat |

## Two runs on 325 hosts

These ran afterwards, at 325935da, on 18 cores. The stampede's twin did not fit, and nor did the three with `files`.

| Scenario | Seed | Jobs | Restores | Lost time | Verdict |
|---|---|--:|--:|--:|---|
| `storm-snapshots` | 727927 | 160 | 9 | 2.9% | Every check held. |
| `power-off-snapshots` | 721030 | 392 | 101 | 20.1% | Every answer was right, and P1 to P4 held. **Links failed:** one campus's uplink carried 104% of its budget for 10 s. [Forwarded requests were not booked](uplinks.md#forwarded-requests). |

## The last repeat

Another tester, who wrote none of the product, read each later fix and ran these. That reading found [3001](bugs/3001-save-joined-an-older-one.md). The fix of 2990 held in 400 simulated requests around kills, cuts, drains and failovers.
Each run had cores of its own. P1 to P4 held in all. cc063bf7 is cfcf2fd4 with the fix of 3012, which came to the main line as b485d78a.

| Scenario | Seed | Commit | Cores | Faults | Jobs | Restores | Claims | Result |
|---|--:|---|--:|--:|--:|--:|--:|---|
| bases | 219707 | ae0a3fb6 | 1 | 5 | 1 | 3 | 313 | Held |
| servers, run by 2991's fixer | 832926 | dd9364ad | 2 | 10 | 36 | 0 | 2,575 | Held |
| frozen, likewise | 708456 | dd9364ad | 3 | 12 | 103 | 10 | 3,409 | **The 5 s,** starved |
| power-off-snapshots | 721030 | cfcf2fd4 | 18 | 14 | 353 | 103 | 1,196 | Held, with no link over 90%. Lost time 29.0%. |
| servers | 832926 | cfcf2fd4 | 3 | 10 | 49 | 0 | 3,144 | Held |
| workflows | 254831 | cfcf2fd4 | 3 | 39 | 22 | 25 | 1,388 | Held |
| requests | 323765 | cfcf2fd4 | 3 | 39 | 22 | 48 | 427 | Held |
| mayhem, snapshots, NAT | 472272 | cfcf2fd4 | 3 | 70 | 28 | 34 | 1,169 | Held |
| frozen | 708456 | cfcf2fd4 | 6 | 12 | 141 | 20 | 7,888 | **The 5 s:** [3130](bugs/3130-frozen-fails-its-five-seconds.md) |
| stampede-snapshots | 288601 | cfcf2fd4 | 18 | 5 | 206 | 200 | 2,191 | Held. Lost time 35.9%. |
| frozen, with the checker changed to trace that | 708456 | cfcf2fd4 | 6 | 12 | 122 | 19 | 6,907 | **The 5 s,** for saves |
| That, without 2991's fix | 708456 | cfcf2fd4 | 6 | 12 | 127 | 8 | 8,288 | **The 5 s,** as it should |
| stampede | 484676 | cc063bf7 | 12 | 5 | 206 | 200 | 2,604 | Held. Lost time 30.9%. |
| storm | 918617 | cc063bf7 | 18 | 22 | 160 | 9 | 4,041 | Held. Lost time 3.0%. |
| power-off | 945555 | cc063bf7 | 18 | 14 | 380 | 109 | 3,187 | Held. Lost time 17.1%. |

- Seed 721030 had no idle CPU for 36 s, and its checker made half the reads of the run that failed. So it pressed the uplink less.
- In neither stampede did a paused host wake to find its job restored. `storm`, `requests` and others met that.
- `storm-snapshots` was not repeated. No run had the fixes of 3031 and 3110, which came later.
