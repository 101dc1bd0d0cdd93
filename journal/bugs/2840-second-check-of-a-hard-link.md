# 2840: an image with a large hard-linked file benched every host

State: fixed.

**Found by** independent testing: an `Executor` in Debian 13 with Python. The first job on each host passed. The next met a `KeyError` as it ended, was held after three hosts, and left all three benched.

**Cause.** A host checks shared software again after each job. Files of 1 MB or more that it has confirmed are then left out of the list, but their other names were not. `perl` has two.
Of a folder over 128 MB only opened files are checked, so it depends on what jobs open. Any `software` or `data` could meet it.

**Fix.** A hard link is left out with its target. A name that leads to another file changes the folder's stamps.

**Test.** `tests/host/test_unpacked.py`.
