# 10504: edits passed the limit on sizes, and the next dispatch deposed the leader

State: fixed.

**Found by** independent testing at the stated limits. A user gave each of 60,000 queued jobs its own `memory`. Each dispatch looks at each size, so the next round deposed two leaders.

**Cause.** Only a submission was held to the 1,000 sizes.

**Fix.** One check, `Jobs.require_kinds`, stands at every way into the queue: a submission, an edit and a release. It also counts the sizes that enter with no request, behind a parent or under `max_running`, which had been hidden from it. A change that gives a size up may take a new one, so a user at the limit can always round.

Counting the sizes of all unfinished jobs would have been simpler. But a user with 1,000 running jobs of different sizes could then have released none with more memory.

**Cost.** Held jobs with over 1,000 sizes must be rounded before they can be released together.

**Tests.** `tests/broker_core/test_core_bounded_steps.py`.
