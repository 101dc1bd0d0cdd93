"""Sound jobs that are not saved or cannot end, and ends that should not be believed."""

import pytest

from tidepool.host.runtime.interface import SafePoint
from tidepool.host.runtime.safe_points import Declined
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
UNTIL_DUE = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.01; done"
OFFER = "cat $TIDEPOOL_SAFE_POINT"


def open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"bug {reason}")


async def end_after_one_save(job):
    job.sandbox.set_due(True)
    if isinstance(await job.sandbox.next_event(), SafePoint):
        job.sandbox.set_due(False)
    return await job.finish()


@open_bug("204: a job that keeps looking on its way out passes for one that goes on")
async def test_an_exit_in_answer_to_a_request_is_not_believed_after_many_more_looks(start):
    leave = "for _ in $(seq 20); do sleep 0.1; [ -e $TIDEPOOL_DUE ]; done; exit 0"
    assert await end_after_one_save(await start(f"{UNTIL_DUE}; {OFFER}; {leave}")) != SUCCESS


@open_bug("204: a look that follows no link is not seen")
async def test_nor_after_a_look_at_the_link_itself(start):
    job = await start("until [ -L /run/tidepool/due ]; do sleep 0.01; done")
    assert await end_after_one_save(job) != SUCCESS


@open_bug("204: a job that ends just after its look goes back")
async def test_a_job_that_has_finished_just_after_its_answer_is_not_started_again(start):
    assert await end_after_one_save(await start(f"{UNTIL_DUE}; {OFFER}; echo >result")) == SUCCESS


STEP = "sh -c '[ -e $0 ] || { touch $0; exit 85; }'"


@open_bug("222: it looks like a hidden exit")
async def test_a_script_that_answers_exit_85_with_other_arguments_succeeds(start):
    assert await (await start(f"{STEP} a || {STEP} a --resume")).finish() == SUCCESS


@open_bug("222: a new start that is over between two looks is not seen")
async def test_a_script_that_starts_the_program_again_succeeds_however_brief_that_is(start):
    script = f"for case in a b c d e; do until {STEP} $case; do sleep 0.5; done; done"
    assert await (await start(script)).finish() == SUCCESS


@open_bug("228: such a job is never saved")
async def test_a_job_whose_output_goes_to_a_new_file_is_saved(start):
    job = await start(f"exec >log; echo 1; {OFFER}")
    await job.reach_safe_point()
    try:
        positions = await job.sandbox.freeze()
    except Declined:
        positions = None
    assert positions


@open_bug("228: such a job is never saved")
async def test_a_program_that_saves_and_exits_with_0_on_its_signal_is_saved(start):
    job = await start(
        "trap 'echo 1 >state; exit 0' TERM; while :; do sleep 0.01; done", checkpoint_signal="SIGTERM"
    )
    job.sandbox.set_due(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)
