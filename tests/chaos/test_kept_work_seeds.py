"""Seeds in which the controller once threw work away, or waited for it without end."""

import pytest

from drills.chaos.trial import run_seed

RESTRICTED = {"workflows": True, "restricted": True, "reboots": True}
CROWDED = {"crowd": True, "reboots": True, "sharing": True, "cut_offs": True}


@pytest.mark.parametrize(
    ("seed", "modes"),
    [
        (140003008, {"old_hosts": True, "reboots": True, "cut_offs": True}),
        (140004033, RESTRICTED),
        (140004062, RESTRICTED),
        (140004082, RESTRICTED),
        (141002007, CROWDED),
        (141002035, CROWDED),
        (2031, {"long_jobs": True}),
    ],
)
def test_no_job_waits_for_ever_for_work_that_cannot_be_reached(seed, modes):
    result = run_seed(seed, snapshots=True, **modes)
    assert not result.promise, result.how
