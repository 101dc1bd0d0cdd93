"""A lock lasts as long as any descriptor or mapping of its open file, and no longer."""

# ruff: noqa: E501
import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.drivers.interface import Declined

TAKERS = {
    "flock": "def take(file, shared=False): fcntl.flock(file, fcntl.LOCK_NB | (fcntl.LOCK_SH if shared else fcntl.LOCK_EX))",
    "OFD": "def take(file, shared=False): fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack('hhqqi4x', not shared, 0, 5, 9, 0))",
}
TOOLS = """
open("f", "wb").write(bytes(3 * P))
def is_locked(shared=False):
    with open("f", "r+") as file: return fails(lambda: take(file, shared))
def hold(kind=1, shared=False):
    with open("f", "r+") as file: take(file, shared); return new(2 * P, kind, file.fileno())
def drop(at): return not libc.munmap(L(at), 2 * P)
"""
CASES = {
    "a shared mapping": "at = hold(); move(); move(); assert is_locked(True) and drop(at) and not is_locked()",
    "a private one in two parts": "put(at := hold(2, True), b'x'); libc.mprotect(L(at), P, 1); move(); move(); libc.munmap(L(at), P); assert is_locked() and not is_locked(True) and drop(at) and not is_locked()",
    "two mappings of one closed descriptor": """
for kind in (1, 2):
    take(file := os.open('f', 2)); put(a := libc.mmap(None, 2 * P, 3, kind, file, L(P)), b"x"); b = libc.mmap(None, 2 * P, 1, kind, file, L(0)); os.close(file)
    move(); move(); assert drop(a) and is_locked() and drop(b) and not is_locked()
""",
    "only a child's copy": "at = hold(); worker(); drop(at); move(); move(); assert is_locked(); join(); assert not is_locked()",
    "a mapping, after the taker has ended": "file = os.open('f', 2); in_child(lambda: take(file) or 0); at = new(2 * P, 1, file); os.close(file); move(); move(); assert is_locked() and drop(at) and not is_locked()",
    "a mapping, and a descriptor that is closed later": """
for kind in (1, 2):
    take(file := os.open('f', os.O_RDWR | os.O_SYNC)); os.read(file, 7); put(at := new(2 * P, kind, file), b"x"); libc.mprotect(L(at), 2 * P, 1); libc.madvise(L(at), 2 * P, 1); move(); move()
    assert os.lseek(file, 0, 1) == 7 and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_SYNC; os.close(file); assert is_locked() and drop(at) and not is_locked()
""",
    "a descriptor, and not another open's mapping": "take(file := os.open('f', 2)); new(P, 1, other := os.open('f', 2)); os.close(other); move(); move(); assert is_locked(); os.close(file); assert not is_locked()",
    "a mapping, and not a reader's": "worker(lambda: new(P, 1, os.open('f', 2))); at = hold(); move(); move(); assert is_locked() and drop(at) and not is_locked(); join()",
}


@pytest.mark.parametrize("taker", TAKERS)
@pytest.mark.parametrize("case", CASES)
async def test_it_is_held_by(moved, case, taker):
    await moved(PROGRAM + TAKERS[taker] + TOOLS + CASES[case])


async def test_each_worker_has_its_own_shared_flock(moved):
    program = "worker(lambda: hold(1, True)); at = hold(1, True); move(); move(); join(); assert is_locked() and drop(at) and not is_locked()"
    await moved(PROGRAM + TAKERS["flock"] + TOOLS + program)


async def test_each_mapping_has_its_own_shared_flock(moved):
    program = "a, b = hold(1, True), hold(1, True); move(); move(); assert drop(a) and is_locked() and drop(b) and not is_locked()"
    await moved(PROGRAM + TAKERS["flock"] + TOOLS + program)


async def test_an_flock_on_a_read_only_mount_is_kept(start):
    program = """
def is_locked(): return f"READ {os.getpid()} " in open("/proc/locks").read()
with open("/usr/bin/tsort") as file: take(file, True); at = new(2 * P, 2, file.fileno())
move(); print(is_locked(), drop(at), is_locked())"""
    job = await start(python=PROGRAM + TAKERS["flock"] + TOOLS + program)
    assert await job.at_move()
    await job.rehearse()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).stdout == "True True False\n"


