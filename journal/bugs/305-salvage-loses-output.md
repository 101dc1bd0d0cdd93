# 305: `--salvage` silently lost committed output

State: fixed.

**Found by** independent testing of the operator's tools and of the vault.

**How it showed.** A job that was cancelled after the backup came back with only the backup's output, and `logs` exited 0. From a read-only disk after a power cut, most jobs lost everything since the backup.

**Causes.**
- A restored ledger learns of later output from the hosts that hold a later save. A cancelled job's copies are deleted, and the repeated cancellation made the old record final.
- Recent output was only in the vault's log, whose replay failed on the read-only disk without a word.
- Only one old folder could be named, although a segment may be only on the other two.

**Fix.** A cancellation's withdrawal now carries the committed heads of the jobs that it stopped, 16 to a withdrawal (`core/cancellations.py`). Repeating it makes an ordinary gap, which salvage fills or `logs` names. Where the end cannot be known, the job's view has `may_lack_end`, and `logs` warns and exits 1: for a cancellation by an earlier release, or an array of which some task had finished meanwhile. Salvage reads the log itself, takes several folders, and names what it could not read.

**A design that was dropped.** The old vault's longest chain may be a stale instance's, or uncommitted, so it cannot stand in for the heads.

**Cost.** A withdrawal grows by about 150 bytes for each job with output, and a cancelled array takes one more of the 4,000 for each 16 such tasks. The heads are in its name, so controllers need no upgrade.

**Tests.** `tests/broker_core/test_core_cancellations.py`, and the test of salvage in `tests/server/test_backup_losses.py`.
