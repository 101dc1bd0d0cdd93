"""Scenarios, and the tools that run them against a pool and judge what happened."""
