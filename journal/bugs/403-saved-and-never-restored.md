# 403: a job was called saved, and no host had the disk to restore it

State: partly fixed.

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

**Test.** The last three tests of `tests/site/test_site_room.py`.

**Still open.** A copy of over half of what the largest host lends cannot be written out beside itself. The job now says how much disk it
waits for, but was called saved. Restoring straight from a peer, with no local copy, would end that.
