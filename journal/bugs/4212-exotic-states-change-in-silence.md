# 4212: Exotic states lost bytes or changed in silence

State: fixed. Two states are declined.

Found by independent testing of snapshots, deltas and software, and with outside programs.

| State | Cause | Now |
|---|---|---|
| Bytes past the end of shared memory, in its last page | The file was saved, and not the page. | Process 1 saves them and writes them back. |
| What lies under a written page of a host's file that an update replaced | The file was rebuilt from unwritten pages. | It is read through a window, as in 4111. |
| An ignored SIGTRAP | The kernel resets it at each of the engine's traps, in the running job too. | A last call, which ends in no trap, ignores it again. Its restore uses no breakpoint. |
| The size of the output's pipe | The pipe is the new sandbox's. | It is recorded. |
| A file's time after 2262 | A manifest holds nanoseconds in 64 bits. | A snapshot's attributes have it. A checkpoint of files still gets the nearest time. |
| `SO_REUSEPORT` on connections | CRIU leaves it on. | It is cleared. |
| The first part of a UDP datagram | No call reads it. | Declined until it is sent. |
| TCP bytes around an urgent mark | A peek stops at the mark. | Declined until they are read. |

No restore of the last two was built. In a trial, neither a half-sent datagram's bytes nor its address could be read. A peek passes an urgent mark only with `SO_PEEK_OFF`, which TCP lacks before Linux 6.9.

Tests: tests/snapshot/test_uncommon_states.py, two declined cases in test_kernel_state.py, one case each in test_host_files.py and test_shared_state.py, and tests/checkpoint/test_attributes.py.