@pytest.mark.parametrize("taker", TAKERS)
async def test_which_of_two_closed_descriptors_held_it_is_not_guessed(start, taker):
    program = "new(P, 1, other := os.open('f', 2)); os.close(other); at = hold(); move()"
    job = await start(python=PROGRAM + TAKERS[taker] + TOOLS + program)
    assert await job.at_move()
    with pytest.raises(Declined, match="One of several mappings"):
        await job.save()


async def test_an_ofd_lock_on_a_read_only_mount_is_kept(moved):
    program = """
def span(kind, at=time.time_ns()): return struct.pack('hhqqi4x', kind, 0, at, 1, 0)
with open("/usr/bin/ptx") as file: fcntl.fcntl(file, fcntl.F_OFD_SETLK, span(0)); new(P, 2, file.fileno())
move(); assert fcntl.fcntl(open("/usr/bin/ptx"), fcntl.F_OFD_GETLK, span(1))[0] == fcntl.F_RDLCK"""
    await moved(PROGRAM + program)


@pytest.mark.parametrize("taker", TAKERS)
async def test_a_lock_that_is_taken_after_a_restore_is_held_by_an_older_mapping(moved, taker):
    program = "at = new(2 * P, 1, file := os.open('f', 2)); move(); take(file); os.close(file); assert is_locked() and drop(at) and not is_locked()"
    await moved(PROGRAM + TAKERS[taker] + TOOLS + program)


LATER = {
    "the last of 300 files": "for n in range(300): os.write(file := os.open(path := f'f{n}', 66), bytes(P)); at = libc.mmap(L(2**40 + 4 * n * P), 2 * P, 3, 1, file, L(0))",
    "a memfd": "os.write(file := os.memfd_create('m'), bytes(P)); path = f'/dev/fd/{os.open(f\"/dev/fd/{file}\", 0)}'; at = new(2 * P, 2, file)",
    "a file of the host": "at = new(2 * P, 2, file := os.open(path := '/usr/bin/pathchk', 0))",
}


@pytest.mark.parametrize("case", LATER)
async def test_so_is_one_on(moved, case):
    program = """
def is_locked():
    with open(path) as other: return fails(lambda: take(other))
move(); take(file); os.close(file); assert is_locked() and drop(at) and not is_locked()"""
    await moved(PROGRAM + TAKERS["flock"] + TOOLS + LATER[case] + program)


async def test_a_mapped_memfd_can_still_be_run(moved):
    program = "os.write(file := os.memfd_create('m'), open('/bin/echo', 'rb').read()); new(P, 2, file); worker(); move(); join(); os.execve(file, ['echo', 'ran'], {})"
    assert await moved(PROGRAM + program) == "ran\n"


async def test_whose_flock_it_is_on_a_read_only_mount_is_not_guessed(start):
    program = "file = os.open('/usr/bin/pinky', 0); in_child(lambda: take(file, True) or 0); at = new(2 * P, 2, file); move(); os.close(file); move()"
    job = await start(python=PROGRAM + TAKERS["flock"] + TOOLS + program)
    assert await job.at_move() and await job.save()
    job.go_on()
    assert await job.at_move()
    with pytest.raises(Declined, match="pinky"):
        await job.save()


MANY = "file = os.open('f', 2); kept = [new(P, 1, file) for _ in range(1100)]"
UNTIED = {
    "1,100 mappings": MANY,
    "1,100 that are gone but one": f"{MANY}; move(); file = os.dup(file); [libc.munmap(L(at), P) for at in kept[1:]]",
    "direct": "new(P, 1, file := os.open('f', os.O_RDWR | os.O_DIRECT))",
    "only a child's": "file = os.open('f', 2); worker(lambda: (new(P, 1, file), os.close(file)))",
}


@pytest.mark.parametrize("taker", TAKERS)
@pytest.mark.parametrize("case", UNTIED)
async def test_one_that_an_older_mapping_might_not_hold_fails_the_job_aloud(start, case, taker):
    job = await start(
        python=f"{PROGRAM}{TAKERS[taker]}{TOOLS}{UNTIED[case]}; move(); take(file); print('on')"
    )
    while await job.at_move():
        await job.restore(await job.save())
        job.go_on()
    result = await job.finish()
    assert (result.outcome.exit_code, result.stdout) == (1, "")
    assert result.outcome.detail.startswith("it locked '/work/f' after a restore")


