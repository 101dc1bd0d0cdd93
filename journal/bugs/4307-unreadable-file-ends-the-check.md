# 4307: one unreadable file turned off the check for rot

State: fixed.

**Found by.** Independent testing of software and data.

**How it showed.** Under an agent that is not root, data held a lock file of mode 000. A job read a rotten number beside it, and succeeded.

**Cause.** `Unpacked` skipped every check of a folder that it could not read whole.

**Fix.** Shared software and data are unpacked readable by their owner, on every host, so the exception is gone.

**Cost.** A job sees mode 400 where the bundle says 000.

**Test.** `test_rot_is_seen_beside_what_its_owner_may_not_read`.

**Other ways.** Skipping only the unreadable files would leave programs of mode 100 unchecked. Changing modes for each check would show to
running jobs.
