"""Runs a scenario on many machines, which share a kit and a clock and never speak to each other."""
