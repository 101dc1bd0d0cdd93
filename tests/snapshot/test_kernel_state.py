"""Each kind of state that a job may hold comes back as it was. The jobs make the assertions themselves."""

# ruff: noqa: E501
import pytest

from tidepool.drivers.interface import Declined
from tidepool.model.job import Cause, Outcome

IMPORTS = """
import ctypes, errno, fcntl, mmap, select, signal, socket, struct, subprocess, sys, threading
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.shmat.restype = ctypes.c_void_p
def bare_map(file, size, flags, offset=0):  # `mmap` would keep a descriptor
    return (ctypes.c_char * size).from_address(libc.mmap(None, size, 3, flags, file, ctypes.c_long(offset)))
def in_child(work):
    if not (pid := os.fork()):
        os._exit(work())
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
def fails(work):
    try: work()
    except OSError: return True
    return False
def connected(family=socket.AF_INET, host="127.0.0.1"):
    with socket.create_server((host, 0), family=family) as server:
        return socket.create_connection(server.getsockname()[:2]), server.accept()[0]
def fill(sender):
    sender.setblocking(False)
    sent = bytearray()
    while select.select([], [sender], [], 0.05)[1]:
        piece = os.urandom(50000)
        sent += piece[:sender.send(piece)]
    return sent
"""
CASES = {
    "locks of each kind, with a waiter": """
ofd = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
takers = {"flock": lambda f: fcntl.flock(f, fcntl.LOCK_EX), "posix": lambda f: fcntl.lockf(f, fcntl.LOCK_EX),
          "ofd": lambda f: fcntl.fcntl(f, fcntl.F_OFD_SETLKW, ofd)}
held, (got, tell) = [open(name, "w") for name in takers], os.pipe()
for file, (name, take) in zip(held, takers.items()):
    take(file)
    if not os.fork():
        [each.close() for each in held]; take(open(name, "w")); os.write(tell, b"x"); os._exit(0)
move()
assert not select.select([got], [], [], 0.1)[0]
[each.close() for each in held]; [os.wait() for _ in held]
assert os.read(got, 9) == b"xxx"
""",
    "many locks on a mapped file": """
file = open("db", "w+b"); file.truncate(4096); view = mmap.mmap(file.fileno(), 0)
for at in range(0, 400, 2): fcntl.lockf(file, fcntl.LOCK_EX, 1, at)
move()
take = lambda at: fails(lambda: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, at))
assert in_child(lambda: sum(map(take, range(400)))) == 200
""",
    "a lock whose taker has ended": """
file = open("lock", "w"); subprocess.run(["flock", "0"], stdin=file, check=True)
move()
assert subprocess.run(["flock", "-n", "lock", "true"]).returncode == 1
""",
    "a memfd, open and mapped": """
file = os.memfd_create("x"); os.ftruncate(file, 8192); view = bare_map(file, 8192, mmap.MAP_SHARED)
view[:1] = b"a"; move(); view[1:2] = b"b"
assert os.pread(file, 2, 0) == b"ab"
""",
    "a closed memfd, mapped privately": """
file = os.memfd_create("x"); os.write(file, b"a" * 8192); view = bare_map(file, 8192, mmap.MAP_PRIVATE)
os.close(file); view[:1] = b"b"; move(); move()
assert view[:] == b"b" + b"a" * 8191
""",
    "a deleted file, mapped twice at an offset": """
with open("/dev/shm/x", "w+b", 0) as file:
    file.write(b"a" * 4096 + b"b" * 8192)
    views = [bare_map(file.fileno(), 8192, mmap.MAP_SHARED, 4096) for _ in "12"]
os.unlink("/dev/shm/x"); move(); move(); views[0][:1] = b"c"
assert views[1][:] == b"c" + b"b" * 8191
""",
    "a library and a program that were deleted": """
import shutil
zlib = ctypes.CDLL(shutil.copy("/usr/lib/x86_64-linux-gnu/libz.so.1", "/tmp/z.so")); os.unlink("/tmp/z.so")
cat = subprocess.Popen([shutil.copy("/bin/cat", "/tmp/cat")], stdin=-1, stdout=-1); os.unlink("/tmp/cat")
move(); move()
assert zlib.crc32(0, b"abc", 3) == 891568578 and cat.communicate(b"x")[0] == b"x"
""",
    "a file that has only another name left": """
file = open("old", "w"); os.mkdir("d"); os.link("old", "d/new"); os.unlink("old")
move(); file.write("x"); file.close()
assert open("d/new").read() == "x" and os.listdir() == ["d"] and os.stat("d/new").st_nlink == 1
""",
    "times around a deleted file": """
os.mkdir("d"); file = open("d/x", "w"); os.unlink("d/x")
times = lambda: (os.stat("d").st_mtime_ns, os.fstat(file.fileno()).st_mtime_ns)
before = times(); move()
assert times() == before
""",
    "a deleted file in a deleted folder, and its successor": """
os.makedirs("d/e"); one, two = open("d/e/x", "w+"), open("y", "w+"); one.write("1"); two.write("2"); two.flush()
os.unlink("d/e/x"); os.removedirs("d/e"); os.unlink("y"); open("y", "w").write("3")
move(); one.seek(0); two.seek(0)
assert (one.read(), two.read(), open("y").read(), os.listdir()) == ("1", "2", "3", ["y"])
""",
    "a file that was made read-only while open": """
os.mkdir("d"); file = open("d/x", "w"); os.chmod("d/x", 0o400); move(); file.write("x"); file.close()
assert open("d/x").read() == "x"
""",
    "System V shared memory": """
kept, removed, apart = (libc.shmget(key, 10000, 0o1600) for key in (77, 0, 78))
views = [(ctypes.c_char * 10000).from_address(libc.shmat(each, None, 0)) for each in (kept, removed, apart)]
for view in views: view[9000:9002] = b"ab"
libc.shmctl(removed, 0, None); libc.shmdt(views.pop())
move(); move()
assert libc.shmget(77, 0, 0) == kept and [view[9000:9002] for view in views] == [b"ab"] * 2
assert ctypes.string_at(libc.shmat(apart, None, 0) + 9000) == b"ab"
libc.shmdt(views[1])
assert len(open("/proc/sysvipc/shm").readlines()) == 3
""",
    "memory that a fork wipes": """
view = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE); view.madvise(18); view[0] = 7
move()
assert (view[0], in_child(lambda: view[0])) == (7, 0)
""",
    "eventfds": """
counter, semaphore = os.eventfd(0), os.eventfd(3, os.EFD_SEMAPHORE); os.eventfd_write(counter, 1 << 40)
move()
assert (os.eventfd_read(counter), os.eventfd_read(semaphore)) == (1 << 40, 1)
""",
    "timerfds": """
def timer(flags, interval, value):
    file = libc.timerfd_create(1, 0)
    libc.timerfd_settime(file, flags, struct.pack("4q", 0, interval, *divmod(value, 10**9)), None)
    return file
deadline = time.monotonic_ns() + 500 * 10**9
ticking, off, due = timer(0, 10**6, 1), timer(1, 0, 0), timer(1, 0, deadline)
move(); os.read(ticking, 8)
assert select.select([ticking, off, due], [], [], 30)[0] == [ticking]
before = time.monotonic_ns(); libc.timerfd_gettime(due, left := (ctypes.c_long * 4)())
assert before <= deadline - left[2] * 10**9 - left[3] <= time.monotonic_ns()
""",
    "pending signals and an alarm": """
signal.pthread_sigmask(signal.SIG_BLOCK, {10, 40}); [os.kill(os.getpid(), n) for n in (10, 40, 40)]
signal.alarm(500); move()
assert [getattr(signal.sigtimedwait({10, 40}, 0), "si_signo", 0) for _ in "1234"] == [10, 40, 40, 0]
assert 400 < signal.alarm(0) <= 500
""",
    "pipes, FIFOs and epoll": """
os.mkfifo("fifo"); fifo = os.open("fifo", os.O_RDWR); out, into = os.pipe()
fcntl.fcntl(into, fcntl.F_SETPIPE_SZ, 1 << 20); os.write(into, b"p" * 500000); os.close(into); os.write(fifo, b"f")
poller = select.epoll(); poller.register(out, select.EPOLLIN); move()
assert poller.poll(0)[0][0] == out and len(open(out).read()) == 500000 and os.read(fifo, 9) == b"f"
""",
    "the output, opened again": """
with open("/dev/stdout", "w") as again, open("/dev/stdout", "r+b", 0) as both:
    move(); print("x", file=again); both.write(b"y"); move()
assert os.get_blocking(1)
""",
    "files of /proc and /dev": """
files = [open(path, "rb", 0) for path in ("/proc/self/stat", "/proc/meminfo", "/proc/uptime", "/dev/urandom",
         "/etc/passwd", "/sys/fs/cgroup/cpu.max", "/proc/1/cmdline", os.environ["TIDEPOOL_SAFE_POINT"])]
move(); move()
assert [len(file.read(3)) for file in files] == [3] * 7 + [0]
""",
    "full TCP connections": """
a, b = connected()
threading.Thread(target=a.sendall, args=(bytes(50 << 20),)).start(); b.recv(50 << 20, socket.MSG_WAITALL)  # widens them
there, back = fill(a), fill(b); move(); move()
for end, sent in ((b, there), (a, back)):
    end.setblocking(True)
    assert len(sent) > 1 << 20 and end.recv(len(sent), socket.MSG_WAITALL) == sent
""",
    "half-closed TCP": """
a, b = connected(); a.sendall(b"question"); a.shutdown(socket.SHUT_WR)
c, d = connected(); c.sendall(b"last"); c.close(); time.sleep(0.1)
move()
assert (b.recv(99), b.recv(99), d.recv(99), d.recv(99)) == (b"question", b"", b"last", b"")
b.sendall(b"answer"); assert a.recv(99) == b"answer"
""",
    "listeners and UDP": """
servers = [socket.create_server(("", 0)), *(socket.socket(socket.AF_UNIX) for _ in "123")]
for server, name in zip(servers[1:], ("/tmp/s", "relative", "\\0abstract")): server.bind(name); server.listen()
udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind(("127.0.0.1", 0)); before = os.stat("/tmp").st_mtime_ns
move(); move()
for server in servers: socket.socket(server.family).connect(server.getsockname()); server.accept()
udp.sendto(b"x", udp.getsockname()); assert udp.recv(9) == b"x" and os.stat("/tmp").st_mtime_ns == before
""",
    "queues of Unix sockets": """
(a, b), (c, d) = socket.socketpair(), socket.socketpair(type=socket.SOCK_DGRAM)
sent = fill(a); c.send(b"1"); c.send(b"22")
move(); move()
assert b.recv(len(sent), socket.MSG_WAITALL) == sent and (d.recv(9), d.recv(9)) == (b"1", b"22")
""",
    "inotify": """
os.mkdir("/var/tmp/d"); events = libc.inotify_init(); watch = libc.inotify_add_watch(events, b"/var/tmp/d", 0x100)
move(); open("/var/tmp/d/new", "w")
assert struct.unpack("iIII16s", os.read(events, 999))[::4] == (watch, b"new".ljust(16, b"\\0"))
""",
    "orphans, daemons, zombies and stopped children": """
zombie, stopped = subprocess.Popen("exit 7", shell=True), subprocess.Popen("kill -STOP $$; exit 8", shell=True)
os.waitid(os.P_PID, zombie.pid, os.WEXITED | os.WNOWAIT); os.waitid(os.P_PID, stopped.pid, os.WSTOPPED)
orphans = [subprocess.Popen("exec 3<&0; cat <&3 &", shell=True, stdin=-1, stdout=-1, **how)
           for how in ({}, {"start_new_session": True}, {"preexec_fn": os.setpgrp})]
[each.wait() for each in orphans]
move(); move(); stopped.send_signal(signal.SIGCONT)
assert (zombie.wait(), stopped.wait()) == (7, 8) and [each.communicate(b"x")[0] for each in orphans] == [b"x"] * 3
""",
    "a terminal": """
import pty
pid, master = pty.fork()
if not pid: os.execlp("sh", "sh", "-c", "stty -echo; printf r; read line; : </dev/tty && exit $line")
os.read(master, 1); move(); move(); os.write(master, b"9\\n")
assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == 9
""",
    "a file that has yet to get its name": """
file = os.open(".", os.O_TMPFILE | os.O_RDWR, 0o640); os.write(file, b"ab"); view = bare_map(file, 2, mmap.MAP_SHARED)
move(); move(); view[:1] = b"c"; os.write(file, b"d")
assert os.listdir() == [] and not libc.linkat(-100, b"/proc/self/fd/%d" % file, -100, b"out", 0x400)
assert open("out").read() == "cbd" and os.stat("out").st_mode & 0o777 == 0o640
""",
    "inotify, with no event of the restore's": """
os.mkdir("d"); file = open("d/x", "w"); os.unlink("d/x"); events = libc.inotify_init(); libc.inotify_add_watch(events, b"d", 0x3CE)
move()
assert not select.select([events], [], [], 0)[0]
""",
    "the highest descriptor": """
import resource
_, most = resource.getrlimit(resource.RLIMIT_NOFILE); resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
os.dup2(1, most - 1); move(); move()
assert os.write(most - 1, b"x") and resource.getrlimit(resource.RLIMIT_NOFILE) == (most, most)
""",
    "a personality and a pinning": """
libc.personality(0x40000); os.sched_setaffinity(0, cpus := {max(os.sched_getaffinity(0))}); move(); move()
assert (libc.personality(-1), os.sched_getaffinity(0)) == (0x40000, cpus)
""",
    "options of sockets": """
a, b = connected(); options = [(1, 9, 1), (1, 29, 1), (0, 11, 1), (6, 1, 1), (6, 18, 5000)]
[a.setsockopt(*each) for each in options]; move()
assert [(level, name, a.getsockopt(level, name)) for level, name, _ in options] == options and not b.getsockopt(6, 18)
""",
    "a zombie with its own meaning for 85": """
child = subprocess.Popen("exit 85", shell=True, env={"TIDEPOOL_OWN_85": "1"}); os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
move(); move()
assert child.wait() == 85
""",
    "a robust mutex whose holder dies": """
mutex, kind, got = bare_map(-1, 4096, 0x21), ctypes.c_buffer(16), []
for name in ("robust", "pshared", "protocol"): libc[f"pthread_mutexattr_set{name}"](kind, 1)
libc.pthread_mutex_init(mutex, kind)
if not (child := os.fork()): libc.pthread_mutex_lock(mutex); signal.pause()
while not any(mutex[:4]): time.sleep(0.01)
(waiter := threading.Thread(target=lambda: got.append(libc.pthread_mutex_lock(mutex)))).start()
move(); os.kill(child, 9); waiter.join(); os.wait()
assert got == [errno.EOWNERDEAD]
""",
    "FIFOs before their first writer, and after their last": """
early, late = (os.mkfifo(name) or os.open(name, os.O_NONBLOCK) for name in "ab"); open("b", "w").close(); move(); move()
assert select.select([early, late], [], [], 0)[0] == [late]
open("a", "w").close(); assert select.select([early], [], [], 0)[0]
""",
    "Unix sockets whose files are deleted": """
server, client, sender, receiver = (socket.socket(socket.AF_UNIX, kind) for kind in (1, 1, 2, 2))
server.bind("/tmp/s"); server.listen(); client.connect("/tmp/s"); accepted = server.accept()[0]
receiver.bind("/tmp/r"); sender.connect("/tmp/r"); os.unlink("/tmp/s"); os.unlink("/tmp/r"); client.send(b"a")
move(); server.close(); move(); sender.send(b"b")
assert (accepted.recv(9), receiver.recv(9), os.listdir("/tmp")) == (b"a", b"b", [])
""",
    "a sleep that was stopped and continued": """
child = subprocess.Popen(["sleep", "500"]); time.sleep(0.3); child.send_signal(signal.SIGSTOP)
os.waitpid(child.pid, os.WUNTRACED); child.send_signal(signal.SIGCONT)
while ") S" not in open(f"/proc/{child.pid}/stat").read(): pass
move(); time.sleep(0.1); child.terminate()
assert child.wait() == -15
""",
    "text in terminals, and an end of file": """
import termios, tty
(master, slave), (raw_master, raw_slave) = os.openpty(), os.openpty(); tty.setraw(raw_slave); usual = termios.tcgetattr(slave)
os.write(slave, b"line\\n"); os.write(master, b"\\4"); os.write(raw_master, bytes(range(256)) * 15)
move(); move(); os.write(slave, b"next\\n"); os.write(master, b"x\\r")
assert termios.tcgetattr(slave) == usual and (os.read(slave, 9), os.read(slave, 9)) == (b"", b"x\\n")
assert open(master, "rb").read(15) == b"line\\r\\nnext\\r\\nx\\r\\n" and os.read(raw_slave, 9999) == bytes(range(256)) * 15
""",
    "each thread's timer slack, and the NUMA policy": """
policy = lambda: libc.syscall(239, ctypes.byref(mode := ctypes.c_int()), None, 0, None, 0) or mode.value
libc.prctl(29, 1234, 0, 0, 0); libc.syscall(238, 3, ctypes.byref(ctypes.c_long(1)), 2); before, go, got = policy(), threading.Event(), []
(other := threading.Thread(target=lambda: go.wait() and got.append(libc.prctl(30, 0, 0, 0, 0)))).start()
libc.prctl(29, 777, 0, 0, 0); move(); move(); go.set(); other.join()
assert (got, libc.prctl(30, 0, 0, 0, 0), policy()) == ([1234], 777, before)
""",
    "a program and mapped files with newlines in their paths": """
import shutil
child, names = subprocess.Popen([shutil.copy("/bin/cat", "./c\\nat")], stdin=-1), ("a\\nb", "a\\\\012b", "gone\\n")
views = [open(name, "w").write(name) and bare_map(file := os.open(name, 2), len(name), 1) for name in names]
os.close(file); os.unlink(names[2]); move(); move(); child.communicate(); views[0][0] = b"x"
assert [each.raw.decode() for each in views] == [open(names[0]).read(), *names[1:]] and not child.returncode
""",
    "sockets that were bound by relative paths from another folder": """
os.mkdir("d"); server, receiver = socket.socket(1), socket.socket(1, 2); server.bind("s"); server.listen(); receiver.bind("./d/r")
(client := socket.socket(1)).connect("s"); accepted = server.accept()[0]; (sender := socket.socket(1, 2)).connect("d/r")
os.chdir("/tmp"); move(); move(); socket.socket(1).connect("/work/s"); client.send(b"a"); sender.send(b"b")
assert (server.getsockname(), accepted.recv(9), receiver.recv(9), os.listdir()) == ("s", b"a", b"b", [])
""",
    "a pidfd": """
child = subprocess.Popen(["sleep", "500"]); handle = os.pidfd_open(child.pid)
move(); signal.pidfd_send_signal(handle, 15)
assert child.wait() == -15
""",
}


