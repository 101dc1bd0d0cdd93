"""A job that builds a tree of processes in random states, waits to be moved, and then prints what each finds.

Its argument is the seed. Each step makes some state, yields, and after the move yields what it sees of that.
Children inherit the steps so far. Only one process runs at a time, so a seed always prints the same.
"""

import ctypes
import fcntl
import mmap
import os
import random
import resource
import select
import signal
import socket
import struct
import sys
import termios
import threading
import time
import tty
import zlib
from contextlib import suppress
from pathlib import Path
from random import choice, randrange

libc = ctypes.CDLL(None)
libc.mmap.restype = libc.shmat.restype = ctypes.c_long
libc.mmap.argtypes, libc.mprotect.argtypes = [ctypes.c_long] * 6, [ctypes.c_long] * 3
libc.madvise.argtypes = libc.mprotect.argtypes
PAGE = 4096
STEPS, begun, files, ends = [], [], [], []  # the last two are descriptors
step = STEPS.append


def maybe(chance=0.5):
    return random.random() < chance


def new_name():
    return choice(["/work/", "/tmp/", "/dev/shm/", "/var/tmp/", ""]) + f"{randrange(10**9)}" + choice("a é\n")


def some_bytes():
    return random.randbytes(choice([1, 100, PAGE, 5000, 70_000]))


def keep_ends(*numbers):
    for number in numbers:
        os.set_blocking(number, False)
        ends.append(number)


@step
def file():
    name, flags = new_name(), os.O_RDWR | choice([0, os.O_APPEND, os.O_NOATIME])
    if maybe(0.4):
        number = os.memfd_create("some") if maybe() else os.open("/tmp", flags | os.O_TMPFILE)
    else:
        number = os.open(name, flags | os.O_CREAT)
        if maybe(0.3):
            choice([os.link, os.rename, os.symlink])(name, name + "2")
        if maybe(0.3):
            os.unlink(name)
    files.append(number)
    (
        os.lseek(number, choice([0, 3 * PAGE]), 0),
        os.write(number, some_bytes()),
        os.lseek(number, randrange(99), 0),
    )
    os.fchmod(number, choice([0o644, 0o644, 0o400, 0o755]))
    yield
    yield (its := os.fstat(number)).st_nlink, its.st_mode, its.st_size


@step
def another_descriptor():
    number = choice(group := choice([files, ends]))
    if maybe():
        group.append(fcntl.fcntl(number, fcntl.F_DUPFD, choice([0, 200, 900])))
    else:
        group.append(os.open(f"/proc/self/fd/{number}", randrange(3) | os.O_NONBLOCK))
    yield


@step
def close():
    group = choice([files, ends])
    group.remove(number := choice(group)), os.close(number)
    yield


@step
def lock():
    number, span = choice(files), struct.pack("hhqqi4x", randrange(2), 0, randrange(9), randrange(9), 0)
    if maybe(0.4):
        fcntl.flock(number, choice([fcntl.LOCK_SH, fcntl.LOCK_EX]) | fcntl.LOCK_NB)
    else:
        fcntl.fcntl(number, choice([fcntl.F_SETLK, fcntl.F_OFD_SETLK]), span)
    yield


