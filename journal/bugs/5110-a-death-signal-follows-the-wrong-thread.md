# 5110: After a restore, `PR_SET_PDEATHSIG` waits for the parent's first thread

State: fixed.

**Found by** independent testing of snapshots, which saw it once. The child is signalled when its parent ends, and not when the thread that forked it does.

**Cause.** The engine forks all processes before it makes any thread, and the kernel cannot hand a child to a chosen thread.

**Fix.** A snapshot notes which thread has each child. The restore makes that thread early, with its own id, and has it fork. It then waits inside the restorer until the other threads are made. Snapshots of 0.5.0 lack the note, and their children still go to the first thread.

**Failed attempt.** A second thread that asked to collect orphans got none: they went to the first.

**Tests.** The last two of `tests/snapshot/test_ids_and_names.py`.
