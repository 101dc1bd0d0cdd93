# 4205: A pipe that was open both ways came back read-only

State: fixed.

Found by independent testing of snapshots. CRIU knows a reopened end by O_LARGEFILE, which the C library defines as 0 on x86_64. It now uses the kernel's value. Pipes also keep their room, as their content is written and not spliced, and there may be over 1,024.

Test: "a pipe that is open both ways" in tests/snapshot/test_shared_state.py.
