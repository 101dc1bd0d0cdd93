# 6404: a snapshot is of no use once its platform has vanished

State: open. Found by independent review of 0.5.0.

**Seen.** The last host of a job's OS release or CPU class is upgraded or revoked. The job waits, and `status` names what it needs. Its copies stay, and it resumes when such a host joins.

## Attempt

Both ways on were run in the fault simulation, on the expected failure's pool. With the tests of platforms taken out, the job was given to a host that could not run its code, and the check of platforms failed.
With its checkpoint dropped, so that it starts afresh, P3 failed: 100 bytes of committed output were replaced.

The saved processes have chosen their code by that CPU's instructions, so they cannot go on elsewhere. Starting afresh would replace committed output, against P2 and P3, so that is left to the owner.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
