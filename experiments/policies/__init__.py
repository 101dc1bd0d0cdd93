"""Scheduling designs that lost. journal/lost-time.md has their figures."""
