# 807: `rerun --resume` of a running job was refused after a change of leader

State: fixed.

**Found by.** Independent checking of clients' records, as a consequence of the fix of [502](502-resume-from-old-export.md).

**Cause.** Only the leader's memory says when an attempt to resume began. A new leader wants the very latest checkpoint, which a job that keeps
saving has always passed.

**Fix.** The client exports again and repeats the request under the same key, up to three times. The first refusal tells the new leader where the
attempt stands. Writing that to the ledger would have made a refusal change something.

**Cost.** A second export in that case. A client of an earlier release must be run again.

**Test.** `tests/client/test_resume_retries.py`.
