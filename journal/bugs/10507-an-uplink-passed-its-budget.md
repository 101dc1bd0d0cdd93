# 10507: an uplink carried 120% of its budget

State: fixed on real uplinks. The simulated figure is not traced.

**Found by** independent testing on a real pool, once. In a storm of saves, the uplink carried 120% for ten seconds, and passed its budget in three stretches of that run. Its campus had two unequal labs, no broker and a budget of 280 kB/s, which its saves, output and messages all shared.
`drills/scenarios/uplinks-thin.toml` is built from that description, and reached 106%. Its jobs print next to nothing, which may be the difference.

**Cause.** Two kinds of bytes that grow with the number of saves were booked nowhere.
- Each save between campuses sends orders, reports and a change through the leader. With smaller deltas than the scenario's, the sockets' counters showed 35 kB/s on the controller's connection, an eighth of the budget.
  Only an uplink between brokers set anything aside for messages.
- A transfer's handshake was not paced, and the time that it took even counted as credit.

**Fix.** The leader counts each controller's bytes, and books them at both ends as it does [forwarded requests](../uplinks.md#forwarded-requests). A host charges 4 KiB to each transfer for its connection.

| Real, seed 1, one run each | The worst 10 s | Saves |
|---|--:|--:|
| ffeccf1d | 106% | 668 |
| Messages booked, and [fewer of them](../one-rate.md) | 99% | 664 |
| And handshakes charged | 95% | 614 |

**Weighed.** A fixed rate set aside is right for only one rate of saves. Booking on every uplink would send a new roster to all controllers whenever a failover's burst changed a booking.
So it was first done only under a budget of 3 MB/s. Above that, messages now count at up to half the budget's rate between two counts, so a steady flow is booked and a hello is not. That was run only on the core.

**Cost.** The saves that the link had no room for, as in the table.

**Test.** `test_controllers_messages_are_booked_on_an_uplink_that_sets_nothing_aside`. Only the scenario shows the handshake's part.

## The simulated uplink

[A simulated week](../misses-of-the-week.md) once reached 148% (seed 99303), and a lab's link 102% (99302). The simulator's messages take no bytes, so that has another cause. No slice of five hours that was run for [one rate](../one-rate.md) passed 95%.

**No test.** Those were whole weeks of earlier code, and the hour was not kept. No run has yet filled a wider uplink with messages.
