# 104: a job that prints much killed its agent

State: fixed.

**Found by.** Independent testing of copies. A job printed a quarter of its `disk`, offered a safe point, printed a line and offered
another. Its agent died of an assertion in `Spool._extend`, and so did the next host's.

**Cause.** Uploads of output must keep their order, and the spool's `turn` was meant to be taken as soon as positions were noted. 7adbd72
put a measurement of CPU, in a thread, between letting the job go on and taking the turn. In that gap a later upload passed the capture's
positions.

**Fix.** `Worker._save` takes the turn before it freezes the job, and keeps it until the capture's output is in the vault. The order no
longer rests on the absence of an `await`.

**Twins.** The upload at a job's end overtook a capture in the same gap, so a job that exited just after a safe point did it too. The same
change ends that. A capture of the end has final positions, which nothing can pass.

**Wrong turns.** Holding the turn through the seal as well was simpler, but would have kept a job that prints fast waiting for hashing. The
first test of the printing case passed without the fix: its first offer came so soon after the start that the host let the second pass.

**Cost.** None that is new: the turn was already held through a background save.

**Test.** `tests/host/test_agent_errors.py::test_later_output_waits_for_the_upload_of_a_capture` holds the measurement until a later upload
has gone by.
