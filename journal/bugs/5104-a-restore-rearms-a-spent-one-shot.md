# 5104: A spent `EPOLLONESHOT` entry fired after a restore

State: partly fixed.

**Found by** independent testing of the core. It reported a later hang-up.

**Cause.** The kernel adds hang-ups and errors to every new entry, and only firing takes them away.

**Fix.** A restore adds spent entries first and lets each fire, before any process adds the others. An empty pipe or FIFO is lent a byte for that. Stored snapshots gain too. **Open:** an entry whose file is neither readable nor writable, such as an idle listener or a socket that is full, still reports one hang-up.

**Tests.** `tests/snapshot/test_spent_events.py`.
