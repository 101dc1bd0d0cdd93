"""Scheduling decisions, as plain functions and small classes without I/O."""
