"""The seeded faults again, with jobs that are saved as snapshots."""

import pytest

from drills.chaos.trial import run_seed


@pytest.mark.parametrize("mix", ["upkeep", "damage", "crowd", "networks", "workflows"])
@pytest.mark.parametrize("seed", range(3))
def test_the_promises_hold(mix, seed):
    result = run_seed(seed, streams=True, only_snapshots=True, **{mix: True})
    assert not result.promise, result.how
