# 4317: jobs were held for memory or disk that they did not use

State: fixed.

**Found by.** Independent testing of deltas.

**How it showed.** Sound jobs were held for a mapped temporary file, for a mapped file in a directory in memory, and for full pipes at a
save.

**Cause.** The first was counted under two devices. The second was found by taking the directory's size, measured at another moment, from
all shared memory. The third is in the snapshot's image, which lies in the job's state.

**Fix.** The device is that of the state. Before a job is held, each mapping is counted by its device. The image is left out, and so is a
large file that went during the listing.

**Cost.** A job that seems over its limit has its `smaps` read. The image still counts while the job has a folder that the agent may not
read.

**Test.** Three tests in `tests/runtime/test_measured_use.py`.
