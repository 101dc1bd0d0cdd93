"""Runs Python functions as jobs. `executor` is the interface, and `runner` is what a job runs."""
