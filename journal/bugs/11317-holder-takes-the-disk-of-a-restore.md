# 11317: a holder was given the disk that a restore's copy was crossing an uplink for

State: fixed. It cost time, and no answer.

**Found by** the fault simulation on a tree near ece97d8f: seed 42001211 of `--crowd --networks`. A move sent 60 MiB three times to a host that then had no room to start it.

**Cause.** A booking names the job's disk and its copy. The choice of holders counted only the first.

**Fix.** It counts both.

**Test.** `tests/site/test_site_better_holders.py`: a holder is not given that disk.
