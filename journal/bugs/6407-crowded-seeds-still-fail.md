# 6407: jobs wait too long on crowded pools

State: partly fixed.

**Found by** the fault simulation, once its excuses were gone ([4702](4702-loosened-tests.md)). Seeds 98000000 to 98003499 ran with `--networks --snapshots --streams --crowd --ill-timed`, while fixes were being made. Nine failed.

| Seed | Cause | State |
|---|---|---|
| 98000036 | [6405](6405-job-shuns-the-host-kept-for-it.md) | Fixed |
| 98000124 | [6406](6406-save-turns-to-a-full-holder.md) | Fixed |
| 98001009, 98001174 | The check of rule 10 counted a failed capture's second try as another capture. | The check now goes by its number. |
| 98001212 | Two imitated bundles of different sizes had one digest, so the vault refused the second. | The digest now covers the size. |
| 98001428 | [7400](7400-unused-booking-holds-a-link.md) | Fixed |
| 98001979 | An imitated copy of 96 MiB added only 12 to one of 8, so its host reported too little. | A copy now adds at least what it has grown. |
| 98002603 | 7400, and then a full uplink, as below. | Open |
| 98002825 | That fault of the imitation, and [7405](7405-second-lab-is-full-of-copies.md). | Fixed |

## Attempt

With 7400 fixed, 98002603 fails 280 s later. Three jobs of 96 MiB are released within 28 s. Their copies are on one campus, the only hosts that suit them on another, and the uplink's budget is 1.8 MiB/s.
They cross one after the other, each at the full budget, which takes 160 s. No order meets the check's 130 s for the last. The check was left as strict as it is.

## 10,000 more seeds

Seeds 99000000 to 99009999 ran with the same options, each batch of 250 on the newest code. 23 failed. All of those were run again at the end, and six still fail. A fix changes a seed's course, so a seed that passes proves less than that fix's own test.

| Seeds, less 99000000 | Cause | Now |
|---|---|---|
| 1255, 1690 | 7400 | Pass |
| 169, 3912, 3999 | [7401](7401-futile-copies-starve-a-first-save.md) | Pass |
| 12 | [7402](7402-copies-queue-for-an-uplink.md) | Passes |
| 403 | [7403](7403-holders-swap-without-end.md) | Passes |
| 424, 829, 1870 | [7404](7404-new-jobs-overtake-restores.md) | Pass |
| 2387 | 7405 | Passes |
| 7342 | [7410](7410-a-base-keeps-a-save-out.md) | Passes |
| 380 | A holder refused deltas as full. Probably 7410, or the imitation's sizes. | Passes |
| 7658 | [7411](7411-a-stale-whole-capture-becomes-a-delta.md) | Passes |
| 5042 | An imitated agent counted 88 MiB too little, by reading since its restart. | Passes |
| 4118, 6587 | A new holder's whole copy shared a full uplink. | Pass, by chance |
| 225 | 7400, and then a large first save at its floor of an overloaded lab's link. | **Fails** |
| 2804, 6257 | A new holder's whole copy waits for a full uplink. | **Fail** |
| 6427, 9961 | A restore lacked disk for its snapshot, and a new job that needed less took the slot. | **Fail** |
| 9467 | Another campus's restores asked for a host 1 ms after a new job was given it. | **Fails** |

No fix was built for the last three rows.

**Tests.** Expected failures in `tests/chaos/test_ill_timed_faults.py`.

Since the fix of [7616](7616-queued-jobs-take-slots-that-guests-chose.md), 6427, 9467 and 9961 pass. That fix does nothing for disk, so it probably only changed the course of two of them, and no known seed now shows their cause.

## Attempt at the order of saves

At cbf78b8f, 98002603, 99000225 and 99006257 fail, and 99002804 passes. In the last two that fail, a whole copy of 96 MiB is still moving when the 130 s are over, with a first save's rank.
Run and dropped: giving first saves the weight of repairs, 64 in place of 16. 99006257 passed, 99000225 failed at the same second, and 98002603 failed 34 s sooner, for another job.

## The last seeds before 0.5.1

Another 10,000 on one commit were meant to run, with the same options. A seed takes over 4 s of CPU, and the machine was too busy.

