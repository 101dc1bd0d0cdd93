"""The work on one instance: preparing, running, saving and ending it. Start at `worker`."""
