# 7303: a worker in a `while true` loop was killed as a monitor

State: fixed. The guess that caused it [has since been deleted](../all-processes-end.md).

**Found by** a review of [2553](2553-helper-with-a-piped-stdin-fails-its-job.md)'s fix, and by independent testing of the core. The job succeeded with rows missing.

**Cause.** A loop counted as endless if its own text had no `break` or `exit`. But a function, `set -e` or an exception can end it.

**Fix.** A Python loop may now call only a short list of functions, such as `print` and `psutil`'s. A shell's loop may run only a short list of programs under `set -e`, and may call no function if any has a way out.

**Weighed.** This still reads the script's text. No fact can replace that, since a monitor and a slow worker make the same calls until one ends. Without it every stray monitor that logs would fail its job.

**Cost.** More monitors fail their jobs after an hour.

**Test.** `test_a_loop_whose_way_out_is_elsewhere_is_no_monitor`.

Independent testing of that found two more ways out: a function from a sourced file, and a parent that ends the loop, as `timeout` does. Neither passes for a monitor now.
