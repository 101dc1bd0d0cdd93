# 11203: a program that starts after a move to a richer CPU gives that host's bits

State: open. Showing every job a common class was built, and [cannot be made exact](../common-cpu-class.md#what-a-job-can-still-see).

**Found by** independent review of 0.6.0's records. OpenBLAS, NumPy and PyTorch gave other bits with AVX-512 than without.

**Cause.** A snapshot may resume on any host that has all of its instructions. A later program of the job chooses its code there, so the answer can depend on a fault.

**No test.** It takes two real CPUs of different classes, and the tests have one machine.
