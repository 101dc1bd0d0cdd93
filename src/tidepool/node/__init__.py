"""A node's folder: making one, joining a pool with it, and running from it."""