@step
def mapping():
    number = choice(files) if maybe() else -1
    size = choice([1, 3, 300, 1100]) * PAGE if number < 0 else os.fstat(number).st_size
    flags = choice([mmap.MAP_SHARED, mmap.MAP_PRIVATE]) | mmap.MAP_ANONYMOUS * (number < 0)
    flags |= choice([0, 0, 0x4000, 0x2000 * (size < 99 * PAGE)])  # NORESERVE and LOCKED
    if (at := libc.mmap(0, size, 3, flags, number, 0)) < 0:
        raise OSError
    for _ in range(randrange(3)):
        content = random.randbytes(randrange(size) + 1)
        ctypes.memmove(at + randrange(size - len(content) + 1), content, len(content))
    libc.madvise(at, size, choice([0, 1, 14, 15, 16, 18]))
    libc.mprotect(at + randrange(size) // PAGE * PAGE, PAGE, choice([0, 1, 3]))
    yield
    libc.mprotect(at, size, 3)
    yield zlib.crc32(ctypes.string_at(at, size))
    ctypes.memset(at + randrange(size), randrange(256), 1)  # which the next process sees only if it is shared


@step
def segment():
    at = libc.shmat(number := libc.shmget(0, 70_000, 0o600), None, 0)
    ctypes.memmove(at, content := some_bytes(), len(content))
    if maybe():
        libc.shmctl(number, 0, None)
    yield
    yield zlib.crc32(ctypes.string_at(at, 70_000))
    ctypes.memset(at, randrange(256), 1)


@step
def pipe():
    if maybe():
        keep_ends(*os.pipe())
    else:
        os.mkfifo(name := new_name())
        keep_ends(*(os.open(name, os.O_NONBLOCK | mode) for mode in choice([[0], [0, 1], [2], [2, 0]])))
        if maybe(0.3):
            os.unlink(name)
    fcntl.fcntl(ends[-1], fcntl.F_SETPIPE_SZ, choice([1, 16, 32]) * PAGE)
    if maybe():
        os.write(ends[-1], some_bytes())
    yield


@step
def sockets():
    if maybe():
        pair = socket.socketpair(type=choice([socket.SOCK_STREAM, socket.SOCK_DGRAM, socket.SOCK_SEQPACKET]))
    else:
        address = choice([("127.0.0.1", 0), new_name(), "\0" + new_name()])
        listener = socket.socket(family := socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
        listener.bind(address), listener.listen()
        client = socket.socket(family)
        if family == socket.AF_UNIX and maybe():
            client.bind(choice(["", "\0"]) + new_name())
        client.connect(listener.getsockname())
        pair = client, listener.accept()[0]
        keep_ends(listener.detach()) if maybe() else listener.close()
    for each in pair:
        if each.family == socket.AF_INET:  # or what has arrived would depend on the time
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if maybe():
            each.send(some_bytes()[:5000])
        if maybe(0.2):
            each.shutdown(socket.SHUT_WR)
    keep_ends(*(each.detach() for each in pair))
    yield


@step
def counter():
    keep_ends(libc.eventfd(randrange(9), randrange(2)) if maybe() else libc.timerfd_create(randrange(2), 0))
    libc.timerfd_settime(ends[-1], 0, struct.pack("4q", choice([0, 9999]), 0, choice([0, 9999]), 1), None)
    time.sleep(0.002)
    yield


@step
def traffic():
    os.write(choice(ends), some_bytes()[:5000]) if maybe() else os.read(choice(ends), choice([1, 8, PAGE]))
    yield


@step
def epoll():
    poller = select.epoll()
    for number in random.sample(ends, min(len(ends), 3)):
        poller.register(os.dup(number), select.EPOLLIN | choice([0, select.EPOLLET, select.EPOLLONESHOT]))
    yield
    yield sorted(poller.poll(0))


@step
def watch():
    os.mkdir(name := os.path.abspath(new_name()))
    libc.inotify_add_watch(queue := libc.inotify_init1(os.O_NONBLOCK), os.fsencode(name), 0x100)
    yield
    os.mkdir(f"{name}/{randrange(10**9)}")
    yield os.read(queue, 999)


@step
def terminal():
    master, other = os.openpty()
    tty.setraw(other), os.write(other, b"shown" * randrange(2))
    yield
    os.write(other, b".")
    yield termios.tcgetattr(other), list(iter(lambda: os.read(master, 1), b"."))


@step
def signals():
    number = choice([signal.SIGUSR1, signal.SIGHUP, signal.SIGTERM, signal.SIGRTMIN + 3])
    signal.signal(number, choice([signal.SIG_IGN, signal.SIG_DFL, print]))
    signal.pthread_sigmask(signal.SIG_BLOCK, [number])
    for _ in range(randrange(3)):
        signal.raise_signal(number) if maybe() else os.kill(os.getpid(), number)
    yield


@step
def thread():
    mask, pid = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals()), os.getpid()
    (waiter := threading.Thread(target=(over := threading.Event()).wait, args=[choice([None, 9999])])).start()
    signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    yield
    if os.getpid() == pid:
        yield waiter.is_alive(), over.set(), waiter.join()


@step
def setting():
    choice(
        [
            lambda: os.umask(randrange(64)),
            lambda: (os.mkdir(name := new_name()), os.chdir(name)),
            lambda: libc.prctl(15, choice([b"a b", b") (", b"line\n"])),
            lower_limits,
            lambda: signal.setitimer(randrange(3), 9999, randrange(99)),
            lambda: files.append(os.open("/usr/bin/env", os.O_PATH)),
        ]
    )()
    yield


@step
def zombie():
    code = randrange(9)
    if not (pid := os.fork()):
        os._exit(code)
    os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
    yield
    yield os.waitpid(pid, 0)[1]


def descriptor(number):
    (poller := select.poll()).register(number, select.POLLIN | select.POLLRDHUP)  # a pipe may gain room
    flags = fcntl.fcntl(number, fcntl.F_GETFL) & ~os.O_TMPFILE  # which only tells how it was made
    yield number, flags, os.get_inheritable(number), poller.poll(0)
    lines = map(str.split, Path(f"/proc/self/fdinfo/{number}").read_text().splitlines())
    yield sorted(words[2:5] + words[7:] for words in lines if words[0] == "lock:")
    yield len(content := os.read(number, 6000)), zlib.crc32(content)


def process():
    kinds = ("Name", "Umask", "SigPnd", "ShdPnd", "SigBlk", "SigIgn", "SigCgt", "Threads")
    yield [line for line in Path("/proc/self/status").read_text().splitlines() if line.startswith(kinds)]
    yield (
        os.getcwd(),
        resource.getrlimit(resource.RLIMIT_MSGQUEUE),
        resource.getrlimit(resource.RLIMIT_NOFILE),
        [signal.getitimer(n)[1] for n in range(3)],
    )


def lower_limits():
    limits = 1000, choice([1000, 2000])
    resource.setrlimit(resource.RLIMIT_MSGQUEUE, limits)
    # Only a little, since descriptors that any of the user's processes has in flight count against it.
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft - 2, hard - 1))


