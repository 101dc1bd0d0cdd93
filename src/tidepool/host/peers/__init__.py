"""Connections to other hosts, and the copies that travel on them."""
