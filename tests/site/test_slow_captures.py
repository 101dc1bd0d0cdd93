"""A hold waits for a capture that is slow because its software or data is being checked."""

from types import SimpleNamespace as Stub

import pytest

from tidepool.host.core.instance import SLOW_SNAPSHOT
from tidepool.model.spec import Bundle, JobSpec
from tidepool.policy.tuning import Tuning
from tidepool.site.copies.save import Asked
from tidepool.site.reconcile.requests import is_overdue


@pytest.mark.parametrize(
    ("trouble", "seconds", "gives_up"),
    [
        (SLOW_SNAPSHOT, 70, False),
        (SLOW_SNAPSHOT, 600, False),
        (SLOW_SNAPSHOT, 3600, True),
        ("No room", 11, True),
    ],
)
def test_a_slow_snapshot_is_awaited_but_not_for_ever(trouble, seconds, gives_up):
    spec = JobSpec(("true",), checkpoint="snapshot", data={"set": Bundle("ab" * 32, 150_000_000)})
    job = Stub(spec=spec, size=0, has_nowhere_to_save=False, save=Stub(capture=None, holders=[]))
    clock = Stub(now=0.0, reached=lambda moment: moment <= seconds)
    state = Stub(tuning=Tuning(), clock=clock, detector=Stub(are_many_due=bool))
    assert is_overdue(job, Asked(1, 0.0, 15.0), trouble, state) == gives_up
