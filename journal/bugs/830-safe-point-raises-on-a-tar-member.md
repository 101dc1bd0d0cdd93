# 830: `guest.safe_point()` raised while a member of a tar file was open

State: fixed.

**Found by** independent testing of the fix of [215](215-real-stdout-not-flushed.md). That fix caused it.

**Cause.** It asked every text stream for its descriptor, and expected only two kinds of error.

**Fix.** A stream that cannot say is passed over, whatever it raises.

**Cost.** None.

**Test.** The way "beside a wrapper of something else" in `tests/runtime/test_flushing.py`.
