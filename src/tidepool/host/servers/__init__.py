"""The host's side of its controller and of the vault."""
