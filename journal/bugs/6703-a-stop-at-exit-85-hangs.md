# 6703: stopping a job just as it exited with 85 hung for ever

State: fixed, and in no release. Found by a test of `check` that hung on busy cores ([4703](4703-tests-fail-by-chance.md)).

**Cause.** The sandbox notes the job's logs on a thread, and then waits to be told to go on. A stop during the first was forgotten by the second. No stack of the first hang was kept, but its files show that moment.

**Fix.** It does not wait once it has a verdict. **Cost.** None.

**Test.** `tests/runtime/test_kill_between_runs.py` forces the race.
