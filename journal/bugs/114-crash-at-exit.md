# 114: a command that had succeeded aborted at exit

State: fixed.

Found by independent testing of the clients, in 3 of about 13,000 commands while the first broker was paused.

**Cause,** by reading; the crash itself was not seen again. Handshakes raced in threads. At exit they were broken off and waited for, but only until they left the handshake. A thread still
frees its TLS object and its OpenSSL state after that, while the main thread frees OpenSSL's tables.

**Fix.** Other threads now only look names up and connect. The caller's thread runs all the handshakes, without blocking, so nothing is left to do at exit.

**Rejected.** Joining the threads. In Python 3.11 `join` returns before a thread's native destructors have run, which only narrows the race.

**Twins.** The threads that move parts of a bundle also use TLS. They are joined, and the command then has a request to make or files to unpack, so they were left.

**Cost.** None measured.

**Test.** `test_only_the_callers_thread_shakes_hands` in `tests/client/test_transport.py`.
