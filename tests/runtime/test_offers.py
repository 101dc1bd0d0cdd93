"""A program that offers safe points, as for 0.5, is answered at once, and is not saved there."""

import pytest

from tidepool.model.job import Cause, Outcome

WAYS = {
    "descriptor": "printf x >&$TIDEPOOL_FD; read _ <&$TIDEPOOL_FD",
    "path": 'cat "$TIDEPOOL_SAFE_POINT"',
    "guest": "python3 -c 'from tidepool import guest; guest.safe_point()'",
}


@pytest.mark.parametrize("way", WAYS)
async def test_an_offer_is_answered_though_a_save_is_due(start, way):
    due = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
    loop = f"for n in 1 2 3; do echo $n; {WAYS[way]}; done 3<&0 4>a 5>b 8>c 9>lock"
    job = await start(f"set -e; {due}; {loop}", is_monitor=False)
    job.sandbox.set_due(True)
    assert (await job.sandbox.next_event(), job.stdout) == (Outcome(Cause.EXITED, 0), "1\n2\n3\n")


async def test_a_job_that_reads_no_answers_is_not_held_up(start):
    job = await start("head -c 9000000 /dev/zero >&$TIDEPOOL_FD", is_monitor=False)
    assert await job.sandbox.next_event() == Outcome(Cause.EXITED, 0)


async def test_the_guests_offer_still_flushes_pythons_output(start):
    source = "import os; from tidepool import guest; print(1); guest.safe_point(); os._exit(0)"
    job = await start(["python3", "-c", source], env={"PYTHONUNBUFFERED": ""})
    assert ((await job.finish()).is_success, job.stdout) == (True, "1\n")
