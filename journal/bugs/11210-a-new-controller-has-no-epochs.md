# 11210: a controller that is new to a job cannot restore it in a cut

State: fixed. It cost time, and no answer.

**Found by** independent review of 0.6.0's records, in [the design of trials](../trials.md#left).

**Cause.** A controller gets its epochs for a job with its first change of that job. After a restart or a takeover, that is the job's next save, which may be an hour away. If the campus is cut off first, a job that loses its host waits for the cut to end.

**Tried.** Naming each job's holders again, 20 jobs a second, gets the epochs, and passed the test. It was not kept: a failover would then write every job's record, and make every holder's version of it stale, which a new controller is tested not to do. Lending in `Assign`, with one write for the campus, would avoid both.

**Thought through, and not built.** One block for a whole campus cannot be lent, since each job's epochs must rise from its own last one. Giving each appointment a residue of all later epochs needs no write. But two appointments then share a residue sooner or later, and a leader of 0.6.0 would use them all, against rule 7.

**Fix.** A controller sends `Borrow` for the jobs that it has taken up, 200 every two seconds. The leader writes each record with a new block and the same version, as for a remark. So no holder's record goes stale, and no change waits.

A host compared whole records before it gave up a surplus copy, which a loan would have put off until the next version. It now compares versions.

**Cost.** One write of each active job's record after a failover. A campus of 7,000 jobs has all its epochs after 70 s.

**Checks that changed.** The fault simulation lets `lent` change within a version, but only to a later block that is in the ledger. The test that a new controller changes no record leaves `lent` out.

**Test.** `tests/site/test_site_second_faults.py`.