@pytest.mark.parametrize("case", CASES)
async def test_it_comes_back(moved, case):
    await moved(IMPORTS + CASES[case])


# What is set up, a word of the reason, and what ends the cause. That also shows that the job was not harmed.
DECLINED = [
    ("s = libc.semget(0, 1, 0o1600)", "semaphores", "assert not libc.semctl(s, 0, 0)"),
    ("q = libc.msgget(0, 0o1600)", "message queues", "assert not libc.msgctl(q, 0, None)"),
    ("os.close(libc.mq_open(b'/q', 0o102, 0o600, None))", "POSIX message", "assert not libc.mq_unlink(b'/q')"),
    ("c = ctypes.c_long(); libc.syscall(206, 1, ctypes.byref(c))", "aio", "assert not libc.syscall(207, c)"),
    ("f = open('/proc/self/ns/net')", "net:", "f.close()"),
    ("libc.prctl(4, 0, 0, 0, 0)", "its memory", "libc.prctl(4, 1, 0, 0, 0)"),
    ("u = socket.socket(type=2); u.bind(('', 0)); u.sendto(b'x', u.getsockname())", "datagrams", "assert u.recv(9) == b'x'"),
    ("u = socket.socket(1, 2); u.bind('/tmp/u'); u.sendto(b'x', '/tmp/u')", "datagrams", "assert u.recvfrom(9)[1]"),
    ("s = socket.create_server(('', 0)); c = socket.create_connection(s.getsockname())", "accepted", "a = s.accept()"),
    ("c, s = socket.socket(1), socket.socket(1); s.bind('/tmp/s'); s.listen(); c.connect('/tmp/s')", "accepted", "a = s.accept()"),
    ("start, end = (int(each, 16) for line in open('/proc/self/maps') if 'vdso' in line for each in line.split()[0].split('-'))\n"
     "if not (c := os.fork()): libc.munmap(ctypes.c_long(start), end - start); signal.pause()\n"
     "while 'vdso' in open(f'/proc/{c}/maps').read(): pass", "vDSO", "os.kill(c, 9); os.wait()"),
    ("a, b = connected(); sent = fill(a); a.close()", "on its way", "assert b.makefile('rb').read() == sent; b.close(); time.sleep(0.3)"),
    ("a, b = connected(); a.send(b'ab!', 1); select.select([], [], [b]); b.recv(1, 1); a.send(b'cd'); a.shutdown(1)", "or urgent", "assert b.recv(9) + b.recv(9) == b'abcd'"),
    ("u = socket.socket(type=2); u.bind(('127.0.0.1', 0)); u.connect(u.getsockname()); u.send(b'a' * 64000, socket.MSG_MORE)", "part of a datagram", "u.send(b'b'); assert u.recv(65000) == b'a' * 64000 + b'b'"),
    ("a, b = connected(); a.send(b'x', socket.MSG_OOB); a.shutdown(1)", "urgent", "assert b.recv(1, socket.MSG_OOB); b.close(); a.close()"),
    ("i = libc.inotify_init(); libc.inotify_add_watch(i, b'/tmp', 256); os.mkdir('/tmp/d')", "events", "os.read(i, 99)"),
    ("i = libc.inotify_init(); libc.inotify_add_watch(i, b'/tmp', 32)", "being opened", "os.close(i)"),
    ("import termios; m, s = os.openpty(); os.write(s, b'x'); termios.tcflow(s, 0)", "unread text", "assert not select.select([], [s], [], 0)[1] and os.read(m, 9) == b'x'; termios.tcflow(s, 1)"),
    ("m, s = os.openpty(); os.write(m, b'a\\nb\\n')", "unread text", "assert os.read(s, 9) == b'a\\n' and os.read(s, 9)"),
    ("os.mkfifo('f'); os.open('f', os.O_NONBLOCK); open('f', 'w').close(); r = os.open('f', os.O_NONBLOCK)", "only some", "assert not select.select([r], [], [], 0)[0]; open('f', 'w')"),
    ("m, s = os.openpty(); os.write(m, b'ab'); os.read(m, 1); os.read(m, 1)", "unread text", "os.write(m, b'\\n'); assert open(s).readline() == 'ab\\n'; os.close(m)"),
    ("m, s = os.openpty(); os.close(m)", "end is closed", "os.close(s)"),
    ("os.mkdir('d'); f = os.open('d', 0); os.rmdir('d'); os.makedirs('d/e')", "replaced", "os.close(f)"),
    ("os.makedirs('d/e'); f, g = os.open('d', 0), os.open('d/e', 0); os.removedirs('d/e')", "deleted or", "os.close(g)"),
    ("f = open('x' * 250, 'w'); os.unlink(f.name)", "long name", "f.close()"),
    ("os.write(f := os.memfd_create('x'), open('/bin/cat', 'rb').read()); p = subprocess.Popen(f'/proc/{os.getpid()}/fd/{f}', stdin=-1)", "memfd", "p.communicate()"),
    ("c = libc.clone(libc.pause, ctypes.byref(ctypes.c_buffer(1 << 16), 60000), 0, None)", "SIGCHLD", "os.kill(c, 9); os.waitpid(c, 1 << 30)"),
    ("os.mkdir('d'); f = open('d/x', 'w'); os.system('rm -r d; touch d')", "replaced", "f.close()"),
    ("s = socket.socket(1); s.bind('/tmp/s'); s.listen(); os.rename('/tmp/s', '/tmp/t')", "moved from", "s.close()"),
    ("a, b = socket.socketpair(); socket.send_fds(a, [b'x'], [1])", "to receive", "assert socket.recv_fds(b, 9, 1)[1]"),
    ("u = socket.socket(type=2); u.setsockopt(0, 35, bytes([239, 1, 1, 1, 127, 0, 0, 1]))", "multicast", "u.close()"),
    ("f = []; t = threading.Thread(target=lambda: f.append(open('/proc/thread-self/status'))); t.start(); t.join()\n"
     "while len(os.listdir('/proc/self/task')) > 1: pass", "status open", "f.clear()"),
    ("os.system('cp /bin/cat .'); p = subprocess.Popen('./cat', stdin=-1); os.chmod('cat', 0o600)", "executable", "p.communicate()"),
    ("e = threading.Event(); t = threading.Thread(target=lambda: libc.unshare(512) or e.wait()); t.start(); time.sleep(0.1)", "its own", "e.set(); t.join()"),
    ("allow = ctypes.c_long(0x7FFF0000 << 32 | 6); own = lambda: libc.prctl(22, 2, struct.pack('HP', 1, ctypes.addressof(allow)))\n"
     "p = subprocess.Popen('cat', stdin=-1, preexec_fn=own)", "seccomp", "p.communicate(); assert not p.returncode"),
    ("p = subprocess.Popen(['python3', '-c', 'import ctypes, threading; threading.Thread(target=input).start(); ctypes.CDLL(None).syscall(60, 0)'], stdin=-1)\n"
     "while ') Z' not in open(f'/proc/{p.pid}/stat').read(): pass", "main thread", "p.kill(); p.wait()"),
]  # fmt: skip


