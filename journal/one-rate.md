# One rate for each transfer

## The problem

A profile of `drills.bench.busy_controller` gave a quarter of the controller's core to granting links. In its first three minutes, 11,000 transfers had 57,000 changes of rate, and the scheduler looked at a transfer 329,000 times.
A copy of 10 MB takes half a second of a lab's link, so most changes arrived when little was left to gain. Each freed link also sent its whole queue to wait at the other end's link, and back.
Another campus refused what it had no room for, and was asked again through the leader.

## The design

- **A transfer is *quick* if its links could carry it in 3 s.** It waits until it can have a tenth of what it could use, and keeps that rate. Among quick ones only a restore takes from others, and not from another restore.
  Long transfers take and yield [as before](link-scheduler.md), since there a message buys seconds.
- **Floors are left, where they were taken.** A quick transfer that starts leaves a tenth for each band that waits with nothing moving.
- **One tick replaces each transfer's timer.** A quick transfer that is still moving at its second tick may be raised. One that has been first of its band at two ticks takes a quarter of its rate from those behind it.
  That also frees a link from a stalled transfer, and serves one whose two links are never free together.
- **Transfers queue in lines,** one for each band and set of shared links. A line moves between links as a whole.
- **Another campus queues a booking.** The job's controller gives up its own links and calls off its end, so no two transfers can block each other. The far campus says when the turn has come, and keeps the room for 3 to 5 s.
  The second order has a new rendezvous, by which the far campus knows to end what a late order began. A lost answer costs up to 30 s, so all ask again when a server changes. Controllers of 0.6.0 refuse and are refused as before.

## What each change gains

Seed 1 with `--slowdown 3`, one run each on a busy machine. Each row includes those above.

| | Orders of transfers | Changes of rate | Through the leader: orders; aborts; reports | The controller's CPU, s | First saves, s: median; p99 |
|---|--:|--:|--:|--:|--:|
| Before | 292,000 | | 25,900; 9,900; 36,100 | 429 | 89; 422 |
| Quick transfers, and lines | 167,000 | 22,200 | 19,800; 8,800; 30,800 | 409 | 77; 353 |
| Queued bookings, and no quick repeats once an order is confirmed | 143,000 | 14,600 | 9,100; 4,600; 22,600 | 391 | 79; 312 |
| No look when a save's last hop starts, no `Ask` beside a transfer, a spare copy starts only where nothing waits | 141,000 | 13,700 | 8,800; 4,500; 14,500 | 374 | 71; 261 |

The last run began 62,000 transfers, so 124,000 of its orders are the two that each needs. The runs' saves are within 2% of each other.
On seed 2 the CPU went from 430 to 361 s, and first saves from 86; 376 to 70; 258.

**Restores did not gain, and lost time rose:** from 14.9 to 15.6% on seed 1, and from 15.0 to 15.4% on seed 2. The power-off's median went from 12.7 s to 14.6 and 13.7.
On seed 2, 167 jobs were down for over a minute after the reboot, where 135 had been. All queued for one lab's link, which delivered as many as before, so more were sent there. Why was not traced.
With the other changes of that day it was 129 jobs, and 14.5%.

## What did not work

On the first three minutes, with an instant controller.

| Tried | Result |
|---|---|
| A quick transfer is spared only for its first two ticks | 31,500 changes. Rates broke into tenths, those transfers outlasted their ticks, and then took from each other as before. |
| It starts only with 50%, 25% or 15% of what it could use | Labs' links were 93% booked with 25%, 96% with 15% and 98% with 8%, as they were before. With 50%, a sixth fewer saves were made than with 30%. The tenth was chosen as it is the floor. |
| One that has waited takes all that it can use | 300 of those made 1,900 others change. |
| A spare copy makes way, and rests for 4 or 10 s | Each still rose and fell about ten times, which was over half of all changes. |

**Not built:** forbidding every pre-emption but a restore's. A repair would then wait at its floor for a save of 8 GB, and long transfers cause few messages.

**A wrong guess** was that floors kept restores waiting after the benchmark's kills. Where a restore queues, restores have 73 to 93% of the link. They all go to one lab.

## What it costs

A repair or a small save can wait up to 4 s for a quick transfer, where it waited half a second. A stalled transfer keeps its rate for 2 to 4 s in place of one. The source grew by about 220 lines.

Five hours of the teaching week's twin, from 8:00 on its second day, are too few to show a difference. Most of the spread is waiting for slots.

| Lost, % | Without | With |
|---|--:|--:|
| Seeds 1 and 2, against the code before | 2.4; 3.8 | 2.7; 4.1 |
| Seeds 3 to 5, against `quick_transfer_seconds = 0` | 3.7; 2.4; 7.0 | 1.3; 2.2; 7.6 |

## What stands in the way

Granting still takes about a tenth of the controller's time: 12 s of CPU for 62,000 transfers, with five looks for each. A restore that queues for another campus still renews its slot there every 3 s.
