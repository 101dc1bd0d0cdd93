# 605: `tidepool check` passed a wrong job, and sees only a long job's start

State: closed when [the guesses were deleted](../deleting-the-guesses.md). A snapshot resumes any stage, as `tests/cli/test_check.py` shows. For a job of files the verdict says how far it got. The rest of this entry is from before that.

**Found by** independent testing of the runtime, and [the journal](../check.md).

**Cause.** Both of its runs use the sandbox, so the `tee` of [212](212-tee-doubles-and-empties.md) spoiled them alike. That `tee` is mended, and `check` itself is unchanged. A reference run with the real `tee` would not help, since it rightly differs
for a log that is continued.

**Open.** It runs for a bounded time, so a later stage that cannot resume passes. Its verdict says how far it got.

**Why no fix is possible.** Take a sound job, and a copy with a fault in a stage that begins after the check's time. They do the same for as long as it looks, and so get one verdict.
That could be "cannot tell" for every job of over a few minutes, but the released manual gives those exit code 0, and scripts submit on it. A job that does end in time is now restored [all along its way](988-check-skips-the-second-half.md).

**Test.** An expected failure at the end of `tests/cli/test_check.py`.
