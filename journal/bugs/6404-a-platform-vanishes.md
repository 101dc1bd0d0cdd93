# 6404: a snapshot is of no use once its platform has vanished

State: open. Found by independent review of 0.5.0.

**Seen.** The last host of a job's OS release or CPU class is upgraded or revoked. The job waits, and `status` names what it needs. Its copies stay, and it resumes when such a host joins.

**Why no fix was built.** The saved processes have chosen their code by that CPU's instructions, so they cannot go on elsewhere. Starting afresh would replace committed output, against P2 and P3, so that is left to the owner.

**Test.** An expected failure in `tests/site/test_site_open_bugs.py`.
