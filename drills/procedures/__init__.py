"""Follows the procedures of the manual on a real pool, and reads back all that it acknowledged."""
