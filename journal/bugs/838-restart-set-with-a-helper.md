# 838: a job whose last restart file came from a helper was never saved

State: fixed.

**Found by** independent testing of clients and ordinary jobs. The program wrote its file and ran `cp`. After 44 sets nothing was saved.

**Cause.** Two processes in a set were taken for ranks, so the program was held at its own file, before the helper had begun. That was declined, and the host was still resting when the helper finished.

**Fix.** A rank writes in more than one set. A helper is a new process each time.

**Cost.** None.

**Test.** `test_a_program_is_not_held_before_its_helper_has_made_the_last_file` in `tests/runtime/test_restart_set_ends.py`.
