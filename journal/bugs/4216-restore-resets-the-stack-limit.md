# 4216: A restore reset a job's limits

State: fixed.

Found by independent testing of software. A job that had run `ulimit -s 61440` came back with 8 MB and crashed, on a host whose hard limit of 64 MB was enough. CRIU sets the soft and the hard limit in one call and ignores its failure. Only the limit on descriptors was mended afterwards.

Every limit is now lowered to the host's hard one and then set, also for snapshots of 0.5.0. A host refuses the restore if the job chose a finite stack limit above its own, so that another is tried. A job with no stack limit gets the most that the host allows.

Test: `test_a_stack_limit_meets_a_lower_hard_one` in tests/snapshot/test_timers_and_sessions.py.
