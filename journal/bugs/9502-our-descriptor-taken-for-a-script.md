# 9502: a fresh input waited 20 s for an unrelated shell

State: fixed. Found by timing Snakemake's tests, where a workflow of one rule took 26 s.

**Cause.** The search for programs that may write an input again reads each one's script. For `bash /dev/fd/3` it opened that path, and so read its own descriptor 3. That was Snakemake's log, which names the Snakefile.

**Fix.** A script with such a name is not read.

**Test.** `tests/files/test_resting_writers.py`.
