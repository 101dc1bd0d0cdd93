"""Joins two hosts that cannot dial each other. See journal/relays.md."""
