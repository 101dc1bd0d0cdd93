# 2902: a job that read its data with `O_DIRECT` met rot that no check saw

State: open only for reads that the kernel charges to nobody.

**Seen** on a host whose folder was on a loop device. Six bytes of a cached 50 MB file were changed in the image. `dd iflag=direct | sha256sum` printed a wrong hash, and the job succeeded.

**Cause.** Software and data were checked through the page cache, which was sound. [Checking only what has left the cache](../../src/tidepool/host/known_files.py) did not bring this in: the whole reading before it was cached too.

| Option | Outcome |
|---|---|
| Always read past the cache | By argument: every capture would read all opened data from the disk. |
| Catch `O_DIRECT` with seccomp | Exact, and so the way to close the rest. Not tried: a restored job's `open` already goes to the shim, and the engine reopens files. |
| Refuse `O_DIRECT` | A filter cannot tell `/data` from `/work`, where it works today. |
| **Compare disk and cache once the job's `read_bytes` has changed** | A job that reads only from the cache pays nothing: its count stayed 0 over nine saves and a restore. One that reads any disk has its opened software and data read again at its next capture. That cost is not measured. |

**Left.** The kernel drops the count of a child whose parent ignores SIGCHLD, as in [509](509-owners-limits-passed.md). An undumpable process's count shows only once it is collected.

**Test.** `tests/acceptance/test_direct_reads.py`.
