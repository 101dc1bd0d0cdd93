# Dating a safe point

`status` shows the work at risk as the time since the saved safe point, by the leader's clock. But the safe point happens on a host, is reported
to a controller, and is committed by the leader, and no two of their clocks need agree. So each hop passed on a span of time, and not a moment.

A span does not grow while its message waits. In [the second hour](the-hour.md) all servers were paused for 40 s, and saves that had been captured just
before then showed 0.4 to 4.9 s at risk, with 28 to 40 s unsaved. Nothing was lost by it, but the user was told something false, on the unsafe side.

## From the host to the controller

The controller dates a capture by the instance's own running time, from a start that each report corrects, since a suspended host's clock stops.
A late report looks just like such a suspension.

| Option | Result |
|---|---|
| Make no correction while the controller knows that it has lagged (a6f59f2) | Passed one real drill, and failed the next: 2.3 s shown for 14.2 s. The stale report can be read before the lag is noticed, and a late network is no lag at all. |
| Never move the start later | On paper: after one suspension every capture would look old for good, and the job would save without rest. |
| Have the host report a clock that runs while it is suspended | On paper: exact, but older hosts would not send it, and the fault would stay with them. |
| **Take the earlier of the starts from this burst of reports and the one before** | Chosen. A real suspension overstates the risk until a second report agrees, and may cost an early save. |

## From the controller to the leader

| Option | Result |
|---|---|
| Send the controller's wall clock (a6f59f2) | Right to 0.1 s with agreeing clocks. We had thought that enough for a figure that only people read. But a clock that was 6 h slow set off the four-hour alert, and one a minute fast brought the fault back in 6 of 12 timings. |
| Add the leader's own lag to whatever it reads next | On paper: misses a message that waited on the network. |
| **Send the leader's own time, as its last message gave it, plus the time since** | Chosen. A late message from the leader makes that too early, so errors are on the safe side. Right to 0.1 s in 72 simulated timings of six kinds of pause, one with a fast clock. |

The leader's monotonic clock would not jump, but it means nothing to the next leader, which a save may reach.

## The tests

The first test of the late report passed on the faulty code, as it paused the servers before any capture had been ordered. It now waits for the order.
No real drill on one machine had caught the fault, since ten jobs seldom have a save in flight at the moment of a pause. `promises-frozen` has forty jobs and twelve pauses, and does.
