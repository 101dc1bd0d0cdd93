# 916: the manual said that `-i` only adds to a job file's inputs

State: the manual is corrected.

**Found by** independent testing of the clients.

**Cause.** A flag replaces the file's input of the same name, as it always has and as a test requires. The manual left that out.

**Fix.** The sentence says so. Merging the two would refuse `-i other/config.toml`, which released programs rely on.

**Cost.** None.

**Test.** `tests/client/test_job_files.py`.
