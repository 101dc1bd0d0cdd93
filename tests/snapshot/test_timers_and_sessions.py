"""Timers keep their events, and processes their terminals and limits."""

# ruff: noqa: E501
import subprocess

import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.model.job import Cause, Outcome

CASES = {
    "each process's terminal, or its lack of one": """
import termios
def has_one(_=None): return not fails(lambda: os.close(os.open("/dev/tty", 2)))
def lead():
    global gate, opener, ready, teller, workers
    outer = gate, teller; gate, opener = os.pipe(); ready, teller = os.pipe(); workers = []
    os.setsid(); worker(after=lambda _: not has_one()); fcntl.ioctl(slave, termios.TIOCSCTTY, 0)
    worker(after=has_one); worker(os.setpgrp, has_one); worker(lambda: fcntl.ioctl(slave, termios.TIOCNOTTY), lambda _: not has_one())
    worker(after=lambda _: os.write(os.open("/dev/tty", 1), b"%d" % master)); gate, teller = outer
masters = []
for _ in range(3): master, slave = os.openpty(); masters.append(master); worker(lead, lambda _: join() or has_one())
os.set_blocking(master, False); move(); move(); assert not os.get_blocking(master); os.set_blocking(master, True); join()
assert [int(os.read(each, 9)) for each in masters] == masters
""",
    "a timerfd's unread ticks": """
timer = libc.timerfd_create(1, 0); first = time.monotonic_ns(); libc.timerfd_settime(timer, 0, struct.pack("4q", 0, 10**7, 0, 10**7), None)
time.sleep(2); move(); move()
ticks, = struct.unpack("Q", os.read(timer, 8))
assert 200 <= ticks <= (time.monotonic_ns() - first) // 10**7 + 2, ticks
""",
}


@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case):
    await moved(PROGRAM + CASES[case])


async def test_timers_that_share_a_signal_each_fire_once(moved):
    """They are due a millisecond apart, so some fire in the middle of each dump."""
    program = """
signal.pthread_sigmask(signal.SIG_BLOCK, [40]); timer, fired = ctypes.c_int(), []
for n in range(3000):
    assert not libc.syscall(222, 1, struct.pack("qii48x", n, 40, 0), ctypes.byref(timer))
    libc.syscall(223, timer, 0, struct.pack("4q", 0, 0, *divmod(n * 10**6 + 1, 10**9)), None)
move(); move()
while len(fired) < 3000 and (got := signal.sigtimedwait([40], 10)): fired.append(got.si_status)
assert sorted(fired) == [*range(3000)] and not signal.sigtimedwait([40], 0), len(fired)
"""
    await moved(PROGRAM + program)


@pytest.mark.parametrize(("chosen", "found"), [("61440", "61440"), ("unlimited", "65536"), ("70000", None)])
async def test_a_stack_limit_meets_a_lower_hard_one(start, monkeypatch, chosen, found):
    job = await start(
        f"ulimit -S -s {chosen}; ulimit -S -t 900; touch waiting; while [ -e waiting ]; do sleep 0.05; done; ulimit -s; ulimit -t"
    )
    assert await job.at_move()
    saved = await job.save()
    monkeypatch.setattr(subprocess, "Popen", lower_limits(subprocess.Popen))
    await job.restore(saved)
    job.go_on()
    result = await job.finish()
    if found:
        assert (result.outcome, result.stdout) == (Outcome(Cause.EXITED, 0), f"{found}\n900\n")
    else:
        assert (
            result.outcome.cause is Cause.CANNOT_RESTORE
            and "stack limit of 70000 KB" in result.outcome.detail
        )


def lower_limits(popen):
    words = ["prlimit", f"--stack={8 << 20}:{64 << 20}", "--cpu=1000"]
    return lambda command, **options: popen([*words, *command], **options)
