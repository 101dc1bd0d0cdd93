"""A rehearsal takes nothing that the running job, or the host's owner, would miss."""

import fcntl
import os
from pathlib import Path

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox import own_files
from tidepool.drivers.snapshot.run import SnapshotRun
from tidepool.model.job import Cause, Outcome

MAPPED = """import mmap
(file := open("file", "w+b")).truncate(size := 128 << 20)
memory = mmap.mmap({}, size, flags=mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_HUGEPAGE)
for at in range(0, size, 4096): memory[at] = at % 2**21 == 0
ends = os.pipe()
if {} and not os.fork(): os.close(ends[1]), os.read(ends[0], 1), os._exit(0)
move()"""
PIPES = """import fcntl
for number in range(20):
    os.mkfifo(str(number))
    for end in (os.pipe()[1], os.open(str(number), os.O_RDWR)):
        fcntl.fcntl(end, fcntl.F_SETPIPE_SZ, 1 << 17), os.write(end, bytes(number * 5000))
move()"""


@pytest.fixture
def at_its_end(monkeypatch):
    """Rehearses a job, and returns what `look` makes of the rehearsal's processes once they are complete."""

    read, take_in, last = own_files.read, SnapshotRun._take_in, b'partial(init.end, "rehearsed")'
    waiting = b'(lambda: (init.report("look"), os.read(0, 1), init.end("rehearsed")))'
    monkeypatch.setattr(own_files, "read", lambda *name: read(*name).replace(last, waiting))
    monkeypatch.setattr(own_files, "_compiled", own_files._compiled.__wrapped__)

    async def at_its_end(job, look):
        def looking(run, kind, text):
            if kind != "look":
                return take_in(run, kind, text)
            seen.append(look([Path(f"/proc/{pid}") for pid in run.pids()]))
            return run._reports.send(b".")

        await job.at_move()
        seen = []
        monkeypatch.setattr(SnapshotRun, "_take_in", looking)
        await job.rehearse()
        job.go_on()
        assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)
        return seen[0]

    return at_its_end


def memory(processes, kind="RssAnon"):
    sizes = (process_tree.read_fields(f"{each}/status").get(kind, "0") for each in processes)
    return max(int(size.split()[0]) << 10 for size in sizes)


def details(processes):
    return [
        (os.readlink(link), (each / "fdinfo" / link.name).read_text())
        for each in processes
        for link in each.glob("fd/*")
    ]


@pytest.mark.parametrize("forks", [False, True])
@pytest.mark.parametrize("backing", ["-1", "file.fileno()"])
async def test_it_takes_none_of_the_jobs_pages_again(start, at_its_end, backing, forks):
    assert await at_its_end(await start(python=MAPPED.format(backing, forks)), memory) < 32 << 20


async def test_it_locks_little_memory(start, at_its_end):
    job = await start(python="import mmap; kept = mmap.mmap(-1, 6 << 20, flags=0x2002); move()")
    assert await at_its_end(job, lambda processes: memory(processes, "VmLck")) <= 1 << 20


@pytest.mark.parametrize(
    "lock",
    [
        "flock(file, LOCK_SH)",
        "flock(file, LOCK_EX if 'data' in path else LOCK_SH)",
        "lockf(file, LOCK_SH)",
        "fcntl(file, F_OFD_SETLK, bytes(32))",
    ],
)
async def test_it_locks_only_files_of_its_own(start, at_its_end, tmp_path, lock):
    (tmp_path / "table").touch()
    program = f"""from fcntl import *
kept = []
for path in ("/data/table", "/usr/bin/env", "/dev/zero", "/work/own"):
    kept.append(file := open(path)), {lock}
move()"""
    job = await start(python=program, inputs={"own": ""}, launch={"data": {"table": tmp_path / "table"}})
    assert [path for path, text in await at_its_end(job, details) if "lock:" in text] == ["/work/own"]


async def test_its_pipes_take_the_least_of_their_users_quota(start, at_its_end):
    def sizes(processes):
        ends = [
            os.open(link, os.O_RDWR) for each in processes for link in each.glob("fd/*") if link.is_fifo()
        ]
        return [(fcntl.fcntl(end, fcntl.F_GETPIPE_SZ), os.close(end))[0] for end in ends]

    found = await at_its_end(await start(python=PIPES), sizes)
    assert found.count(4096) == 60 and 1 << 17 not in found


async def test_it_takes_nothing_of_its_users_quota_of_inotify(start, at_its_end):
    program = """import ctypes
libc = ctypes.CDLL(None)
assert libc.inotify_add_watch(libc.inotify_init(), b"/tmp", 0x100) == 1
move()"""
    assert "anon_inode:inotify" not in dict(await at_its_end(await start(python=program), details))
