# 8201: a VM's results could not be unpacked if a hard link led into a closed folder

State: fixed. Found by following a lead, with the real monitor in its sandbox and a prepared archive.

**Cause.** `tar` gave a folder its mode on leaving it. The monitor has no privilege, so a later link to a file there failed with `Permission denied`, and the monitor with it.

**Fix.** Folders get their modes at the end, by `--delay-directory-restore`.

**Cost.** `tar` keeps a record of each folder until then.

**Test.** `test_results_may_have_a_hard_link_into_a_folder_that_cannot_be_searched` in `tests/vm/test_vm_monitors_end.py`.
