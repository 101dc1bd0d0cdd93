"""The pool's own signal never ends a job, as a success or as a failure."""

import asyncio
import itertools
import time
from types import SimpleNamespace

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
    outcome = await job.finish()
    *steps, last = job.stdout.split()
    assert (steps, last) == ([str(step + 1) for step in range(len(steps))], "done")
    if outcome != SUCCESS:  # which only a start that was never signalled can be
        again = await start(
            job.launch.spec.command, job.work, signal_after=outcome.signal_after, checkpoint_signal=name
        )
        assert await again.finish() == SUCCESS
    assert (outcome == SUCCESS) == ("85" in answer)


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


@pytest.mark.parametrize("is_taken", [True, False])
async def test_the_signal_is_put_off_only_by_the_work_since_the_last_capture(start, is_taken):
    job = await trainer(start, "SIGUSR1", "save(); guest.safe_point(); sys.exit(1)")
    await next_step(job)
    job.sandbox._signaller._taken_at -= 1000
    job.sandbox.set_due(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)
    assert not is_taken or await job.sandbox.freeze()
    wait = (await job.finish()).signal_after
    assert wait > 0 and (wait < 1000) == is_taken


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


async def test_a_job_that_fails_by_itself_does_so_once_it_is_not_signalled(start):
    script = (
        "trap 'cat $TIDEPOOL_SAFE_POINT; touch told' USR1; until [ -e told ]; do sleep 0.01; done; exit 3"
    )
    job = await start(script, checkpoint_signal="SIGUSR1")
    job.sandbox.set_due(True)
    assert (await job.finish()).signal_after
    again = await start(script, job.work, signal_after=1000, checkpoint_signal="SIGUSR1")
    again.sandbox.set_due(True)
    assert await again.finish() == Outcome(Cause.EXITED, 3)


async def test_no_time_spent_offering_shows_that_a_job_outlives_the_signal(start, monkeypatch):
    leave = "save(); guest.safe_point(); guest.safe_point(); guest.safe_point(); sys.exit(0)"
    job, clock = await trainer(start, "SIGTERM", leave), itertools.count(time.monotonic(), 3600)
    monkeypatch.setattr(signaller, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    job.sandbox.set_due(True)
    assert (await job.finish()).cause is Cause.LOST


async def test_a_signal_that_a_wrapper_took_before_its_exec_is_sent_again(start):
    program = "trap 'cat $TIDEPOOL_SAFE_POINT' USR1; for _ in $(seq 600); do sleep 0.01; done"
    wrapper = 'trap "told=1" USR1; until [ "$told" ]; do sleep 0.01; done; exec sh -c "$0"'
    job = await start(["sh", "-c", wrapper, program], checkpoint_signal="SIGUSR1")
    job.sandbox.set_due(True)
    assert isinstance(await job.sandbox.next_event(), SafePoint)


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
