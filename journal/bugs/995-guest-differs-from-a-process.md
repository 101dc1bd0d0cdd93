# 995: a guest lacked two parts of a job's interface, and its data has coarser times

State: partly fixed.

**Found by** independent testing of clients, which ran one script as a process and in a guest.

**Cause.** Three causes. The guest made no file for `TIDEPOOL_BACKGROUND`, so the manual's shell recipe printed an error. `PYTHONUSERBASE` named a folder without the guest module, so a script with its own `PYTHONPATH` could not import it. And data and software reach a guest as squashfs, whose times are unsigned whole seconds; `gensquashfs` also makes each hard link a file of its own.

**Fix.** The guest makes the file, and links its Python's user site to the module.

**Still open.** `[ index -nt genome ]` is false for files written within one second. No squashfs can hold the fraction. Spreading such files over later seconds would keep their order, but would give wrong times to a job that compares them with its inputs, so it was not built. EROFS has nanoseconds, and would need a new tool for every submitter and a module in every image that users have stored.

**Cost.** None.

**Test.** `test_so_does_one_that_saves_in_the_background_and_has_its_own_python_path` in `tests/vm/test_vm_endings.py`. The rest is an expected failure in `tests/vm/test_vm_drives.py`.
