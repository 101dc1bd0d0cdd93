# 423: several waits without an end, seen once or read in the code

State: fixed, but results get only three tenths of another broker's way in.

**Found by** reading the code, and single runs. Each of the six was reproduced before it was fixed.

| Wait | Cause | Fix |
|---|---|---|
| A leader that reaches only etcd keeps the lead | Nothing but etcd judged a leader. | With three brokers, one that no controller has reached for 30 s gives up the term for 5 s. The controllers may all be down, so each broker waits twice as long each time. |
| A controller that reaches no host keeps its campus | A silent campus looks the same as one that is off. | Its hosts call on other controllers, which now say so. After 20 s of that, with none in touch, the campus goes there. It returns after an hour, or when its own controller reconnects. |
| Each grace period restarts a dead campus's 5 minutes | `begin_grace` set the deadline afresh. | It is set once until a host speaks. Only time without a broker, in which hosts are turned away, is added. |
| Two holders that are cut off from each other | See [409](409-restore-sticks-to-one-holder.md). | |
| A drained job whose copy needs over 120 s never moves | A fixed patience. | It grows with the wait, as a restore's does. |
| A revoked runner's draft is offered again and again | The ledger refuses its saves, and the rescue went on for as long as the draft's work had taken. | No rescue from a revoked runner. |

**Wrong turns.** Moving any campus whose hosts are all silent would move each one all night. Moving it on the hosts' calls alone sent it home again after
30 s. Sending a drained job's copy ahead while its saves go on was the first plan, and was not needed: the manual already says that a job is not saved while it moves.

**Cost.** While every controller is down, the lead changes now and then, and clients wait a few seconds each time. A slow move redoes as much work as its copy took.

**Test.** `tests/site/test_site_endless_waits.py`, `tests/site/test_site_second_tries.py` and `tests/server/test_deserted_leader.py`.

**The seventh.** 256 KB of results waited 200 s on a full uplink. No record of that run was found, but the simulation shows a cause. Results have a restore's rank at the controller, yet on a campus with a broker they cross the uplink between vaults,
which get only a twentieth of the budget while saves fill it. That is a bound, and no endless wait. Booking the uplink for results was [given up](942-output-passes-a-labs-budget.md), as it slows those that never cross it.

**Attempt at the results.** The uplink was booked for results, though not for output, on a campus with a broker too. The expected failure then passed, as did the rest of `tests/site`.
It was not kept: by reading, the host is then held to the uplink's rate even where its results never cross it, as in 942. 

**Fix.** Results have a second booking, of the uplink alone, which holds saves back and does not limit the host. It drops by bands as it outlasts its bytes, so results that are over quota do not keep the link.
The other broker's way in is not booked. The old expected failure had all its brokers on one campus, where no result crosses an uplink; its successor in `tests/site/test_site_links.py` has one on another.

The expected failure for the way in is in `tests/site/test_site_open_bugs.py`.

## Attempt at the way in

Built, run and dropped: each controller told the leader the rate of its results, and the leader reserved that on the way in to every other broker's campus. The expected failure passed.
But such a reservation goes ahead of all else, and the far controller cannot see whether it is used. Beside one slow upload, a simulated restore of 50 MiB across that uplink took 348 s in place of 37.
A booking with a rank there needs a new message between controllers, which was not built.

[Queued bookings](../one-rate.md) do not help as they are. They name a host on the far campus and end with its transfer, and a copy between vaults has neither.

**A vault that is held back now [books a quarter](../uplinks.md#a-vault-that-is-held-back),** and so has three tenths where it had a twentieth. Its own wait shows that the booking is used. Results still have no rank there, so the expected failure stays.
