# 2752: a routed pool with DNS names relayed between campuses

State: fixed.

**Found by** a run of 1,000 jobs on separate machines, in which relays carried 3.7 GB though no direct dial had failed.

**Cause.** A campus was presumed to be behind NAT if a server advertised anything but the address that it listens on, as it does with any name. One transfer in 10 s tried the direct way, but a transfer kept the way that it was given when it was queued, however long it then waited for the relay.

**Fix.** A controller says whether what it advertises is another machine's address or another port. And a relayed transfer goes directly once that is known to work, or when it is its turn to try.

**Test.** `tests/net/test_forwarded_ports.py`, and `test_transfers_that_queue_for_a_needless_relay_go_directly_after_all` in `tests/site/test_site_networks.py`.
