"""A later capture equals a first one, whatever the job has done, and leaves its mappings as they were."""

import random
from contextlib import closing

import pytest

from tests.checkpoint.copy_helpers import JOB
from tests.snapshot.test_memory import MIB, TOOLS
from tidepool.checkpoint.capture.tracker import Tracker

PROGRAM = f"""{TOOLS}
SIZE, dice, children = 12 * MIB, random.Random(SEED), []
def fresh(at=0):
    at = libc.mmap(L(at), L(SIZE), 3, PRIVATE | 0x10 * bool(at), -1, L(0))
    libc.madvise(L(at), SIZE, 15)  # no huge pages
    return at
areas = [fresh() for _ in range(4)]
for at in areas: put(at, dice.randbytes(SIZE - MIB))
def somewhere(): return dice.choice(areas) + dice.randrange(SIZE // P - 64) * P
def length(): return dice.randrange(1, 64) * P
def shift(source, to): assert libc.mremap(L(source), L(SIZE), L(SIZE), 3, L(to)) != -1
def write(): put(somewhere() + 9, dice.randbytes(3))
def zero(): put(somewhere(), bytes(length()))
def read(): get(somewhere(), length())
def read_into(): open("/dev/urandom", "rb", 0).readinto(view(somewhere(), length()))
def through_proc(): os.pwrite(file := os.open("/proc/self/mem", os.O_RDWR), b"x", somewhere()), os.close(file)
def drop(): libc.madvise(L(somewhere()), length(), 4)
def drop_and_read(): libc.madvise(L(at := somewhere()), 8 * P, 4), get(at, 8 * P)
def free():
    for advice in (8, 21): libc.madvise(L(areas[0] + MIB), MIB, advice)
def protect(): libc.mprotect(L(at := somewhere()), P, 1), libc.mprotect(L(at), P, 3), put(at, b"p")
def collapse(): [libc.madvise(L(areas[1]), SIZE, advice) for advice in (14, 25, 15)]
def swap(): shift(areas[2], spare := fresh()), shift(areas[3], areas[2]), shift(spare, areas[3])
def map_anew(): put(fresh(dice.choice(areas)), dice.randbytes(SIZE))
def fork():
    children.append(os.fork())
    if not children[-1]: write(), os.kill(os.getpid(), 19)
def end_child():
    if children: os.kill(children[-1], 9), os.waitpid(children.pop(), 0)
ALL = [write] * 6 + [zero, read, read_into, through_proc, drop, drop_and_read, free, protect, collapse, swap]
move(), move()
write(), fork(), move(), move()
while True:
    for change in dice.sample(ALL + [map_anew, fork, end_child, end_child], 5): change()
    move()
"""


@pytest.mark.parametrize("seed", range(2))
async def test_it_misses_no_change(start, tmp_path, seed):
    job = await start(python=f"SEED = {seed}{PROGRAM}")
    (empty := tmp_path / "empty").mkdir()
    fates = random.Random(seed).choices(["given up", "never taken", "saved"], [1, 1, 5], k=12)
    saved = None
    with closing(Tracker(JOB, empty, tmp_path)) as tracker:
        for number, fate in enumerate(["saved", "saved", "never taken", "saved", *fates], 1):
            assert await job.at_move()
            job.sandbox.set_due(True)
            extracts = (await job.sandbox.freeze()).virtual_files
            if fate != "never taken":
                (capture := tracker.capture(saved)).add_virtual_files(extracts)
            if fate == "given up":
                capture.close()
            elif fate == "saved":
                with closing(Tracker(JOB, empty, tmp_path)) as plain:
                    (whole := plain.capture(None)).add_virtual_files(extracts)
                    saved = capture.seal(1, number)[1].checkpoint
                    assert saved == whole.seal(1, number)[1].checkpoint
            job.sandbox.set_due(False)
            await job.sandbox.resume()
            job.go_on()


async def test_a_job_cannot_watch_its_own_pages_which_no_snapshot_would_keep(start):
    program = """
import errno, fcntl
def answers():
    yield libc.syscall(323, 1, 0, 0, 0, 0, L(0)) < 0 and ctypes.get_errno()  # userfaultfd
    try: fcntl.ioctl(os.open("/proc/self/pagemap", 0), 0xC0606610, bytes(96))  # PAGEMAP_SCAN
    except OSError as error: yield error.errno
for _ in "12": print(*map(errno.errorcode.get, answers())), move()
"""
    job = await start(python=TOOLS + program)
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    assert (await job.finish()).stdout == "ENOSYS ENOTTY\n" * 2


@pytest.mark.parametrize("shared", [False, True])
@pytest.mark.parametrize(("offset", "size"), [(1, 64), (64, 65)], ids=["over a part", "beside"])
async def test_a_mapping_that_is_mended_after_a_snapshot_can_be_resized(start, offset, size, shared):
    program = f"""
libc.munmap(L((at := new(256 * MIB)) + 64 * MIB), L(192 * MIB)), put(at, b"x" * 64 * MIB)
if {shared} and not os.fork(): os.kill(os.getpid(), 19)
move()
libc.mmap(L(at + {offset} * MIB), L(MIB), 3, PRIVATE | 0x10, -1, L(0))
print(libc.mremap(L(at), L({size} * MIB), L(128 * MIB), 1) != -1, flush=True)
os.kill(-1, 9) if {shared} else None
"""
    job = await start(python=TOOLS + program)
    assert await job.at_move()
    await job.rehearse()
    job.go_on()
    assert (await job.finish()).stdout == "True\n"


@pytest.mark.parametrize(("changed", "least", "most"), [(0, 0, 32), (96, 88, 112)])
async def test_the_memory_for_a_second_capture_is_what_it_will_need(start, tmp_path, changed, least, most):
    program = f"put(at := new(96 * MIB), b'x' * 96 * MIB), move(), put(at, b'y' * {changed} * MIB), move()"
    job = await start(python=TOOLS + program)
    (empty := tmp_path / "empty").mkdir()
    assert await job.at_move()
    with closing(Tracker(JOB, empty, tmp_path)) as tracker:
        tracker.prepare(104 * MIB, 2**40)
        job.sandbox.set_due(True)
        (capture := tracker.capture(None)).add_virtual_files((await job.sandbox.freeze()).virtual_files)
        job.sandbox.set_due(False)
        await job.sandbox.resume()
        capture.seal(1, 1)  # and saved, so nothing refers to it
        assert tracker.held.memory_bytes < 32 * MIB  # for its libraries
        job.go_on()
        assert await job.at_move()
        tracker.prepare(104 * MIB, 2**40)
        assert least * MIB <= tracker.held.memory_bytes <= most * MIB
