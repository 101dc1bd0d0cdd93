# 4115: A whiteout, and a name that ends in " (deleted)"

State: partly fixed. A whiteout is declined.

Found by independent testing of deltas and of software. Both jobs were called saved, and then restored on no host.

The engine cut " (deleted)" from the name of any file on a read-only mount. It now does so only if no file has the whole name. A checkpoint has no kind of entry for a whiteout, so the rehearsal (4101) declines it. Adding one was not tried.

Test: `test_a_file_may_be_named_as_the_kernel_names_a_deleted_one` in tests/snapshot/test_host_files.py.
