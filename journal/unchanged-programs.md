# Do unchanged programs carry on exactly?

The engine's tests hold what its design foresaw. To find the rest, `drills.unchanged` runs other people's programs on real local pools.
All runs were on one 32-core virtual machine that other work kept at a load of 35 to 230, so jobs, which run at idle priority, were often starved. Every host had the same kernel, CPU and packages.

## Method

- A case is a bash script. It runs once outside, in bare bubblewrap with the same paths and count of threads, and once as a job. Only `cores`, `software` and `checkpoint_every = 0.5 s` are set.
- After a new snapshot is saved, the job's agent is killed, and is kept away until another host has the job, or for 5 s. A restore counts if the history shows an instance from a snapshot that none began from before. A job fails if it has too few, goes back, or is saved as files.
- stdout, stderr and every file of `/work` are compared byte for byte. Each script's header has all that is left out: `mask` for text, and `ignore` for files.

| Left out | Of |
|---|---|
| Times, speeds, memory used, and ids drawn from the clock | BWA, Bowtie 2, minimap2, BLAST, HMMER, RAxML, MrBayes, IQ-TREE, MiniSat, Z3, JAGS, LAMMPS, POV-Ray, Stockfish |
| Progress that is printed on a timer; all of stderr | Stockfish; FastTree, POV-Ray, ffmpeg, GROMACS |
| Files with times in them | IQ-TREE's two restart files. GROMACS's log, checkpoint and settings, and its `.tpr`, which differed in three runs outside. Its trajectory, energies and last frame are compared, under `-reprod`. |
| Two messages that the pool does cause | Java's `Picked up JAVA_TOOL_OPTIONS`, and Dask's warning that a step took long by the wall clock |

**Wrong guesses.** Killing after every save put all ten losses into a starved job's first seconds, so they are now spaced by its CPU time. One shared pool copied PyTorch and Julia to sixteen hosts, so each case has four of its own. The XML report of CPython's runner lost whole modules when one test failed, outside too, so verdicts come from `unittest`.

## What failed at first

| Found by | Fault | Now |
|---|---|---|
| MAFFT, javac, MrBayes, three of `habits/`, and by its look 7 of the first 24 composed jobs | After a restore, a process died of SIGTRAP: 10 times in 82 restores of a loop of `sleep`, and never under dumps alone. In `$(...)` it was silent. The shim had been single-stepped as if it were the vDSO. | Fixed |
| `test_multiprocessing_fork` | A Unix connection that was not yet accepted was saved, and restored nowhere if its client came first. The job was held. | Declined for that moment |
| Valgrind | The same end, from a descriptor near the hard limit | Fixed |
| Valgrind again | The same end, from an unmapped vDSO | Declined |
| `habits/limits.sh` | A restore silently undid `setarch -R` and `taskset`. | Fixed |
| `habits/python-habits.sh` | A loop on a CPU clock was declined almost throughout. | Fixed |
| Composed seed 1281 | A `sleep` that had been stopped and continued declined every snapshot until it ended. | Fixed |
| `test_tarfile`, `test_shutil` | `/etc/passwd` had no root. | Fixed |
| Seeds 1035 and 1056 | While a leftover helper had its 30 s, `status` said that the job would not stay stopped. | Not seen in a later try |
| `habits/terminal.sh`, `odd-names.sh` | Declined throughout | [Partly fixed](bugs/2514-ordinary-jobs-declined.md) |
| Seed 1278 | `mpirun` saw the SIGCONT of `local resume`. | [Fixed](bugs/2522-local-resume-is-seen.md) |

Three of these are one kind, and the worst: CRIU saves what it cannot restore, and that is learnt only once the host has gone. So 28 more odd states were probed, of sessions, limits, sockets, permissions and deleted files. 24 came back, and 4 were declined. That does not show that none is left.

