# 4217: Ordinary jobs were never saved

State: fixed.

Found by independent testing of snapshots. A watch was sought only by name and by the device that stat shows, which misses a deleted log and all of btrfs. Deleted files that the job holds now count, and on btrfs a watch of our own is compared by its handle. An inherited event loop is fixed with 4106.

A finished TCP socket was declined in the belief that it would come back as never connected. CRIU in fact connects it again and ends it. Merely lifting the guard gave some such sockets an error that they never had, so the loopback is now held for them too.

An unread error cannot be looked at without clearing it. On a UDP socket it is taken for a refusal, as the sandbox has only its loopback. On a TCP socket that was reset it is `EPIPE` if the peer had closed first, which `TCP_ZEROCOPY_RECEIVE` shows, and otherwise `ECONNRESET`. Process 1 brings the same error about on the restored socket. Bytes ahead of a reset are peeked at and sent again, and `TCP_INQ` then shows whether the peer had closed. A connection that never had a round trip was refused.

Nothing peeks at the queue of `IP_RECVERR`, so it is read out in the pause and at once made again, by ICMP messages on the sandbox's loopback. If that fails, the job goes back to its checkpoint.

A TCP error after retransmissions was declined, as it may be a timeout or a reset. That is now restored too (7101).

Tests: tests/snapshot/test_ended_sockets.py, and "watches on deleted files, and on a link" in tests/snapshot/test_shared_state.py.
