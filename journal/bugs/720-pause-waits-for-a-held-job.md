# 720: `local pause` failed while a job was held at its restart file

State: fixed.

**Found by** the drill of composed jobs, which ended with "did not stop within 30 s" and left the host half paused.

**Cause.** A thread whose call has been handed over sleeps through every signal but SIGKILL, until the agent answers. The agent had been stopped first, and `stop_tree` waited for that thread to stop too.
The parent of a `vfork` child that is held does the same.

**Fix.** A thread that has slept through SIGSTOP for half a second counts as still. It will stop before it runs any of its own code.

**Cost.** None.

**Test.** The last of `tests/runtime/test_paused_sandboxes.py`.
