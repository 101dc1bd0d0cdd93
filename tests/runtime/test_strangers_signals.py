"""Rule 12 for a signal that reaches only one of a job's processes, and what else its witness settles."""

import asyncio
import subprocess
from signal import Signals

import pytest

from tests.runtime.test_outside_signals import TAKERS, WORKER, end_by, is_taken_from_it, pids, python
from tidepool.drivers.sandbox.guards import signal_watch
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
WITNESSED = pytest.mark.skipif(not signal_watch.is_available(), reason="needs root, and BPF")
BRIEF_COMMANDS = "for turn in $(seq 1000); do /bin/true & echo $turn >>log; done; wait"


@pytest.fixture
def unprivileged(monkeypatch):
    monkeypatch.setattr(signal_watch, "_kernel", lambda _: None)


def to_the_youngest(number, call="os.kill(pid, number)"):
    """From another process, as the agent's own signals are no stranger's."""
    source = f"import ctypes, os, sys; pid, number = map(int, sys.argv[1:]); {call}"
    return lambda everyone: subprocess.run(
        ["python3", "-c", source, str(everyone[-1]), str(number)], check=True
    )


@WITNESSED
@pytest.mark.parametrize("taker", TAKERS)
async def test_a_sigterm_for_one_process_is_no_success_however_it_is_taken(start, taker):
    assert is_taken_from_it(await end_by(await start(python(TAKERS[taker])), to_the_youngest(15)))


@WITNESSED
@pytest.mark.parametrize("name", ["SIGKILL", "SIGTERM", "SIGINT", "SIGUSR1", "SIGSEGV"])
@pytest.mark.parametrize("script", ['true | python3 -c "$0"; true', 'python3 -c "$0" || exit 1'])
async def test_an_inner_process_is_not_killed_unseen(start, script, name):
    job = await start(["sh", "-c", script, WORKER.replace("200", "1")])
    outcome = await end_by(job, to_the_youngest(Signals[name].value))
    assert (outcome.cause, name in outcome.detail) == (Cause.KILLED, True)


@WITNESSED
@pytest.mark.parametrize(
    "call",
    [
        "ctypes.CDLL(None).tgkill(pid, pid, number)",
        "ctypes.CDLL(None).sigqueue(pid, number, None)",
        "ctypes.CDLL(None).syscall(424, ctypes.CDLL(None).syscall(434, pid, 0), number, None, 0)",
    ],
)
async def test_nor_is_it_by_any_other_call(start, call):
    job = await start(python(TAKERS["a new handler"]))
    assert is_taken_from_it(await end_by(job, to_the_youngest(15, call)))


@WITNESSED
async def test_what_a_job_does_after_such_a_signal_is_not_saved(start):
    job = await start(python("signal(15, lambda *_: offer()); open('ready', 'w'); time.sleep(99)"))
    while not (job.work / "ready").exists():
        await asyncio.sleep(0.01)
    to_the_youngest(15)(pids(job))
    if not isinstance(await job.sandbox.next_event(), Outcome):
        assert await job.sandbox.freeze() is None
    assert is_taken_from_it(await job.finish())


async def test_a_signal_for_one_job_is_nothing_to_another(start):
    other, job = await start(python("offer()")), await start(python(TAKERS["a new handler"]))
    await other.reach_safe_point()
    await end_by(job, to_the_youngest(15))
    assert await other.finish() == SUCCESS


@pytest.mark.parametrize("name", ["SIGWINCH", "SIGCONT"])
async def test_a_signal_that_ends_nothing_is_no_loss(start, name):
    assert await end_by(await start(python("offer()")), to_the_youngest(Signals[name].value)) == SUCCESS


async def test_a_jobs_own_timers_are_its_own(start):
    source = (
        "signal(10, lambda *_: None); signal(14, lambda *_: None); setitimer(ITIMER_REAL, 0.001, 0.001)\n"
        "timer, event = ctypes.c_void_p(), (ctypes.c_int * 16)(0, 0, 10)\n"
        "libc.timer_create(1, event, ctypes.byref(timer))\n"
        "libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 10**6, 0, 10**6), None)\n"
        "time.sleep(0.5); os._exit(0)"
    )
    assert await (await start(python(source))).finish() == SUCCESS


async def test_without_that_witness_a_slow_shutdown_is_still_seen(start, unprivileged):
    job = await start(python("signal(15, lambda *_: os._exit(0)); time.sleep(2); offer(); time.sleep(99)"))
    await job.reach_safe_point()
    everyone = pids(job)
    to_the_youngest(15)(everyone)
    await asyncio.sleep(0.3)
    to_the_youngest(15, "os.path.exists(f'/proc/{pid}') and os.kill(pid, number)")(everyone[:1])
    assert is_taken_from_it(await job.finish())


@WITNESSED
async def test_brief_commands_are_not_taken_for_a_hidden_exit(start):
    assert await (await start(["bash", "-c", BRIEF_COMMANDS])).finish() == SUCCESS


async def test_without_that_witness_they_are_not_either(start, unprivileged):
    source = (
        "signal(SIGALRM, lambda *_: None); setitimer(ITIMER_REAL, 5e-5, 5e-5)\n"
        "for _ in range(300): os.system('true'); [open('log', 'a').close() for _ in range(10)]\n"
        "setitimer(ITIMER_REAL, 0)"
    )
    assert await (await start(python(source))).finish() == SUCCESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="201: only the kernel's witness sees it")
async def test_an_agent_without_rights_sees_an_inner_process_killed_too(start, monkeypatch):
    monkeypatch.setattr("tidepool.drivers.sandbox.guards.signal_watch.SignalWatch.begin", lambda *_: False)
    job = await start(["sh", "-c", 'true | python3 -c "$0"; true', WORKER.replace("200", "1")])
    assert not (await end_by(job, to_the_youngest(9))).is_success
