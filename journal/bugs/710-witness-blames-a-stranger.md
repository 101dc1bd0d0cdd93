# 710: the kernel's witness took a stranger's death for a job's

State: fixed.

**Found by.** Two tests that each failed once on a busy machine, after the fix of 201. In both, a job simply stopped.

**Cause.** The witness knows a thread by its address in the kernel, and forgot it when the kernel reported it freed. Some were not forgotten; why was
not traced. An unrelated process that was given such an address then passed for one of the job's, and its SIGKILL lost the instance. With strangers being
killed in a loop, 18 of 84 jobs that forked 1,500 times were lost so.

**Fix.** Every birth on the machine first clears its address, so no death need be seen. None of 72 such jobs was lost.

**Wrong guesses.** The spool's turn, of [104](104-output-overtakes-capture.md), was suspected first. Counting what was left in the table after a run found
nothing, since the next thread at each address clears it as it ends. A first test, which killed strangers after the job's children had ended, passed without the fix.

**A full table** left a new thread unwatched, in silence. The witness now notes that, and the instance ends as a fault of its host.

**What remains.** If births can go unreported as deaths do, a signal to such a process would be missed. That was not measured.

**Cost.** One more operation on a table at each fork of the machine.

**Test.** `tests/runtime/test_witness_addresses.py`.