@pytest.mark.parametrize(("cause", "word", "cure"), DECLINED, ids=[word for _, word, _ in DECLINED])
async def test_anything_else_is_declined_for_as_long_as_it_lasts(start, cause, word, cure):
    job = await start(python=f"{IMPORTS}{cause}\nmove()\n{cure}\nmove()")
    assert await job.at_move(), job.launch.stderr.read_text()
    for _ in range(2):
        with pytest.raises(Declined, match=f'{word}.*"exit"'):
            await job.save()
    job.go_on()
    assert await job.at_move(), job.launch.stderr.read_text()
    await job.restore(await job.save())
    job.go_on()
    assert (await job.finish()).outcome == Outcome(Cause.EXITED, 0)


async def test_calls_whose_effects_cannot_be_seen_fail_as_on_an_older_kernel(start):
    job = await start(
        python=IMPORTS
        + "print([libc.syscall(n, 0, 0, 0) and ctypes.get_errno() for n in (248, 330, 425, 444)])"
    )
    assert (await job.finish()).stdout == "[38, 38, 38, 38]\n"


async def test_so_do_such_options_and_all_newer_ones_after_a_restore_too(moved):
    program = """
file, folder = os.open("x", os.O_CREAT), os.open(".", 0)
lease, dnotify, no_new_code, dispatch, guard = (72, file, 1024, 0), (72, folder, 1026, 4), (157, 65, 1, 0), (157, 59, 0, 0), (28, 0, 0, 102)
for _ in "12":
    print({libc.syscall(*call, 0, 0) and ctypes.get_errno() for call in (lease, dnotify, no_new_code, dispatch, guard)}); move()
"""
    assert await moved(IMPORTS + program) == "{22}\n{22}\n"


async def test_the_usual_users_have_names(moved):
    program = "import grp, pwd; move(); print(*(each(n)[0] for each in (pwd.getpwuid, grp.getgrgid) for n in (0, 65534)))"
    assert await moved(program) == "root nobody root nogroup\n"


async def test_no_alarm_is_lost_in_the_middle_of_a_dump(exact):
    program = """import signal
signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGALRM})
for step in range(60):
    signal.setitimer(signal.ITIMER_REAL, 0.02)
    assert signal.sigtimedwait({signal.SIGALRM}, 20), "an alarm was lost"
"""
    await exact(python=program, gap=0.02, moves=12, may_decline=True)
