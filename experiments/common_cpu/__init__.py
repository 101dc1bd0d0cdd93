"""Showing every job one CPU class, so that its snapshots resume anywhere. See journal/common-cpu-class.md."""
