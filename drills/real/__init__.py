"""Runs a scenario on real processes, through the public commands and the HTTPS API alone."""
