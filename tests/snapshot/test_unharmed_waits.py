"""A call that waits through a snapshot ends as it would have, and when it would have."""

import asyncio
import errno
import os
import subprocess
import sys
import time

import pytest

from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox.freezer.transfers import Cut
from tidepool.drivers.snapshot import fifo_search, fifo_waits
from tidepool.drivers.snapshot.calls import Calls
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


async def test_one_of_two_fifos_that_were_moved_is_not_looked_up_again(start):
    job = await start("mkfifo c; " + MOVED_FIFO.replace("mv a b;", "sleep 0.1; mv a b; mv c d;"))
    assert await job.at_move()
    with pytest.raises(Declined, match="FIFO that has since been moved"):
        await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "1\n2\n3\n"


async def test_nor_is_one_that_moves_as_the_snapshot_begins(start, monkeypatch):
    monkeypatch.setattr(fifo_waits, "moved", lambda *_: {})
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


CHANGES = {
    "moved": ("mv d/a b", "b"),
    "replaced": ("mv d/a b; mkfifo d/a", "b"),
    "in a folder that moved": ("mv d e", "e/a"),
    "only given another mode": ("chmod 600 d/a", "d/a"),
}
AT_FIFO = """move() { touch waiting; while [ -e waiting ]; do sleep 0.01; done; }
mkdir d; mkfifo d/a other; %s & until grep -qE 'partner|fifo' /proc/$!/wchan; do :; done; sleep 0.2
"""


async def through_moves(job):
    while await job.at_move():
        await job.save()
        await job.restore(await job.save())
        job.go_on()
    return (await job.finish()).stdout


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("waiter, partner", [("seq 3 >d/a", "cat c"), ("cat d/a", "sh -c 'seq 3 >c'")])
async def test_an_open_still_waits_for_its_own_fifo(start, change, waiter, partner):
    first, path = CHANGES[change]
    script = f"{first}; move; sleep 0.2; mv {path} c; move; timeout 20 {partner} && wait"
    assert await through_moves(await start(AT_FIFO % waiter + script)) == "1\n2\n3\n"


async def test_two_may_wait_at_one_fifo_under_two_names(start):
    waiters = "sleep 0.1; ln d/a c; sleep 0.1; echo 1 >c & sleep 0.3; echo 1 >d/a"
    assert (
        await through_moves(await start(AT_FIFO % waiters + "move; exec 3<>c; wait; head -2 <&3")) == "1\n1\n"
    )


async def test_a_fifo_that_has_taken_the_name_is_not_opened_instead(start):
    script = "rm d/a other; mkfifo d/a; move; timeout 0.5 cat d/a; kill $!; wait $!; echo $?"
    assert await through_moves(await start(AT_FIFO % "seq 3 >d/a" + script)) == "143\n"


@pytest.mark.parametrize("use", ["", "exec 7<>other;", "seq 2 >other & sleep 0.3;"])
@pytest.mark.parametrize("change", ["mv other d/a", "rm d/a; mv other b"])
async def test_an_older_fifo_that_is_moved_is_not_opened_instead(start, use, change):
    job = await start(AT_FIFO % "seq 3 >d/a" + f"{use} {change}; move")
    assert await job.at_move()
    with pytest.raises(Declined, match="FIFO"):
        await job.save()


AT_ONCE = """
os.mkdir("d"), os.mkdir("e"), os.mkfifo("d/a"), os.mkfifo("e/a")
if not (child := os.fork()): os.open("d/a", os.O_WRONLY)
while open(f"/proc/{child}/wchan").read() not in ("wait_for_partner", "fifo_open"): pass
%s; move()"""
REPLACED = 'os.rename("d/a", "b"), os.mkfifo("d/a")'
DELETED = 'os.unlink("d/a"), os.mkfifo("d/a")'
NO_TRACE = pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="4209: the first is gone, and the new one has a pipe too",
)


@pytest.mark.parametrize(
    "change",
    [
        REPLACED,
        'os.rename("d", "f"), os.rename("e", "d")',
        f'{REPLACED}, os.open("d/a", os.O_RDWR)',
        'os.rename("d", "f"), os.rename("e", "d"), os.open("d/a", os.O_RDWR)',
        DELETED,
        pytest.param(f'{DELETED}, os.open("d/a", os.O_RDWR)', marks=NO_TRACE),
    ],
)
async def test_nor_is_one_that_no_time_tells_from_the_awaited_one(start, monkeypatch, change):
    monkeypatch.setattr(fifo_search, "MARGIN", 10**12)  # so that the change is always within it
    job = await start(python=AT_ONCE % change)
    assert await job.at_move()
    with pytest.raises(Declined, match="FIFO"):
        await job.save()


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
