"""Where the leader's records are kept: SQLite for a lone broker, etcd for three or more."""
