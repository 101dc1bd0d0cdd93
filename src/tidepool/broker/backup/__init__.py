"""A backup: the ledger at one moment, every file that it refers to, and one broker's keys and settings."""
