"""Who may use the pool, as a user or a node, and how much each has used."""
