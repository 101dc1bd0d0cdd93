# 11922: a doubted capture was trusted, though it held a SIGTERM

State: fixed. It gave a wrong answer, which 0.6.0 did not (2 of 2).

**Found by** independent testing of holds, on real processes. On a host without BPF, a job and its agent got SIGTERM during a capture. The job's handler exited with 0 after 0.3 s, yet the capture was saved. Restored, the job succeeded with 27 of 4,000 steps (5 of 5).

**Cause.** Such a capture counts once the job has outlived it by 1 s. But on such a host, process 1 holds an exit back for up to 2 s, so the core took a dead job for a live one.

**Fix.** The doubt lasts for that second and for process 1's longest wait. Both read `LONGEST_STRAGGLER_SECONDS` in `model/job_paths.py`.

**Cost.** On such a host, a stop of the agent that meets a capture takes 2 s longer.

**Left.** A handler that takes over a second still outlasts the doubt. That is [201](201-signal-for-one-process.md).

**Test.** `test_a_capture_is_doubted_for_as_long_as_process_1_may_hold_back_an_exit` in `tests/host/test_stops.py`.

An older test in `tests/host/test_snapshot_core.py` wanted the capture to count after one second, which was this bug. It now waits out the exit's delay too, and requires doubt until then.
