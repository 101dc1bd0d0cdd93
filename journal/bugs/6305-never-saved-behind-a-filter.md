# 6305: a job of files is never saved behind most filters

State: ended in 0.6.0, when [jobs' safe points were deleted](../deleting-safe-points.md). Before that: fixed for `grep` and `tr`, and open for the rest.

**Found by** weighing the cost of the fix of [204](204-exit-0-in-answer-to-due.md), which declines an offer that could lose output.

**Fix.** `safe_points/filters.py` accepts those two once glibc's buffer in them is empty, and `grep` has no unfinished line. If the buffer holds lines, the host sets the flag that `stdbuf -oL` would, so that a later offer is taken.

**Failed attempt.** At first `sed`, `cut`, `gawk`, `ts`, a shell's loop and `python -u` were accepted too. Independent testing of that lost output at a restore: half a line that `sed` or `grep` had read, and lines in the buffer of a Python filter's own file. Only `grep` shows whether it has such a line.

**Tests.** `test_a_job_is_saved_behind_a_filter_that_works_line_by_line`, with an expected failure, and the one before it.

## Attempt

We fed `sed` and `cut` the same number of bytes, ending once in a newline and once in half a line. Their waiting calls had the same buffer, length and stack pointer. `gawk`'s buffer differed, but a script of its own can keep sums and files that a restore would lose. So none was added.

## Failed attempt in the host

A `sed` with one substitution was accepted if the last byte in its input buffer was a newline. The host cleared that buffer at each save. The expected failure passed.
But each read starts at the buffer's beginning, so half a line hides behind the end of a longer one before it. That job was saved without its half line. It was not kept.
