# 1072: a guest that finished just after its first save was run again

State: fixed.

**Found by** independent testing of guests. Only the find's title was kept, so this is the bug that reading led to and a scripted monitor showed.

**Cause.** The monitor is an ordinary job to the process runtime, which doubts an exit that may answer `TIDEPOOL_DUE` ([204](204-exit-0-in-answer-to-due.md)). A guest cannot see the request, and the monitor never leaves for it.

**Fix.** The monitor's launch says so.

**Cost.** None.

**Test.** `tests/vm/test_vm_monitors_end.py`.
