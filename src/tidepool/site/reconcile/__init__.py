"""Compares each job's record with what its hosts report, and takes the next step."""
