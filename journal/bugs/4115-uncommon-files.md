# 4115: A whiteout, and a name that ends in " (deleted)"

State: fixed.

Found by independent testing of deltas and of software. Both jobs were called saved, and then restored on no host.

The engine cut " (deleted)" from the name of any file on a read-only mount. It now does so only if no file has the whole name. A whiteout is only a name, and is now kept as a socket's name is.

Test: `test_a_file_may_be_named_as_the_kernel_names_a_deleted_one` in tests/snapshot/test_host_files.py, and "a whiteout" in test_once_unrestorable.py.
