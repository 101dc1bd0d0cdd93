# 211: a background save missed a thread's work, and read later data

State: fixed. The last section is the latest.

**Found by** independent testing with programs from the field. A table lost the rows of a thread that was waiting for a tool, and a restore skipped steps that the child had read through a read-only mapping.

| Cause | Fix |
|---|---|
| A thread was judged by its top frame alone. | Its whole stack counts: a pool's task, a tool or a future under the wait makes it busy, and so does a task in its queue. |
| Only writable shared mappings were hidden. | All are, but for read-only ones of `/data` and the software, which cannot change. |
| The child shared the job's open files, and so their locks and positions. | They are opened again between the two forks, while the job still waits. |
| Workers that open `TIDEPOOL_BACKGROUND` together share a FIFO, and a buffered read took parts of two answers. | The host looks at their reads first, and declines unless each takes 5 bytes. It cannot address one reader of a FIFO. |

A thread of the program's own that waits on an `Event` still counts as idle, as progress bars' threads do.

**Cost.** A `write` that reads a mapped input in `/work` now crashes, as the manual always said.

**Tests.** The new failures, the lock's test and the last test of `tests/runtime/test_background_saves.py`.

## After 0.5.0

**Found by** independent testing of jobs' ends, once [the guards had been deleted](../deleting-the-guesses.md). `save_in_background` saved while an executor's thread was in a task, and a restore lost its row.

**Fix.** It waits up to 10 s for such tasks, and otherwise saves nothing and says so on stderr. Other threads are still the program's to bring to rest.

**Tests.** `tests/runtime/test_unsound_safe_points.py`.
