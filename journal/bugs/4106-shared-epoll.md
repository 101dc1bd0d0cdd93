# 4106: A shared epoll restored nowhere once pids had wrapped

State: fixed.

Found by independent testing of snapshots. The dump took an epoll's files from the first process in the tree, and the restore from the lowest pid. Each entry now names a process that has both, and that process adds it, under its old number. For format 1 that is the process which was dumped first. Adding them from process 1 was rejected, since a signalfd waits on the signals of whoever adds it.

Test: "an epoll to which each process has added its own" in tests/snapshot/test_shared_state.py.
