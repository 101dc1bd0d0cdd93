"""Process 1 of every sandbox. The host's own Python runs it, so it may import only the standard library."""

AGENTS_MARK = (
    0x7D9001  # the value that the agent queues with a checkpoint signal, to tell it from a stranger's
)
