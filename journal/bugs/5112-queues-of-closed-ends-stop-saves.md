# 5112: A job is not saved while it keeps what a closed end left unread

State: partly fixed.

**Found by** the generator of random states, in 1 seed of 100. The snapshot is declined, and `status` says why.

**Cause.** The engine copies a FIFO through a reader, and there is none. Or a socket has an error that cannot be brought about again, as 4217 and 5109 list.

**Fix.** The FIFO is restored (6101). **Open:** a `SOCK_SEQPACKET` socket that was reset with messages unread. It reports its error before them, so a peek takes that from the running job, and with the peer gone nothing can put it back.

## Attempt

With the guard taken out, the snapshot's first peek failed with `ECONNRESET`. In trials, a peek from an offset, `recvmmsg` with `MSG_ERRQUEUE` and `splice` each took the error too. Neither way to put it back worked: `connect` gave `EISCONN`, and `recvmmsg` stores only an error that its own second read meets, such as `EFAULT`.

**Tests.** `tests/snapshot/test_random_states.py`. It is expected to fail.
