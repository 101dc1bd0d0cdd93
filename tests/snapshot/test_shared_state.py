"""What processes share, and what the kernel shows only in part, comes back as it was."""

# ruff: noqa: E501
import pytest

from tests.snapshot.test_kernel_state import IMPORTS
from tests.snapshot.test_memory import MIB, TOOLS, proportional_size, saved_bytes
from tidepool.model.job import Cause, Outcome

# `worker(before, after)` returns once `before` has run in a child. `join()` has each run `after`.
WORKERS = """
gate, opener = os.pipe(); ready, teller = os.pipe(); workers = []
def worker(before=lambda: None, after=lambda kept: True):
    if not (pid := os.fork()):
        kept = before(); os.write(teller, b"."); os.read(gate, 1); os._exit(not after(kept))
    os.read(ready, 1); workers.append(pid)
def join():
    os.write(opener, bytes(len(workers)))
    assert not any(os.waitpid(pid, 0)[1] for pid in workers)
"""
PROGRAM = IMPORTS + TOOLS + WORKERS

CASES = {
    "arrays that together pass the host's memory": """
size = sum(int(line.split()[1]) for line in open("/proc/meminfo") if line.startswith(("MemTotal", "SwapTotal"))) // 10 * P
def joined():
    at = libc.mmap(L(0), L(3 * size + 2 * P), 0, PRIVATE, -1, L(0)) + P
    assert not any(libc.mprotect(L(at + n * size), L(size), 3) for n in range(3))
    return at
used, unused = joined(), joined(); put(used + size, b"kept"); move(); move(); put(unused + 3 * size - 1, b"x")
assert get(used + size, 4) == b"kept" and all(f"{at:x}-{at + 3 * size:x} rw-p" in open("/proc/self/maps").read() for at in (used, unused))
""",
    "shared memory that is unmapped for now": """
libc.mremap.restype = ctypes.c_void_p
at = new(8 * MIB, 0x21); put(at, noise(8 * MIB)); libc.munmap(L(at), L(MIB)); libc.munmap(L(at + 2 * MIB), L(6 * MIB)); move(); move()
at = libc.mremap(L(at + MIB), L(MIB), L(7 * MIB + P), 1); assert get(at, 7 * MIB) == noise(8 * MIB)[MIB:]
assert in_child(lambda: len(get(at + 7 * MIB, 1))) == -signal.SIGBUS
assert not libc.remap_file_pages(L(at), P, 0, 0, 0) and get(at, P) == noise(8 * MIB)[:P]
""",
    "shared memory with a gap": """
libc.mremap.restype = ctypes.c_void_p
at = new(3 * MIB, 0x21); put(at, noise(3 * MIB)); libc.munmap(L(at + MIB), L(MIB)); worker(); move(); move(); join()
assert get(libc.mremap(L(at), L(MIB), L(3 * MIB), 1), 3 * MIB) == noise(3 * MIB)
""",
    "a reserve that is taken up in steps": """
libc.mremap.restype = ctypes.c_long
areas = [libc.mmap(L(0), L(8 * MIB), 0, flags, -1, L(0)) + MIB for flags in (PRIVATE, PRIVATE | 0x4000)]
areas += [libc.mmap(L(0x6e000000), L(32 * MIB), 0, PRIVATE | 0x100000, -1, L(0)) + 17 * MIB]  # where the engine has its code
for at in areas: libc.mprotect(L(at), L(2 * MIB), 3); put(at, noise(2 * MIB)); libc.mprotect(L(at + MIB), L(MIB), 1)
move(); move()
for at in areas:
    libc.mprotect(L(at), L(4 * MIB), 3); put(at + 2 * MIB, noise(2 * MIB))
    assert (moved := libc.mremap(L(at), L(4 * MIB), L(32 * MIB), 1)) != -1 and get(moved, 4 * MIB) == 2 * noise(2 * MIB)
""",
    "a locked page before forks": """
at = new(4 * MIB); put(at, noise(4 * MIB)); assert not libc.mlock(L(at + MIB), 9)
for _ in "12": worker(after=lambda _: get(at, 4 * MIB) == noise(4 * MIB))
move(); move(); join(); assert get(at, 4 * MIB) == noise(4 * MIB) and "VmLck: 4 kB" in " ".join(open("/proc/self/status").read().split())
""",
    "the first segment, attached twice": """
assert libc.shmget(0, 4 * MIB, 0o1600) == 0; a, b = (libc.shmat(0, L(2**40 + n * 4 * MIB), 0) for n in (0, 1)); put(a, b"old")
move(); move(); put(b + 3, b"new"); assert get(a, 6) == get(b, 6) == b"oldnew"
""",
    "a pipe that is open both ways": """
r, w = os.pipe(); both = os.open(f"/proc/self/fd/{r}", os.O_RDWR); os.close(r); os.close(w); os.write(both, b"a")
move(); move(); os.write(both, b"b"); assert os.read(both, 9) == b"ab"
""",
    "connections that share no port": """
a, b = connected(); a.setsockopt(1, socket.SO_REUSEPORT, 1); move(); assert [each.getsockopt(1, socket.SO_REUSEPORT) for each in (a, b)] == [1, 0]
""",
    "the room in a pipe": """
r, w = os.pipe2(os.O_NONBLOCK); os.write(w, bytes(10)); room = fcntl.fcntl(w, fcntl.F_GETPIPE_SZ) - 10
move(); assert os.write(w, bytes(room)) == room
""",
    "over 1,024 pipes": """
import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (3000, 3000)); pipes = []
for _ in range(1100): pipes.append(os.pipe()); fcntl.fcntl(pipes[-1][1], fcntl.F_SETPIPE_SZ, P)
os.write(pipes[-1][1], b"x"); move(); assert os.read(pipes[-1][0], 9) == b"x"
""",
    "POSIX locks through an inherited descriptor": """
file = os.open("f", os.O_RDWR | os.O_CREAT)
for n in (1, 2): worker(lambda: fcntl.lockf(file, fcntl.LOCK_EX, 1, n))
move(); move()
assert [fails(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, n)) for n in range(4)] == [False, True, True, False]; join()
""",
    "an epoll to which each process has added its own": """
poller = select.epoll()
def add(): r, w = os.pipe(); poller.register(r, select.EPOLLIN); return r, w
def hears(ends): os.write(ends[1], b"x"); heard = poller.poll(0); poller.unregister(ends[0]); return heard == [(ends[0], 1)]
worker(add, hears); own = add(); move(); move(); assert hears(own); join()
""",
    "an epoll's file under another number": """
poller = select.epoll(); r, w = os.pipe(); poller.register(r, select.EPOLLIN); moved = os.dup(r); os.dup2(gate, r)
move(); move(); os.write(w, b"x"); assert poller.poll(0) == [(r, 1)] and not select.select([r], [], [], 0)[0]
os.dup2(moved, r); poller.unregister(r)
""",
    "watches on deleted files, and on a link": """
queue = libc.inotify_init(); files = os.open("log", os.O_RDWR | os.O_CREAT), os.open(".", os.O_RDWR | os.O_TMPFILE); os.symlink("nowhere", "link")
watches = [libc.inotify_add_watch(queue, b"/proc/self/fd/%d" % each, 2) for each in files] + [libc.inotify_add_watch(queue, b"link", 0x2000800)]
os.unlink("log"); open("log", "w").close(); move(); move(); open("log", "w").write("other")
for each in files: os.write(each, b"x")
os.rename("link", "moved")
assert [event[:2] for event in struct.iter_unpack("4I", os.read(queue, 999))] == list(zip(watches, (2, 2, 0x800)))
""",
}


