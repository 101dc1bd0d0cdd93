"""A job that resumes from a successful end sends its results, and does not run again."""

import pytest
from msgspec.structs import replace

from tidepool.host.core import HostCore, effects, events
from tidepool.model.fleet import Offer
from tidepool.model.host_messages import News, Prepare
from tidepool.model.job import Cause, JobRecord, JobState, Outcome, Placement, Stamp
from tidepool.model.spec import GIB, Bundle, JobSpec, Origin, Resources


@pytest.mark.parametrize("code", [None, 20])
def test_no_command_is_started(code):
    core = HostCore("a", "run", Offer(1, Resources(4 * GIB, 50 * GIB, 1), "x86_64"), 0.0)
    spec = JobSpec(
        ("work",), checkpoint="exit", resume=Origin(Bundle("c" * 64, 10), 3, is_end=True, own_code=code)
    )
    record = JobRecord("7", "ada", 1, JobState.QUEUED, spec.needs, campus="north")
    done = core.handle(Prepare("7", record, spec), 0.0)
    [ticket] = (each.ticket for each in done if isinstance(each, effects.MakeCandidate))
    done += core.handle(events.Prepared("7", ticket), 0.0)
    record = replace(record, version=2, runner=Placement("a", ticket, 1), epoch=1, last_epoch=1)
    done += core.handle(News("7", record, Stamp(2, "term", "seal")), 0.0)
    assert not [each for each in done if isinstance(each, effects.Start)]
    assert [each.outcome for each in done if isinstance(each, effects.UploadEnd)] == [
        Outcome(Cause.EXITED, 0, own_code=code)
    ]
