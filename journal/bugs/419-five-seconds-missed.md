# 419: saves may take over 5 s to resume after a server's death or pause

State: open.

**Found by.** The drill `promises-frozen`, and [the journal](../failover.md), which has stalls of 10 to 17 s.

**Cause.** Not traced. It shows where many hosts and the servers share a few busy cores.

**To try.** Nothing has been tried.

**Test.** None can be strict, since the miss depends on the machine's load.
