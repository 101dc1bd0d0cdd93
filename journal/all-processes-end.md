# A job succeeds only if none of its processes had to be killed

## The problem

A script may leave processes running when its command ends. Some are work, such as a filter or a worker that rests, and some are forgotten monitors. 0.5.1 guessed which, from their descriptors, their reads and writes, and the text of the user's script.
Each repair of the guess bred the opposite bug: [2550](bugs/2550-slow-filter-is-killed.md) killed work and called it success, [2553](bugs/2553-helper-with-a-piped-stdin-fails-its-job.md) failed sound jobs, and their fixes gave [7303](bugs/7303-a-worker-passes-for-a-monitor.md) and [7304](bugs/7304-a-restore-forgets-whose-pipe-it-was.md).
A worker that sleeps and a monitor that sleeps are the same to the kernel, so no guess could end that.

## Options

| Option | What it does |
|---|---|
| Keep guessing | `(sleep 45; echo 42 >result) &` succeeds with no result. |
| Kill all at the command's end, as Slurm and HTCondor do | It is predictable, but `exec > >(sort >result)` succeeds with no result. It is kept as `leftovers = "kill"`, which `convert` sets, since those scripts were written for it. |
| Wait for ever | Nothing is wrong, but a forgotten `tail -f` holds a slot for good, and `gpg` leaves an agent behind. |
| **Wait, and fail the job if anything has to be killed** | No success lacks work. A daemon is excused, because it has said that nobody awaits it: it has left the session and closed its output. |

Only CPU time now counts as work: 5% of a core, or being runnable at every look, since an owner may leave no CPU. Anything else gets an hour.
`leftovers.py` went from 332 lines to 150, and the 161 that read scripts are gone.

## What users gain and lose

Each row is one run on a local pool of three hosts, with `retries = 2`. The hour was cut to 60 s.

| Left by the script | 0.5.1 | Now |
|---|---|---|
| `(sleep 45; echo 42 >result) &` | Succeeds, **with no result** | Succeeds, with it |
| `exec > >(sleep 2; sort >result)` | Succeeds | Succeeds |
| `ssh-agent` | Succeeds, and names it | The same |
| `sleep 5000 &` | Succeeds after 30 s | **Fails after the hour** |
| `vmstat 1 >log &` | Still running when we stopped, with no word why. Its rule gives a success after 10 minutes. | **Fails after the hour.** `status` named `vmstat` when we looked, after 12 s. |

So an untidy script loses its success and an hour of a slot. About 29 of 0.5.1's 59 tests of leftovers were such scripts. A server that detaches but keeps a log is one too.
`gpg`, `multiprocessing`, an R cluster and `mpirun` leave nothing that fails a job (`tests/snapshot/test_real_leftovers.py`).

Three things keep that loss small:

- `status` and `wait` name what is awaited, and the way out. The names change at most once a minute, since each change is a write to the ledger.
- `check` calls such a job broken. It cannot wait an hour, so it says the same of a worker that rests past the end of its first run. `wait` in the script mends both.
- The failure keeps its output and results. It uses no retry and no second lab, which would each spend the run and the hour again.

The guard on [a hidden exit 85](hidden-exits.md) also read scripts. Without that, [one sound kind of loop](bugs/222-loop-that-remembers-85.md#no-script-is-read) fails aloud again.

## What went wrong on the way

- The first version took any process whose descriptors it could not read for a daemon. An undumpable worker would have been lost. Its descriptors are now borrowed, and one that cannot be seen counts as open.
- A process that forks and ends between two looks seemed to be a daemon, as it had no output. The list is now read again before anything is excused.
- A new `Cause` would have been the plain way to mark the failure, but clients of 0.5.1 cannot decode one. It is an exit with a code in its detail.

## What is left

A daemon is now excused only if it [can do no more](bugs/2550-slow-filter-is-killed.md#a-daemon-must-be-unable-to-do-more). A restore starts the hour again. A leftover that computes for ever runs until `time_limit`.
