"""Memory comes back exactly, and takes no more room than it did, in the checkpoint or after it."""

import errno
import os
import random
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pytest

from tests.checkpoint.copy_helpers import JOB
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables.spans import union
from tidepool.checkpoint.virtual_files import VirtualFiles
from tidepool.drivers.snapshot.memory import index, residence
from tidepool.model.job import Cause, Outcome

MIB = 2**20
TOOLS = """
import ctypes, hashlib, mmap, random
libc, P, MIB = ctypes.CDLL(None, use_errno=True), 4096, 2**20
libc.mmap.restype = libc.shmat.restype = L = ctypes.c_long
PRIVATE, SHARED, NORESERVE = 0x22, 0x21, 0x4000
def new(size, flags=PRIVATE, fd=-1, offset=0):
    at = libc.mmap(L(0), L(size), 3, flags, fd, L(offset))
    assert at != -1
    return at
def put(at, content): ctypes.memmove(at, content, len(content))
def view(at, size): return memoryview((ctypes.c_char * size).from_address(at))
def noise(size, seed=0): return random.Random(seed).randbytes(size)
get = ctypes.string_at
"""

KINDS = {
    "unreadable": """
at = new(8 * P); put(at, noise(8 * P)); libc.mprotect(L(at + P), 2 * P, 0); libc.mprotect(L(at + 5 * P), P, 4)
move(); move()
assert f"{at + P:x}-{at + 3 * P:x} ---p" in open("/proc/self/maps").read()
libc.mprotect(L(at), 8 * P, 3)
assert get(at, 8 * P) == noise(8 * P)
""",
    "zeros over a file": """
open("f", "wb").write(b"x" * 4 * P); fd = os.open("f", os.O_RDWR)
at = new(4 * P, 2, fd); put(at + P, bytes(P)); put(at + 2 * P, b"y")
move(); move()
os.pwrite(fd, b"z" * 4 * P, 0)  # shows only in the pages that it never wrote
assert get(at, 4 * P) == b"z" * P + bytes(P) + b"y" + b"x" * (P - 1) + b"z" * P
""",
    "shared, in pieces": """
at = new(64 * P, SHARED)
if not os.fork(): put(at + 3 * P, noise(50 * P)); os._exit(0)
os.wait(); libc.munmap(L(at), 5 * P); libc.mprotect(L(at + 20 * P), 9 * P, 1)
move(); move()
assert get(at + 5 * P, 59 * P) == noise(50 * P)[2 * P :] + bytes(11 * P)
""",
    "shared, a half each": """
at = new(64 * P, SHARED); put(at, noise(64 * P)); gate, opener = os.pipe()
if not os.fork():
    libc.munmap(L(at), 24 * P); os.read(gate, 1)
    os._exit(get(at + 24 * P, 40 * P) != b"new" + noise(64 * P)[24 * P + 3 :])
libc.munmap(L(at + 32 * P), 32 * P); time.sleep(0.1)
move(); move()
assert get(at, 32 * P) == noise(64 * P)[: 32 * P]
put(at + 24 * P, b"new"); os.write(opener, b".")
assert os.wait()[1] == 0
""",
    "a memfd and a deleted file": """
files = os.memfd_create("m"), *(os.open(folder, os.O_RDWR | os.O_TMPFILE) for folder in (".", "/tmp"))
for fd in files[:2]: os.pwrite(fd, noise(MIB + 5), 2**30); os.lseek(fd, 77, 0)
move(); move()
for fd in files[:2]:
    assert os.pread(fd, 2 * MIB, 2**30 - 9) == bytes(9) + noise(MIB + 5)
    assert os.lseek(fd, 0, 1) == 77 and os.fstat(fd).st_blocks < 10_000
assert os.fstat(files[2]).st_size == 0
""",
    "a deleted file that is only mapped": """
fd = os.open("f", os.O_RDWR | os.O_CREAT); os.write(fd, noise(300 * P)); os.fsync(fd)
os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
at = new(400 * P, 1, fd, 2 * P); os.close(fd); os.unlink("f")
move(); move()
assert get(at, 298 * P) == noise(300 * P)[2 * P :]
""",
    "System V": """
ids = [libc.shmget(0, MIB + 7, 0o1600) for _ in "ab"]; places = [libc.shmat(each, L(0), 0) for each in ids]
for seed, at in enumerate(places): put(at + P, noise(MIB + 7 - P, seed))
libc.shmdt(L(places[1]))
move(); move()
places[1] = libc.shmat(ids[1], L(0), 0)
for seed, at in enumerate(places): assert get(at, MIB + 7) == bytes(P) + noise(MIB + 7 - P, seed)
""",
}


