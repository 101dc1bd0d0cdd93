"""A snapshot is restored beside its job before it counts, and a restore that fails runs none of the job."""

import asyncio
import json
import os
import signal
from contextlib import ExitStack

import pytest

from tidepool import process_tree
from tidepool.drivers.interface import Declined, Disturbed
from tidepool.drivers.snapshot import plan, progress, rehearsal
from tidepool.drivers.snapshot.memory.filler import Filler
from tidepool.model.job import Cause, Outcome

MANY_FILES = """import socket
for folder in range(30):
    os.makedirs(f"deep/unused-{folder}")
    for name in range(100): open(f"deep/unused-{folder}/file-{name}", "w").close()
os.makedirs("a/b"), os.makedirs("z/sockets"), open("a/b/first", "w").close(), os.link("a/b/first", "second")
os.chmod("second", 0o4755)
held = open("second")
(bound := socket.socket(socket.AF_UNIX)).bind("z/sockets/named")
move()
"""


def spoil(monkeypatch, change):
    """Changes the records of each image, before it is copied or captured."""
    copy_image = plan.copy_image

    def spoilt(directory):
        records = json.loads((path := directory / "image/records.json").read_text())
        change(records)
        path.write_text(json.dumps(records))
        return copy_image(directory)

    monkeypatch.setattr(plan, "copy_image", spoilt)


def refuse_at_the_last_stage(records):
    records["last_pid"] = "none"


async def test_a_rehearsal_leaves_no_trace_before_or_after_a_restore(start):
    job = await start(python="file = open('log', 'a'); move(); print('once', file=file); print('once')")
    await job.at_move()
    await job.rehearse()
    await job.restore(await job.save())
    await job.rehearse()
    assert not job.launch.directory.with_name("rehearsal").exists()
    job.go_on()
    result = await job.finish()
    assert (result.outcome, result.stdout) == (Outcome(Cause.EXITED, 0), "once\n")
    assert result.files == {"log": b"once\n"}


async def test_a_snapshot_that_fails_at_the_very_end_is_declined_and_the_job_runs_on(start, monkeypatch):
    job = await start(python="move()")
    await job.at_move()
    spoil(monkeypatch, refuse_at_the_last_stage)
    with pytest.raises(Declined, match=r"A trial restore of it failed: .*'none'"):
        await job.rehearse()
    job.go_on()
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)


async def test_a_rehearsal_that_is_killed_is_not_held_against_the_snapshot(start, monkeypatch):
    job = await start(python="move()")
    await job.at_move()
    earlier = set(process_tree.tree(os.getpid()))

    def kill_it(*_):
        for pid in process_tree.tree(os.getpid()):
            if pid not in earlier:
                process_tree.send_signal(pid, signal.SIGKILL)

    monkeypatch.setattr(Filler, "_serve", kill_it)
    with pytest.raises(Disturbed):
        await job.rehearse()


@pytest.fixture
def laid_out(monkeypatch):
    """How many names each rehearsal had."""
    counts, make_state = [], plan.make_state

    def counting(directory, virtual_files):
        counts.append(len(list(directory.glob("work/**/*"))))
        make_state(directory, virtual_files)

    monkeypatch.setattr(plan, "make_state", counting)
    return counts


async def test_of_many_files_only_those_in_use_are_made(start, laid_out):
    job = await start(python=MANY_FILES)
    await job.at_move()
    await job.rehearse()
    assert len(laid_out) == 1 and laid_out[0] < 20


async def test_a_name_that_was_left_out_declines_nothing(start, laid_out, monkeypatch):
    monkeypatch.setattr(rehearsal, "_names_in", lambda essentials: lambda name: False)
    job = await start(python=MANY_FILES)
    await job.at_move()
    await job.rehearse()
    assert laid_out[0] < 20 and laid_out[1] > 3000


async def test_a_restore_that_is_refused_at_the_very_end_runs_none_of_the_job(start, monkeypatch):
    """Several processes spin, and write to a mapped file at once if they are let go."""
    program = """import mmap
(file := open("page", "w+b")).truncate(2)
page = mmap.mmap(file.fileno(), 2)
for _ in range(3):
    if not os.fork():
        while True: page[1] = page[0]
move()"""
    job = await start(python=program)
    await job.at_move()
    spoil(monkeypatch, refuse_at_the_last_stage)
    saved = await job.save()
    (saved.directory / "work/page").write_bytes(b"\1\0")
    for _ in range(3):
        await job.restore(saved)
        result = await job.finish()
        assert (result.outcome.cause, result.files["page"]) == (Cause.CANNOT_RESTORE, b"\1\0")


@pytest.fixture
def stuck_restores(monkeypatch):
    """The engine waits for an answer that nobody is working on."""
    monkeypatch.setattr(progress, "IDLE_SECONDS", 0.2)
    monkeypatch.setattr(progress, "LOOK_SECONDS", 0.2)
    with ExitStack() as lines:
        monkeypatch.setattr(Filler, "_serve", lambda _, request, line: lines.enter_context(line.dup()))
        yield


async def test_a_stuck_rehearsal_declines_and_a_stuck_restore_fails(start, stuck_restores):
    job = await start(python="move()")
    await job.at_move()
    async with asyncio.timeout(100):
        with pytest.raises(Declined, match="it made no progress"):
            await job.rehearse()
        await job.restore(await job.save())
    outcome = (await job.finish()).outcome
    assert outcome.cause is Cause.CANNOT_RESTORE and "it made no progress" in outcome.detail
