"""Moves snapshots between kernels, CPUs and releases of Tidepool."""
