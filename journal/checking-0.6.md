# Checking 0.6.0

The checks shared one machine of 32 cores, each on a few cores of its own. Each section names the commit that it ran.

## The promises

The checker wrote none of the product's code before this check. Each run was real, on four cores, with the machine's load mostly at 35 to 105.
**No run gave a wrong answer, lost a save, went behind one, or showed a line twice.** Two faults of the product were found, and both cost only time.

| `promises-*` | Seed | Commit | Faults | Verdict |
|---|--:|---|--:|---|
| `islands`, `trials`, `reclaims`, `absences` | 69341751, 862633995, 390135261, 921474737 | 8f5ffb14 | 94 | Held |
| `reboots` | 90085157 | 8f5ffb14 | 40 | The drill's fault. It stopped an agent 0.5 s after its start, before it had a handler or a job, and called that a crash. All else held. |
| `reboots --nat 0.5` | 655141438 | 597c446a | 40 | Held |
| `mayhem --snapshots` | 230134397 | The same | 68 | **One wiped disk stopped the pool:** [9731](bugs/9731-an-unpromoted-seat-counts-as-a-lost-disk.md), fixed. |
| The same, with the fix | 230134397 | 4a146e29 | 40 | The 5 s were missed, at a load of 105: the drill's own submission took 14.9 s. All its requests then took 2 s or more, and the witness's submissions under 1 s. All else held. The faults' timing differed, so only 9731's own test shows the fix. |
| `lost-answers`, first form | 141080582, 153868040, 35829143 | | 18 | **The campus protected nothing** in the first two: [9730](bugs/9730-a-replaced-controller-protects-nothing.md), open. The third lost no answer of a job that then died. All else held. |
| `lost-answers` | 575030161 | With [9720](bugs/9720-a-save-in-flight-discards-a-cut-off-line.md)'s fix | 4 | Held. 8f5ffb14 fails it (349674926). One job still lost its work of the cut: its host died 3 s in, before the unanswered capture had become a draft. |
| `backlog` | 232745840 | 4a146e29 | 64 | Held |
| `false-deaths` with a planted stale commit | 190521487 | 4a146e29 | 7 | Caught, as it must be |
| **Last:** `reboots`, `mayhem --snapshots`, `lost-answers`, `islands` | 498999211, 607510406, 677934933, 783734884 | 916ebf7f | 119 | Held. Two lines of `src`, in fcd8a8a8, came later, and were only read. |
| `upkeep`, `cold`, `restricted`, `deposed`, `flips`, all with `--snapshots` | 458981, 114598, 520212, 442815, 920448 | 65085695 | | Held, at a load of 70 to 120. These and the next were started by an author of the code. |
| `servers --snapshots` | 15702 | 65085695 | 7; 10 | **The 5 s were missed on four saturated cores:** submissions took up to 48 s, and a save 8.5. All else held. On 20 cores all held, with at most 3.9 s. |

None of 67 reclaims and 38 reboots that the checker could judge repeated a step.

### What checks each promise

