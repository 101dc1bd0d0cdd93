# 605: `tidepool check` passed a wrong job, and sees only a long job's start

State: partly fixed.

**Found by** independent testing of the runtime, and [the journal](../check.md).

**Cause.** Both of its runs use the sandbox, so the `tee` of [212](212-tee-doubles-and-empties.md) spoiled them alike. That `tee` is mended, and `check` itself is unchanged. A reference run with the real `tee` would not help, since it rightly differs
for a log that is continued.

**Open.** It runs for a bounded time, so a later stage that cannot resume passes. Its verdict says how far it got.

**Test.** An expected failure at the end of `tests/cli/test_check.py`.
