"""Runs jobs in isolation. `interface` is what the agent sees, and `process` is the bubblewrap runtime."""
