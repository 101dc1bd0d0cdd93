# 226: a job was held for memory that it did not use

State: fixed.

**Found by.** A review of the code, and then a run: 300 MB was counted as 614 while eight threads started commands.

**Cause.** A child of `vfork` is in its parent's address space until it executes, and procfs shows all of it for both, even as proportional
shares.

**Fix.** `kcmp` says whether the two share their memory. It is asked before the child's figures are read, since a child only ever leaves
that space. A deleted file that is mapped from a directory in memory now counts as the directory's, by [508](508-limits-passed-unseen.md);
that case was not run.

**Cost.** Two more reads of procfs for each process at each look. A kernel without `kcmp` counts as before.

**Test.** `tests/runtime/test_measured_use.py::test_a_child_in_its_parents_address_space_is_not_counted_again`.
