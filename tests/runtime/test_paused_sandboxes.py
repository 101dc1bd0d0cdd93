"""A stop from outside costs a job its instance if it may have changed what a call returns."""

import asyncio
import os
import signal
import subprocess
import sys

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox.freezer.waking import wake
from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.model.job import Cause, Outcome

PROGRAM = """
import os, select, signal, threading, time
def call(): {call}
threading.Thread(target=call, daemon=True).start()
time.sleep(0.2); print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.01)
"""
IMPORTS = (
    "from tidepool.process_tree import stop_tree; from tidepool.drivers.sandbox.freezer.waking import wake"
)
CUT = {
    "a long write": "os.write(os.pipe()[1], bytes(10**6))",
    "a wait for a signal": "signal.sigtimedwait([signal.SIGUSR1], 600)",
    "epoll": "select.epoll().poll(600)",
}
UNHARMED = {"a sleep": "time.sleep(600)", "a read": "os.read(os.pipe()[0], 1)"}


async def stopped(start, call):
    """The job, and its processes from process 1 on."""
    job = await start(["python3", "-c", PROGRAM.format(call=call)])
    async with asyncio.timeout(60):
        while not (job.launch.stdout.exists() and job.stdout):
            await asyncio.sleep(0.01)
    pids = process_tree.tree(job.sandbox._init())
    while any(each["State"][0] != "S" for pid in pids for each in process_tree.thread_statuses(pid)):
        await asyncio.sleep(0.01)
    return job, pids


async def ending(job):
    (job.work / "go").touch()
    return await job.finish()


@pytest.mark.parametrize("call", CUT | UNHARMED)
async def test_a_resume_that_looks_at_the_calls_spares_the_job_if_none_was_cut(start, call):
    job, pids = await stopped(start, (CUT | UNHARMED)[call])
    process_tree.stop_tree(pids[0])
    wake(pids)
    outcome = await ending(job)
    assert outcome.cause is Cause.LOST if call in CUT else outcome == Outcome(Cause.EXITED, 0)


async def test_any_other_stop_of_the_sandbox_loses_the_instance(start):
    job, pids = await stopped(start, CUT["a long write"])
    process_tree.stop_tree(pids[0])
    for pid in reversed(pids):
        os.kill(pid, signal.SIGCONT)
    assert (await ending(job)).cause is Cause.LOST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 202: a harmless stop costs the instance")
async def test_a_plain_stop_that_cut_no_call_spares_the_job(start):
    job, pids = await stopped(start, UNHARMED["a sleep"])
    process_tree.stop_tree(pids[0])
    for pid in reversed(pids):
        os.kill(pid, signal.SIGCONT)
    assert await ending(job) == Outcome(Cause.EXITED, 0)


def from_outside(code):
    """The tests' own process is the agent."""
    subprocess.run([sys.executable, "-c", f"import os, signal; {IMPORTS}; {code}"], check=True)


async def test_a_stop_of_one_process_loses_the_instance(start):
    if not signal_watch.is_available():
        pytest.skip("needs BPF")
    job, pids = await stopped(start, CUT["a long write"])
    from_outside(f"stop_tree({pids[1]}); os.kill({pids[1]}, signal.SIGCONT)")
    assert (await ending(job)).cause is Cause.LOST


async def test_a_strangers_harmless_pause_of_the_whole_sandbox_is_not_held_against_it(start):
    job, pids = await stopped(start, UNHARMED["a sleep"])
    from_outside(f"stop_tree({pids[0]}); wake({pids})")
    assert await ending(job) == Outcome(Cause.EXITED, 0)
