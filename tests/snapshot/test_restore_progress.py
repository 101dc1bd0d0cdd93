"""A restore's deadline follows its progress."""

from types import SimpleNamespace

import pytest

from tidepool.drivers.snapshot import progress
from tidepool.model.job import Cause

DAY = 86_400


@pytest.mark.parametrize(
    ("state", "ticks", "pages", "read", "waits_for_agent", "gap", "end"),
    [
        pytest.param("S", 0, 0, 0, False, 1, (Cause.CANNOT_RESTORE, 32), id="deadlocked"),
        pytest.param("R", 100, 0, 0, False, 1, (Cause.CANNOT_RESTORE, 92), id="spinning"),
        pytest.param("R", 1, 0, 0, False, 1, (Cause.LOST, 602), id="starved"),
        pytest.param("S", 0, 0, 0, True, 1, (Cause.LOST, 602), id="its disk hangs"),
        pytest.param("S", 0, 0, 0, False, DAY, (Cause.CANNOT_RESTORE, 17), id="its host is paused"),
        pytest.param("S", 0, 0, 1, True, 1, None, id="its disk is slow"),
        pytest.param("R", 100, 1, 0, False, 1, None, id="large"),
    ],
)
def test_when_it_is_given_up(monkeypatch, state, ticks, pages, read, waits_for_agent, gap, end):
    look = 0
    monkeypatch.setattr(progress, "time", SimpleNamespace(monotonic=lambda: look * gap))
    monkeypatch.setattr(
        progress, "_threads_of", lambda _: [[state, *[0] * 10, look * ticks, *[0] * 9, look * pages]]
    )
    restore, outcome = progress.Progress(0, is_rehearsal=False), None
    while not outcome and (look := look + 1) < 5000:
        outcome = restore.check([1], look * read, waits_for_agent)
    assert (outcome and (outcome.cause, look)) == end
