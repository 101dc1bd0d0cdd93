# 10107: `hold` hung while its job's campus was cut off

State: fixed. It cost time, and no answer.

**Found by** independent testing of trials.

**Cause.** A trial followed requests on one of its three branches, and one that waits for a cut-off campus was on another.

**Fix.** Requests are answered before a runner is told from a trial ([the design](../furthest-work.md)). Such a trial cannot be saved, so the answer comes at once: `save` fails, and `hold` warns and stops.

**Test.** `tests/site/test_site_long_cuts.py`: a request for a job on trial.
