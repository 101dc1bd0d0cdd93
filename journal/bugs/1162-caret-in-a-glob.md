# 1162: `[^0]` in a glob kept the opposite files

State: fixed.

**Found by** independent testing of the clients. `--result 'run[^0].csv'` kept `run0.csv` alone, and the job succeeded.

**Cause.** `fnmatch` takes `^` for a member. It also lacks classes such as `[[:digit:]]`. `restart_files` and `check` had the same gaps.

**Fix.** `model/globs.py` rewrites both for all three. The classes are those of ASCII letters and digits.

**Cost.** A glob that meant a literal `^` by putting it first must now put it later. It takes effect as hosts are upgraded.

**Test.** `test_brackets_mean_what_they_do_to_the_jobs_shell` in `tests/files/test_links_in_bundles.py`, which compares with bash.
