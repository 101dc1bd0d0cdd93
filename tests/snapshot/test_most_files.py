"""Only the job's own files count against the limit of their number."""

import pytest

from tidepool.drivers.sandbox.guards import usage
from tidepool.model.job import Cause


@pytest.mark.parametrize(("count", "cause"), [(50, Cause.EXITED), (51, Cause.TOO_LARGE)])
async def test_exactly_so_many_are_allowed(start, monkeypatch, count, cause):
    monkeypatch.setattr(usage, "MAX_FILES", 50)
    job = await start(python=f"move()\nfor name in range({count}): open(str(name), 'w')")
    assert await job.at_move() and await job.save()
    job.go_on()
    assert (await job.finish()).outcome.cause is cause
