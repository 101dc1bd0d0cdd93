# 216: a filter was killed at the job's end, and a helper failed the job

State: fixed when [the guesses were deleted](../deleting-the-guesses.md). Leftovers get 30 s, and are then killed and named. The tests are in `tests/runtime/test_leftovers.py`. The rest of this entry is from before that.

**Found by** independent testing of the runtime. A report was empty because its program had closed its FIFO before writing. A monitor that had inherited a piped stdin made a job of 0.1 s wait 10 minutes and fail.

**Cause.** A filter was whatever had an input open just after the exit.

**Fix.** The host remembers filters from its looks during the run, and also knows one by a closed stdin or a FIFO among its arguments. One that was never seen to read, and keeps waking on less than 5% of a core
for 15 s, is a helper. Judging by an inherited pipe was dropped, as Java gives each child a pipe of its own.

**Open.** A helper that computes and has a piped stdin still looks like `sort` at work, and fails the job after 10 minutes. The rule is still a guess the other way too: a filter that was never seen reading, and sleeps
through work that it has buffered, is ended after 15 s. One that opens a FIFO by a fixed name, and closes it between two looks, is missed.

**Cost.** A job with such a helper ends 15 s late.

**Tests.** `tests/runtime/test_leftovers.py`, with an expected failure for the busy helper.
