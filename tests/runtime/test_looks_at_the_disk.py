"""How soon a job is found over its disk, on a clock that no busy machine can disturb."""

from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tidepool.drivers.sandbox.guards import usage, watch


def times_of_looks(monkeypatch, cost_of_look):
    """In a job's first ten seconds."""
    now, looks = 0.0, []

    def look(*_):
        nonlocal now
        looks.append(now)
        now += cost_of_look(len(looks))

    clock = SimpleNamespace(monotonic=lambda: now, clock_gettime=lambda _: now, CLOCK_BOOTTIME=0)
    monkeypatch.setattr(watch, "time", clock)
    monkeypatch.setattr(usage, "check_disk", look)
    watching = watch.Watch("bwrap", Mock(directory="/", software=None, container=None, data={}), None)
    while now < 10:
        watching._check_disk([1])
        now += watching.gap
    return [*looks, now]


@pytest.mark.parametrize("stalled", [1, 5])
def test_one_look_that_stalls_does_not_put_off_the_next(monkeypatch, stalled):
    looks = times_of_looks(monkeypatch, lambda number: 0.5 if number == stalled else 0.001)
    assert max(later - earlier for earlier, later in pairwise(looks)) < 2


def test_a_directory_that_is_always_slow_to_walk_is_seldom_walked(monkeypatch):
    assert len(times_of_looks(monkeypatch, lambda _: 0.5)[:-1]) == 2