@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case):
    await moved(PROGRAM + CASES[case])


ARRAYS = {
    "plain": "at = new(48 * MIB)",
    "over a file": "open('f', 'wb').write(b'f' * 48 * MIB); at = new(48 * MIB, 2, os.open('f', 0))",
}


@pytest.mark.parametrize("array", ARRAYS)
async def test_each_generation_of_workers_shares_its_pages_again(start, array):
    """All share 32 MiB, and each of three generations another 16."""
    program = """
def digest(): return hashlib.sha1(view(at, 48 * MIB)).digest()
for part in range(48): put(at + part * MIB, noise(MIB, part) if part != 40 else bytes(MIB))
for generation in (1, 2, 3):
    for part in range(16): put(at + part * MIB, noise(MIB, 100 * generation + part))
    for _ in range(4): worker(digest, lambda before: digest() == before)
before = digest(); move(); move(); join(); assert digest() == before
"""
    job = await start(python=TOOLS + WORKERS + ARRAYS[array] + program)
    while await job.at_move():
        before, saved = proportional_size(job), await job.save()
        assert saved_bytes(saved) < before + 8 * MIB
        await job.restore(saved)
        assert 79 * MIB < proportional_size(job) < before + 8 * MIB
        job.go_on()
    assert (job.saves, (await job.finish()).outcome) == (2, Outcome(Cause.EXITED, 0))


@pytest.mark.parametrize("seed", range(3))
async def test_a_random_family_keeps_each_members_memory(moved, seed):
    program = """
open("f", "wb").write(noise(2 * MIB)); areas = new(2 * MIB), new(2 * MIB, 2, os.open("f", 0))
for at in areas: put(at, noise(MIB + MIB // 2, 1))
def digest(): return [hashlib.sha1(view(at, 2 * MIB)).digest() for at in areas]
def change(rng):
    for _ in range(3):
        at, size = rng.choice(areas) + rng.randrange(400) * P, rng.randrange(1, 100) * P
        if rng.random() < 0.3: libc.madvise(L(at), size, 4)
        else: put(at, rng.choice([bytes(size), noise(size, rng.randrange(3))]))
def live(rng, depth):
    global gate, opener, ready, teller, workers
    outer = gate, teller; gate, opener = os.pipe(); ready, teller = os.pipe(); workers = []
    for _ in range(rng.randint(2, 3) if depth else 0):
        change(rng); its = random.Random(rng.random())
        worker(lambda: live(its, depth - 1), lambda before: join() or digest() == before)
    change(rng); gate, teller = outer
    return digest()
before = live(random.Random(SEED), 2); move(); move(); join(); assert digest() == before
"""
    await moved(TOOLS + WORKERS + f"SEED = {seed}" + program)
