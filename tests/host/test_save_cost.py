"""What a checkpoint is taken to cost. The bounds are wide, as a busy machine may only lengthen a wait."""

import asyncio
import os
import subprocess
import time

import pytest

from tidepool.drivers.exit.runtime import ProcessRuntime
from tidepool.drivers.interface import Launch, SafePoint, Use
from tidepool.drivers.sandbox.looks import LookFolder
from tidepool.host.instance.cost import CostMeter
from tidepool.model.spec import JobSpec

UNTIL_DUE = "until [ -e $TIDEPOOL_DUE ]; do sleep 0.02; done"


@pytest.fixture
async def ask(tmp_path):
    """Runs a script until it has made `ready`, asks it for a checkpoint, and gives the cost and the wait."""
    sandboxes = []

    async def ask(script, **options):
        spec = JobSpec(("sh", "-c", script), checkpoint="exit", **options)
        (work := tmp_path / "work").mkdir()
        paths = (work, tmp_path / "scratch", tmp_path / "stdout", tmp_path / "stderr")
        launch = Launch("1", 0, 1, 0, spec, spec.needs, *paths)
        sandboxes.append(sandbox := await ProcessRuntime().start(launch))
        meter = CostMeter(launch.looks, spec)
        timing = asyncio.create_task(meter.time_start())
        while not (work / "ready").exists():
            await asyncio.sleep(0.02)
        if (work / "looks").exists():
            await timing
        meter.falls_due()
        asked_at = time.monotonic()
        sandbox.set_due(True)
        point = await sandbox.next_event()
        assert isinstance(point, SafePoint)
        meter.safe_point(point.exited)
        timing.cancel()
        return meter.taken(0.25), time.monotonic() - asked_at

    yield ask
    for sandbox in sandboxes:
        await sandbox.kill()


async def test_a_jobs_own_saving_counts_and_its_work_before_it_notices_does_not(ask):
    cost, waited = await ask(f"touch ready; sleep 2; {UNTIL_DUE}; sleep 0.5; exit 85")
    assert 0.5 <= cost.own < waited - 1
    assert (cost.pause, cost.restart) == (0.25, 0)


async def test_a_job_that_never_looks_saves_for_its_own_reasons(ask):
    cost, _ = await ask("touch ready; sleep 1; exit 85")
    assert cost.seconds == 0.25


async def test_the_start_after_exit_85_counts(ask):
    cost, _ = await ask(f"sleep 1; touch looks ready; {UNTIL_DUE}; exit 85")
    assert cost.restart >= 0.5


def test_a_wait_for_a_core_counts_only_as_far_as_the_agent_worked(tmp_path):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    jobs = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(2)]
    try:
        meter, pids = CostMeter(LookFolder(), JobSpec(("true",), checkpoint="exit")), [jobs[0].pid]
        began = time.process_time()
        time.sleep(0.5)  # the two only keep each other waiting
        idle = meter.shared_cpu(pids)
        assert idle <= 1.5 * (time.process_time() - began) + 0.01
        until = time.thread_time() + 0.1
        while time.thread_time() < until:
            pass
        busy = meter.shared_cpu(pids)
        assert busy > 0.08
        assert meter.at_end().so_far == pytest.approx(idle + busy)
    finally:
        os.sched_setaffinity(0, cores)
        for job in jobs:
            job.kill()
            job.wait()


def test_so_does_its_wait_while_its_last_checkpoint_is_sent(monkeypatch):
    sending = 0.0
    monkeypatch.setattr(time, "process_time", lambda: sending)
    monkeypatch.setattr("tidepool.host.instance.cost.waits_for_cores", lambda _: {"2": sending})
    meter = CostMeter(LookFolder(), JobSpec(("true",)))
    meter.taken(1.0)
    meter.shared_cpu([2])
    sending = 3.0
    meter.look([2])
    assert meter.at_end().so_far == 4


async def test_so_does_the_wait_for_a_rehearsal_of_a_process_that_ends_before_the_next_capture(monkeypatch):
    use, waits = Use(), {"2": 3.0}
    monkeypatch.setattr(time, "process_time", float)
    monkeypatch.setattr("tidepool.host.instance.cost.waits_for_cores", lambda _: dict(waits))
    monkeypatch.setattr("tidepool.host.instance.cost.LOOK_GAPS", [0.01])
    meter = CostMeter(LookFolder(), JobSpec(("true",)), use=use)
    asyncio.get_running_loop().call_soon(setattr, use, "rehearsing_seconds", 3.0)
    await meter.keep_looking()
    waits.clear()
    assert (use.saving_seconds, meter.shared_cpu([]), meter.at_end().so_far) == (3, 3, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="511: a process's waits go with it")
def test_so_does_the_wait_of_a_process_that_lives_between_two_looks():
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    try:
        meter = CostMeter(LookFolder(), JobSpec(("true",)))
        with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as brief:
            until = time.thread_time() + 0.1
            while time.thread_time() < until:
                pass
            brief.kill()
    finally:
        os.sched_setaffinity(0, cores)
    assert meter.shared_cpu([brief.pid]) > 0.08
