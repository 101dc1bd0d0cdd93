# Checking the fixes to 0.6.0

Everything ran on one machine of 32 cores, which other runs shared.

## Scripts of known bugs

Independent testers' scripts each show one bug on real processes. They are not in this repository.

| Scripts | Commit | Right | The others |
|---|---|--:|---|
| Of 0.6.0's bugs, 10101 to 10505 | eabf0e59 | 109 of 109 | That of Java's memory passes only because `edit` now says what it cannot do ([10213](bugs/10213-raised-limit-does-not-reach-all.md)). |
| Of earlier releases' bugs | a5bcb883 | 310 of 345 | 22 are [those that 0.6.0 did not pass](checking-0.6.md). 12 could not set up, for want of a program or a setting, among them all seven that boot a desktop. One ran out of time under a load of 70, and passed alone. |
| All of them | ed04a24c | 420 of 454 | Every script of 0.6.0's bugs is right. The others are the same 22, and 12 that could not set up: three lack LaTeX, Mono or Maxima, one a plugin, one 0.4.0, and seven a checkout for their desktops. |
| The controls of 0.6.0's bugs | 6d15a10d | 109 of 109 | |

## What independent testing found

Testing of 0.6.0 found 31 more bugs: 11000 to 11004, 11020 to 11036, and 11040 to 11048. The worst was a job that [succeeded with 116 of its 180 lines](bugs/11000-retaken-snapshot-keeps-old-output.md).
Testing of the fixes then found 36, numbered from 11100 to 11183 and from 11320 to 11323. **About half of those were caused by a fix,** ten of them in the clients. So no fix here should be trusted before someone else has tried it.

Two testers recorded clients under faults on the fixed code, in 15 runs, three of them through an upgrade from 0.6.0. Neither saw P1 to P3 broken. Holders do not open the packs that they vouch for, and a try at getting a bad pack saved failed.

Seen once, and not traced:

- The script of 10313 stood for ten minutes in one of three runs, after it had killed the broker under `strace`. No restored broker had started, and whether the restore or the script stood is not known.

A fourth has been traced. A second broker was killed seconds after the first had returned, and the pool served nothing for over a minute.
On real processes, that happens if the first is not yet `ready`, which took up to 2 s, and not otherwise. The pool then names the killed broker, and served 7 s after it was started, with every job.
That is [the price of trusting no returning disk](old-disks.md#evidence-and-limits), and the manual says to wait for `ready`.

### After the speed work

Four testers tried aac87729: overload, a record under faults, the clients, and the operator's tools. They found 29 bugs, numbered from 11500 to 11567. None broke P1 to P3.
Each wave of fixes then went to someone else, and **most of what those found had been caused by the fixes.** The Snakemake plugin's write-back of changed inputs was repaired once, then destroyed files at home, and was deleted. The change to holds was repaired twice.

| What held | Its limits |
|---|---|
| A soak of 30 minutes on 13 real hosts, with capped links, 165 faults and 367 jobs. Every answer was right. | It had no edits. Four saves came 67 to 120 s after a server's failure on full links, and one link read 100.4% of its budget. |
| Controllers held to 9% of a core for 62 s, with 2,873 imitated jobs running and 3,427 queued. No healthy job was interrupted, and saves resumed within 15 s. | New jobs took slots before displaced ones ([11733](bugs/11733-a-busy-new-controller-gives-lost-jobs-slots-away.md)). |
| 200 real jobs through 90 reboots, 71 stutters of the controller, two erased labs and a cut. All were right. | Hosts rebooted mostly one at a time, and `status` missed its 5 s (11522). |
| 45 jobs on disks that were filled, failed and rotted. All were right. | Only ext4 |
| Six random pairs of procedures with a timed backup between, and 46 restores by a fuzzer | The fuzzer led to two bugs. |
| `drills.upgrade --old 1bfa6f5e`, with its flowing queue: 1,365 jobs and the backlog of 200 were right. | At e37f434e, before the last fixes. It has no parked jobs or datasets. |

**Where the limits lay.** Every stall that was found was one step of the leader whose work was the product of two sizes, each within its stated limit: 11500 to 11504, and 11731 to 11736. Ten requests past a limit were each refused within 0.1 s. Heavy output and thousands of followers were not pushed.

## The fault simulation

| Commit | Fresh seeds | Failed |
|---|--:|---|
| bd80afe4 | 1,050 in seven ordinary modes | 8. One was the check's fault, four led to fixes, and 140001008, 140002011 and 140002040 pass untraced, perhaps only as their course has changed. |
| 1aadb674 | 840 in the same | [3](bugs/11300-crowded-seeds-stall.md) |
| 1aadb674 | 120 with `--long-jobs` | [3](bugs/11301-work-is-still-repeated.md) |

140001008 had `--reboots --cut-offs --sharing`, and the other two `--crowd` as well. On 0.6.0 about one seed in a thousand failed, so **the ordinary modes are worse than they were.**
`--seeds 671117 --damage --reboots` fails the duty to start, as it does on 0.6.0: a new job tries a broken lab's hosts one by one.

## What keeping work costs

Simulated: seven hours of the teaching week's twin, with the nightly reboot and the first classes.

```sh
python -m drills.simulator.sweep out --variant small-week --policy tidepool --from 4 --hours 7 --warm-up 3 --seed 140101
```

| Seed | Lost time, %: 0.6.0 | fb0c85ff | Of that, redone: 0.6.0 | fb0c85ff | GB written a day: 0.6.0 | fb0c85ff |
|---|--:|--:|--:|--:|--:|--:|
| 140101 | 2.70 | **2.93** | 0.09 | 0.22 | 87 | 90 |
| 140102 | 1.97 | **2.13** | 0.13 | 0.15 | 88 | 95 |
| 140103 | 2.21 | 2.18 | 0.46 | 0.36 | 90 | 93 |

The mean rose by 0.12 points, and no less work was redone. The cause is not known. Each reboot now writes the drafts in memory to disk, which fits the writes. The whole week was not run, nor the last code.
