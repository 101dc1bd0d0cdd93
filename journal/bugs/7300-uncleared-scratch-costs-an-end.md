# 7300: a finished job went back because its scratch folder could not be cleared

State: fixed.

**Found by** a chance failure of `test_a_batch_ends_exactly_right`, which put a file into a job's `/tmp` just as the host removed it.

**Cause.** That error passed for a fault of the host, before the end was uploaded.

**Fix.** What is left goes later, with the instance's folder.

**Test.** The last of `tests/runtime/test_sandbox_life.py`.
