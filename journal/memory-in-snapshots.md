# A snapshot's memory goes through the page deltas

**Problem.** CRIU writes every page into its own files, packed in the order in which it meets them. That is a job's whole memory on its owner's disk at every save,
and one new page shifts all that follow, which defeats a delta by position.

**Choice.** CRIU writes only metadata. It hands the agent descriptors for each held process's memory, and the capture reads those as sparse files in which a page's offset is its address
([the format](../docs/formats/snapshot.md)). Fingerprints, drafts, relays and holders needed no change.

## Options

Pauses in seconds, for 2 GB of memory. The first four rows are from throwaway prototypes on a busy VM of four cores, with images in memory. The last is the product on a quiet one of 32, so they do not compare exactly.

| Option | 5 MB changed | 150 MB | Why not |
|---|--:|--:|---|
| CRIU as it comes | 2.9 | 3.0 | It writes everything. |
| Its pages sent to `/dev/null`, and changes found by `userfaultfd` | 0.67 | 0.72 | CRIU still moves every page. |
| The same, with that transfer patched out | 0.28 | 0.38 | Linux 6.1 lacks that tracking, and each first touch costs the job 1.2 to 1.9 µs. |
| Soft-dirty bits | | | One kernel silently reported nothing. Others missed a page zeroed by `MADV_DONTNEED`. |
| **Read and fingerprint every page** | Not measured | 0.29 | Chosen. It trusts only content, on every kernel. |

## What real pools found

The first tests moved a snapshot with `cp -a`, under the same limits. We had taken the rest for plumbing. Holds, drains, time limits, retries, exit 85, drafts and resumed jobs did work at once. These did not:

| Fault | Cause | Cure |
|---|---|---|
| No host could restore a job that was released with more memory | The image brought back the old hard `RLIMIT_RSS`, which the sandbox may not raise. | Only the soft limit is set. |
| Names of closed sockets, set-id bits and access times silently went | A manifest has none of them, and `cp -a` keeps all three. | A carried table. New kinds of entry would have shut out holders of 0.4.0, and needed a new format of bundle too. |
| Each capture could move files' access times | It read them. | `O_NOATIME` |
| `check` could not tell, for a job that was declined from its first moments on | It had one early snapshot. | It now fails that job. |
| `status` blamed the host for a save that fell due after the command had exited | It took that for a job that would not stop. | It says nothing. |

## What is left

- A host with no memory to spare holds 128 MiB of a capture, and puts the rest on its disk. The alternative is to take more than was lent.
- The host's mapped files are in each job's first copy, and are not sent once for the pool.
