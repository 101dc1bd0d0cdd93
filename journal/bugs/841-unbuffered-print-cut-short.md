# 841: `restart_files` let a signal cut a long `print` short

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of clients and ordinary jobs. A job with a timer printed 65,537 of 1,000,001 bytes.

**Cause.** The host sets `PYTHONUNBUFFERED`, and Python then ignores a short count, as it does anywhere under `-u`.

**Fix.** A `sitecustomize` has the raw streams finish each write, and then imports the job's own. A restart file also got process 1's umask on top of the job's, which was mended with it.

**Weighed.** Writing by lines through a buffer would keep back whatever goes to `sys.stdout.buffer`. `usercustomize` would shadow nothing, but a venv never imports it.

**Open.** Those Pythons import nothing of ours. [1047](1047-other-pythons-miss-our-modules.md) reached the others. Leaving them buffered would lose their lines at every restore.
Process 1 could finish long writes for them through seccomp, but a signal can call such a handover off, which sends the job back as in [218](218-sound-script-restarted-for-ever.md).

**Cost.** A call in Python for each write, and one more import at each start.

**Test.** The last two of `tests/runtime/test_buffered_output.py`, and an expected failure in `test_guest_side_effects.py`.
