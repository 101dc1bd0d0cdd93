"""A whole pool on one machine: real nodes, each a process with its own folder and loopback address."""
