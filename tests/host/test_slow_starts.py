"""A job of files that takes hours to reach its first look at TIDEPOOL_DUE."""

from unittest.mock import Mock

import pytest

from tests.host.test_host_core import FIRST, Script
from tidepool.host.core import doubted_ends, events
from tidepool.host.instance.cost import CostMeter
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import FILES, JobSpec

HOUR = 3600.0
SPEC = JobSpec(("true",), checkpoint=FILES)


def end_after_answering(after, is_first_look, quiet):
    host = Script(spec=SPEC, signal_after=quiet).run()
    host.wait(after)
    host.save(FIRST).step(events.Stopped, Outcome(Cause.EXITED, 0), None, 0.1, is_first_look)
    return host.instance.ending.outcome if host.instance.ending else host.work[0].outcome


def test_it_goes_back_to_a_start_that_is_not_asked_at_its_first_look():
    for quiet in (0.0, HOUR):
        outcome = end_after_answering(2 * HOUR, True, quiet)
        assert (outcome.cause, outcome.signal_after) == (Cause.LOST, 4 * HOUR)


def test_one_that_leaves_at_a_later_look_too_still_fails():
    assert end_after_answering(5 * HOUR, False, 4 * HOUR) == doubted_ends.ALWAYS_LEAVES


def test_a_look_before_the_request_counts_however_late_it_came():
    for stamp in (0.0, 1.0):
        meter = CostMeter(Mock(stamp=Mock(return_value=stamp)), SPEC)
        meter.falls_due()
        assert meter.can_be_saved == bool(stamp)


def test_the_start_that_it_repeats_does_not_fail_its_time_limit():
    host = Script(spec=SPEC, signal_after=4 * HOUR, time_limit=2.1 * HOUR).run()
    assert "Kill" not in host.wait(4 * HOUR)
    assert "Kill" in host.wait(HOUR)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="8602: it looks like one that has left off")
def test_one_that_finishes_straight_after_a_save_does_not_go_back():
    assert end_after_answering(60.0, False, 0.0).cause is Cause.EXITED
