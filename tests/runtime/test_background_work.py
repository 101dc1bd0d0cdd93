"""If the work behind a job dies, the job is told, and does not wait for it for ever."""

import asyncio
import subprocess
import sys
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from tidepool.drivers.interface import Use
from tidepool.drivers.sandbox.channels import Channels
from tidepool.drivers.sandbox.run import Run
from tidepool.host.inputs.shared_inputs import SharedInputs
from tidepool.host.memory_budget import MemoryBudget
from tidepool.host.mishaps import Mishaps
from tidepool.model.job import Cause


def fail(*_, **__):
    raise ZeroDivisionError


async def test_a_job_ends_if_its_output_is_no_longer_carried(start, monkeypatch):
    faults, real = [fail], Channels._copy
    monkeypatch.setattr(Channels, "_copy", lambda *given: (faults.pop() if faults else real)(*given))
    job = await start("head -c 50M /dev/zero")
    assert (await asyncio.wait_for(job.finish(), 30)).cause in (Cause.HOST_FAULT, Cause.LOST)


async def test_so_it_does_if_it_is_no_longer_made_to_give_way(start, monkeypatch):
    async def lower(_):
        await asyncio.sleep(0.5)
        fail()

    monkeypatch.setattr(Run, "_keep_giving_way", lower)
    job = await start("sleep 600")
    assert (await asyncio.wait_for(job.finish(), 30)).cause is not Cause.EXITED


def test_process_1_ends_with_the_thread_that_answers_calls():
    source = (
        "from tidepool.drivers.sandbox.init import seccomp as s; s.install = lambda _: 0; s._serve = None"
    )
    source += '; s.listen([], type("Doubter", (), {})); s.time.sleep(30)'
    done = subprocess.run([sys.executable, "-c", source], capture_output=True)
    assert (done.returncode, done.stderr) == (1, b"")


@pytest.mark.parametrize("work", ["measuring", "sharing"])
async def test_an_error_in_one_jobs_work_does_not_reach_the_agent(work):
    mishaps = Mishaps()
    async with asyncio.TaskGroup() as agent:
        if work == "sharing":
            SharedInputs(SimpleNamespace(meet=fail), agent.create_task, None, print, mishaps).share(
                Mock(), None
            )
        else:
            budget = MemoryBudget(None, agent.create_task, print, print, mishaps)
            with budget.borrowing_from("ticket", Mock(memory_room=1 << 30, use=Use(measure=fail))):
                await budget._measure()
    assert mishaps.count == 1
