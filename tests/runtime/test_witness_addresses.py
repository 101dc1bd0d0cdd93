"""The witness knows a thread by its address in the kernel, which a stranger's gets once that has ended."""

import asyncio
import subprocess
from functools import cache

import pytest

from tidepool.drivers.sandbox.guards import bpf, signal_watch
from tidepool.model.job import Cause, Outcome

STRANGERS = "while :; do sleep 5 & kill -KILL $!; wait; done"


async def test_a_death_that_went_unreported_does_not_make_a_stranger_one_of_the_job(start, monkeypatch):
    if not signal_watch.is_available():
        pytest.skip("this agent has no witness")
    monkeypatch.setattr(signal_watch._Kernel, "_at_death", lambda _: bpf.Program())
    monkeypatch.setattr(signal_watch, "_kernel", cache(signal_watch._kernel.__wrapped__))
    assert signal_watch.is_available()
    job = await start("until [ -e go ]; do /bin/true; done")
    await asyncio.to_thread(subprocess.run, ["timeout", "3", "sh", "-c", STRANGERS], capture_output=True)
    (job.work / "go").touch()
    assert await job.finish() == Outcome(Cause.EXITED, 0)


async def test_a_job_with_a_thread_that_found_no_place_does_not_succeed_unwatched(start, monkeypatch):
    if not signal_watch.is_available():
        pytest.skip("this agent has no witness")
    monkeypatch.setattr(signal_watch, "MAX_THREADS", 16)
    monkeypatch.setattr(signal_watch, "_load", cache(signal_watch._load.__wrapped__))
    monkeypatch.setattr(signal_watch, "_kernel", cache(signal_watch._kernel.__wrapped__))
    job = await start("for each in $(seq 30); do sleep 1 & done; wait")
    assert (await job.finish()).cause is Cause.HOST_FAULT
