"""Runs jobs in isolation. `interface` is what the agent sees, and `choice` picks a job's driver."""
