# 6104: A half-closed TCP connection stalled for 3 s after a restore

State: fixed.

**Found by** the generator of random states, seed 10025.

**Cause.** The engine fakes the peer's FIN, with the socket's own window cut to 16 bits, which was 0.

**Fix.** It has the peer's window, scaled.

**Test.** `tests/snapshot/test_ended_sockets.py`.
