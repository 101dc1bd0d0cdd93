"""The TOML files that people write: one reader, and the fleet, node and client files."""
