"""States that CRIU saves, and by itself cannot make again."""

# ruff: noqa: E501
from functools import cache

import pytest

from tests.snapshot.test_shared_state import PROGRAM
from tidepool.drivers.interface import Declined
from tidepool.drivers.sandbox import own_files

CASES = {
    "a sealed memfd that is mapped": """
os.write(file := os.memfd_create("x", os.MFD_ALLOW_SEALING), b"a" * P); fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE)
at = libc.mmap(None, P, 1, 1, file, L(0)); move(); move()  # which fails before Linux 6.7
assert fcntl.fcntl(file, fcntl.F_GET_SEALS) == fcntl.F_SEAL_WRITE and (at == -1 or (get(at, 1) == b"a" and libc.mprotect(L(at), P, 3)))
""",
    "40,000 mappings with content": """
first = new(40000 * 2 * P); places = range(first, first + 40000 * 2 * P, 2 * P)
for at in places: put(at, b"%d" % at); libc.munmap(L(at + P), P)
move(); assert all(get(at) == b"%d" % at for at in places)
""",
    "a FIFO with data and no reader": "os.mkfifo('f'); r = os.open('f', 2); os.write(w := os.open('f', 1), b'x'); os.close(r); move(); move(); assert fails(lambda: os.write(w, b'y')) and os.read(os.open('f', 0), 9) == b'x'",
    "a thousand memfds": "files = [os.memfd_create('m') for _ in range(1000)]; [os.write(n, b'%d' % n) for n in files]; move(); assert [int(os.pread(n, 9, 0)) for n in files] == files",
    "fdinfo of a closed descriptor": "os.dup2(1, 50); info = open('/proc/self/fdinfo/50'); os.close(50); move(); move(); assert fails(info.read) and fails(lambda: os.fstat(50))",
    "a whiteout": "os.mknod('gone', 0o20640, 0); move(); move(); assert (os.stat('gone').st_mode, os.stat('gone').st_rdev) == (0o20640, 0)",
    "an adopter that no longer collects orphans": """
libc.prctl(36, 1, 0, 0, 0); daemon = int(subprocess.getoutput("setsid sh -c 'sleep 99 >&- 2>&- & echo $!'")); libc.prctl(36, 0, 0, 0, 0); move(); move()
libc.prctl(37, ctypes.byref(collects := ctypes.c_int(1)), 0, 0, 0); os.kill(daemon, 9); assert os.waitpid(daemon, 0) and not collects.value
""",
    "a timer on a thread's CPU time that is off": """
timer, made, go = ctypes.c_int(), threading.Event(), threading.Event(); signal.pthread_sigmask(0, [14])
def left(): libc.syscall(224, timer, room := ctypes.c_buffer(32)); return room.raw
def own():
    libc.syscall(222, 3, None, ctypes.byref(timer)); made.set(); go.wait()
    while not signal.sigpending(): pass
(other := threading.Thread(target=own)).start(); made.wait(); move(); move(); assert not any(left())
libc.syscall(223, timer, 0, struct.pack("4q", 0, 0, 0, 10**8), None); go.set(); other.join()
""",
    "a reset behind unread bytes": """
a, b = connected(); a.send(b'x'); b.sendall(sent := os.urandom(30000)); b.recv(1, socket.MSG_PEEK); a.recv(30000, socket.MSG_PEEK | socket.MSG_WAITALL); b.close()
(poller := select.poll()).register(a, 0); poller.poll(); move(); move()
assert a.recv(99999) == sent and a.getsockopt(1, socket.SO_ERROR) == errno.ECONNRESET and a.recv(1) == b""
""",
    "a connection that was refused": """
(a := socket.socket()).setblocking(False); a.connect_ex(("127.0.0.1", 9)); select.select([], [a], []); move(); move()
assert a.getsockopt(1, socket.SO_ERROR) == errno.ECONNREFUSED
""",
    "a relative socket in a deleted folder": "os.mkdir('d'); (s := socket.socket(1)).bind('d/s'); s.listen(); os.system('rm -r d'); move(); move(); assert s.getsockname() == 'd/s' and not os.listdir()",
    "a socket in a deleted working folder": "os.makedirs('d/e'); os.chdir('d/e'); (s := socket.socket(1)).bind('s'); s.listen(); os.chdir('/work'); os.system('rm -r d'); move(); move(); assert s.getsockname() == 's' and not os.listdir()",
    "PR_SET_KEEPCAPS": "libc.prctl(8, 1, 0, 0, 0); move(); move(); assert libc.prctl(7, 0, 0, 0, 0) == 1",
    "a read-only segment": """
segment, status = libc.shmget(0, P, 0o1600), ctypes.c_buffer(200); put(at := libc.shmat(segment, None, 0), b"a"); libc.shmctl(segment, 2, status)
struct.pack_into("H", status, 20, 0o400); libc.shmctl(segment, 1, status); move(); move(); put(at + 1, b"b")
assert get(at, 2) == b"ab" and libc.shmat(segment, None, 0) == -1
""",
    "a timer that is aimed at an ended thread": """
timer = ctypes.c_int(); (other := threading.Thread(target=lambda: libc.syscall(222, 1, struct.pack("qiii44x", 0, 14, 4, threading.get_native_id()), ctypes.byref(timer)))).start()
while len(os.listdir("/proc/self/task")) > 1: time.sleep(0.01)
move(); move(); libc.syscall(223, timer, 0, struct.pack("4q", 0, 0, 0, 1), None); time.sleep(0.05); assert not libc.syscall(226, timer)
""",
    "a timer on an ended child's clock": """
child, timer = subprocess.Popen("cat", stdin=-1), ctypes.c_int(); assert not libc.syscall(222, ~child.pid * 8 | 2, None, ctypes.byref(timer))
child.communicate(); move(); move(); assert not libc.syscall(226, timer)
""",
    "a socket that a thread owns": """
(other := threading.Thread(target=signal.pause, daemon=True)).start(); a, b = socket.socketpair(); fcntl.fcntl(a, 15, owner := struct.pack("ii", 0, other.native_id))
move(); move(); assert fcntl.fcntl(a, 16, bytes(8)) == owner
""",
    "a terminal whose foreground group has ended": """
import termios
def lead(): os.setsid(); fcntl.ioctl(slave, termios.TIOCSCTTY, 0); signal.signal(signal.SIGTTOU, signal.SIG_IGN); in_child(lambda: os.setpgrp() or os.tcsetpgrp(slave, os.getpid()) or 0); return os.tcgetpgrp(slave)
master, slave = os.openpty(); worker(lead, lambda group: os.tcgetpgrp(slave) == group != os.getpid()); move(); move(); join()
""",
    "a group whose leader has left it": """
worker(); worker(); a, b = workers; os.setpgid(a, a); os.setpgid(b, a); os.setpgid(a, os.getpgrp()); move(); move()
assert (os.getpgid(a), os.getpgid(b)) == (os.getpgrp(), a); join()
""",
}


