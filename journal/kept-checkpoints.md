# Keeping a checkpoint after its job

In 0.3.0 a job that reached its time limit failed, `fetch` returned the state file that the kill had torn, and the
holders deleted checkpoint 8 at once. The same went for a failure or a cancellation. Thirty hours could be lost to a
limit that was a minute short.

## Where it is kept

| Option | Verdict |
|---|---|
| On the holders, for a week, like a held job's | No new path for bytes. But a fetch then needs desktops that are off at night, each kept job stays in a controller's memory and is repaired through a week of churn, and nothing charges its owner. Kept only as the first stage. |
| On the job's shelf in the vault, beside its results | A resumed job would refer to another job's shelf. "Removed" is a verdict that the collector takes as true for ever, so shelves would need reference counts, in archived volumes too. |
| **As an upload of inputs, made by a holder** | Inputs already have reference counts, quotas, pins, collection, backups, and sharing between hosts. A resumed job names the bundle as it names its inputs, and outlasts the old job's removal with no more code. |

So the record gets one field, `export`. While it is set the job stays with its campus, is repaired like a held job,
and `has_outlived` spares the saved checkpoint. Clearing it is the ledger's word that holders may delete. The week
is a row of its own, so a settled record still never changes and can be archived.

The path that drains a finished job's results looked like most of the mechanism. It is not: it needs an epoch and
the job's one instance on that host, which a running job cannot spare and an ended job cannot get. An export has no
epoch. Any host that the controller names writes its copy out, verifying it, and uploads it. The order is a lease,
repeated every 3 s, so no message needs to arrive and no cancellation is needed.

The week was first a time on the leader's wall clock. Within 60 seeds the fault simulation made that clock jump, and the
only copies were deleted. It is now counted in whole hours that some leader has served, so an outage does not use it up either.

Cancelling 4,000 jobs must not fill the quota and so hold the owner's other jobs. An export that nobody waits for
therefore leaves a quarter of the quota, and ranks behind saves. If it does not fit, the holders go on keeping it.

## What else threw work away

- **A slow end was saved over the last safe point.** After 20 s of uploading, the directory of a job that had ended
  became its saved checkpoint, torn or not. Now only a success, or a job with no safe point, does that. The price: a
  failed job whose host is lost during its upload runs again from its checkpoint, as after a retry.
- **The end overtook the last save.** A proposal or a draft that was on its way was dropped when the failure was
  recorded. It is now finished first, as when a host is lost. So the last call before a time limit need only leave
  time for the safe point, and not for the transfer: a tenth of the limit, from 1 to 30 s, or three times the job's
  slowest answer.
- **A resumed job gave back its origin** once its end had been saved over its own safe points, as if it had never saved. The fault simulation
  found it (seed 8410492). The origin is now given only while the end is the job's first checkpoint.

## Torn files

Results after a time limit could have been taken from the checkpoint. But a job with no safe points would then have
nothing to show why it was slow. So the files are still uploaded, and the API calls them `partial` and not `results`.
That is decided from the history when a job is shown, so it holds with old hosts, and for old jobs.

Bundles dropped named pipes and sticky bits, which checkpoints keep. A checkpoint's bundle now carries both.

## Environments as software

A venv's scripts and a conda environment's scripts and libraries name the folder that they were installed in.

| Option | Verdict |
|---|---|
| Show the software at that path too | Exact, but impossible under `/work` or `/usr`, and `/work/NAME` is where many clusters keep environments. It needs new hosts. |
| **Change the paths in the copy that is sent** | What conda does when it installs: text is replaced, and C strings in programs are padded with NULs. It needs nothing of hosts. |

In a venv only `bin/`, `pyvenv.cfg` and the path files are touched, since a venv called `/env` must not change that
text in a package's source. Links into the folder become relative: a copy of `python` in a link's place does not
find its library.
