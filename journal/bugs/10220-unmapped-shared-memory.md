# 10220: a restore lost the unmapped parts of anonymous shared memory

State: fixed.

**Found by** independent testing of snapshots. A program shrank a shared mapping with `mremap`, as Python's `mmap.resize` does, and grew it again after a restore. It got SIGBUS, or read zeros from a gap and succeeded.

**Cause.** Such memory is a file with no name, and Linux keeps all of it while any part is mapped. The snapshot read only the mapped parts, and took the end of the last for the file's size.

**Fix.** It is now saved as a closed memfd is, through a window over the whole file. That is what a restore turned it into anyway, so only a job's first host differed. The format is the same.
A System V segment with an unmapped part was already declined, as its rehearsal fails.

**Cost.** A dozen calls in the held process for each such object, at every snapshot, as after any restore. The pause was 0.03 s as before with one object, and went from 0.43 s to 0.64 with 1,000 and from 2.8 to 4.6 with 10,000 (medians of three, on a busy machine).

**Tests.** Two cases of `tests/snapshot/test_shared_state.py`.
