# 5104: A spent `EPOLLONESHOT` entry fired after a restore

State: fixed.

**Found by** independent testing of the core. It reported a later hang-up.

**Cause.** The kernel adds hang-ups and errors to every new entry, and only firing takes them away.

**Fix.** A restore adds spent entries first and lets each fire, before any process adds the others. An empty pipe or FIFO is lent a byte for that, and a full one's bytes step aside. A listener or a full socket cannot fire, so a socket's entries are added the moment that it is made, when it always can. Stored snapshots gain too. A terminal that can be neither read nor written was not tried.

**Tests.** `tests/snapshot/test_spent_events.py`.
