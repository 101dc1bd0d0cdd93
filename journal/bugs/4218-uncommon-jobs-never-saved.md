# 4218: Less common jobs were never saved

State: fixed for the five jobs that were found. One state is still declined, and has an expected failure.

Found by independent testing of ordinary programs.

| Job | Cause | Fix | Still declined |
|---|---|---|---|
| Over 1,024 pipes | A limit in CRIU | It is lifted. | |
| Go's profiler | The kernel does not say whose CPU time a timer counts. | It is the thread in which a call makes the timer run down. The first attempt failed with Go, until a timer that is overdue or off was set ahead for the test. | |
| A daemon under the job's own reaper | CRIU expects orphans only under the first process. | Any process that collects orphans adopts them again, and one that has stopped does so for the restore. A restore checks every parent. | |
| An old signal's frame, during `system` | Any newly blocked signal was taken for a running handler. | SIGCHLD counts only if it has a handler. | The same frame while other signals are newly blocked |
| A deleted socket with a relative name | It was refused without a reason. | It is bound in its folder and deleted. A deleted folder is made for the while. | |

## Attempt

An old frame under a blocked signal looks just like a running handler's. So the guard was taken out, to see whether a handler may return into an old vDSO. Twenty processes were saved in such handlers. Under the same vDSO all were right. Under CRIU's imitation of another, the ten that read the precise clock were right. Of the ten that read the coarse one, six got a wrong time and two crashed. The guard stays.

Tests: tests/snapshot/test_uncommon_states.py, and "over 1,024 pipes" in test_shared_state.py.
