# 502: the API resumed a running job from an old export

State: fixed.

**Found by.** Independent testing of the clients. With checkpoint 17 saved, `rerun` with `resume` started from checkpoint 1, which had been
fetched earlier.

**Cause.** A running job may save faster than a checkpoint can be exported, so any export of it was accepted. The command asks for a fresh
one first, but a plain HTTP caller need not.

**Fix.** The leader notes each job's latest checkpoint when an attempt to resume begins: at a request with `to_resume`, or at the first
refused `rerun` (`core/resumes.py`). Nothing older will do. With a key, the attempt is that key's. Without one, it ends 10 s after its
checkpoints have arrived, or with a successful rerun.

**Wrong turns.** Requiring the very latest starves a job that saves every second. Going by the export's age alone cannot tell a fetch from
the first half of a rerun. Keys alone would have failed released clients, whose request for the export has none.

**Cost.** A change of leader in mid-attempt forgets it, so the rerun may be refused: see [807](807-resume-refused-after-failover.md).

**Test.** The last two tests of `tests/broker_core/test_core_exports.py`.
