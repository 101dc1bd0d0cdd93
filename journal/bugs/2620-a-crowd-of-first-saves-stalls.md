# 2620: when thousands of a campus's jobs started together, few were saved for minutes

State: fixed.

**Found by** the first emulated run of 32,000 jobs with output.

**How it showed.** Of 8,183 jobs that had started on one campus, 372 were saved after a minute and 1,201 after two. Its controller was at 99% of a core.

**Cause.** The controller looked at its jobs in turn, so each step of a save waited for a step of every other. Thousands of copies then queued for links, and the queues themselves took the time.

**Fix.** A controller that is behind puts off first saves that have not begun, and the timers of undisturbed jobs. See [the figures](../leader-at-scale.md). [Gates and the agenda](../waiting-is-free.md) have since taken that backlog's place.

**Test.** `test_a_controller_that_is_behind_finishes_some_saves_before_it_begins_all` in `tests/site/test_site_crowds.py`.

**Read again,** and [tried under faults](../cost-of-the-servers.md#the-backlog-read-again). A save for which its runner waits could be put off, and no longer is.
