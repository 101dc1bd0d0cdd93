# 4515: a cloned or re-imaged desktop never lent

State: fixed.

**Found by** independent testing of 0.5.0. A clone failed to join if its master's folder had an editor's backup. A desktop whose folder was on a second disk said that it had joined, and had no service.

**Cause.** A join refuses a folder with strange files and no keys, which is what a clone's reset left. And a folder that had joined was taken to prove that the system had been set up.

**Fix.** The reset keeps the empty folder of keys. A joined folder that the service's user does not own gets its user and its service again.

**Test.** `tests/deploy/test_imaged_hosts.py`.

**Cost.** None.
