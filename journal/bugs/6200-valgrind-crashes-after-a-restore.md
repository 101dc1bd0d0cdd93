# 6200: Valgrind crashes in a restored job

State: fixed.

**Found by** independent testing of snapshots. Valgrind that started after a restore died of SIGSEGV, and a loop over cases succeeded without their output.

**Cause.** The shim rewrites a library as the loader maps it. Valgrind passes on its guest's `mmap`, and then meets jumps to memory that it never saw mapped.

**Fix.** A library is rewritten only if the instruction before the call names `mmap`, as a loader's does. An emulator's one place for all calls does not.

**Test.** `test_valgrind_starts_after_a_restore`, in `tests/snapshot/test_whole_shim.py`.
