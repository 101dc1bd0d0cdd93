# 2470: a new host never found its controller while the leading broker was behind its own NAT

State: fixed before any release.

**How it showed.** Three campuses were behind NATs without loopback, and their hosts and brokers joined at once. One host was still away after 90 s.

**Cause.** It had joined before its campus's broker, so it knew only that broker's public address. That broker then led, and only the leader named controllers and inside addresses.

**Fix.** A follower already asked the leader whether the asker was revoked. It now gets the whole answer with that, and passes it on.

**Test.** `tests/server/test_brokers_behind_nat.py`.
