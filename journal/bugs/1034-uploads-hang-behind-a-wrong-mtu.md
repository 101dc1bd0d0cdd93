# 1034: a host whose uploads all hung kept its jobs for ever, and took more

State: fixed.

**Found by** reading the fix of [408](408-host-without-a-broker.md), and shown on a real pool by dropping one host's packets of over 1,400 bytes to the broker, as a wrong MTU does. Four jobs of twelve stayed `finishing`, with no reason.

**Cause.** A host is cut off only if no broker answers its ping, and a ping is small.

**Fix.** That ping is padded to fill a packet. Brokers already answer only once they have all of it. The twelve jobs then succeeded.

Independent testing then showed that a host stayed with the one broker of three behind such a route. After 20 s of a request, the pings that decide whether to leave a broker are padded too.

**Weighed.** Counting uploads that time out would also bench hosts behind a busy uplink or a stalled vault, and nothing would tell when to trust them again. A padded ping over TLS would be slow just when brokers are overloaded.

Independent testing also found that the host then went back to its campus's broker every 35 s, on the strength of a small ping. That ping is padded too.

**Cost.** 9,216 bytes for each broker, once a request has waited 10 s. It was 1,500, which missed a route that drops only jumbo frames. A route to a broker before 0.4.0 is not tested.

**Not a bug.** A hung upload keeps its booking on the lab's link, but drops a band each time that it outlasts its size. In the simulation, its neighbour's work at risk was 22 s at most, against 20.

**Test.** `test_so_it_does_while_its_route_carries_only_small_packets` in `tests/host/test_cut_off_host.py`.

The test of jumbo frames is in that file too, with an imitated route.
