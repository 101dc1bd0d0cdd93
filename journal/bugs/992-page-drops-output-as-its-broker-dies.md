# 992: the page dropped a job's output if its broker died in the middle of a refresh

State: fixed.

**Found by** a test of the page that failed once in CI.

**Cause.** A failure to read output replaced that card alone. If the broker had died just after it gave the job and its history, every later refresh failed, and the card stayed empty until the broker returned.

**Fix.** After such a failure the page asks for the job again. If that fails too, it keeps what it shows.

**Cost.** One more request in a refresh whose output fails.

**Test.** The last of `tests/web/test_page_in_use.py`.
