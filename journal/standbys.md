# Standbys

These are holders' written-out copies. Standby controllers are in [control-plane-scale](control-plane-scale.md).

## The problem
In the simulated pool a job ran again 18 s after a power-off at the median, against a target of 10. Of that, 15 s was a holder
reading, verifying and writing out 3 GB at 200 MB/s. Rule 6 wants a private, verified copy before the takeover, so the work can
only be done earlier, or not at all.

## Options
`python -m experiments.standbys`: 1 GiB, 3% of pages changed and scattered evenly, one run on a busy machine. Reads are from the
page cache, except the read-back's.

| Way | Each save: MB read / MB written / s | The start, likewise |
|---|--:|--:|
| No standby | 0 / 0 / 0.00 | 1,075 / 1,074 / 0.52 |
| Written anew at each save | 1,075 / 1,074 / 0.60 | 2 / 0 / 0.00 |
| Changed blocks | 418 / 417 / 0.48 | 2 / 0 / 0.01 |
| Changed pages | 835 / 33 / 0.46 | 2 / 0 / 0.00 |
| Changed pages, read back at the start | 835 / 33 / 0.45 | 1,076 / 0 / 2.00 |

The manifest says which 64 KiB blocks changed, and 3% of pages touch 39% of blocks. So the standby's own blocks are read and
compared, which doubles the reading and writes a thirteenth as much. Writes are what wear an owner's disk.

These were weighed by argument only:

| Way | Against it |
|---|---|
| Reflinks | ext4 has none, and the store's pages are not laid out as files. |
| An overlay over a read-only tree | The first write copies the whole file up, so the 15 s would move into the job. |
| Serving the directory from the store with FUSE | The job would start on bytes that nobody has verified yet, and pay for each read ever after. |
| Running the job on the store's own pages | That destroys a vouched copy, and a refused takeover could not give it back. |
| A whole tree, updated in place | It must merge two trees with hard links, locked modes and any depth. That is a second restore to get right. |

## The choice
A flat folder of the large files. The ordinary restore builds the tree and renames them in, so modes, links and names have one
implementation. Nothing about a standby is stored, so there is no recovery: a new run deletes the folder. `materialise` itself
brings the standby to the exact checkpoint, and so neither the core's bookkeeping nor the controller's hint can cause a wrong start.

The closest call was whether to read it again at the start. At first we did not, since that would cost a slow disk the same 15 s, and a
running job's own files can rot too. A review called that what it is: rot that the disk does not report, in the six hours between scrubs,
would reach a restored job, against P2. The argument was also wrong. Whatever has left the page cache the job must read anyway, so checking
it first only moves that wait, and what is cached is quick to check. For 3 GiB on a busy machine, one run:

| The start | No standby | Not read again | **Read through the cache** | Read from the disk, and then the cache |
|---|--:|--:|--:|--:|
| Seconds; MB written | 1.31; 3,221 | 0.02; 0 | 0.89; 0 | 8.59; 0 |

With no standby the copy was cached too, and its writes were not waited for. What a standby saves a slow disk is those writes, and the reading if it is cached.

The thresholds (a quarter of the copy changed to begin, a half to give up) were chosen so that the reference pool's two lighter
classes qualify and its 2 GB writers do not. They were not tuned.

## Wrong guesses
- *A standby should go when the slot is taken.* One that is some saves behind still needs only the difference. It now stays, and catches up.
- *Any host with the saved copy should keep one.* The core's transcripts showed a replaced runner, and a job that had ended, getting one.
  Only a recorded holder gets the next delta.
- *A new file can be filled by the same comparing loop.* It read every hole first, and a sparse 16 GiB took 66 s.

## What is left
- A job that rewrites most of its state, or keeps it in small files, restores as slowly as before.
- A standby that has left the page cache takes the 15 s to check. The simulator takes it to be cached.
- A discarded candidate takes the standby with it, and the next save builds it again.

## Later
Standbys were taken out once jobs' directories moved into memory. [page-log.md](page-log.md) has the figures, and `experiments/standbys.py` now compares just that.
