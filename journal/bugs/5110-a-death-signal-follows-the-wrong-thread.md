# 5110: After a restore, `PR_SET_PDEATHSIG` waits for the parent's first thread

State: open.

**Found by** independent testing of snapshots, which saw it once. The child is signalled when its parent ends, and not when the thread that forked it does.

**Cause.** The engine forks all processes before it makes any thread, and the kernel cannot hand a child to a chosen thread.

**Fix.** None. In a trial, a second thread that asked to collect orphans got none: they, and an ended thread's children, went to the first. Forking from restored threads was not built. Declining would stop every save of a Go program that sets `Pdeathsig`.

**Tests.** `tests/snapshot/test_ids_and_names.py`. It is expected to fail.
