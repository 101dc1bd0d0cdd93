# 6407: jobs wait too long on crowded pools

State: open. No fix has been tried for the last four seeds.

**Found by** the fault simulation, once its excuses were gone ([4702](4702-loosened-tests.md)). Seeds 98000000 to 98003499 ran with `--networks --snapshots --streams --crowd --ill-timed`, while fixes were being made. Nine failed. The aim of 10,000 was not reached.

| Seed | Cause | State |
|---|---|---|
| 98000036 | [6405](6405-job-shuns-the-host-kept-for-it.md) | Fixed |
| 98000124 | [6406](6406-save-turns-to-a-full-holder.md) | Fixed |
| 98001009, 98001174 | The check of rule 10 counted a failed capture's second try as another capture. | The check now goes by its number. |
| 98001212 | Two imitated bundles of different sizes had one digest, so the vault refused the second. | The digest now covers the size. |
| 98001428 | A first save of 96 MiB waited over 130 s behind others' copies, on a lab's full link. It had drafts meanwhile. | Open |
| 98001979 | A restore shunned a host that reported 20 MiB for its copy of 96. That figure is probably the imitation's fault. | Open |
| 98002603 | A campus of one lab took no new job beside free slots, probably since a first copy was still crossing its uplink. | Open |
| 98002825 | A failed job awaited a second lab, whose only suitable host had its disk taken by another job's copy. Nothing moved for 130 s, and it may never. | Open |

**Test.** Expected failures in `tests/chaos/test_ill_timed_faults.py`.
