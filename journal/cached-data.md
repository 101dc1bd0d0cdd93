# Data that has stayed in the page cache is not read again

**The problem.** Every file of `data` or `software` that a job had opened was read at each capture, to find rot before the checkpoint counted. For 10 GB that took up to 3 s, and drafts make captures frequent.

| Option | CPU s a GB | Why not |
|---|--:|---|
| As it was, with files in the cache of ext4 | 0.09 to 0.13 | |
| Read through a mapping | 0.09 to 0.16 | No gain. Memory's speed is the limit, and not the copy. |
| Skip files that the frozen job has closed | Not built | It does nothing for a database that stays open. Our own reads also count as opens, and a descriptor may be on its way through a socket. |
| fs-verity | Not built | The file system must have been made for it, and a job could swallow the error. |
| **Read only what may have come from the disk** | 0.002 | Chosen. |

The agent maps each file of 16 MiB or more, and touches that mapping only to check it. The kernel unmaps a page before it drops it, and nobody else's read maps it there again.
So a page that is still mapped is the very one that was checked. `PAGEMAP_SCAN` lists those, and any 2 MiB with a gap is read again.

**What it costs.**

- A bit that flips in memory, in a cached page of such a file, is no longer found. It never was in the job's own memory. Damage on the disk is found as before, once it could reach a job.
- Page tables take 0.2% of the data, and `top` counts the files as the agent's, while a job uses them.

**What is left.** Before Linux 6.7 everything is read, as before. A file that has been closed and has left the cache is still read from the disk at each capture.
