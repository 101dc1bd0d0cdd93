"""While the ledger is in SQLite, every other broker keeps a copy of it, which outlives the first one's disk.

A write waits for each mirror that answers. One that does not is left behind, since two brokers that stopped
when either did would be worse than one. So a mirror may be old, and is believed no more than any other disk.
"""