def saved_bytes(saved):
    names = [name for name in saved.virtual_files.sizes if name.startswith("memory/")]
    return sum(len(run) for name in names for _, run in saved.virtual_files.runs(name))


def image_bytes(saved):
    return sum(path.stat().st_size for path in (saved.directory / "image").iterdir())


@pytest.mark.parametrize("kind", KINDS)
async def test_each_kind_comes_back(moved, kind):
    assert await moved(TOOLS + KINDS[kind] + "print('right')") == "right\n"


async def test_a_restore_leaves_no_mapping_behind(moved):
    """The shim's table may double once, by how many files the host has, so it is counted and not measured."""
    program = """
def size():
    total = tables = 0
    for line in open("/proc/self/maps"):
        start, end = (int(each, 16) for each in line.split()[0].split("-"))
        if line.endswith("identity/table\\n"): tables += 1
        else: total += end - start
    return total, tables
move(); print(*size()); move(); print(*size())
"""
    first, second = (await moved(program)).splitlines()
    assert first == second
    assert first.endswith(" 1")


@pytest.mark.parametrize("has_scan", [True, False], ids=["Linux 6.7", "Linux 6.1"])
async def test_reserved_addresses_cost_nothing(start, monkeypatch, has_scan):
    def unknown(*_):
        raise OSError(errno.ENOTTY, "")

    if not has_scan:
        monkeypatch.setattr(residence.Space, "_scan", unknown)
    size, pages = (20 * 10**12 if has_scan else 10**11), 2000
    program = f"""
untouched, shared = new(10 * 10**12, PRIVATE | NORESERVE), new(2**30, SHARED)
at = new({size}, PRIVATE | NORESERVE)
libc.madvise(L(at), L({size}), 15)  # no huge pages
places = [shared + 2**29, *range(at, at + {size} - P, {size // pages} // P * P)]
for place in places: put(place, noise(P, place))
move()
assert all(get(place, P) == noise(P, place) for place in places)
"""
    job = await start(python=TOOLS + program)
    assert await job.at_move()
    saved = await job.save()
    assert job.launch.use.measure() < 64 * MIB
    assert pages * 4096 < saved_bytes(saved) < 32 * MIB
    await job.restore(saved)
    assert job.launch.use.measure() < 64 * MIB
    job.go_on()
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)


async def test_what_workers_share_with_their_parent_is_saved_and_restored_once(start):
    """Each then changes, drops and unmaps other parts, so that no two have the same mappings."""
    program = """
SIZE = 48 * MIB; at = new(SIZE); gate, opener = os.pipe(); ready, teller = os.pipe()
for part in range(48): put(at + part * MIB, noise(MIB, part))
me = next((number for number in range(1, 7) if not os.fork()), 0)
put(at + me * MIB + 5, noise(MIB // 2, 100 + me)); put(at + (10 + me) * MIB, bytes(3 * P))
libc.madvise(L(at + (20 + me) * MIB), 5 * P, 4); libc.munmap(L(at + (30 + me) * MIB), MIB)
def digests(): return [hashlib.sha1(view(at + n * MIB, MIB)).digest() for n in range(47) if n != 30 + me]
before = digests()
if me:
    os.write(teller, b"."); os.read(gate, 1); put(at + 47 * MIB, b"its own")
    os._exit(digests() != before)
for _ in range(6): os.read(ready, 1)
move(); move()
os.write(opener, b"......")
assert [os.wait()[1] for _ in range(6)] == [0] * 6 and digests() == before
assert get(at + 47 * MIB, MIB) == noise(MIB, 47)
"""
    job = await start(python=TOOLS + program)
    while await job.at_move():
        saved = await job.save()
        assert 48 * MIB < saved_bytes(saved) < 96 * MIB
        assert image_bytes(saved) < MIB
        await job.restore(saved)
        assert 48 * MIB < proportional_size(job) < 96 * MIB
        job.go_on()
    assert (job.saves, (await job.finish()).outcome) == (2, Outcome(Cause.EXITED, 0))


