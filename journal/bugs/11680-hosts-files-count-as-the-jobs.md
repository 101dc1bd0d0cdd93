# 11680: a job with exactly 250,000 files was held for having more

State: fixed.

**Found by** independent testing at the stated limits.

**Cause.** A snapshot's state has its folders and the engine's image beside the job's files, and all were counted. A manifest could hold only 250,000 entries, so a job with a few hundred fewer was never saved.

**Fix.** Only the job's own count. A manifest may have 30,000 entries more.

**Cost.** A holder of 0.6.0 refuses a manifest with over 250,000 entries, which no runner of 0.6.0 could make. The vault takes no such snapshot, so it cannot be exported.

**Test.** `tests/snapshot/test_most_files.py`.