**Not explained then**, but [looked into later](snapshots-under-faults.md#three-sightings-on-real-pools). Ruby once went 150 s unsaved with no reason in `status`, at a load of 190, and not in the next two runs. PyTorch, with 1.1 GB of software, took 55 to 95 s from one start to the next, and its hosts logged that the software "was not fetched ahead". One of its transfers was refused as "larger than its order allows", and the job went on.

## Programs

| Run | Identical after ten restores | The others |
|---|---|---|
| First, Debian's only | 20 of 30 | Three died of SIGTRAP, and Ruby went unsaved. Six were the scripts' faults: four printed times that were not yet masked, one failed outside, and one was too long. |
| After that fix, in two parts | 35 of 36 | Dask printed its warning, with the right sums. MrBayes and CaDiCaL were run twice: one had another id to mask, and the other ended after eight restores and was lengthened. |
| Again in one run, before the fixes of 2514 and 2522 | 35 of 36 | IQ-TREE was identical, but ended after nine restores. Lengthened, it passed. |

Of the 18 scripts in `habits/`, 15 passed with three restores each. The others were `terminal.sh`, `odd-names.sh` and Valgrind, which has since left its script. All three passed after the last fixes.

## Test suites

All were saved every 0.5 s. Those with over ten restores lost their host after every one to three saves, to their end.

| Suite | Verdicts | Restores | Differences |
|---|--:|--:|---|
| CPython: files | 4,232 | 168 | None, beside those masked: the sandbox refuses extended attributes and `F_NOTIFY`, one test is skipped at the lowest priority, and one depends on `/etc/passwd`. |
| Processes | 471 | 49 | None. One is masked, as root skips it outside. |
| Signals; threads | 758; 1,185 | 41; 24 | None |
| Part of asyncio; the language | 624; 6,833 | 10; 10 | None |
| `concurrent.futures` | 241 | 89 | None |
| Sockets | 1,095 | 81 | `test_control_and_wait` got an edge-triggered event twice, as the guarantees allow. Two `test_timeout` waited 2.6 and 4.0 s for 1 s, at a load of 190. Starvation is the likely cause, but was not isolated. |
| `multiprocessing` | 375 | 78 | Two failed only outside, where the drill had passed on an ignored SIGINT. It now resets that. |
| Perl: core and I/O | 25,770 | 182 | None |
| Operators | 47,419 | 10 | Two in `alarm.t`, which gives up after 6 s by the wall clock on an alarm of 3 s. An alarm does not count the time without a host. |
| Modules | 81 of 104 files | Over 160 | One each in `clock.t` and `nanosleep.t`, which time a sleep by the wall clock. It was stopped after 23 minutes, in `ualarm.t`, which kept retrying for the same reason. |

## Composed jobs

Half now never save by themselves, and any may use what the manual once forbade: `>log`, buffered and counting filters, `sort`, `gzip`, `$(...)`, `/tmp`, lock and pid files, `make -O`, `xargs` and `mpirun`. The run outside obeys exit 85 too, so no part is withheld from such jobs.

Seeds 1000 to 1299 had 612 kills and pauses, and 323 restores. 297 passed. Seed 1278 is above. Seeds 1151 and 1269 succeeded, but were saved only once, which fails them before their answers are compared. So did a job of `test_composed.py`, once. The likely cause is that a failed snapshot is tried again only after five times its pause, and a host that was paused in mid-dump counted that time too. One of nine rounds of pauses in a probe left a job unsaved for 25 s. A dump now outlasts a pause, and in nine more rounds the longest wait was 1.3 s. Those two seeds were not run again.

## Again, on the last engine

The engine and the shim last changed in 010dcfb6, and 13289b3c added one guard. Each case had ten losses, and three in `habits/`. Cores were short, so jobs were often starved.

| Drill | Commit | Identical | The others |
|---|---|---|---|
| 36 programs | 010dcfb6 | 35 | **Dask was held**, with [a snapshot that restored nowhere](bugs/2630-threads-file-of-proc-strands-a-job.md). |
| Dask again, on one core | 13289b3c | 0 | Its sums were right, but it warned that its workers took over 4 s to end. |
| The 12 suites | 13289b3c | 10 | Two of Perl's `alarm.t`, as above. One of CPython's `test_logging`, which gives another thread 0.1 s: a pause or starvation is the likely cause, but was not isolated. |
| 11 of the 18 habits; the rest were not run | 13289b3c | 10 | `monitor.sh` had the right answer, but ended after two restores. |
| Composed seeds 2000 to 2099 and 2200 to 2299 | 010dcfb6 | 199 | In 2060 the run *outside* was wrong. The drill leaves out `exec`, and so ran a trap that `exec` drops. With that mended it passed. |
| Seeds 2100 to 2199 | 13289b3c | 99 | **2124 was still running** 240 s after the last other job had ended, with no reason in `status`. It has spawned workers behind `sed`. [Its likely cause is fixed](bugs/2631-a-composed-job-never-ended.md). |

A first run of seeds 2100 to 2199 ended with no verdict, as `local pause` could not stop a host within 30 s. Tests at a raised priority had its cores just then, which is the likely cause.
At 8c2a07a3, IQ-TREE and MrBayes ended after nine restores, and IQ-TREE named another count of cores. Their runs outside had been made on other, busier cores, and were made again.

Six of CPython's suites had also run at 40bde371, with 39 to 87 restores each. The two timeouts of `test_socket` did not recur in either run, nor the repeated event of `epoll`.
That event could be drained after a restore, but a timer or a packet may raise a real one meanwhile, and a lost edge is worse. So it stays in the guarantees.

Two failures were traced to the programs' own races, by making them happen with no pool:

| Seen | Outside |
|---|---|
| asyncio's `test_stdin_broken_pipe`, at 40bde371 | It fails whenever the child ends between the parent's timer and its write. |
| Open MPI's "exited without calling finalize", in a test on a full machine | A rank waits only 2 s for its launcher. Holding the launcher for 3 s gave that in 6 runs of 15. Holding the rank too, as a snapshot does, gave it in none of 15. |

PyTorch's first saves after its losses came 12 to 37 s after its last, on two cores. [The time](snapshots-under-faults.md#three-sightings-on-real-pools) goes to its software, which no host of this drill lives long enough to fetch ahead.

## On the code of 0.5.0

At df1c768e, three or four at once on three cores, 34 of 36 programs were identical, with 355 restores in all. Dask was among them.

| The others | Why |
|---|---|
| GROMACS | It took 33 minutes, and so wrote its own checkpoint twice, by the wall clock. That left `md_prev.cpt`. Nothing else differed. It was not run again. |
| Go | It went 150 s unsaved after four restores, and the drill gave up. Two runs with 8623e017's change stalled too, and the second was looked into: [2632](bugs/2632-dump-waits-for-a-dead-process.md). |

Saves of Julia and PyTorch took over a minute at times. [Comparing their software with the disk](cached-data.md#the-disk) is the likely cause.
Only six fresh composed jobs were run, with that same change. Seeds 3000 to 3005 were right, through 18 faults and 12 restores.

## After the fix of 2632

Each run had two cores, and no case was run twice on one commit.

| Drill | Commit | Right | Restores |
|---|---|--:|--:|
| Programs, one or two at once | 626b0c61 | 36 of 36 | 361 |
| Suites, with about 110,000 verdicts | 626b0c61 | **10 of 12** | 120 |
| Habits | ad1259d9 | 18 of 18 | 54 |
| Composed seeds 4000 to 4299, through 900 faults | ad1259d9 | 300 of 300 | 434 |

With two cores to itself GROMACS took 68 s, against 33 minutes on shared ones.

Four verdicts differed. The guarantees allow both causes.

| Test | Cause | With no pool |
|---|---|---|
| Three of Perl's `alarm.t` | It times an alarm of 3 s by the wall clock, and saw 8 and 23 s. An alarm does not count the time without a host. | A SIGSTOP of 5 s fails one of them too. |
| CPython's `test_get_server_certificate_timeout` | A `poll` of 0.1 s must end before another thread's sleep of 0.2 s. The kernel does not tell how long a `poll` has waited, so its first dump starts it afresh. | It failed 9 times in 40 under 17 dumps, and never under SIGSTOPs of 0.06 or 0.2 s. So this one is ours. |

**Not built.** `se.exec_start` in `/proc/PID/sched` says when a thread last ran. But that clock differs between CPUs, and a wrong reading would end a wait early, which is worse than late.

[A dump could still crash a program that a thread executes](bugs/3011-exec-in-a-thread-meets-a-dump.md), which none of these runs met. Its fix changed how every dump begins, so a part was run again, at 7f4803ae:

| Drill | Right | Restores |
|---|--:|--:|
| Programs, with Go, GROMACS, LAMMPS, Java and Node | **12 of 13** | 128 |
| CPython's threads, processes and signals | 3 of 3 | 30 |
| Composed seeds 5000 to 5149, through 449 faults | 150 of 150 | 228 |

IQ-TREE was identical, but ended after eight restores. It has outrun its losses before. Three more programs were stopped half way for want of time.

## The cases of other systems

Each of these has defeated another system's snapshots. The tests are in `tests/snapshot/`.

| Case | Shown by |
|---|---|
| Real programs; MPI and sockets; the JVM, with a restore that is killed half way | This drill, and `test_snapshot_programs.py` |
| Older and newer CPUs; another vDSO; rseq | `drills.platforms`, and `test_platforms.py` |
| Changed libraries | `test_host_files.py` |
| Clocks; inode numbers | `test_snapshot_contract.py`, `test_identity.py` |
| Locks; shared memory; huge sparse mappings | `test_kernel_state.py`, `test_memory.py` |
| An upgrade of the sandbox | `test_released_snapshots.py`, and [a run between two commits](snapshot-platforms.md#later-releases) |

## Composed jobs after 0.5.0

`python -m drills.composed --at-once 4` at b2cb755c, on a machine with a load of 60 to 130 on 32 cores:

| Seeds | As | Faults | Restores | Right |
|---|---|---|---|---|
| 63000 to 63299 | root | 872 | 413 | 300 of 300 |
| 63300 to 63599 | An ordinary user | 898 | 402 | 300 of 300 |

A job also counts as right if it is failed for a log that its own exit with 85 empties, and leaves what it does outside.

At 0867bc94, with `--at-once 16` and a load of 290 to 450, two runs of 300 were stopped after 20 minutes. The jobs that had ended were judged by the drill's own functions. In each run, 15 more were under way. One of them, seed 83179, had logged nothing for about 90 s, and was not looked into.

| Seeds from | As | Restores | Right |
|---|---|---|---|
| 83000 | root | 106 | 195 of 195 |
| 83300 | An ordinary user | 202 | 264 of 264 |

At 18304a89, 155 of 156 were right. Seed 82134 was saved only once, at a load of about 140, so its answer was not compared. That is not traced. It passed alone three times, and again among seeds 82100 to 82219, which were all right at 0e70a4cf.
Another run of 36 gave no verdict, as `mpirun` crashed outside the pool for a user with no account.

## With nothing trimmed

At 16b441f3, at a load of about 100, the suites got back all of asyncio, `socketserver` and `ioctl`, which skips itself without a terminal. The masks of the suites, of Dask and of Java were left off. That was before restores were compared with their dumps.

**34 of 36 programs** were identical after ten restores, and none was seen declined. PARI needed a second run, having ended after nine. **9 of 12 suites** were identical, through 120 restores.

| The others | Difference | Cause |
|---|---|---|
| MrBayes | None, but it ended after seven restores, and then after nine. | It outruns its losses. |
| Java | `Picked up JAVA_TOOL_OPTIONS` on stderr | The pool tells Java the job's size so. |
| CPython's files | Three tests of extended attributes and one of priorities are skipped, and `test_fcntl_64_bit` fails. | The sandbox refuses those attributes and `F_NOTIFY`, and runs at the lowest priority. |
| CPython's processes | One test passes that is skipped outside. | The run outside was root's. |
| Perl's operators | Three verdicts of `alarm.t` | It goes by the wall clock, and saw 21 and 127 s. Each first capture came 15 to 23 s after its restore, probably for [comparing its software with the disk](cached-data.md#the-disk). |

The suites of sockets, asyncio, `multiprocessing` and Perl's modules were each declined at times, for a connection not yet accepted, or datagrams or descriptors on their way.

## After waits were spared

At 417db6db, on three shared cores at a load of 65 to 180, with the scripts' masks on. MrBayes and PARI had been lengthened.

**All 29 programs that ended were identical.** Time ran out for seven. Of those, BLAST, Bowtie 2 and Go had been identical a few commits earlier, and Julia, Node, PyTorch and scikit-learn have no verdict.
**10 of 12 suites** were identical, through 120 restores. Without their masks that is 8: the tests of extended attributes now pass, and the other three differences in CPython's files and processes are as above.

| The others | Cause |
|---|---|
| Two verdicts of Perl's `alarm.t` | As above: it gave up on an alarm of 3 s after 7 s by the wall clock. |
| One of `ualarm.t` | It read the time 0.36 s into an alarm of 0.5 s, and its next statement found none of that left. A pause or starvation between the two is the likely cause, but was not isolated. |

An earlier run caught [a wrong turn in the fix of 2931](bugs/2931-pause-uses-up-a-timeout.md), in the suites of futures and `multiprocessing`.

## Before the release of 0.5.1

At a load of 20 to 190, **35 of 36 programs** were identical, through 361 restores. The seven that had lacked time ran at cbf78b8f, and the rest at 0afd77b3.

Dask's sums were right, but 3 s before its end a worker logged that its heartbeat had found the scheduler's connection closed. That was four minutes after its last restore, with snapshots still being taken.
Dask's users report that message at shutdown too, but 49 brief runs with no pool did not show it, so the cause was not isolated.

At 0867bc94 and a load of about 400, only 3 of the 12 suites ended in 23 minutes. CPython's language, futures and files were identical, with their masks on.
