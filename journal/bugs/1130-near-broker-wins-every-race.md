# 1130: a client never got past a near broker that could not serve

State: fixed.

**Found by** independent testing of the clients. One broker was cut off from the other two, which served, and which the client reached in 120 ms. `submit` gave up after 60 s. Its error passed on the cut-off broker's advice to
run `recover --without` the other two, which would have made two pools ([315](315-unnoticed-rollbacks-and-two-pools.md)).

**Cause.** A broker that had failed only went to the end of the list. Handshakes start 0.1 s apart, so it still won every race.

**Fix.** The gap between handshakes grows to a tenth of the request's outage so far, up to 2 s. That `submit` now takes 6 s. The advice first says that silent brokers may be cut off and serving, and that giving them up splits the pool.

**Twin.** A host moved on to whichever other broker first answered a ping. Of five brokers, two near ones that could not serve passed its request between them, as shown with scripted brokers. Those that have not yet failed the request
now get the same head start. Controllers dial every broker, and only the leader accepts. Renewals and searches for servers go through all in a random order.

**Not built.** Leaving a failed broker out until the others have failed too. Each failover from a paused leader would then wait out whole deadlines on it.

**Cost.** A silent broker can delay each try by a tenth of the outage so far. The gap is not remembered, so during such a cut each new connection loses some seconds.

**Tests.** `test_a_near_broker_that_cannot_serve_does_not_win_every_race` in `tests/client/test_transport.py`, `test_it_gets_past_two_near_brokers_that_answer_pings_and_cannot_serve` in `tests/host/test_cut_off_host.py`, and
`tests/server/test_advice.py`.
