# 6407: jobs wait too long on crowded pools

State: fixed, but for waits that a link's speed forces.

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

**Test.** An expected failure in `tests/chaos/test_ill_timed_faults.py`.
