"""A stopping agent saves every job, however many take turns."""

import pytest

from tidepool.host.instance import last_saves


@pytest.mark.parametrize(
    ("is_shutting_down", "savable", "wait"),
    [
        (False, 43, 43),
        (False, 10, 29),
        pytest.param(
            True,
            43,
            43,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="7412: the owner comes first"),
        ),
    ],
)
async def test_it_waits_while_a_job_is_saved_every_second(monkeypatch, is_shutting_down, savable, wait):
    monkeypatch.setattr(last_saves, "_may_take_longer", lambda: not is_shutting_down)
    seconds = [-1]

    def now():
        seconds[0] += 1
        return seconds[0]

    await last_saves.wait_for_last_saves(lambda: seconds[0] < 43, bool, now, lambda: min(seconds[0], savable))
    assert seconds == [wait]
