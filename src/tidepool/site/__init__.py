"""The site controller: liveness, placement, saves and restores for a campus."""
