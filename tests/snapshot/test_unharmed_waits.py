"""A call that waits through a snapshot ends as it would have, and when it would have."""

import asyncio
import errno
import subprocess
import sys
import time
from contextlib import suppress

import pytest

from tidepool.host.runtime.freezer.transfers import Cut
from tidepool.host.runtime.interface import Declined
from tidepool.host.runtime.snapshot import fifo_waits
from tidepool.host.runtime.snapshot.calls import Calls
from tidepool.model.job import Cause

TERMINAL = """
import pty, termios
master, slave = pty.openpty()
modes = termios.tcgetattr(slave)
modes[3] &= ~(termios.ICANON | termios.ECHO)
modes[6][termios.VMIN], modes[6][termios.VTIME] = %d, %d
termios.tcsetattr(slave, termios.TCSANOW, modes)
"""
MOVED_FIFO = """mkfifo a; seq 3 >a & until grep -qE 'partner|fifo' /proc/$!/wchan; do :; done
mv a b; touch waiting; while [ -e waiting ]; do sleep 0.01; done; timeout 5 cat b"""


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


async def test_a_fifo_that_was_moved_is_not_looked_up_again(start):
    job = await start(MOVED_FIFO)
    assert await job.at_move()
    with pytest.raises(Declined, match="FIFO that has since been moved"):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "1\n2\n3\n"


async def test_nor_is_one_that_moves_as_the_snapshot_begins(start, monkeypatch):
    monkeypatch.setattr(fifo_waits, "has_lost_its_path", lambda _: False)
    result = await saved_once(await start(MOVED_FIFO))
    assert (result.outcome.cause, result.files) == (Cause.LOST, {})


async def test_a_fifos_reader_is_back_before_anyone_can_look(moved, monkeypatch):
    def slowly(calls, *rest, usual=Calls._let_go_of):
        usual(calls, *rest)
        time.sleep(0.1)

    monkeypatch.setattr(Calls, "_let_go_of", slowly)
    program = """
os.mkfifo("fifo")
if not (reader := os.fork()): os.open("fifo", os.O_RDONLY); os._exit(0)
time.sleep(0.3)
def is_waiting(): return open(f"/proc/{reader}/wchan").read() in ("wait_for_partner", "fifo_open")
while not is_waiting(): pass
open("waiting", "w").close()
missed = 0
while os.access("waiting", os.F_OK):
    missed += not is_waiting() and not is_waiting()
    time.sleep(0.02)
print(missed); os.open("fifo", os.O_WRONLY); os.wait()
"""
    assert await moved(program) == "0\n"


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4209: Linux does not show which FIFO it is")
async def test_a_fifo_that_has_taken_the_name_is_not_opened_instead(start):
    job = await start(
        MOVED_FIFO.replace("mv a b;", "mv a b; mkfifo a;").replace("5 cat b", "2 cat b; kill $!")
    )
    assert await job.at_move()
    with suppress(Declined):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "1\n2\n3\n"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4209: the agent lends itself the right")
def test_reading_a_locked_file_keeps_its_ctime(tmp_path):
    (file := tmp_path / "file").touch(0o200)
    before = file.stat().st_ctime_ns
    reader = f"from tidepool.files import cursor; cursor.open_file(None, {bytes(file)}, force=True)"
    subprocess.run(["unshare", "--user", sys.executable, "-c", reader], check=True)  # with no capability
    assert file.stat().st_ctime_ns == before
