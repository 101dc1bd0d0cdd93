# 207: a partial background save was called saved

State: fixed.

**Found by** independent testing of copies. A job exited just after its child had reported `ok`, and was restored without its weights.

**Cause.** The finished folder lay in the sandbox's scratch space. The job's end removed that while the save was reading it, and what was left was committed. The next save's start removed the same path.

**Fix.** A finished folder gets a name of its own outside the scratch space, and only its receiver removes it.

**Twins.** A helper that still had a file of the folder open at `ok` is now waited for. A Python `write` that leaves a file open now fails, since the child's exit would drop its buffer.

**Cost.** One look at the job's descriptors for each save.

**Tests.** In `tests/runtime/test_background_saves.py`: `test_a_finished_saves_folder_is_its_readers_whatever_the_job_does_next`, the test after it, and the failure "leaves a file open".
