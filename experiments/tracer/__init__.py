"""Process 1 as it was in 0.3.0: it traces every process of a job, to see any signal from outside.

It also notices root picking off one inner process, which today's process 1 does not. It lost because it slows
jobs that fork or take signals, changes what some calls return, and rules out debuggers, io_uring and arm64.
See journal/outside-signals.md.

    python -m experiments.tracer COMMAND...
"""

AGENTS_MARK = 0x7D9001  # the value that the agent queued with a checkpoint signal
