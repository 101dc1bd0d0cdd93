# 903: a slow start, or a late fault, passed for getting past a failure

State: fixed.

**Found by** independent testing of the fix of [861](861-failures-forgotten-at-a-save.md). With a start of 14 s, a broken lab failed 3 of 3 sound jobs, and a failing job went between two campuses 13 times. Independent testing of the core found the same with a fault that came 20 s after each start.

**Cause.** 861 allowed a fixed 10 s for a start. The next instance saved the same state after that, which cleared the record of the failure.

**Fix.** The next instance must run for twice as long as the failed one did in all, which is also the controller's rule for a host.

**Wrong turns.** A cap of 10 minutes on the start left the fault that comes an hour after each. Never clearing at an instance's first save misses a program that offers once before it loads its data.

Fresh seeds (2105309 and 2106527) then failed a job for two kills from outside with a save between them. Failed starts in a broken lab came after the first kill, and the time that they asked for kept the kill in mind too. A failed start that follows a kill now asks for none. Sorting the faults at the save was tried first, but their kinds cannot always be told from the record.

**Cost.** A failure is remembered for longer, so a job that meets a second broken lab within that time is believed.

**Test.** `test_nor_does_one_that_is_slow_to_start` in `tests/site/test_site_evidence.py`.
