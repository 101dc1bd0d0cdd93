# Damage on hosts

## The problem
An independent record of clients under faults flipped one bit in an unchanged page on each holder. Dozens of later checkpoints were called saved, and the
job was lost with its runner. Holders hashed only new blocks, and scrubs were six hours apart and read through the page cache. A bit flipped in a
runner's spool of output was committed, and one in unpacked software was run.

## Shared blocks
| Option | Against it |
|---|---|
| Read the whole copy at every save | 10 s of a 200 MB/s disk for 2,000 MiB, on each save's way. |
| Only scrub more often | A scrub waits for the owner and for transfers, so nothing would bound a vouch's age. |
| A time for each block | A block with one changed page is new at every save, so its other fifteen would never be read. |
| **A time for each place on the disk, looked at before a version is listed** | A save may have to wait for the reading. A scrub every 20 minutes usually spares it that. |

The limits were 30 s and 25 minutes, until [316](bugs/316-fresh-rot-in-large-copies.md) chose the first option. Reads use `O_DIRECT`. Evicting the file would work too, but
would throw away the cache that makes a restore quick. The clock counts suspended time. Safety does not rest on it: a restore verifies everything anyway.

## The rest
| What | Check | Mended by |
|---|---|---|
| Spooled output | A running CRC-32, taken before the write and compared with the very bytes that were uploaded | Losing the instance. The saved checkpoint prints it again. |
| Unpacked software | Its index's hashes, for each job. Over 128 MiB, once a minute at most. | Unpacking into a new folder |
| `known.json`, `written.json` | A checksum as their last field, which 0.3.0 ignores | Starting as on a new disk |
| The store's format marker | A second copy | The one that is a single bit from a version that we know |

We first meant to check the spool and then upload it. But an upload repeats for as long as the vault is away, so the check could be hours old.

## Output that piles up
A job that printed 200 MB with a `disk` of 32 MB was held. Now output that takes an eighth of `disk` makes a checkpoint due. That was not enough by itself:
with a save in flight, or no holder in reach, it still piles up. So from a quarter on, the job waits at its safe point while the output goes to the vault uncommitted.

## What is left
- Software that rots while a job is using it is not noticed, nor are the job's own files.
- A VM's output lies in a file for a moment before its checksum is taken.
