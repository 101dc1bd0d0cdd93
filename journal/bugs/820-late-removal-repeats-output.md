# 820: a late removal of an old restart file doubled output

State: fixed.

**Found by** independent testing of the fix of [219](219-half-a-set-saved.md). A program removed its older file one step later, and printed that step twice after a restore. That fix caused it.

**Cause.** Any removal could end a set. It called off the right capture, at the close, and took one with a step's output that no restart file held.

**Fix.** A removal is part of the set only if the job has written nothing since, or it comes within 20 ms of the writer's own time. A program that computes with the old file still there must be able to start so.

**Wrong turns.** "Nothing written since" alone would drop the capture of a program that prints "removing the marker". The time alone would miss a marker that goes after a slow sync. Together they are still a rule of thumb, for a step of under 20 ms.

**Cost.** The job's counters are read at each restart file.

**Test.** `test_a_removal_after_the_next_step_is_no_part_of_the_set` in `tests/runtime/test_restart_set_ends.py`.
