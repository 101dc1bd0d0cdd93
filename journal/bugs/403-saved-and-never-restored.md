# 403: a job was called saved, and no host had the disk to restore it

State: fixed.

**Found by.** Independent testing of the controller. A job with `disk` of 160 MB and a checkpoint of 50 MB waited for a free slot among idle
hosts that lent 200 MB.

**Cause.** A start needs `disk`, and a restore needs the copy beside it. Admission, placement, the host and the reason each had their own
sum.

**Fix.** `model/fleet.shared_disk` is the rule for the host, placement and the reason. On a host that could never hold both, the copy counts
within the job's `disk` until the next save. The host watches what the job really takes, and gives it up if the two would pass what was
lent. Hosts now report what a copy takes, since the controller knew only its compressed size.

**Wrong turns.** Refusing at admission would turn away every job that asks for over half of a host, although most save little. Letting the
host overdraw would break its owner's limit.

**Cost.** `Holding` has a new field. A restored job's disk use is looked at every 10 s.

**The rest.** A copy of over half of what the largest host lends cannot be written out beside itself, and was still called saved. It then took the
place of a checkpoint that could be restored. Now a runner says what a copy of each capture would take (`Proposal.stored`), and the controller
saves it only if some enrolled host could restore it, by the same `disk_with_copy`. Otherwise the job runs on, keeps its last checkpoint, and
`status` says how much disk a host must lend. Its output is not committed meanwhile. A host that is away counts, as it does for a label.

Two other ways were looked at. Refusing at the commit is too late: holders keep the refused copy while its epoch is open, and it then leaves no room
for the restore of the older one. Restoring straight from a peer would let such a job be saved too, but the writer reads a stored version at
random, and the wire gives frames in the sender's order. That is a new path through the store, and was not built.

**Test.** `tests/site/test_site_room.py`. Its test of a checkpoint that is not called saved replaces an expected failure that wanted a restore on small hosts while the only
large one was away.
