# 1120: a restore lost the checkpoint of a job that had stopped since the backup, or gave an older one

State: fixed, except without `--salvage`. What is left is a [known issue](../../README.md#known-issues).

**Found by** independent testing of backups. A job saved, was backed up, saved again and was cancelled. After `restore --salvage`,
`fetch --checkpoint` said that every copy was gone. If the backup had an earlier export, it fetched that one as the latest.

**Cause.** Holders delete a stopped job's checkpoint once it is in the vault, as an upload. Only the lost ledger knew whose files that
upload had, so it was not salvaged. And a cancellation's withdrawal named the job's output, but not its last save. A job that had failed
or reached its time limit lost its checkpoint in the same way. A held job did not, as its holders keep it.

**Fix.** The withdrawal names the last save, so no older one passes for it. An export of a job's latest checkpoint gets a label in its
namespace, with the signed save (`broker/core/labels.py`). A restore copies the uploads whose labels are of use, and takes back their saves
(`broker/backup/checkpoints.py`). It needs nothing of the old ledger. A job that had failed comes back held, with that checkpoint.

**Weighed, and not built.** Reading the old ledger fails just when a restore is needed. A withdrawal for each export would push
revocations out of the 4,000 that are kept. Labelling only stopped jobs' exports misses a job that was fetched and then cancelled.

**Limits.** An export that a host or broker of an earlier release made has no label. Without `--salvage`, a job that failed since the backup is
as the backup has it, held at its older checkpoint, as the manual says.

**Cost.** One small blob for each export, and about 170 bytes for each saved job in a withdrawal. A salvage reads each old upload's manifest.

**Test.** `tests/acceptance/test_restored_checkpoints.py`, and `tests/broker_core/test_core_labels.py`.

**Since [5520](5520-restore-reruns-an-ended-job.md),** such a job's status says that it has ended and that its checkpoint is an older one, and `logs` exits 1. Without `--salvage`, its last checkpoint is on no disk that the pool has.
With it, the old ledger is read after all, where it can be ([4503](4503-salvage-omits-output.md)).

## Attempt

Built, run and dropped: having holders keep a stopped job's checkpoint after its export. Nothing looks after a job that is over, so nothing deletes those copies, and 27 tests of exports and of the simulation failed. The hold and the exit code of `logs` report the loss.

Keeping them for the export's week would fill owners' disks with copies that no controller may delete, and so stop the saves of running jobs. The expected failure is the last test of `tests/acceptance/test_restored_checkpoints.py`.
