# 11626: `status` said `running` of a job that was not, and `history` called a failed trial lost

State: fixed.

**Found by** [the checks at full size](../doubts-at-full-size.md#work-at-risk).

| Shown | Cause | Fix |
|---|---|---|
| `running` on a dead host, for up to 17 s after a cut | Any host can hand in a line, but the controller said nothing until the trial's own host had called. | The write that takes in a trial also says that the job is on trial. |
| `running`, with growing work at risk, of a halted job | It counted as halted only while its host was reclaimed, and not once that was lent again, or while it had no holders. Each save also cleared the time of its stop. | A job that its host has stopped for good is `restoring`, from the time that its host gives. |
| "Its trial start was lost" | The host's reason was not passed on. | It is. |

**Left.** A job with no trial, whose host died in the cut, is `running` until that host has had 15 s to call. The pool cannot know sooner.

**Tests.** `tests/site/test_site_true_words.py`.