@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case):
    await moved(PROGRAM + CASES[case])


async def test_more_mapped_files_than_descriptors_come_back(moved, monkeypatch):
    read, start = own_files.read, b"os.execve(self._program"
    lower = b"words[0] == 'restore' and __import__('resource').setrlimit(7, (1400, 1400)); "
    monkeypatch.setattr(own_files, "read", lambda *name: read(*name).replace(start, lower + start))
    monkeypatch.setattr(own_files, "_compiled", cache(own_files._compiled.__wrapped__))
    program = """
def tile(n):
    with open(str(n), "w+") as file: file.write(f"{n:9}"); file.flush(); return new(P, 1 + n % 2, file.fileno())
tiles = [*map(tile, range(1500))]; move(); move()
assert [int(get(at, 9)) for at in tiles] == [*range(1500)] and len(os.listdir("/proc/self/fd")) < 12"""
    await moved(PROGRAM + program)


async def test_hundreds_of_daemons_are_saved(start):
    job = await start(
        "for n in $(seq 560); do setsid sh -c 'sleep 999 &'; done; touch waiting; sleep 999", memory=2 << 30
    )
    assert await job.at_move()
    await job.rehearse()


RESERVATIONS = {
    "50 TB of addresses": "put(at := libc.mmap(None, L(50 << 40), 3, PRIVATE | 0x4000, -1, L(0)), b'x'); assert at < 0x5520 << 32",
    "a few": "assert libc.mmap(L(at := 0x5520 << 32), MIB, 0, PRIVATE, -1, L(0)) == at",
}
USING_IT = """
def look(): return os.stat("f").st_ino, subprocess.check_output(["ls", "-i", "f"])
open("f", "w").close(); before = look(); move(); assert look() == before
assert not libc.mprotect(L(at := 0x5520 << 32), MIB, 3); put(at, noise(MIB)); move(); assert get(at, MIB) == noise(MIB)
libc.munmap(L(at), MIB); move(); assert look() == before; print("right")"""


@pytest.mark.parametrize("case", RESERVATIONS)
async def test_a_job_that_has_reserved_the_shims_place_is_restored(start, case):
    job = await start(python=PROGRAM + RESERVATIONS[case] + USING_IT)
    while await job.at_move():
        await job.rehearse()
        await job.restore(await job.save())
        job.go_on()
    assert (result := await job.finish()).stdout == "right\n", result


@pytest.mark.xfail(strict=True, raises=Declined, reason="4102: a restore needs room for it twice")
async def test_a_writable_mapping_of_over_half_of_all_addresses_is_saved(start):
    job = await start(
        python=PROGRAM + RESERVATIONS["50 TB of addresses"].replace("50 <<", "70 <<") + "; move()"
    )
    assert await job.at_move()
    await job.rehearse()


async def test_a_reservation_over_the_shims_place_is_named(start):
    both = "[libc.mmap(L(at << 32), L(1 << 37), 0, PRIVATE, -1, L(0)) for at in (0x30, 0x5510)]"
    job = await start(python=f"{PROGRAM}{both}; move()")
    assert await job.at_move()
    with pytest.raises(Declined, match="reserved the addresses around 0x552000000000"):
        await job.save()
