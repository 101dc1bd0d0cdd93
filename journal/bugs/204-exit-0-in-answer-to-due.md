# 204: exit 0 in answer to a request to save is believed

State: open. No fix was tried.

**Found by** [the journal](../checkpoint-signal.md) and independent testing of the runtime. A program that saves, offers, looks at `TIDEPOOL_DUE` once more and exits with 0 succeeds half done. So does one that looks without following links, and
one that goes on offering for half an hour after its signal. A job that really ends just after its first answer is run again.

**Cause.** `due_file.py` and `signaller.py` can only guess whether an exit was the answer. By reading, a signal that is lost across a wrapper's `exec` is never sent again. That was not tried, and has no test.

**To try.** Believe an end only from a start that was never asked. Every job that looks would then repeat its last stretch.

**Tests.** Four expected failures in `tests/runtime/test_known_gaps.py`.
