"""The seeded faults again, with controllers that lean on drafts to spare disks."""

import pytest

from drills.chaos.trial import run_seed


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_while_writes_are_dear(seed):
    result = run_seed(seed, only_snapshots=True, dear_writes=True)
    assert not result.promise, result.how
