"""Seeds that still fail. One can come to pass only because its course has changed: see its bug's file."""

import pytest

from drills.chaos.trial import run_seed


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="11300: a job stands after reboots in a cut-off"
)
@pytest.mark.parametrize("seed", [141002007, 141002035])
def test_no_job_stands_on_a_crowded_pool(seed):
    result = run_seed(seed, snapshots=True, crowd=True, reboots=True, sharing=True, cut_offs=True)
    assert not result.promise, result.how


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11301: work is repeated with no reason")
@pytest.mark.parametrize("seed", [2031, 2133])
def test_no_work_is_repeated_under_a_new_controller(seed):
    result = run_seed(seed, snapshots=True, long_jobs=True)
    assert not result.promise, result.how
