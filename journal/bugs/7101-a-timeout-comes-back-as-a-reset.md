# 7101: An unread TCP timeout came back as a reset

State: fixed.

**Found by** work on 4217. A sender timed out before a full window, and after a restore it read `ECONNRESET`.

**Cause.** A socket with no failed retransmissions was taken to have been reset. Probes of a full window are answered, so they count as none.

**Fix.** The sandbox's own counter says whether any connection has ever timed out. If none has, or this one had neither failed tries nor a `TCP_USER_TIMEOUT`, the error is inferred as before. Otherwise it is taken in the pause, and at once brought about again on the same socket and port. If that fails, the job goes back to its checkpoint. It did fail behind a full buffer, so with over 16 KiB unread the snapshot is declined instead.

**Cost.** Each unread timeout adds one wait for a retransmission, at least 0.2 s, to each pause and restore.

**Tests.** The cases that have timed out in `tests/snapshot/test_ended_sockets.py`, and the last two of `test_unfinished_sends.py`.
