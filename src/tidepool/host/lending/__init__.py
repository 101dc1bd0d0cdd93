"""What a host's owner asks for and is owed: reclaims, limits, idleness, and leaving."""
