# 11210: a controller that is new to a job cannot restore it in a cut

State: open. It costs time, and no answer.

**Found by** independent review of 0.6.0's records, in [the design of trials](../trials.md#left).

**Cause.** A controller gets its epochs for a job with its first change of that job. After a restart or a takeover, that is the job's next save, which may be an hour away. If the campus is cut off first, a job that loses its host waits for the cut to end.

**Tried.** Naming each job's holders again, 20 jobs a second, gets the epochs, and passed the test. It was not kept: a failover would then write every job's record, and make every holder's version of it stale, which a new controller is tested not to do. Lending in `Assign`, with one write for the campus, would avoid both.

**Thought through, and not built.** One block for a whole campus cannot be lent, since each job's epochs must rise from its own last one. Giving each appointment a residue of all later epochs needs no write. But two appointments then share a residue sooner or later, and a leader of 0.6.0 would use them all, against rule 7.

**Test.** An expected failure in `tests/site/test_site_known_limits.py`.