BOTH_MAP = """
file = os.open('f', 2); worker(lambda: (new(P, 1, file), os.close(file), %s))
kept = new(2 * P, 1, other := os.open('f', 2)); os.close(other)
"""
POSIX_LOCK = "fcntl.lockf(os.open('f', 2), fcntl.LOCK_EX, 1, P)"


@pytest.mark.parametrize("taker", TAKERS)
@pytest.mark.parametrize("steps", ["move(); move(); take(file)", "take(file); move(); move()"])
async def test_a_lock_is_held_by_the_mapping_of_another_process_that_closed_it(moved, steps, taker):
    end = "; os.close(file); assert is_locked(); join(); assert not is_locked()"
    await moved(PROGRAM + TAKERS[taker] + TOOLS + BOTH_MAP % 0 + steps + end)


async def test_if_that_one_cannot_be_asked_the_lock_fails_the_job_aloud(start):
    job = await start(python=PROGRAM + TAKERS["flock"] + TOOLS + BOTH_MAP % POSIX_LOCK + "move(); take(file)")
    assert await job.at_move()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).outcome.detail.startswith("it locked '/work/f' after a restore")


async def test_or_declines_the_snapshot_while_it_lasts(start):
    job = await start(python=PROGRAM + TAKERS["flock"] + TOOLS + BOTH_MAP % POSIX_LOCK + "take(file); move()")
    assert await job.at_move()
    with pytest.raises(Declined, match="Another process's mapping of /work/f"):
        await job.save()


async def test_workers_may_each_map_a_file_and_lock_it_through_a_second_open(moved):
    program = """
def before(): new(P, 1, first := os.open('f', 2)); os.close(first); return os.open('f', 2)
for _ in range(8): worker(before, lambda file: not take(file, True))
move(); move(); join(); assert not is_locked()"""
    await moved(PROGRAM + TAKERS["flock"] + TOOLS + program)


@pytest.mark.parametrize("taker", TAKERS)
async def test_such_a_job_may_lock_whatever_it_opens_afresh(moved, taker):
    program = f"{MANY}; take(old := open('g', 'w')); move(); take(old); take(other := os.open('f', 2)); move(); assert is_locked()"
    await moved(PROGRAM + TAKERS[taker] + TOOLS + program)


AT_ONE_ADDRESS = "\ndef place(file): libc.mmap(L(2**40), 2 * P, 3, 1, file, L(0)); os.close(file)\n"


@pytest.mark.parametrize("steps", ["move(); take(file)", "take(file); move()"])
async def test_a_relatives_mapping_at_the_same_address_does_not_hold_it(moved, steps):
    program = f"file = os.open('f', 2); worker(lambda: place(file)); place(os.open('f', 2)); {steps}"
    end = "; os.close(file); assert is_locked(); join(); assert not is_locked()"
    await moved(PROGRAM + TAKERS["flock"] + TOOLS + AT_ONE_ADDRESS + program + end)


ALIKE = {
    "a sibling's": "worker(lambda: place(os.open('f', 2))); worker(lambda: (take(file := os.open('f', 2)), place(file)))",
    "a child's own": "worker(lambda: place(os.open('f', 2))); take(file := os.open('f', 2)); place(file)",
    "a child's copy": "hold(); worker()",
}


@pytest.mark.parametrize("taker", TAKERS)
@pytest.mark.parametrize("case", ALIKE)
async def test_once_the_descriptor_is_closed_an_address_decides_nothing(start, case, taker):
    job = await start(python=f"{PROGRAM}{TAKERS[taker]}{TOOLS}{AT_ONE_ADDRESS}{ALIKE[case]}; move()")
    assert await job.at_move()
    with pytest.raises(Declined, match="One of several mappings"):
        await job.save()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="4201: its descriptor is in doubt")
async def test_a_restored_job_may_lock_a_file_that_it_has_mapped_very_often(moved):
    await moved(f"{PROGRAM}{TAKERS['flock']}{TOOLS}{MANY}; move(); take(file)")
