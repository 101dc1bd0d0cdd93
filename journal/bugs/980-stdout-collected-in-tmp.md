# 980: stdout that a script collected in `/tmp` was lost at a restore

State: fixed.

**Found by** independent testing of the fix of [828](828-output-collected-by-parallel.md). `o=$(mktemp); program >$o; cat $o` succeeded with half of its lines.

**Cause.** A named file outside `/work` counted only if it was open for reading too, which a shell's `>` is not.

**Fix.** Any such file that has a worker's stdout in it declines the safe point.

**Weighed.** Leaving it, since the manual says that `/tmp` is not saved. But the host cannot tell the two scripts apart, and only one of the guesses gives a wrong answer.

**Cost.** A job that throws its stdout away in `/tmp` is no longer saved, and `status` says why. `/dev/null` does that without harm.

**Test.** `test_nor_is_stdout_saved_that_a_script_collects_in_tmp` in `tests/runtime/test_logs.py`.
