# 8603: a filter went unseen while a shell redirected its offer

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: partly fixed.

**Found by** a test of `check` that failed once on busy cores. A job of files behind `sed` was saved, and lost the lines that `sed` held. 24 repeats did not show it.

**Cause.** The host follows the output from descriptors 1 and 2. During `printf x >&$TIDEPOOL_FD`, the shell's descriptor 1 is the socket, and its pipe is at 10. A starved shell can be frozen just there.
This was found by reading, and then forced. Eight loops under stress all met it. but eight loops of its job on crowded cores each met this within 35 s. Wrong guesses were a filter that had not yet started, and an answer too many.

**Fix.** While a shell's stdout is a socket, the pipes that it has open to write at 10 to 19 count as output too. Taking all of a job's pipes would stop the saves of any that feeds a worker.

**Wrong at first.** They counted during any redirection. Independent testing found that `sim >>log; tail -1 log` behind `awk` was then never saved.

**Open.** So a filter still goes unseen if the shell sends the offering command's output to a file. That has an expected failure.

**Cost.** A save may wait for the shell to put its stdout back.

**Test.** `test_also_while_the_shell_has_put_its_stdout_aside`.
