# 10503: any user's one submission deposed the leader

State: fixed.

**Found by** independent testing of what keeps users apart. A spec with 64 `folders` and 10,000 `job_data` took 8 s to refuse, and each next leader was sent it again. One that was within every limit took 0.1 s, so ten of those did the same.

**Cause.** Each folder was compared with each name in `/data`, through `PurePosixPath`, before the names were counted.

**Fix.** All counts are checked first, and plain paths are compared as strings. The same mistake was in two more places: the links of software were compared with the folders before they were counted, and each of 10,000 parents was compared with each of 1,000 inputs, which took 0.4 s.

**Cost.** A spec with two faults may now be told of the other one first.

**Tests.** `tests/broker_core/test_core_bounded_steps.py`.
