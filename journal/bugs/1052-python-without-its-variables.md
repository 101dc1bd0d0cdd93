# 1052: with `restart_files`, a Python that was given its own environment lost its lines

State: fixed by snapshots, when [the guesses were deleted](../deleting-the-guesses.md). Its case is in `tests/snapshot/test_ordinary_scripts.py`. The rest of this entry is from before that.

**Found by** independent testing of ordinary jobs. Behind `subprocess.run(..., env={"OMP_NUM_THREADS": "1"})` a restore kept the lines 5 to 14 of 14.

**Cause.** Buffering is turned off by a variable, and the host looked only for the options that ignore it.

**Fix.** Debian's Python imports [our `sitecustomize`](1047-other-pythons-miss-our-modules.md) without any variable, and that has it write by lines. Any other is declined until it gets `-u`.

**Wrong turn, found by independent testing of this fix.** Turning its buffer off tore the lines of workers that had been right, as in [974](974-restart-files-tear-lines.md).

**Weighed,** for the wrapped stream. Assignments to `sys.stdout` can be seen only by giving `sys` another class, and Python makes every module from `type(sys)`.

**Cost.** Such Pythons that append to one file side by side now mix their lines, as those with the job's variables do. Losing lines was worse. Half a line, and what goes to `sys.stdout.buffer`, is still lost. Such another Python is declined even if it flushes.

**Tests.** `test_a_python_that_is_started_without_the_jobs_variables_is_unbuffered_too` and the next, in `tests/runtime/test_buffered_output.py`.
