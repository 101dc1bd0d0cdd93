"""Would frequent copies to a peer in the runner's own lab pay? See journal/two-levels.md."""
