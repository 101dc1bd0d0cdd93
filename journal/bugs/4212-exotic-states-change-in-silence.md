# 4212: Exotic states lost bytes or changed in silence

State: partly fixed. Some forms of two states are declined.

Found by independent testing of snapshots, deltas and software, and with outside programs.

| State | Cause | Now |
|---|---|---|
| Bytes past the end of shared memory, in its last page | The file was saved, and not the page. | Process 1 saves them and writes them back. |
| What lies under a written page of a host's file that an update replaced | The file was rebuilt from unwritten pages. | It is read through a window, as in 4111. |
| An ignored SIGTRAP | The kernel resets it at each of the engine's traps, in the running job too. | A last call, which ends in no trap, ignores it again. Its restore uses no breakpoint. |
| The size of the output's pipe | The pipe is the new sandbox's. | It is recorded. |
| A file's time after 2262 | A manifest holds nanoseconds in 64 bits. | A snapshot's attributes have it. A checkpoint of files still gets the nearest time. |
| `SO_REUSEPORT` on connections | CRIU leaves it on. | It is cleared. |
| The first part of a UDP datagram | No call reads it. | In the pause it is sent to the held loopback, overheard, and begun again. `UDP_CORK` is kept too. |
| TCP bytes around an urgent mark | A peek stops at the mark. | A restore has the peer send the urgent byte, and what follows, again. |

## Attempt

Both restores were built, and work. These forms stay declined until they are read or sent:

- Urgent data whose sender has closed or has bytes unsent, or that is read inline or on a Unix socket. Before Linux 6.9, also bytes after the mark, as only `SO_PEEK_OFF` passes it. With the guard for a sender that had shut down taken out, the rehearsal failed with `EPIPE`: the engine restores the shutdown first, and TCP's repair mode cannot set a mark. That is the case that was first found, and it has an expected failure.
- Half a datagram that the loopback might split.

Independent testing of the fix found that `sockatmark` changed for a reader with nothing left but the mark. That is now kept too, unless either end has shut down. The first mend declined idle readers that had asked for SIGURG, or were dual-stack; both are now restored.

Tests: tests/snapshot/test_unfinished_sends.py, tests/snapshot/test_uncommon_states.py, two declined cases in test_kernel_state.py, one case each in test_host_files.py and test_shared_state.py, and tests/checkpoint/test_attributes.py.
