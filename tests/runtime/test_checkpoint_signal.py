"""The pool's own signal never ends a job, as a success or as a failure."""

import asyncio

import pytest

from tidepool.host.runtime import signaller
from tidepool.host.runtime.interface import SafePoint
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
# It trains until the file `enough` appears, and answers the signal in the given way.
TRAINER = """
import os, pathlib, signal, sys, time, tidepool.guest as guest
told, state, number = [], pathlib.Path("state"), signal.Signals[sys.argv[1]]
step = int(state.read_text()) if state.exists() else 0
def save(): state.write_text(str(step))
def die(): signal.signal(number, signal.SIG_DFL); os.kill(os.getpid(), number)
signal.signal(number, lambda *_: told.append(1))
while not os.path.exists("enough"):
    step += 1; print(step, flush=True); time.sleep(0.01)
    if told: told.clear(); exec(sys.argv[2])
print("done")
"""


async def trainer(start, name, answer):
    return await start(["python3", "-c", TRAINER, name, answer], checkpoint_signal=name)


async def next_step(job):
    before = job.stdout if job.launch.stdout.exists() else ""
    while not job.launch.stdout.exists() or job.stdout == before:
        await asyncio.sleep(0.01)


@pytest.fixture
def quick_to_leave(monkeypatch):
    """So that any second offer shows that a job outlives the signal."""
    monkeypatch.setattr(signaller, "LEAVING_SECONDS", 0.0)


@pytest.mark.usefixtures("quick_to_leave")
@pytest.mark.parametrize(
    ("name", "answer"),
    [
        ("SIGTERM", "save(); sys.exit(85)"),
        ("SIGTERM", "save(); guest.safe_point()"),
        ("SIGUSR1", "save(); guest.safe_point()"),
    ],
)
async def test_a_trainer_that_saves_when_told_is_checkpointed_and_goes_on_to_its_end(start, name, answer):
    job = await trainer(start, name, answer)
    for _ in range(3):
        await next_step(job)
        job.sandbox.set_due(True)
        assert isinstance(await job.sandbox.next_event(), SafePoint)
        job.sandbox.set_due(False)
        await job.sandbox.resume()
    (job.work / "enough").touch()
    assert await job.finish() == SUCCESS
    *steps, last = job.stdout.split()
    assert (steps, last) == ([str(step + 1) for step in range(len(steps))], "done")


@pytest.mark.parametrize(
    ("name", "answer"),
    [
        ("SIGTERM", "save(); sys.exit(0)"),
        ("SIGINT", "save(); sys.exit(0)"),
        ("SIGTERM", "save(); die()"),
        ("SIGTERM", "save(); sys.exit(143)"),
        ("SIGTERM", "save(); sys.exit(1)"),
        ("SIGTERM", "sys.exit(0)"),
        ("SIGTERM", "save(); guest.safe_point(); sys.exit(0)"),
        ("SIGUSR1", "save(); sys.exit(0)"),
        ("SIGUSR1", "save(); guest.safe_point(); die()"),
        ("SIGUSR1", "save(); guest.safe_point(); sys.exit(0)"),
        ("SIGUSR1", "save(); guest.safe_point(); sys.exit(3)"),
        ("SIGUSR2", "save(); guest.safe_point(); guest.safe_point(); sys.exit(0)"),
    ],
)
async def test_any_other_end_in_answer_goes_back_to_the_saved_checkpoint(start, name, answer):
    job = await trainer(start, name, answer)
    await next_step(job)
    job.sandbox.set_due(True)
    outcome = await job.finish()
    assert outcome.cause is Cause.LOST and "checkpoint_signal" in outcome.detail


@pytest.mark.parametrize("name", ["SIGTERM", "SIGUSR1"])
async def test_a_job_that_is_signalled_again_on_its_way_out_has_not_outlived_the_signal(start, name):
    leave = "save(); guest.safe_point(); [time.sleep(0.01) for _ in iter(lambda: told, [1])]; sys.exit(0)"
    job = await trainer(start, name, leave)
    job.sandbox.set_due(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)
    job.sandbox.set_due(False)
    await job.sandbox.resume()
    job.sandbox.set_due(True)
    assert (await job.finish()).cause is Cause.LOST


async def test_offers_from_before_the_signal_do_not_show_that_a_job_outlives_it(start):
    script = "trap 'exit 0' USR1; cat $TIDEPOOL_SAFE_POINT; while :; do sleep 0.01; done"
    job = await start(script, checkpoint_signal="SIGUSR1")
    await job.reach_safe_point()
    await job.sandbox.resume()
    job.sandbox.set_due(True)
    assert (await job.finish()).cause is Cause.LOST


async def test_the_signal_is_put_off_only_by_the_work_since_it_was_answered(start):
    job = await trainer(start, "SIGUSR1", "save(); guest.safe_point(); sys.exit(1)")
    await next_step(job)
    job.sandbox._signaller._began_at -= 1000
    job.sandbox.set_due(True)
    assert 0 < (await job.finish()).signal_after < 1000


async def test_pythons_own_handler_of_sigint_fails_no_job_that_is_still_loading(start):
    job = await start(["python3", "-c", "import time; time.sleep(600)"], checkpoint_signal="SIGINT")
    job.sandbox.set_due(True)
    assert (await job.finish()).cause is Cause.LOST


async def test_a_wrapper_that_takes_the_signal_late_is_not_run_again_on_its_finished_work(start):
    script = "trap 'exit 0' TERM; sh -c 'echo begun; sleep 1; echo once >> result'"
    job = await start(script, checkpoint_signal="SIGTERM")
    await next_step(job)
    job.sandbox.set_due(True)
    outcome = await job.sandbox.next_event()
    assert outcome == SUCCESS or (outcome.cause is Cause.LOST and outcome.signal_after >= 4)


@pytest.mark.usefixtures("quick_to_leave")
async def test_a_job_that_has_outlived_the_signal_may_fail_by_itself(start):
    job = await trainer(start, "SIGUSR1", "save(); guest.safe_point(); guest.safe_point(); sys.exit(3)")
    job.sandbox.set_due(True)
    assert await job.finish() == Outcome(Cause.EXITED, 3)


async def test_an_error_that_the_signal_brings_after_a_restart_in_place_is_no_failure(start):
    script = "if [ -e again ]; then code=1; else code=85; fi; touch again; trap 'exit $code' INT"
    job = await start(f"{script}; while :; do sleep 0.01; done", checkpoint_signal="SIGINT")
    job.sandbox.set_due(True)
    assert (await job.finish()).cause is Cause.LOST


async def test_a_failure_to_send_the_signal_ends_the_instance(start, monkeypatch):
    def refuse(*_):
        raise PermissionError("no way")

    monkeypatch.setattr("tidepool.host.runtime.signaller.Signaller.is_awaited", refuse)
    job = await start("sleep 600", checkpoint_signal="SIGUSR1")
    job.sandbox.set_due(True)
    outcome = await asyncio.wait_for(job.finish(), 20)
    assert (outcome.cause, "no way" in outcome.detail) == (Cause.HOST_FAULT, True)
