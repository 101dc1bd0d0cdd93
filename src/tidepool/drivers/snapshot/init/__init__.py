"""Process 1 of a snapshot sandbox. It runs in the host's Python, with only the standard library."""
