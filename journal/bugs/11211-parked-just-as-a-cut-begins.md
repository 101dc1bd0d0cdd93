# 11211: a job that is parked as a cut begins goes on from an older draft

State: open. No fix was tried.

**Found by** independent review of 0.6.0's records, in [the design of trials](../trials.md#left). A scripted reboot 2 s into a cut repeats 30 s of work, and one 30 s into it repeats none.

**Cause.** Until its controller goes on alone, which takes ten seconds, a capture does not carry its output. Only the vault can then take that.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
