# 701: after a power cut and a restore, holders did not give back their latest saves

State: a limit, if no old ledger can be read. What is left is a [known issue](../../README.md#known-issues).

**Found by.** Independent testing of backups. Five jobs of five were held as having no copy, with both holders present and sound. In a
larger run some silently went on from older states.

**Cause.** A holder can give back only the save that `known.json` names. That file was written at most every 5 s, while the copy before was
dropped at once. So after a cut it named a save that was gone.

**Fix.** A new save is noted at once, after a repair too, and no copy is dropped until the note is durable.

**What remains.** A holder that loses power between the ledger's commit and its news of it gives back the save before. See
[314](314-older-state-after-a-restore.md).

**Cost.** One small synced write on each holder for each save.

**Test.** `tests/host/test_noted_saves.py`.

**With `--salvage`,** the old ledger now gives the last commit ([4503](4503-salvage-omits-output.md)). Without one, a copy that was committed unnoted looks like one that was only proposed.

## Attempt

Holding a job for any later copy was built and run. It passed the expected failure, but `drills.procedures restore-unsalvaged` then stopped with three sound jobs held.
A job that runs on while the brokers are down leaves just such a copy, and its owner could only release it. The expected failure is in `tests/broker_core/test_core_open_faults.py`.
