# 7613: a purge left copies on a disk that was mounted at the host's `data/`

State: fixed. Found by independent testing of the package.

**Cause.** `find -xdev` began above that mount.

**Fix.** It begins there too.

**Test.** `tests/deploy/test_purge.py`.
