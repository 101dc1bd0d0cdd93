"""A call that waits through a snapshot ends as it would have, and when it would have."""

import asyncio
import errno
import os
import subprocess
import sys
import time

import pytest

from tidepool.drivers.sandbox.freezer.transfers import Cut
from tidepool.model.job import Cause

TERMINAL = """
import pty, termios
master, slave = pty.openpty()
modes = termios.tcgetattr(slave)
modes[3] &= ~(termios.ICANON | termios.ECHO)
modes[6][termios.VMIN], modes[6][termios.VTIME] = %d, %d
termios.tcsetattr(slave, termios.TCSANOW, modes)
"""


def beside(then=""):
    """A child that calls `move()` once its parent has had time to wait."""
    return f"\nif not os.fork():\n    time.sleep(0.3); move(); {then or 'pass'}; os._exit(0)\n"


async def saved_once(job):
    assert await job.at_move()
    await job.save()
    job.go_on()
    return await job.finish()


@pytest.mark.parametrize("tenths, rest", [(0, "5678"), (250, "5678"), (20, "")])
async def test_a_terminals_read_gets_its_least_bytes(moved, tenths, rest):
    child = beside(f"os.write(master, b'{rest}')")
    program = f"{TERMINAL % (8, tenths)}os.write(master, b'1234'){child}"
    program += "print(os.read(slave, 8).decode()); os.wait()"
    assert await moved(program) == f"1234{rest}\n"


async def test_a_terminals_timeout_ends_under_constant_snapshots(start):
    job = await start(python=TERMINAL % (0, 15) + "print(os.read(slave, 1))")
    assert (await asyncio.wait_for(job.finish(0.2), 30)).stdout == "b''\n"


async def test_a_write_that_cannot_be_looked_at_is_not_taken_for_finished(start, monkeypatch):
    def refuse(*_):
        raise PermissionError(errno.EACCES, "hidden")

    job = await start(python=beside() + "print(os.write(os.pipe()[1], bytes(10**6)))")
    monkeypatch.setattr(Cut, "_kind", refuse)
    result = await saved_once(job)
    assert (result.outcome.cause, result.stdout) == (Cause.LOST, "")


async def test_a_dump_that_gives_up_early_forgets_no_deadline(start):
    job = await start(python=beside() + "import select; select.poll().poll(600_000)")
    assert await job.at_move()
    await job.save()
    calls = job.sandbox._calls
    long = {thread for thread, wait in calls._waits.items() if wait.deadline > time.monotonic() + 100}
    calls._file.unlink()
    await asyncio.to_thread(lambda: (calls.before_dump(), calls.unpark()))
    assert long and long <= calls._waits.keys()


@pytest.mark.parametrize(
    "wait", ["poll(None, 0, 6000)", "epoll_wait(libc.epoll_create(1), bytes(16), 1, 6000)"]
)
async def test_the_first_snapshot_starts_no_timeout_afresh(start, wait):
    timed = f"began = time.monotonic(); libc.{wait}; print(time.monotonic() - began)"
    job = await start(python=f"import ctypes; libc = ctypes.CDLL(None){beside()}{timed}")
    assert await job.at_move()
    await asyncio.sleep(3.5)
    began = time.monotonic()
    await job.save()
    pause = time.monotonic() - began
    job.go_on()
    assert 6 <= float((await job.finish()).stdout) < 9 + pause


CAPTURE = """
import sys; from pathlib import Path; from tidepool.checkpoint.capture.tracker import Tracker
top = Path(sys.argv[1])
for entry in Tracker("j1", top, top.parent).capture(None).seal(1, 1)[0].manifest.entries: print(entry.mode)
"""


@pytest.mark.parametrize("mode", [0o300, 0o600, 0])
def test_reading_a_locked_file_keeps_its_ctime(tmp_path, mode):
    modes = {"a": mode, "a/b": 0o100, "a/b/empty": 0, "a/b/file": 0o200, "a/c": 0o644}
    (tmp_path / "top/a/b/empty").mkdir(parents=True)
    (tmp_path / "top/a/b/file").write_text("text")
    (tmp_path / "top/a/c").write_text("more")
    (tmp_path / "top/a/link").symlink_to("c")
    opened = [os.open(tmp_path / "top" / name, os.O_RDONLY) for name in modes]
    before = [
        os.fchmod(*each) or os.fstat(each[0]).st_ctime_ns for each in zip(opened, modes.values(), strict=True)
    ]
    words = ["unshare", "--user", "--map-user=7", "--map-group=7", sys.executable]  # with no capability
    saved = subprocess.check_output([*words, "-c", CAPTURE, tmp_path / "top"])
    after = [os.fstat(each).st_ctime_ns for each in opened]
    for each in opened:
        os.fchmod(each, 0o700)
        os.close(each)
    assert list(map(int, saved.split()[1:])) == [*modes.values(), 0o777]
    assert after == before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2931: Linux shows only when it last ran")
async def test_a_wait_that_was_woken_keeps_its_deadline(start):
    program = """import select
if not (child := os.fork()): select.poll().poll(600_000)
while "poll" not in open(f"/proc/{child}/wchan").read(): pass
time.sleep(2); os.kill(child, 19); os.waitpid(child, os.WUNTRACED)
print(time.monotonic(), flush=True); os.kill(child, 18)
while "poll" not in open(f"/proc/{child}/wchan").read(): pass
move()
"""
    job = await start(python=program)
    await job.at_move()
    await job.save()
    assert max(wait.deadline for wait in job.sandbox._calls._waits.values()) < float(job.stdout) + 599
