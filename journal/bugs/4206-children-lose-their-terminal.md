# 4206: Children lost their terminal at a restore

State: fixed.

Found by independent testing of snapshots. Under `script`, `expect` or `tmux`, only a session's leader could still open `/dev/tty`. CRIU makes terminals after it has forked the processes, and only a fork passes a controlling terminal on.

Each leader now opens its terminal before it forks, and CRIU later takes that master for the job's. Processes that had no terminal are listed in the image, and give it up again. A snapshot of 0.5.0 has no such list, so all of a session's processes get the terminal. The first attempt lost the master's `O_NONBLOCK`. CRIU also gave up on a terminal whose number was 32 above the lowest free one, and no longer does.

Test: "each process's terminal, or its lack of one" in tests/snapshot/test_timers_and_sessions.py.