| Commit | From seed | Seeds that ended | Failed |
|---|---|--:|--:|
| 24146426 | 146010000 | 1,656 | 2 |
| fc3cccc4 | 146020000 | 2,139 | 4 |
| 0867bc94 | 146030000 | 152 | 0 |

| Seed | Cause |
|---|---|
| 146010396 | It passed the limit of 60 s of CPU, which showed as a controller's error. With that limit raised it ended in 45 s, and broke no promise. |
| 146010611 | [8302](8302-unfinished-first-saves-block-a-host.md). It passes with that fix. |
| 146020131, 146020853 | A save waited for a new holder's whole copy, on a full link. Open. |
| 146021421, 146021559 | A restore of 96 MiB waited behind another for a thin uplink. Open. |

## With today's agents

Crowded seed 2609 then failed in this way too. A new holder's whole copy is now hastened whatever the job's delta, and it passes ([plan-of-copies](../plan-of-copies.md#only-todays-hosts)). 98002603 and 99000225 still fail.

## On the plan of copies

The plan says which copies are wanted, and both seeds want the right ones, so it changes neither. In 99000225 the first save of 96 MiB shares a relay with jobs that ask for a save every few seconds.
Its rate swings between 0.9 and 9 MB/s, since its band never rises with its wait, and its second copy is on its way when the time is up. Ageing the bands was not tried. 98002603 needs 160 s of its uplink in any order.

## A holder that the job outgrew

Later changes altered the course of crowded seed 2609, and it failed again. A job grew from 32 to 96 MiB just after a far holder with 72 MiB free was chosen. The old copy crossed for 55 s, and the holder then refused the capture.
Such a holder is now replaced as soon as the capture's size is known, and the seed passes.

99000225 passes too, probably only because its course has changed. 99009467 failed for another cause: a host that a controller without a broker had welcomed searched no more, and was lost once that line fell silent.

## A seed for the restore that lacks disk

Crowded seed 5172 of `--restricted` now shows that cause. The restore needs 188 MiB with its copy, and another job's copy leaves 148. It may start beside copies when it is at most 34 MiB short, and here it is 40. A new job that needs 128 takes the slot.
Closing the host to new jobs was not tried: the pool does not know when the copy can leave, so the slot might stand idle for good. The seed is an expected failure in `tests/chaos/test_snapshot_faults.py`. It used to cover the smaller shortfall, which has a scripted test in `tests/site/test_site_futile_work.py`.

The bound of 34 MiB was half of what the restore's checkpoint leaves of its `disk`. A restore may now give up all of that, and the seed passes. If its files then grow, it goes back to its checkpoint once, and afterwards waits for all its disk.
A new job can still overtake one whose files would not fit at all. Only an idle slot could prevent that.

98002603 passes since [restores may change labs and hazards count setbacks](../pacing-by-setbacks.md), probably only as its course has changed. 146021559 fails before and after, and is the expected failure now.

146021559 passes since [a restore that queues for another campus may come home](../where-the-time-goes.md#the-third-round-of-changes), or only as its course has changed. So do the three other seeds above that were open.
The expected failure is now scripted, in `tests/site/test_site_open_bugs.py`: small saves that come later keep a large first one waiting, since bands do not age.

42001211, with `--crowd --networks`, failed the duty to save on 59dd88ce. A copy of 100 MB was crossing an uplink of 1.9 MB/s on its band's floor, behind restores, and was not there after 130 s. It passes again only as its course has changed.

## Ageing

**A long first save now rises a band** each time that it has been first of its band, while smaller saves had most of the link, for half of the time that it needs alone. It rises by two at most, which leaves it behind a restore of its size.
The scripted case now passes, and is the last test of `tests/site/test_site_links.py`. The cost is that smaller saves wait for such a one.
At first any wait counted. In a crowd of equal first saves, those at a trickle then rose and took from the rest, and 7 of 30 were saved after 75 s in place of 9.

42001211 failed once more, on a commit that was never kept, and ageing would not have saved it. A running job was sent three times to a far host that had room for its copy but not for its files too.
Each try took the uplink for 40 to 50 s at a restore's rank. At 0eee54a3 it failed for another job, which was not saved while its move's copy took 130 s behind smaller restores.

**No test.** What is left needs more of a link than there is, or has no seed that still shows it.
