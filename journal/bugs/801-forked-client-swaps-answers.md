# 801: a client used after a fork got another process's answers

State: fixed.

Found by independent testing of the clients.

**How it showed.** In `multiprocessing` workers, `submit` returned another submission's id for a job that was never made, and `logs` gave another job's bytes.

**Cause.** A child inherited the idle connections with their TLS state, so whichever process read first took the answer. The test of forks for 102 closed the client first, and so missed it.

**Fix.** A connection knows its process. Another closes its copy, which sends nothing, and dials its own. It costs one handshake a child.

**Test.** `test_the_child_of_a_fork_leaves_its_parents_connection_alone` in `tests/api/test_late_requests.py`.
