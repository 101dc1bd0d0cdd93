# 11003: `hold` took an older save for its own if the job had waited to print

State: fixed. A hold dropped work, and did not say so.

**Found by** independent testing of the core, with no fault.

**Cause.** A capture is dated as the instance's start and its running time. That start moves whenever the job stands still, so a wait after the capture moved its date past the request.

**Fix.** As for [11002](11002-hold-takes-a-save-whose-answer-was-lost.md), the running time decides. A capture is also dated by the start as it was before any later stand, which mends its age in `status`.

**Test.** `tests/site/test_site_fresh_saves.py`: a job that has since stood still.
