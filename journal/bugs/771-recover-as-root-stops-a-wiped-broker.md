# 771: `broker recover` as root left a wiped broker unable to start

State: fixed.

**Found by** independent testing of the operator's tools.

**Cause.** It made `data/` for its note, as root, and the service's user could not write there.

**Fix.** A `data/` that it makes is given to the owner of the broker's folder.

**Test.** The last of `tests/server/test_restore.py`, which needs root.
