"""What forked workers share is saved once, and still comes back as each had it."""

import asyncio
import os

import pytest

from tests.snapshot.test_memory import TOOLS
from tidepool.checkpoint.tables.arrays import np
from tidepool.drivers.sandbox.guards import counting, usage
from tidepool.drivers.snapshot.memory import frames, sharing
from tidepool.host.inspection.processes import Meter
from tidepool.model.job import Cause, ResourceUse

PROGRAM = f"""{TOOLS}
first, second = new(4 * MIB), new(4 * MIB, PRIVATE | NORESERVE)  # which cannot become one mapping
put(first, noise(3 * MIB) + bytes(MIB)), put(second, noise(4 * MIB, 1))
def digest(): return hashlib.sha1(get(first, 4 * MIB) + get(second, 4 * MIB)).digest()
def shift(source, to): assert libc.mremap(L(source), L(4 * MIB), L(4 * MIB), 3, L(to)) != -1
def write(): put(first + 9 * P, b"new"), put(first + 3 * MIB + P, b"new")
def write_and_fork():
    write()
    if not os.fork(): time.sleep(1000)
def read_into(): open("/dev/urandom", "rb", 0).readinto(view(second + P, 40 * P))
def drop_and_read(): libc.madvise(L(second + MIB), MIB, 4), digest()
def swap():
    shift(first, spare := new(4 * MIB)), shift(second, first), shift(spare, second)
def map_anew():
    assert libc.mmap(L(first), L(4 * MIB), 3, PRIVATE | 0x10, -1, L(0)) == first
    put(first, noise(MIB, 2))
def nothing(): pass
answers, answer = os.pipe()
def work(change):
    (gate, opener) = os.pipe()
    if os.fork(): return opener
    os.read(gate, 1), change()
    wanted = digest()
    os.write(answer, b"."), os.read(gate, 1), os.write(answer, b"y" if digest() == wanted else b"n")
    time.sleep(1000)
def ask(gates): return b"".join(os.write(gate, b".") and os.read(answers, 1) for gate in gates)
gates = list(map(work, (nothing, write, write_and_fork, read_into, drop_and_read, swap, map_anew, nothing)))
move()
ask(gates)
put(first + MIB, noise(MIB, 3))  # the parent, which lent those pages
ask(late := [work(nothing), work(write)])
wanted = digest()
move()
print(ask(gates + late).decode(), digest() == wanted, flush=True)
time.sleep(1000)
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="only root sees physical pages")
async def test_their_numbers_spare_most_reading_and_give_the_same_shares(start, monkeypatch):
    compared, lenders, find, found = [], sharing._lenders, sharing._find_lenders, []

    def counted(memories, all_places):
        compared.append(sum(map(sharing.size_of, all_places)))
        return lenders(memories, all_places)

    def in_both_ways(spaces, places):
        with monkeypatch.context() as patch:
            patch.setattr(sharing, "find_twins", lambda *_: [{}] * len(spaces))
            found.append(find(spaces, places))
        found.append(find(spaces, places))
        return found[-1]

    monkeypatch.setattr(sharing, "_lenders", counted)
    monkeypatch.setattr(sharing, "_find_lenders", in_both_ways)
    job = await start(python=PROGRAM)
    for _ in "12":
        assert await job.at_move()
        await job.save()
        job.go_on()
        slow, quick = (
            [{key: its.tolist() for key, its in each.items()} for each in way] for way in found[-2:]
        )
        assert slow == quick and compared[-1] < compared[-2] / 3, compared


def test_a_number_that_passed_to_another_page_between_two_looks_is_not_believed(monkeypatch):
    answers = {0: [[5, 6], [9, 6]], 1: [[5, 6]]}
    monkeypatch.setattr(frames, "_numbers", lambda file, *_: np.array(answers[file].pop(0), np.uint64))
    [(process, first, spans)] = frames._twins_between([0, 1], [np.array([[100, 102]])] * 2, 100, 102)
    assert (process, first, spans.tolist()) == (1, 0, [[101, 102]])


@pytest.mark.parametrize("sees_numbers", [False, True])
async def test_every_way_of_changing_shared_pages_is_seen(start, monkeypatch, sees_numbers):
    if not sees_numbers:
        monkeypatch.setattr(frames, "_NUMBER", np.uint64(0))
    job = await start(python=PROGRAM)
    for is_last in (False, True):
        assert await job.at_move()
        for _ in range(2):
            saved = await job.save()
        if is_last:
            await job.restore(saved)
        job.go_on()
    assert await job.until(lambda: job.stdout.endswith("\n"))
    assert job.stdout == "y" * 10 + " True\n"


async def test_their_memory_is_counted_seldom_until_they_copy_it(start, monkeypatch):
    counts, count = [], usage.check_memory
    monkeypatch.setattr(usage, "check_memory", lambda *given: counts.append(1) or count(*given))
    monkeypatch.setattr(counting, "DEAR_SECONDS", 0)
    monkeypatch.setattr(counting, "SHARE", 1e-9)
    program = """
put(at := new(60 * MIB), b"x" * 60 * MIB), os.fork(), os.fork(), time.sleep(0.3), move()
for page in range(at, at + 60 * MIB, P): put(page, b"y")
time.sleep(1000)
"""
    job = await start(python=TOOLS + program, memory=160 * 2**20)
    assert await job.at_move()
    await asyncio.sleep(1)
    before = len(counts)
    await asyncio.sleep(1.5)
    for _ in range(3):  # as `status` does
        assert 60 * 2**20 < Meter().measure(job.launch, ResourceUse(), False).memory_in_use < 100 * 2**20
    assert len(counts) <= before + 1
    job.go_on()
    assert (await asyncio.wait_for(job.finish(), 60)).outcome.cause is Cause.MEMORY_LIMIT
