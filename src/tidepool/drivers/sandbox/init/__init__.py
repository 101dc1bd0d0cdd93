"""Process 1 of every sandbox. The host's own Python runs it, so it may import only the standard library."""
