# 5105: A restore lost an empty message of a Unix socket

State: fixed.

**Found by** independent testing of the core. The sender had shut down, and the job succeeded.

**Cause.** The engine takes an empty message for the last, so those decline a snapshot. That guard passed over sockets that had ended, and missed a message at which the job had peeked.

**Fix.** It compares what it can peek with what is unread, and looks at the first message without an offset. A second peek passes over an empty message, so the queue is read out and sent again through its peer, in the pause and at a restore. A peer that is closed or shut down cannot do that. But its queue can only shrink, so process 1 remembers where it first saw each empty message, and tells the engine. A snapshot is still declined while several are at the queue's head, since nothing shows how many were read, or if one was there at a snapshot before the peer closed.

**Tests.** `tests/snapshot/test_spent_events.py`.
