# 910: a guest that panicked gave torn files as its results

State: fixed.

**Found by** independent testing of the fix of [813](813-guest-with-full-shm.md), whose test hid it with a `sync`. In 4 of 9 runs `fetch` gave an old or zeroed file, with exit 0.

**Cause.** With `/dev/shm` full and the job dead, the kernel had nothing to kill for process 1's next page, and panicked. The files were salvaged from an unsynced drive, and the end counted as an exit, whose results are whole.

**Fix.** A guest that has not handed in its files counts as killed, so they take `--partial`. And a process holds 4 MB for the kernel to kill last, which lets process 1 recover: 9 of 9 then had whole results.

**Cost.** 4 MB of each guest's memory. A job whose guest panics is tried on a second host, as after any kill.

**Test.** The last of `tests/vm/test_vm_full_guests.py`, which failed only by chance before. The deadline's test in `test_vm_faults.py` and that of a broken image now expect a kill.
