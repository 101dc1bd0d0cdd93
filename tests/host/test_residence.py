"""When a host's core moves a job's directory into memory."""

import pytest

from tests.host.test_host_core import Script
from tidepool.host.core import events
from tidepool.model.spec import GIB, VM, JobSpec


@pytest.mark.parametrize(("runtime", "work"), [("process", "Remove"), (VM, "")])
def test_a_job_is_moved_only_for_a_footprint_that_was_not_known_at_its_start(runtime, work):
    host = Script(spec=JobSpec(("true",), runtime=runtime, memory=2 * GIB))
    host.core._shared_memory = 100 * GIB
    host.prepare()
    assert host.work[0].memory_room == 0
    host.step(events.Prepared)
    host.grant()
    assert host.step(events.RewritesMuch, GIB) == work