def chosen_by_the_kernel():
    return os.getsid(0), os.getpgrp(), [os.fstat(number).st_ino for number in files]


def fork(depth):
    """Returns, once the child is ready, what has it report."""
    ours, theirs = socket.socketpair()
    seed = random.random()
    if not (pid := os.fork()):
        random.seed(seed)
        choice([os.setsid, os.setpgrp, os.getpid, os.getpid])()
        if maybe(0.2) and os.fork():
            os._exit(0)
        random.seed(seed + 1)
        live(depth + 1, lambda: (theirs.send(b"%d" % os.getpid()), theirs.recv(1)))
        os._exit(0)
    theirs.close()
    if (child := int(ours.recv(99))) != pid:
        os.waitpid(pid, 0)

    def report():
        handle = os.pidfd_open(child)
        ours.send(b"."), select.select([handle], [], []), os.close(handle)

    return report


def live(depth, wait):
    children = []
    for _ in range(randrange(1, 40 >> depth)):
        if depth < 3 and maybe(0.1):
            children.append(fork(depth))
        with suppress(OSError, IndexError, ValueError):
            next(its := choice(STEPS)())
            begun.append(its)
    before = chosen_by_the_kernel()
    wait()
    print("depth", depth, before == chosen_by_the_kernel())
    for its in (process(), *begun, *map(descriptor, files + ends)):
        try:
            for seen in its:
                print(its.__name__, ascii(seen))
        except OSError as error:
            print(its.__name__, error.strerror)
    sys.stdout.flush()
    for report in children:
        report()


def move_twice():
    for _ in range(2):
        os.mknod("/work/waiting")
        while os.access("/work/waiting", os.F_OK):
            time.sleep(0.005)


if __name__ == "__main__":
    random.seed(int(sys.argv[1]))
    live(0, move_twice)
