# 5109: A job was never saved while it kept a Unix socket whose peer had left bytes unread

State: fixed.

**Found by** the generator of random states, in 3 of its first 150 seeds. A worker that ends before it reads a message leaves such a socket.

**Cause.** The socket has an error to report, and only those of TCP and UDP were saved.

**Fix.** The engine closes its stand-in for the peer with a byte unread, and no longer peeks past a queue's end, which would clear the error. Sockets of datagrams, and those of packets with messages to read, are still declined.

**Tests.** `tests/snapshot/test_ids_and_names.py`.
