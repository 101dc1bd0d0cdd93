# 4220: A job that ended as its snapshot began was told of a decline

State: fixed.

Found by a rare failure of `test_a_shell_that_forks_all_the_time`, and then shown with short jobs under constant snapshots: 13 of 1,231 were declined for want of `host-files.used`. The job's result was right.

The reaper had ended before the engine seized it, and CRIU dumped that zombie as the whole tree. Process 1 now refuses such a dump, and answers that it came too late. Wrong guesses were the new reading of timers, which 3,891 snapshots of a forking shell cleared, and a job that uses no file of the host's.

Test: tests/snapshot/test_uncommon_states.py has the guard. The race itself is not forced.
