# 8505: `map` sent old inputs when its generator wrote them

State: fixed. Found by independent testing of connectors.

**Seen.** All calls but the first read the last run's files.

**Cause.** A `map` looked at its inputs once.

**First fix.** It looks again whenever its thread has written, a child has ended, or one of the first eight inputs has itself changed.

**Wrong at first.** A generator that printed each of 1,500 names took 53 s, and not 12. So beyond some 100 files, only writes that dirty a page of a disk count.

**Left by that.** Deeper in a folder, a mere rename or another thread's write is missed, and beyond 100 files a write to a tmpfs. `submit` sees them.

**Test.** `test_a_call_gives_what_it_would_at_home[input written by a generator]`.

**Ended by [comparing](../executor-compares.md).** inotify watches every input. Where it cannot, each call looks at them all.
