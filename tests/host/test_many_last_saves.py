"""A stopping agent saves every job, however many take turns."""

import pytest

from tidepool.host.last_saves import wait_for_last_saves


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="7412: it waits 20 s for all of them together")
async def test_it_waits_while_a_job_is_saved_every_second():
    saved = []

    def are_awaited():
        saved.append(True)
        return len(saved) < 43

    await wait_for_last_saves(are_awaited, lambda: False, lambda: float(len(saved)))
    assert len(saved) == 43
