"""Jobs that between them hold each kind of state for which an image has records of our own."""

from drills.platforms.jobs import JOBS as TRAVELLERS
from drills.platforms.worker import Turn

_START = """import ctypes, fcntl, mmap, os, resource, select, signal, socket, struct, termios, threading, time
libc = ctypes.CDLL(None, use_errno=True)
libc.shmat.restype = libc.mmap.restype = ctypes.c_void_p
def turns():
    while not os.path.exists("/work/stop"):
        yield
        time.sleep(0.02)
    yield
def ready():
    open("/work/ready", "w").close()
def child(check):
    if not (pid := os.fork()):
        for _ in turns(): check()
        os._exit(0)
    return pid
"""
_MEMORY = """
pattern = os.urandom(3 << 20)
inherited, shared, lazy = bytearray(pattern), mmap.mmap(-1, 1 << 20), mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE)
shared[:5], lazy[1 << 29] = b"share", 7
segments = [libc.shmat(libc.shmget(0, 8192, 0o1600), None, 0) for _ in range(2)]
for each in segments: ctypes.memmove(each + 4096, b"segment", 7)
os.write(memfd := os.memfd_create("kept"), pattern[:8192])
of_memfd = mmap.mmap(memfd, 8192)
def mapped(name, flags):
    with open(name, "w+b", 0) as file:
        file.write(pattern[:16384])
        return libc.mmap(None, 16384, 3, flags, file.fileno(), 0)
private, deleted = mapped("private", mmap.MAP_PRIVATE), mapped("deleted", mmap.MAP_SHARED)
both = mapped("both", mmap.MAP_PRIVATE)
os.unlink("deleted"), os.unlink("both")
for each in private, deleted, both: ctypes.memset(each + 4096, 0, 4096)
def check():
    assert inherited == pattern and shared[:5] == b"share" and of_memfd[:] == pattern[:8192]
    assert (lazy[0], lazy[1 << 29]) == (0, 7)
    assert all(ctypes.string_at(each + 4096) == b"segment" for each in segments)
    for each in private, deleted, both:
        assert ctypes.string_at(each, 16384) == pattern[:4096] + bytes(4096) + pattern[8192:16384]
def answer():
    check()
    shared[9] = os.path.exists("stop")
workers = [child(answer), child(check)]
for _ in turns(): check(), ready()
assert [os.waitpid(each, 0)[1] for each in workers] == [0, 0] and shared[9] == 1
"""
_DESCRIPTORS = """
poll, counter = select.epoll(), os.eventfd(5)
poll.register(counter, select.EPOLLIN)
timer = libc.timerfd_create(1, 0)
libc.timerfd_settime(timer, 0, struct.pack("4q", 0, 10**7, 0, 10**7), None)
os.mkdir("watched"), os.mkdir("listed"), os.mkfifo("fifo")
libc.inotify_add_watch(watcher := libc.inotify_init(), b"watched", 0x100)
os.write(fifo := os.open("fifo", os.O_RDWR), b"in the fifo")
master, terminal = os.openpty()
termios.tcsetwinsize(terminal, (11, 22))
(server := socket.socket(socket.AF_UNIX)).bind("/tmp/named"), server.listen()
(client := socket.socket(socket.AF_UNIX)).connect("/tmp/named"), client.send(b"stream")
accepted = server.accept()[0]
(datagrams := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
fcntl.lockf(locked := open("locked", "w"), fcntl.LOCK_EX, 10, 5)
fcntl.flock(flocked := open("flocked", "w"), fcntl.LOCK_EX)
os.write(unnamed := os.open("/tmp", os.O_TMPFILE | os.O_RDWR), b"unnamed")
for number in range(50): open(f"listed/{number}", "w").close()
first = next(listing := os.scandir("listed"))
for _ in turns():
    assert poll.poll(0) == [(counter, select.EPOLLIN)] and os.read(timer, 8)
    ready()
datagrams.sendto(b"datagram", datagrams.getsockname())
open("watched/new", "w").close()
assert b"new" in os.read(watcher, 99) and os.read(fifo, 99) == b"in the fifo"
assert os.eventfd_read(counter) == 5 and os.pread(unnamed, 99, 0) == b"unnamed"
assert os.write(master, b"typed\\n") and os.read(terminal, 99) == b"typed\\n"
assert termios.tcgetwinsize(master) == (11, 22)
assert (accepted.recv(99), datagrams.recv(99)) == (b"stream", b"datagram")
socket.socket(socket.AF_UNIX).connect("/tmp/named")
assert all("WRITE" in open(f"/proc/self/fdinfo/{each.fileno()}").read() for each in (locked, flocked))
assert sorted(int(each.name) for each in (first, *listing)) == list(range(50))
"""
_PROCESSES = """
if not (zombie := os.fork()): os._exit(3)
stopped, leader = child(lambda: None), child(lambda: os.getsid(0) == os.getpid() or os.setsid())
os.kill(stopped, signal.SIGSTOP)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2, signal.SIGALRM])
os.kill(os.getpid(), signal.SIGUSR2)
libc.timer_create(1, None, ctypes.byref(timer := ctypes.c_void_p()))
libc.timer_settime(timer, 0, struct.pack("4q", 0, 10**7, 0, 10**7), None)
resource.setrlimit(resource.RLIMIT_NOFILE, (123, 456))
(thread := threading.Thread(target=(done := threading.Event()).wait)).start()
os.umask(0o27), os.chdir("/tmp")
for _ in turns(): signal.sigwait([signal.SIGALRM]), ready()
done.set(), thread.join(), os.kill(stopped, signal.SIGCONT)
assert [os.waitpid(each, 0)[1] for each in (zombie, stopped, leader)] == [3 << 8, 0, 0]
assert signal.SIGUSR2 in signal.sigpending() and resource.getrlimit(resource.RLIMIT_NOFILE) == (123, 456)
assert (os.umask(0), os.getcwd()) == (0o27, "/tmp")
"""
_PIPELINE = """set -eo pipefail
slowly() { until [ -e stop ]; do : >ready; sleep 0.05; done; cat; }
[ "$(seq 200000 | gzip | slowly | gunzip | cksum)" = "$(seq 200000 | cksum)" ] && echo well"""
_LEFTOVER = """until grep -q /children /run/tidepool-files/reaper; do : >ready; sleep 0.05; done; sleep 2
(sleep 1; until [ -e stop ]; do : >ready; sleep 0.05; done; echo well) &"""


def _python(text):
    return Turn("exec python3 job.py", {"job.py": f"{_START}{text}print('well')".encode()})


JOBS = {name: TRAVELLERS[name] for name in ("mixed", "clocks", "signals", "java")} | {
    "memory": _python(_MEMORY),
    "descriptors": _python(_DESCRIPTORS),
    "processes": _python(_PROCESSES),
    "pipeline": Turn(_PIPELINE, {}),
    "leftover": Turn(_LEFTOVER, {}),
}
