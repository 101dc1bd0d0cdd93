"""Runs a test twice: with jobs that exit with 85 to be saved, and with jobs that are saved unchanged."""

import pytest

both_ways = pytest.mark.parametrize("checkpoint", ["exit", "snapshot"])
