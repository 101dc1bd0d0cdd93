"""Checks a run of real nodes against the promises, knowing only the manual. See docs/guarantees.md."""
