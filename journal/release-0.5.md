# Releasing 0.5.0

## The problem

The tests had only been run as root, from a checkout, on many cores. Nobody had followed the changelog's steps, and the procedures had no upgrade from 0.4.0.
All runs here were on one Debian 12 machine, each on two cores that it mostly shared with other runs.

## The final code, `df1c768e`

| Run | Result |
|---|---|
| `drills.upgrade --old e6ae0a1`, beside two other pools | **Failed:** its jobs of 240 s ended after four of six labs. Steps took up to 55 s. |
| The same on other cores, with no setting changed | All 48 jobs right |
| With `--hosts-first` | All 26 jobs right |
| `drills.procedures` | 22 of 23 passed. **`cold-start-without` failed** on seed 53480. |
| The scripts of earlier bugs | 107 of 123 right. The other 16 are those in the last table, less 217 and 308. |
| The demo from a clone, a wheel and a `git+file://` URL, as an ordinary user with no cached engine | Each verified its output. |
| `scripts/test` as that user, with the files of the four tests that failed below, and the new files | 114 passed, and one failed as expected. The whole suite was not run again as that user. |

`cold-start-without` met a race in the drill. One thread ran `broker recover --without` whenever a broker asked for it, and repeated it until it succeeded.
The other had meanwhile revoked that broker, so the command rightly said that it knew no such name. The pool had three ready brokers by then, but its jobs were never read back.
It had passed at `84dceba7`. That thread now reads the brokers' state before each try, within the same 240 s. The same seed then met the same refusal, went on, and had all 17 jobs right.

## The README's two commands, at `6d9794e7`

From a clean clone, as an ordinary user, on two cores. `scripts/demo` passed in 106 s, with the engine's build.

That user had no `sudo`, so `scripts/test` stopped at `apt-get update`. It ran once root had supplied `etcd`, `promtool` and `docker-registry`, and built its own guest image.
In 76 minutes, 4,796 tests passed, **4 failed**, 18 failed as expected and 130 were skipped. Of those, 15 need `gcc-multilib`, which the script does not install, and the rest need root.

| Test | Cause |
|---|---|
| `test_priority.py` | A bug that root never meets: [2960](bugs/2960-engine-keeps-its-priority.md) |
| `test_kernel_state.py`, the highest descriptor | A login has a soft limit of 1,024 open files. An agent raises it, and now the fixture does too. |
| `test_memory_in_snapshots.py`, a draft made again | It waited for drafts that did not come. It had been mended meanwhile, with [2930](bugs/2930-neighbour-drops-its-base-at-each-save.md). |
| `test_vm_pool.py`, a program outlives its host | For the first 16 minutes drills ran on the same cores, by mistake. The job was saved 97 times, and had not ended after 500 s. |

**The installing on a bare Debian was only read, and not run.** apt's plan for the scripts' packages on an empty system has 503 packages.
The tests were searched for programs, headers and paths of this machine's other packages. Only `strace` was found, whose test is skipped without it.

## The upgrade, at `6d9794e7`

`drills.upgrade --old e6ae0a1` had all 52 jobs right, and with `--hosts-first` all 23.

The changelog's steps were also followed by hand, as an ordinary user: a broker, a controller and three hosts, each with its own installation by pip, and no systemd.
A job behind `| tee log` was right, but it ended on the last host of 0.4.0. That run and a reading of the manual's changes mended these:

| The changelog | The fact |
|---|---|
| Set `unsafe_hosts` before a host's upgrade | Only the new client reads that key, so the step belongs after the servers'. |
| The manual: repeat a node's `join` to change to the package | The first broker has none, and `init` cannot be repeated. |
| Nothing | A host that cannot take snapshots runs no job of the default kind. |
| Nothing | A VM's `software` and `data` need `e2fsprogs`, and buffered output now comes late. |

## The procedures, at `84dceba7`

| Failed | Why | Now |
|---|---|---|
| `upgrade-0.3.0`, `upgrade-f0639de` | The first upgraded broker waited for ever for the older vaults to say that they had filled it. The code that excused them was deleted on purpose. | These stop the pool, as the changelog says, which is a weaker drill. The new `upgrade-0.4.0` goes node by node. |
| `restore`, `restore-f0639de` | The checker wanted `logs` to fail for any job with a gap. A salvaged vault may fill one: in the case that was looked into, all 13,423 bytes came back. | If `logs` succeeds, the whole output is checked. A second reader found that as strict. |

## The scripts of earlier bugs, at `6d9794e7`

The testers who found the bugs of earlier releases left 123 scripts, which are not in this repository. Run unchanged, 104 were right.
One showed a real bug: [402](bugs/402-one-large-capture-ends-saving.md) had come back for jobs with a long pause.
Most of the others assume that a restore starts the command again, so each was also run with the least change that gave it its case back.

| Bug and script | Why it was not right | Changed |
|---|---|---|
| 112 `agent-cannot-start-on-full-disk`, 227 `most-hard-links`, 227 `resume-splits-linked-pipes`, 401 `no-repair-while-a-save-waits`, 502 `resume-from-old-export`, 2301 `rolling-upgrade-fails-job` | It waits for what the job does at a new start. | Right with `--checkpoint files` |
| 223 `cleaner-of-old-files`, 509 `daily-writes-miss-background-commands`, 510 `leave-keeps-job-in-memory` | It looks in `state/` for files that are now in `state/work/`. | Right with that path |
| 211 `background-read-only-mapping`, 211 `background-thread-in-subprocess` | It waits for output that is now buffered. | Right with `PYTHONUNBUFFERED=1` |
| 203 `checkpoint-interrupts-io-uring` | Snapshots refuse `io_uring`. | Right with `--checkpoint files` |
| 201 `known-5-inner-process-killed` | Its job of 10 s was over by its first save. | Right with `checkpoint_every`. With `--checkpoint files` it lost a line that `tee` held, as that kind's rules warn. |
| 217 `idle-worker-wakes-before-freeze`, 308 `full-leader-disk-stops-logs` | Its job ran out of time on full cores. | Right unchanged, with less beside it |
| 209 `background-guard-exit-85` | The job exits with 85 without writing its state, and so repeats 50 lines and succeeds. | Not changed |
| 213 `known-3-unasked-exit-85-empties-log` | Each start empties the job's `>log`, and it succeeds. | Not changed |
| 311 `known-no-admission-after-power-cut` | By design | Not changed |

209 and 213 are a real cost of [deleting the guesses](deleting-the-guesses.md). Those jobs now do what they would do anywhere, where 0.4.0 saved them from themselves. The changelog names both.
