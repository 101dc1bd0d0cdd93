"""Benchmarks of single parts. Each is run as `python -m drills.bench.NAME`."""
