# 9730: a campus whose controller was replaced just before a cut-off protects nothing

State: open. It costs time, and no answer.

**Found by** the first version of `promises-lost-answers`, seed 141080582, on real processes. The south's controller stopped hearing the brokers 3 s before the whole campus was cut off, as when an uplink fails by degrees.
In the 60 s of the cut no job made a draft. Three lost their hosts, stood still until the heal, and went on from saves that were 67 to 69 s old.

**Cause.** After 2.6 s the controller gave up its broker, and the leader gave the campus to the north's controller, which its hosts joined 0.4 s before the cut. From then on they refuse their own, whose generation is older (rule 9), and whose records and lent epochs are out of date.
A controller that restarts during a cut is as idle, since it has no records. Both wait for a broker.

| Option | Verdict |
|---|---|
| Let hosts go back to the older generation once the newer is silent | Not built. They would show it records that are later than its own, and epochs that were lent to another. It would have to rebuild its campus from its hosts, which would also mend the restart. |
| Wait longer before a campus goes to a controller elsewhere | Not built. It breaks the 5 s of a failover. |

Its strict expected failure is in `tests/site/test_site_alone.py`. The drill now loses answers for only 1.5 s before the cut, so that it meets [9720](9720-a-save-in-flight-discards-a-cut-off-line.md), for which it was written.

**Looked at again** with [rule 17](../furthest-work.md), and still not built. Epochs are no obstacle: the ledger never reuses a block that it has lent, even to an earlier controller. Records are. Any write under the later controller makes the earlier one's orders stale for that job,
hosts' records are not signed, and hosts would have to obey an older generation, against rule 9. What was mended is the end of such a cut: a runner's parked capture is taken up though the numbers before it were never answered, and no epoch is closed while the campus's hosts are still calling.

## Going back to the older controller, tried

[The patch](../../experiments/older_controller.patch) builds the first option in the cores and the simulated link. A host that has had no controller for ten seconds accepts an older one that is alone, and shows it the records of the jobs that it runs.
The controller believes such a record only from the job's own runner, and goes on with its own lent epochs.

| Scripted: the runner loses power a minute into the cut | With the patch |
|---|---|
| The job was saved under the later controller, as in the test | Restored, and 1 s repeated |
| It had changed hosts under the later controller | Not restored |
| It was submitted under the later controller | Not restored |
| The older controller has restarted | Not restored |

No promise broke in 300 seeds with `--cut-offs`, but hosts went back in only 12 of them.

**Wrong guess.** The first version never took effect. The later controller's `Welcome` lists only the controllers that have a broker, so hosts had forgotten the older one's address.

It was not kept. It mends one case of four, and gives up rule 9's refusal of older generations for that. The other three need a controller that can rebuild a campus from its hosts: signed records and specs, and epochs that no ledger has lent it.

[`Borrow`](11210-a-new-controller-has-no-epochs.md) does not help, as it needs a broker. A restarted controller could keep its campus on its own disk, but an old disk would then give an epoch twice, against rule 7. That was not built.
