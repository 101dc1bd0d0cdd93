"""The engine that takes and restores snapshots: a static CRIU with our own edits."""