[The table of 0.5.0](history-checker.md#every-promise-and-what-covers-it) and [that of departures](promises-of-departures.md#what-is-promised-and-what-checks-it) still hold. Every run above checks P1 to P4, reads, work at risk, progress, usage and the vaults' majority. These promises are newer, and no record of clients under faults covers them. Tests were matched by their names.

| Promise | Covered by |
|---|---|
| A job that shares a host stops no other, and gives the memory back | The fault simulation's `--sharing`; `acceptance/test_shared_hosts` |
| Sleeping labs are woken for stranded and waiting jobs | `acceptance/test_sleeping_labs`, the simulator |
| A job that passes a limit, or is edited, is saved first | `acceptance/test_steering` |
| Addresses and datasets give a job the same bytes after a restore | `acceptance/test_remote_data` |
| Encrypted backups, a change of the pool's key, `login` | `acceptance/test_encrypted_backups`, `test_changing_the_key`, `drills.sign_in` |
| The owner has her CPU and memory back | `drills.bench.reclaims` |

**Not run on 0.6.0,** though a scenario checks them: dependencies, requests and holds, links' budgets under pressure, full disks, VMs, and jobs that save themselves. The storm, the power-off and the stampede are under [many machines](#many-machines).

**Nobody checks:**

- That a parked job, or any host's copy, outlasts a real loss of power. Kills keep unsynced writes, and `checkpoint/test_copy_power_loss` imitates the disk.
- That a reclaim or reboot repeats nothing when a harsher fault comes before the next save. The checker leaves those out.
- The charge for work on a cut-off campus, and P1 to P4 through a real cut of over six minutes.
- That a relay can read nothing.
- Anything that takes hours on real processes, such as `daily_writes` and fair shares.
- Jobs under KVM, arm64, real Windows, macOS and Hyper-V, a desktop that really suspends, and Wake-on-LAN on a real card.

### Changed checks, read by a second reader

| Check | Verdict |
|---|---|
| Rule 10, for a capture that parks | Looser: any earlier mishap excused it. It now needs an agent that was told to stop. |
| Rule 13 and blame, by `Offer.suits` | Looser: the product judged itself. Only an old host's lack of a feature now excuses it. |
| The duty to save | Looser: a runner below a trial was owed nothing. Both are watched again. 220 fresh seeds pass these three. |
| `figures.py`, an end that is read late | Looser: it hid any delay over 2 s, even from a client that was waiting. It now needs a large run's client that was not. |
| `Oracle.dropping`, for old hosts | Sound. A saved checkpoint is never excused, and P1 reads the disks. |
| `Observer.book_running` | Fair, by reading. It credits work that a connected host still has, as the books open and as they close, and the wait still counts. |
| The checker's reading of packs, `spools.py`, `researcher.py` | As strict. A large run follows only a twentieth of its jobs' output. |
| Rule 6 after a lost answer, rule 10's time limit, erased labs once the others are revoked, `_stored_before_commit` | Each allows more, and no more than its promise. The last had to name the epoch too. |
| The tests and drills that changed after 8f5ffb14 | As strict, but that `test_a_restore_leaves_no_mapping_behind` no longer measures the shim's table |

The last four changes of `src` before 8f5ffb14 were read too, and nothing was found.

## The procedures and the upgrade

Real processes, two pools at work at a time on eight cores, while the machine's load was 45 to 90. Each etcd had `GOMAXPROCS=2`. The seeds were fresh unless a run is repeated.
**All 27 procedures passed, and so did two new ones,** `restore-twice` and `rekey`. There was not time to give each the [backlog](procedures-with-a-backlog.md).

| Code | Backlog | Passed |
|---|---|---|
| 8f5ffb14 | Yes | `restore-f0639de`, `upgrade-0.3.0` |
| 705eefdf | Yes | `restore` |
| 9fc630f3, with bb74b843 and 131991df | Yes | `restore-0.5.1`, `upgrade-0.5.1`, `restore-0.5.0`, `restore-unsalvaged`, `reinstall`, `halt-and-recover` |
| 4b60b9fd | Yes | `restore-twice` |
| 724b7908 | Yes | `restore-0.4.0`, with the seed that had failed, and `rekey` |
| 597c446a, with those two | No | `grow`, `move-one`, `move-three`, `replace-gone`, `wipe-in-turn`, `old-disk`, `first-of-two-wiped`, `first-of-two-gone`, `cold-start`, `cold-start-without`, `copied-folder`, `halt-and-put-back`, `shut-out`, `restore-0.3.0`, `upgrade-0.5.0`, `upgrade-0.4.0`, `upgrade-f0639de` |

Two runs failed first:

| Run | Cause | Change |
|---|---|---|
| `restore-0.4.0`, seed 430786 | Two new vaults were not full after 240 s, since their source sent everything twice. That is likely what `restore-f0639de` met in 0.5.1. | [They now pass files on](uplinks.md#filling-two-brokers-at-once). The drill's vault is also smaller since it releases its backlog in one command, so its pass does not measure that fix. |
| `restore-twice`, seed 353230 | After a second restore, controllers' lists are not believed ([7503](bugs/7503-later-backup-calls-running-jobs-ended.md)), so jobs are held while any host is off. | The manual now says so, and the drill releases those jobs. That seed then passed. |

**The agent that was missing after a second restore did not come back, and its cause is not known.** The script that saw it in 3 of 8 runs of 0.5.1 was not kept.
A pool of six hosts was restored twice, from a copy of one backup or from a later one, with and without salvage: 8 times on 0.5.1, and 13 on this release. Every agent ran, and was `ready` at the first look. Each procedure now ends by checking that.

### The upgrade

`drills.upgrade --old 7b7da0f5` passed as it stood, on 8f5ffb14. But it lacked much of what it was thought to check:

| It lacked | Now |
|---|---|
| A release. Old nodes read their version from the installed package, and so claimed the new one. | They name their own, and `hosts --outdated` is checked before and after. |
| Jobs of files | One offers safe points, and one exits with 85. |
| A VM | One runs throughout. A guest cannot be told when to end, so another is held at its first save, and ends on an upgraded host. |
| A queue that outlasts the upgrade by more than luck | 632 jobs wait for a drained lab. |
| A draft that is used | Its host is killed under the new controller, and it must resume from the old hosts' draft. |
| A draft that comes for certain | With 200 kB of changes, saves only just missed the budget for writes, and one traced job went back to saves after its first draft. That is likely the "want of a draft" of 0.5.1. With 8 MB, the first came after 104 to 191 s in every run. |

So changed, it passed on 2f9bba08, with 152 jobs, the 500 of an array and 200 of the backlog. Two earlier runs had stopped at mistakes in the new steps. With `--hosts-first` it passed on 3170c7bf.
A pool of 0.5.1 with three brokers is in the fixtures. One with a single broker is not: `make_pool.py` got no blob into its vault's log.

### On the final code

On 916ebf7f, `drills.upgrade --old 7b7da0f5` passed, and so did `restore-f0639de` and `upgrade-0.3.0`, with the backlog. The other 26 procedures were not run again.

**`restore` failed, with seed 98515.** A controller was killed before it had answered the restored broker, so the running jobs were held for the host that is off, as the manual says. The drill did not release them, and so had passed only when no controller was killed then.
It now releases jobs with that reason after such a kill. The seed then passed with the same kills, without the backlog. In a real pool some host is always off, so an administrator must expect that `release`.

Not checked: an upgrade of the package or under systemd, and a VM under KVM.

## The scripts of known bugs, unchanged programs and random states

Real processes on five busy cores, while the machine's load was 45 to 95. **No new fault of the product was found.**

### The scripts

Independent testers left 345 scripts, each of which shows one bug of an earlier release. They are not in this repository.

| Code | Run | Right |
|---|--:|--:|
| 705eefdf, with all that show bugs of 0.5.1, and the seven that boot an emulated desktop | 86 | 84 |
| 822110ba | 128 | 122 |
| 916ebf7f | 117 | 117 |

So **323 are right.** Each ran on one commit only. The other 14 are outdated, and ran only as the copies below.

Seven show a limit in [the guarantees](../docs/guarantees.md#what-is-not-promised), or a [known issue](../README.md#known-issues):

| Script | Shows |
|---|---|
| `background-guard-exit-85`, `jobs-of-files-succeed-wrongly` | A program that exits with 85 without writing its state repeats its output (209). The second's five other cases are right, or fail aloud. |
| `unsafe-host-misses-a-kill-and-job-succeeds` | An unsafe host misses a killed worker (201). |
| `update-of-a-package-fails-a-restored-job`, `rolling-upgrade-fails-job` | A job fails aloud after its host's packages change (2301). |
| `plain-stop-sends-a-job-back` | SIGSTOP sends a job back to its checkpoint (202). |
| `known-no-admission-after-power-cut` | 311 |

Fifteen are outdated. That had been judged mostly by reading, so someone who wrote none of the code ran a copy of each, adapted to today's interface, on 705eefdf. **Every copy was right.**

| Script | Why it cannot pass | The copy |
|---|---|---|
| `no-inbound`, `nat-campuses` | Its job reports a resumption when its command starts again, which a snapshot never does. | Under `"exit"` and under snapshots; also with a NAT for each host, and with every source rewritten. A broken promise now fails it, where it was only printed. |
| `most-hard-links`, `resume-splits-linked-pipes`, `agent-cannot-start-on-full-disk`, `no-repair-while-a-save-waits`, `exit-85-is-not-saved` | The same | Under both kinds |
| `resume-from-old-export` | The same | Under both, the new job began at the very step after the last saved one. |
| `check-passes-a-later-stage-that-cannot-resume` | Under snapshots that stage does resume. | Under `"exit"`, `check` exits with 4. Under snapshots, given time, all 180 lines match. |
| `checkpoint-interrupts-io-uring` | Snapshots refuse `io_uring`. | Under `"exit"`, no wait was interrupted in two saves. |
| `leftover-helper-fails-job`, `helper-with-a-piped-stdin-fails-its-job` | It wants a success although a process must be killed. | `status` named the helper. After a real hour the job failed with `leftovers_killed`, with its output and results and no retry. With `leftovers = "kill"` it succeeded. |
| `listing-fails-on-linux-6.8` | Its imitation refuses wide positions on the disk too, so the host rightly takes no snapshots. | Only `/dev/shm` refuses them. The job stayed on the disk, and listed 3,000 new files in each of its four folders. No real 6.8 was run. |
| `upgrade-with-a-queue-stops-all-starts` | It takes any warning for a fault, and skips 0.5.1. | From 0.4.0 through 0.5.1, all 71 jobs ran. The only warnings were true: one disk, and no backup until one was taken. |
| `restore-misses-a-snapshot-on-old-holders` | Hosts of 0.4.0 are refused. | Holders of 0.5.1 gave the latest save back. |

Two first copies were wrong themselves: one noted its clock only after the snapshot that it came back from, and one did not expect the warning about backups. `slow-holder`, which had failed once on crowded cores, had 10 s at risk and ran again in 3 s.

| Also on 705eefdf | Silent wrong answers |
|---|---|
| 13 programs that were wrong as jobs of files, as `"files"` and as `"snapshot"` | Only 209 |
| The same, exiting with 85 in mid-step | 8. Those and two more are wrong in a loop with no pool. |
| 28 programs through an `Executor` | Only 6616. Six failed aloud. |

### Unchanged programs

**All 36 had identical output and files,** with the scripts' masks on: 30 on 705eefdf, and the six from conda-forge on 822110ba. **The drill still failed for four,** which ended before their tenth restore.

| Program | Restores | Again on 822110ba, with `--to-the-end` |
|---|--:|--:|
| IQ-TREE; JAGS; Ruby | 8; 9; 6 | 8; 6; 9 |
| MrBayes | 6 | 19 |

The first three computed for only 9 to 18 s here. All four were then made two or three times as long, and were identical again at a load of about 100. JAGS had its ten restores, and the others still only 6 to 8. PyTorch took 30 to 45 s from one start to the next, [as before](snapshots-under-faults.md#three-sightings-on-real-pools).

### Random states

Of seeds 610000 to 610999, on 705eefdf, **992 came back exactly, and 8 were declined with a true reason.** Each was run again unsaved, and its descriptors were polled from outside.
Seven had a reset `SOCK_SEQPACKET` socket with messages to read. One had a FIFO that had ended for one of its two readers, which the guarantees did not list, and now do.
On 916ebf7f, whose engine had changed, 59 of seeds 620000 to 620059 were exact. The other was truly declined, for a lock with no descriptor on a file with three mappings.

A first try at 20 of those seeds happened to meet an upgrade of the machine's libc. One dump was declined, and two restores were refused aloud, naming that file.

## The fault simulation

12,847 fresh seeds with reboots, sharing and cut-offs ran on six versions of the code, and 14 failed. None lost a save or gave a wrong answer. Four still fail, of which two are among the 1,184 that ran 916ebf7f.
[Each is listed](fault-simulation.md#ten-thousand-seeds-for-060), and [the simulated targets](misses-of-the-week.md) are at 5741df3d and 530d306a.

## A researcher's campaigns

All real, on three cores, at a load of 25 to 105. Each figure is one run unless it gives several.

### From the manual alone

On 0.6.0 before 9fc630f3, a sweep calibrated a model of runoff for six rivers, twice, on four hosts of two campuses. It had a `requirements.txt`, a table as Excel saves it, rainfall at an address, a colleague's dataset, and a stage that merged the results.
It asked for 200 MB and needed up to 885. It used `ps`, `ls`, `tail -f`, `edit`, `priority`, `max_running`, mail, a webhook, and in Chromium the page's hold, release, cancel and download. A host and then a campus's hosts were killed.

**Nothing stopped it.** The three jobs that had been restored gave the tables and plots of a run at home, byte for byte. Each hold and end reached the webhook once. About 75 bad addresses, paths and values were tried too.

| What misled | Outcome |
|---|---|
| A web folder's address without its slash gave the job the server's page of names. | Refused since 9fc630f3 |
| `pool:NAME/part` was refused as a bad name in `/data`. | It names the cause. |
| The page showed an array's peak as "465 MiB of 200 MiB". | It says what each job starts with. |
| `edit` has no `--max-memory`, and `rerun` no `--time-limit none`. | Left. `--memory`, or a long limit, does the job. |
| The reason for a hold states the limit twice. | Left |

### A real S3 server

SeaweedFS 4.18 and three brokers, by `drills.bench.remote_data`. The object is deleted before its job starts. In each large run the fetching broker was killed a quarter of the way, then the receiving host, which was also wiped, and then the leader. **Every job read the right bytes.**

| Object | Code | Only reading it, s | `submit` | Again, unchanged | Then until it runs |
|---|---|--:|--:|--:|--:|
| 1,000 bytes | 395620d7 | 0.0 | 0.8 | 0.9 | 0.0 |
| 3 GB, random | 395620d7 | 2.4 | 53 | 0.8 | 71 |
| 15 GB that pack to a tenth | 39909183 | 36 | 169 | 1.2 | 152 |

**20 GB did not fit.** A broker cannot know that a file will pack, so it wants twice the size, and a user may take three quarters of what is free. With 41 GB left for users, `submit` refused it and said so. It needs 54.
These runs showed that a host's download [waited 80 ms for each part](vault-batches.md), which 39909183 mends.

### A published workflow

Four rules of `snakemake-workflows/effect-size-estimation`, mostly at f4900f7, ran on its own test settings with both of its conda environments. Its report and one plot were left out. Two pins were loosened and four packages dropped, as the channel at hand lacked them.
With 20 times the bootstraps, a host was killed under a saved job, and then Snakemake. The next run took the restored job over, and finished.
The sorted tables and the p-values were those of a run at home. The intervals differed by at most 0.002, and two runs at home by 0.003. A fifth rule, which validates, failed on a line of its own script.

### Wrong answers in the connectors

| Found | Mended |
|---|---|
| An `Executor`'s forked calls [lacked their import's native threads](executor-compares.md#what-a-second-reader-found-in-the-forks), and gave wrong answers or hung. | 9fc630f3 |
| They lost what they printed from C. | 9fc630f3 |
| Snakemake [took over a job](snakemake.md#a-run-that-is-cut-off) whose input had been rewritten under the same size and time. | 02c4502d |

A rule whose own timer writes its output late was right, and so was a run whose scripts, settings and variables had all changed since the cut. The pause of process 1's garbage collector and the turns of a disk's readers were only read.

### The targets for data

| Measure | Code | Result | Target |
|---|---|---|---|
| Four jobs share 1 GB of `data`, on ext4 | 521747c6 | **4.0 GB,** [for the sake of locks](one-copy-of-data.md) | 1.1 GB |
| 300 KB are added to 1.3 GB of small files | 395620d7 | 17 MB are charged; [441 before](quota-of-what-is-new.md) | What is new |
| 18 jobs on six hosts of three campuses read 200 MB at an address | 521747c6 | The origin sent it once, and the broker 3.02 times | Once, and once a campus |
| One small file of a running job of 1 GB | 521747c6 | 0.18 to 0.23 s | 1 s |
| 11 brief steps | 521747c6 | **35 and 37 s, and 64 on a new pool;** [the causes](brief-steps.md#where-the-cpu-goes) | 20 s |
| The same, at a load of 75 to 100 | 916ebf7f | **51, 52 and 59 s, and 56 and 62 on a new pool** | 20 s |

In the one of those later runs that was traced, the servers again took a core throughout, and the jobs and agents 1.2 to 1.5 times their earlier CPU. The load is the likely cause, but the two commits did not take turns.
On 916ebf7f, 2 GB from S3 also came right through the same kills, and a `--key` from a client of 0.5.1 still matched a folder that is now cut otherwise.

### Changing the pool's key

On 39909183, from the manual alone, with three brokers and a running job: steps out of order, old and cut copies, a forgotten broker, and a host that was off through two changes. Each mistake was named, the job's output was whole, and old client files were refused. A restore and `login` were not tried.

## Desktops and keys

The drills ran under emulation on two cores, while the machine's load was mostly 40 to 100.

| Check | Commit | Result |
|---|---|---|
| `drills.package trixie` | 8f5ffb14 | Passed, in 36 minutes. The upgrade lost 0.0 s of work, against the limit of 10 s that an earlier run on crowded cores had failed. |
| `drills.host_image`: `power`, `hidden`, `unit`, `owner` | e1c4441b | Passed. `hidden` now expects [the race of bug 116](bugs/116-arguments-show-in-ps.md), which was won 20 times in 20. |
| `drills.desktop shared` | e1c4441b | Passed up to its last step, `host leave`, which failed its 720 s limit because we paused the machine for 17 minutes in it. That step was not run again. **As it stood, no scene with a service's host could have passed:** the drill called its checkout version 0, which a controller now refuses. |
| [Changing the key](changing-the-key.md), on real local pools | 597c446a to f96b09c3 | Its three pool tests passed in each of nine runs beside a busy core. Tried once each: two brokers, brokers changed one by one, a controller off, a job that ended during the outage, a join by hand, a restore of a later backup, a later broker, 24 hosts, and Python 3.14 with OpenSSL 3.6. |

Read as by an administrator, [the page on images](../docs/images.md) did not say that a build needs an administrator's file, where a guest's commands run, that a renewal leaves the old token valid, or that a new disk loses a guest's copies. It does now.

**Not checked:** The scenes `erased`, `strangers` and `upgrade` of `drills.host_image`. A change of key was not tried under systemd, with hosts of 0.5.1, or with a real `login` after it.

## Speed

| What | Commit | Result |
|---|---|---|
| Jobs on every core: separate machines; one machine | 8f5ffb14; 4bb64690 | [**3.8%,** and 5.7 to 8.4 with more writes](real-full-hosts.md#the-answer-for-060-38-by-default-of-which-networking-is-a-quarter); [**1.5 to 1.7%**](computing-jobs.md#three-hosts-of-two-cores-051-beside-060). 27 of their 50 restores did not end in the time allowed. |
| Saves and restores | 4bb64690, but the four programs at 8622fbc9 | [Every row](real-programs-benchmark.md#every-row-of-the-table), and 16 GB |
| A power cut at each step of the store, with noise and with pages that pack; damaged frames | adb21901 | `tests/checkpoint/test_copy_power_loss.py` passed. Frames are `test_copy_packs.py`'s. No test cuts the power during an XOR frame on purpose. |
| The main job on three versions | fb30fa7b | [Every answer was right](main-job.md#the-same-drill-on-all-three) |

## Many machines

[The third run of 20,000 jobs](where-the-time-goes.md#the-third-table-at-590967f5), at 590967f5, reached its end with every answer right. Table D's last two rows are missed, and two reclaimed jobs repeated work.
[The storm, the power-off and the stampede](where-the-time-goes.md#the-three-failures-at-325-to-427-hosts) ran under snapshots at 680a122e, with every answer right. Their links were not capped, and the stampede's statuses understated the work at risk.

## Installing

At 916ebf7f, as root and with the engine already cached, the demo verified its output from a clean clone, from a wheel and from a `git+file://` URL. `scripts/test` ran in a clone of its own.
