# Journal

One file for each key decision: the problem, the options with their numbers, the wrong guesses, and the choice.
These are records of their time. [The manual](../README.md#the-manual) describes the product as it is.

| Theme | Entry | Decides |
|---|---|---|
| Aim | [main-job](main-job.md), [baseline](baseline.md), [release-0.5](release-0.5.md), [checking-0.5.1](checking-0.5.1.md), [checking-0.6](checking-0.6.md), [checking-the-fixes](checking-the-fixes.md), [seeds-beside-the-speed-work](seeds-beside-the-speed-work.md) | What is measured, against what, and what was run for a release |
| Shape | [shape](shape.md) | A broker, a controller for each campus, and hosts that report states |
| | [what-counts-as-saved](what-counts-as-saved.md) | Two holders, output with its checkpoint, and when a copy may go |
| | [work-at-risk](work-at-risk.md) | Dating a safe point without comparing clocks |
| | [furthest-work](furthest-work.md) | One rule for when a draft or a last capture is given up |
| | [manual](manual.md) | How the manual is arranged, and which names stay on the wire |
| | [simplifying-0.5](simplifying-0.5.md), [lines-of-0.6](lines-of-0.6.md) | Codes in place of words, three overworked names, and what a last reading found |
| | [rooms](rooms.md) | Subfolders, the field's words, drills without safe points, and the quick tier |
| | [splitting-the-instance](splitting-the-instance.md) | A host's instance as run, save and end, and the drivers behind one interface |
| | [identity](identity.md), [changing-the-key](changing-the-key.md), [one-package](one-package.md) | Certificates, enrolment and a stolen backup; the Debian package, and desktops that are imaged afresh |
| | [looking-after](looking-after.md) | Renewal, drains, backups and upgrades |
| | [users-and-audit](users-and-audit.md), [signing-in](signing-in.md), [restricted-data](restricted-data.md) | Tokens, groups and the audit log; keeping a job on its campuses |
| Broker | [broker-core](broker-core.md), [fair-share](fair-share.md) | The state machine, and whose job starts next |
| | [ledger](ledger.md), [old-disks](old-disks.md) | SQLite and etcd, and members that return with an old or empty disk |
| | [trusting-the-ledger](trusting-the-ledger.md) | Damaged, copied and restored ledgers, full disks, and usage across a failover |
| | [rolling-forward](rolling-forward.md), [encrypted-backups](encrypted-backups.md) | A restore that keeps what old ledgers have, files that a ledger outlives, and backups by default |
| | [cost-of-a-call](cost-of-a-call.md) | Fewer calls to etcd, quicker takeovers and commands, and why the seal stays |
| | [leader-at-scale](leader-at-scale.md) | Paced commits, followers of output, cold files, and 40,000 jobs |
| | [remarks](remarks.md) | Notes that hold up no job, and why jobs waited a minute after a reboot |
| | [cost-of-the-leader](cost-of-the-leader.md) | Which lines other campuses are sent, what reading a job back costs, and waiting for a slow campus |
| | [bounded-steps](bounded-steps.md) | Requests at the stated limits that do not stop the leader |
| | [cost-of-the-servers](cost-of-the-servers.md) | 32,000 jobs with output and 64,000 without: the profile, each cut, and a failover |
| | [vault](vault.md), [vault-process](vault-process.md) | Inputs, output and results; their own process, and packs |
| | [vault-batches](vault-batches.md) | Four times the saves and ends: batches, one sync, cheap pings and one core |
| | [uplinks](uplinks.md) | How the vaults share the uplinks with checkpoints |
| | [link-scheduler](link-scheduler.md) | Which transfer goes first, and what each rule gains |
| | [one-rate](one-rate.md) | Quick transfers keep their rate, and another campus queues a booking |
| | [waiting-is-free](waiting-is-free.md) | Gates for first saves and moves, a move's copy sent ahead, and three looks a save |
| | [relays](relays.md), [slow-peers](slow-peers.md) | NAT and firewalls; slow holders and dead connections |
| | [failover](failover.md) | Where the five seconds after a machine's death go |
| | [failover-at-scale](failover-at-scale.md) | The same with 32,000 jobs: each step's CPU, the rush that a new controller caused, and why the deputy does not follow its campus |
| | [cost-of-a-message](cost-of-a-message.md) | A controller's sockets, and what another process or a compiled core would gain |
| | [where-the-time-goes](where-the-time-goes.md) | 20,000 real jobs behind NAT through seven faults: each phase beside its limit, and what it waited for |
| | [doubts-at-full-size](doubts-at-full-size.md) | Which of the checker's doubts about such a run were real |
| | [client](client.md), [web-page](web-page.md) | The API, the commands and the page |
| | [steering](steering.md) | Priorities, edits, memory and disk that grow, and messages |
| | [read-only-data](read-only-data.md) | Large inputs that are in no checkpoint |
| | [sweeps](sweeps.md), [workflows](workflows.md) | One job for each row; jobs that wait for others and read their results |
| | [executor](executor.md), [executor-compares](executor-compares.md), [snakemake](snakemake.md), [unsent-files](unsent-files.md), [brief-steps](brief-steps.md), [convert](convert.md) | Python functions, Snakemake with its paths and unsent files, and other schedulers' files |
| | [environments-from-files](environments-from-files.md) | A Linux environment from `environment.yml` or `requirements.txt`, on any laptop |
| | [what-a-job-is-given](what-a-job-is-given.md) | Asking servers, uv and the state itself, where the client had guessed |
| | [containers](containers.md) | An image as the job's root, with no privilege and no trust in it |
| | [kept-checkpoints](kept-checkpoints.md) | Fetching and resuming a stopped job's checkpoint; environments as software |
| | [output-in-transit](output-in-transit.md) | Pipes, filters and workers at a safe point; offers from any process |
| | [restart-files](restart-files.md) | Holding a program at its own restart file; saving in a forked child |
| | [deleting-the-guesses](deleting-the-guesses.md) | Why those two designs went, what stays, and how a checkpoint of 0.4.0 keeps its logs |
| | [deleting-safe-points](deleting-safe-points.md) | Why `"files"` became a name for snapshots, what `"exit"` is, and what users lose |
| | [real-programs](real-programs.md) | Whether GROMACS, LAMMPS, R, Java and MPI resume to the same bytes |
| | [check](check.md) | Whether a job resumes, before it is submitted |
| Snapshots | [snapshot-engine](snapshot-engine.md), [snapshot-guards](snapshot-guards.md) | CRIU inside the sandbox, and each edit's reason; what is kept, declined or refused |
| | [snapshot-identity](snapshot-identity.md), [full-speed](full-speed.md), [snapshot-platforms](snapshot-platforms.md) | Inodes, listings and clocks after a restore, and what they cost; unlike packages, CPUs and kernels |
| | [common-cpu-class](common-cpu-class.md) | Why jobs are not shown one CPU class, and why vendors are kept apart |
| | [unchanged-programs](unchanged-programs.md) | What real programs and test suites found in snapshots |
| Host | [host-agent](host-agent.md), [sandbox](sandbox.md), [outside-signals](outside-signals.md), [safe-hosts](safe-hosts.md), [unseen-checkpoints](unseen-checkpoints.md), [checkpoint-signal](checkpoint-signal.md), [seen-machine](seen-machine.md), [watching](watching.md), [idle-priority](idle-priority.md), [sandbox-start](sandbox-start.md), [passing-offers](passing-offers.md), [hidden-exits](hidden-exits.md), [all-processes-end](all-processes-end.md), [virtual-machines](virtual-machines.md) | Running a job |
| | [host-image](host-image.md), [hiding-jobs](hiding-jobs.md) | A ready-made host, as a guest or from the network; hiding jobs without `hidepid` |
| | [owners](owners.md) | Lending only while idle, and owners' limits |
| | [saving-at-a-reclaim](saving-at-a-reclaim.md) | Stopping a job for its owner, and saving it with what she leaves idle |
| | [host-disk](host-disk.md), [staying-awake](staying-awake.md), [waking](waking.md) | Disks that are full, XFS and btrfs; desktops that suspend |
| | [damage-on-hosts](damage-on-hosts.md) | Checking whatever a host reads back from its own disk |
| | [directories-in-memory](directories-in-memory.md), [interval](interval.md), [pacing](pacing.md) | Where a job's files live, and how often it is saved |
| | [target-pool](target-pool.md), [memory-changes](memory-changes.md), [write-budget](write-budget.md), [full-pool](full-pool.md), [simulated-0.4.0](simulated-0.4.0.md) | Simulating hosts that lend every core, and how real programs change their memory |
| | [save-roofline](save-roofline.md), [one-pass](one-pass.md) | The least that a save can cost, and a capture with no copy on the runner |
| | [pause-by-shape](pause-by-shape.md) | Short pauses for forked workers, many processes, scattered pages and cold files |
| | [delta-format](delta-format.md), [copy-store](copy-store.md), [pause](pause.md) | Capturing, sending and keeping a checkpoint |
| | [cost-of-a-save](cost-of-a-save.md) | Every CPU second of a save, and what each change spared |
| | [packed-frames](packed-frames.md) | Pages are packed once, and holders keep them so |
| | [page-log](page-log.md) | A holder that writes each page once, relays, and keeps no standby |
| | [bulk-connection](bulk-connection.md), [memory-budget](memory-budget.md) | Less CPU for each byte moved; saving on hosts that lend every core |
| | [save-latency](save-latency.md), [standbys](standbys.md) | Quicker saves, and restores that are ready beforehand |
| Speed | [lost-time](lost-time.md), [baselines](baselines.md) | The scheduling policies, and their rivals |
| | [computing-jobs](computing-jobs.md) | What jobs that really compute lose, and what each change gained |
| | [cpu-for-each-gigabyte](cpu-for-each-gigabyte.md), [admitting-captures](admitting-captures.md), [planned-stops](planned-stops.md) | Where a save's CPU goes; a full host; saving before a hold |
| | [hashing-changed-pages](hashing-changed-pages.md), [long-records](long-records.md) | A save's cost follows what changed; transfers without TLS's records |
| | [ciphertext-on-holders](ciphertext-on-holders.md), [cached-data](cached-data.md) | Encrypting once, on real programs; checking `data` in the cache and on the disk |
| | [data-from-origins](data-from-origins.md), [quota-of-what-is-new](quota-of-what-is-new.md), [one-copy-of-data](one-copy-of-data.md), [dataset-bindings](dataset-bindings.md) | Addresses, and datasets with their campuses; charging similar uploads; why jobs on a host share no `data` |
| | [two-levels](two-levels.md), [drafts-on-the-peer](drafts-on-the-peer.md), [class-changes](class-changes.md) | Copies within a lab: drafts, and neighbours before a rush |
| | [control-plane-scale](control-plane-scale.md) | 20,000 hosts and a million jobs |
| | [controller](controller.md) | The controller's states and services |
| | [plan-of-copies](plan-of-copies.md) | One plan of wanted copies, one table of a save's transitions, and only today's hosts |
| | [one-queue](one-queue.md), [power-offs](power-offs.md), [rules](rules.md) | Full pools, replicas, correlated losses, and what each scheduling rule gains |
| | [restoring-in-one-read](restoring-in-one-read.md) | Filling a job on several threads before its claim, and fetching its data ahead |
| | [memory-in-snapshots](memory-in-snapshots.md), [snapshots-against-files](snapshots-against-files.md) | A job's memory as page deltas, and what that costs against saving itself |
| | [placing-snapshots](placing-snapshots.md), [snapshots-under-faults](snapshots-under-faults.md) | Where a job runs and is held, when it can resume only on like hosts |
| | [asking-the-disk](asking-the-disk.md) | How a host learns that a write failed, without writing anything out |
| | [health](health.md) | Telling a broken host or lab from a broken job |
| | [tails](tails.md) | The slowest saves and restores |
| Users | [seeing-into-jobs](seeing-into-jobs.md) | How `ps`, `ls`, `tail` and the page reach a job, and when Python's lines appear |
| Evidence | [fault-simulation](fault-simulation.md), [history-checker](history-checker.md), [checks-that-can-fail](checks-that-can-fail.md), [twins-under-snapshots](twins-under-snapshots.md), [tests-that-failed-by-chance](tests-that-failed-by-chance.md), [checking-0.4](checking-0.4.md), [promises-of-0.5](promises-of-0.5.md), [promises-of-departures](promises-of-departures.md) | How the promises are tested, and what that found |
| | [accounting-for-work](accounting-for-work.md) | How the fault simulation sees unsaved work that is thrown away |
| | [scenario-runner](scenario-runner.md), [simulator-against-real-runs](simulator-against-real-runs.md) | Real drills, and whether the simulator predicts them |
| | [measuring-0.5.0](measuring-0.5.0.md), [causes-of-the-misses](causes-of-the-misses.md), [figures-of-0.6.0](figures-of-0.6.0.md), [figures-before-0.5.0](figures-before-0.5.0.md), [runs-up-to-0.3.0](runs-up-to-0.3.0.md) | The runs, floors and causes behind the manual's figures, and older versions' figures |
| | [controller-memory](controller-memory.md) | Why a controller seemed to leak |
| | [simulator-speed](simulator-speed.md), [the-hour](the-hour.md), [real-full-hosts](real-full-hosts.md) | A simulated week; 4,000 real agents; real hosts that lend every core |
| | [teaching-week](teaching-week.md) | A week of timetables, reboots and accidents as the measure, and where its time goes |
| | [cheap-placement](cheap-placement.md) | What choosing a host and offering slots cost, and why lost jobs still wait for one link |
| | [sharing-hosts](sharing-hosts.md) | When a displaced job takes unused memory or shares cores, and how little that saves |
| | [campus-stampede](campus-stampede.md) | Why jobs are stranded when most of a campus vanishes, and what would help |
| | [misses-of-the-week](misses-of-the-week.md) | Each simulated target of 0.6.0, with the cause of its miss |
| | [pacing-by-setbacks](pacing-by-setbacks.md) | The least that each part of the week could be, and what brought it nearer |
| | [one-stop](one-stop.md) | Limits, reclaims and shutdowns as one stop, and how long a host stays |
| | [reboots](reboots.md) | Jobs that outlast a reboot on their own disks, and labs whose disks are erased |
| | [simulated-costs](simulated-costs.md), [simulated-0.3.0](simulated-0.3.0.md) | What the simulator charges for a save, and what that found; its results without those charges |
| | [dependencies](dependencies.md) | What etcd, SQLite, aiohttp and bubblewrap really promise |
| | [real-programs-benchmark](real-programs-benchmark.md) | How saves of real programs are measured, and what they cost at the start, beside the roofline and the peers |

[bugs/](bugs/) has one file for each bug: how it showed, its cause, the fix with its cost, and what failed on the way.