async def test_a_capture_reads_each_process_by_its_id_and_leaves_shared_pages_shared(start, tmp_path):
    program = """
at = new(80 * MIB); put(at, noise(32 * MIB)); ready, teller = os.pipe()
me = next((number for number in (1, 2) if not os.fork()), 0)
put(at, noise(4 * MIB, me + 1)); libc.mprotect(L(at + 9 * P), 2 * P, 0)
if me: os.write(teller, b"."); time.sleep(1000)
os.read(ready, 1); os.read(ready, 1); move()
"""
    job = await start(python=TOOLS + program)
    assert await job.at_move()
    (empty := tmp_path / "empty").mkdir()
    job.sandbox.set_due(True)
    virtual_files, before = (await job.sandbox.freeze()).virtual_files, proportional_size(job)
    (capture := Tracker(JOB, empty, tmp_path).capture(None)).add_virtual_files(virtual_files)
    assert proportional_size(job) < before + MIB
    assert len({each.process for each in virtual_files.values()} & set(job.launch.use.pids())) >= 3
    (plain := Tracker(JOB, empty, tmp_path).capture(None)).add_virtual_files(
        {name: replace(each, process=0) for name, each in virtual_files.items()}
    )
    assert capture.seal(1, 1)[1].checkpoint == plain.seal(1, 1)[1].checkpoint
    await job.sandbox.resume()


def proportional_size(job):
    lines = [
        line
        for pid in job.launch.use.pids()
        for line in Path(f"/proc/{pid}/smaps_rollup").read_text().split("\n")
    ]
    return sum(int(line.split()[1]) for line in lines if line.startswith("Pss_Anon")) * 1024


class Tampered(VirtualFiles):
    def __init__(self, virtual_files, content):
        self.sizes = virtual_files.sizes | {index.NAME: len(content)}
        self._virtual_files, self._content = virtual_files, content

    def _runs_over(self, name, start, stop):
        return (
            iter([(0, memoryview(self._content))])
            if name == index.NAME
            else self._virtual_files.runs(name, start, stop)
        )


async def test_a_bad_index_or_copy_fails_the_restore_and_none_of_the_job_runs(start):
    job = await start(python="move(); print('ran')")
    assert await job.at_move()
    saved, descriptors = await job.save(), []
    (saved.directory / "work/waiting").unlink()

    def changed(**fields):
        found = index.read(saved.virtual_files)
        found.processes = {
            name: msgspec.structs.replace(each, **fields) for name, each in found.processes.items()
        }
        return Tampered(saved.virtual_files, msgspec.msgpack.encode(found))

    def rot(name, *span):
        if name.startswith("memory/process"):
            raise BadCopy("It has rotted.")
        return saved.virtual_files.runs(name, *span)

    everything, rotten = index.encode(np.array([[0, 2**45]])), changed()
    rotten._runs_over = rot
    for virtual_files in (
        Tampered(saved.virtual_files, b"\xc1"),
        Tampered(saved.virtual_files, msgspec.msgpack.encode([{}, {}])),
        changed(mappings=everything, huge=everything),
        changed(inheriting=everything, lent=everything),
        changed(over_files=index.encode(np.array([[5, 2**63 - 1], [-(2**63), 9]]))),
        changed(windows=[-1, 2**62]),
        rotten,
    ):
        await job.restore(replace(saved, virtual_files=virtual_files))
        result = await job.finish()
        cause = Cause.BAD_COPY if virtual_files is rotten else Cause.CANNOT_RESTORE
        assert (result.outcome.cause, result.stdout) == (cause, ""), result
        await job.sandbox.kill()
        descriptors.append(len(os.listdir("/proc/self/fd")))
    assert descriptors[-1] <= descriptors[0]


@pytest.mark.parametrize("seed", range(20))
def test_lists_of_pages_behave_as_sets(seed):
    rng = random.Random(seed)
    sets = [set(rng.sample(range(40), rng.randrange(41))) for _ in range(4)]
    *some, other = (index.decode(index.encode(index.spans_of(np.array(sorted(each), int)))) for each in sets)
    assert index.pages_of(union(some, without=other)).tolist() == sorted(set.union(*sets[:3]) - sets[3])
