# 11420: each capture broke a new host's line to a deputy of 0.6.0

State: fixed before any release. It came with `InHand`.

**Found by** independent testing of mixed versions. Three busy hosts made 15 connections to their deputy in 45 s, and none stood at the end. A failover would have had no handshakes made ahead.

**Cause.** The welcoming controller told hosts that the deputy reads `InHand`, but it knew only its own version. The old deputy hung up on each one.

**Fix.** The deputy says so itself, with a `Beat` on each idle connection. It greets only hosts that ask, since one of 0.6.0 hangs up on anything but a summons. That costs one message a connection.

**Test.** `tests/host/test_host_link.py`: a deputy hears of captures only if it can read that.
