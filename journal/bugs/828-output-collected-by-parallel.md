# 828: output under GNU `parallel` or `make -O` was lost at a restore

State: fixed.

**Found by** independent testing of clients and ordinary jobs. The job succeeded without the lines from before the save.

**Cause.** Those programs collect a child's output in a temporary file, and print it at the child's end. The host looked only at pipes and at files in `/work`.

**Fix.** A safe point is declined if a worker's stdout or stderr is a file with something in it that has no name, or that is outside `/work` and open for reading too. `status` names `parallel -u`.

**Cost.** Such a job is not saved until it writes its output directly, like one behind `sort`.

**Test.** `tests/runtime/test_logs.py`: `test_output_that_a_parent_collects_in_a_temporary_file_is_not_saved`.
