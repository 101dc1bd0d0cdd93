"""A file that only its mappings hold comes back whole, and as a file."""

# ruff: noqa: E501
import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.model.job import Cause, Outcome

OPENINGS = {
    "on a disk": "file = os.open('x', os.O_RDWR | os.O_CREAT); os.unlink('x')",
    "in /dev/shm": "file = os.open('/dev/shm/x', os.O_RDWR | os.O_CREAT); os.unlink('/dev/shm/x')",
    "in a replaced folder": "os.mkdir('d'); file = os.open('d/' + 'x' * 255, os.O_RDWR | os.O_CREAT); os.system('rm -r d; touch d')",
    "never named": "file = os.open('.', os.O_RDWR | os.O_TMPFILE)",
    "a memfd": "file = os.memfd_create('x')",
}
FILLED = """
libc.mremap.restype = ctypes.c_void_p; os.write(file, b"a" * P + b"b" * P + b"c" * P + b"d")
def line(at): return next(each.split() for each in open("/proc/self/maps") if each.startswith(f"{at:x}-"))
"""
CASES = {
    "its file system, its rest and its end": """
at = libc.mmap(None, P, 3, 1, file, L(P)); os.close(file)
def home(): return {each[4] for each in map(str.split, open("/proc/self/mountinfo")) if each[2] == line(at)[3]} & {"/work", "/dev/shm"}
before = home(); move(); move(); assert home() == before
at = libc.mremap(L(at), P, 4 * P, 1); assert get(at + P, P + 2) == b"c" * P + b"d\\0"
assert in_child(lambda: len(get(at + 3 * P, 1))) == -signal.SIGBUS
assert not libc.remap_file_pages(L(at), P, 0, 0, 0) and get(at, 1) == b"a"
""",
    "what lies under a private copy": """
at = new(2 * P, 2, file); os.close(file); put(at, b"x" * 2 * P); assert not libc.mlock(L(at), P); move(); move()
assert get(at, 2 * P) == b"x" * 2 * P; libc.munlockall(); libc.madvise(L(at), 2 * P, 4); assert get(at, 2 * P) == b"a" * P + b"b" * P
""",
    "a private view of another's writes": """
at = libc.mmap(None, P, 1, 2, file, L(2 * P))
worker(lambda: (new(3 * P, 1, file), os.close(file))[0], lambda its: (put(its + 2 * P, b"x"), get(its, 1))[1] == b"a")
os.close(file); move(); move(); join(); assert get(at, 2) == b"xc"
""",
    "the lowest code of its process": """
at = libc.mmap(L(MIB), 2 * P, 5, 0x12, file, L(0)); os.close(file); move(); move(); assert get(at, 2 * P) == b"a" * P + b"b" * P
""",
    "no content": "os.ftruncate(file, 0); at = new(P, 1, file); os.close(file); move(); assert in_child(lambda: len(get(at, 1))) == -signal.SIGBUS",
}


@pytest.mark.parametrize("opening", OPENINGS)
@pytest.mark.parametrize("case", CASES)
async def test_it_keeps(moved, case, opening):
    await moved(PROGRAM + OPENINGS[opening] + FILLED + CASES[case])


async def test_reading_it_leaves_the_running_job_as_it_was(start):
    program = """
areas = [new(3 * P, kind, file) for kind in (2, 1)]; os.close(file); put(areas[0], b"x"); assert not libc.mlock(L(areas[0]), 3 * P)
other = os.memfd_create("y"); os.ftruncate(other, 3 * P); put(own := new(3 * P, 2, other), b"y"); os.close(other); libc.mlock(L(own), 3 * P)
def state(): return [each for name in ("maps", "status") for each in open(f"/proc/self/{name}") if "deleted" in each or "VmLck" in each]
before = state(); move(); assert state() == before and [get(at, 1) for at in (*areas, own)] == [b"x", b"a", b"y"]
"""
    job = await start(python=PROGRAM + OPENINGS["on a disk"] + FILLED + program)
    assert await job.at_move()
    await job.rehearse()
    job.go_on()
    assert (result := await job.finish()).outcome == Outcome(Cause.EXITED, 0), result.stderr


async def test_many_processes_open_a_file_that_has_no_name_at_once(moved):
    program = """
files = [os.open(".", os.O_RDWR | os.O_TMPFILE) for _ in "12"]; [os.write(each, b"a") for each in files]
areas = [new(P, 1, each) for each in files * 100]
for _ in range(16): worker(after=lambda _: all(get(at, 1) == b"a" for at in areas))
move(); move(); join()
"""
    await moved(PROGRAM + program)
