"""Small things that the kernel remembers for a job."""

import pytest

LIBC = "import ctypes, signal, socket, threading\nlibc = ctypes.CDLL(None)\n"


async def test_the_ids_of_removed_watches_and_segments_are_not_used_again(moved):
    program = """queue, ids = libc.inotify_init1(os.O_NONBLOCK), []
kept = libc.shmget(0, 9, 0o600)
for _ in range(3):
    for _ in range(100):
        ids.append((watch := libc.inotify_add_watch(queue, b"/tmp", 0x100), libc.shmget(0, 9, 0o600)))
        libc.inotify_rm_watch(queue, watch), libc.shmctl(ids[-1][1], 0, None)
        assert len(os.read(queue, 99)) == 16
    move()
print([len(set(each)) for each in zip(*ids)], watch)"""
    assert await moved(LIBC + program) == "[300, 300] 300\n"


async def test_asking_for_the_next_watch_leaves_no_trace(start):
    program = """queue = libc.inotify_init1(os.O_NONBLOCK); move()
print(libc.read(queue, ctypes.create_string_buffer(99), 99), libc.inotify_add_watch(queue, b"/tmp", 0x100))"""
    job = await start(python=LIBC + program)
    await job.at_move()
    assert await job.save()
    job.go_on()
    assert (await job.finish()).stdout == "-1 1\n"


@pytest.mark.parametrize("closes", [False, True])
@pytest.mark.parametrize("where", ["", "../tmp/", "/tmp/", "\\0"])
async def test_a_unix_client_keeps_its_name(moved, where, closes):
    program = f"""server, client, names = socket.socket(1), socket.socket(1), ["{where}s", "{where}c"]
server.bind(names[0]), server.listen(), client.bind(names[1]), client.connect(names[0])
accepted, copy = server.accept()[0], client.dup()
if {closes}: server.close()
def look():
    files = [(its.st_ino, its.st_mode) for its in map(os.stat, filter(os.path.exists, names))]
    return client.getsockname(), accepted.getpeername(), files, os.listdir("/tmp"), os.stat("/tmp").st_mtime
before = look(); move(); move()
assert look() == before, (look(), before)
if not {closes}: socket.socket(1).connect(names[0])
elif not before[2]: socket.socket(1).bind(names[0])
print(client.send(b"x"), accepted.recv(9))"""
    assert await moved(LIBC + program) == "1 b'x'\n"


@pytest.mark.parametrize(("kind", "last"), [("STREAM", b""), ("STREAM", b"bye"), ("SEQPACKET", b"")])
async def test_a_unix_socket_whose_peer_left_bytes_unread_keeps_its_error(start, kind, last):
    program = f"""ours, theirs = socket.socketpair(type=socket.SOCK_{kind})
ours.send(b"unread"), {last} and theirs.send({last}), theirs.close(), move()
try:
    while got := ours.recv(9): print(got.decode(), end="")
except ConnectionResetError: print(" reset", ours.recv(9))"""
    job = await start(python=LIBC + program)
    await job.at_move()
    saved = await job.save()
    for restores in (False, True):
        if restores:
            await job.restore(saved)
        job.go_on()
        assert (await job.finish()).stdout == f"{last.decode()} reset b''\n"


async def test_a_child_is_signalled_when_the_thread_that_forked_it_ends(moved):
    program = """def fork():
    if not os.fork():
        libc.prctl(1, signal.SIGKILL), theirs.send(b"."), time.sleep(2), os._exit(0)
    ours.recv(1), move()
ours, theirs = socket.socketpair()
(thread := threading.Thread(target=fork)).start(), thread.join()
print(os.wait()[1])"""
    assert await moved(LIBC + program) == "9\n"


async def test_each_thread_keeps_its_own_children(moved):
    program = """def children(): return open("/proc/thread-self/children").read().split()
def fork(depth, both):
    if not (zombie := os.fork()): os._exit(7)
    if not (child := os.fork()):
        threads = start(depth - 1) if depth else []
        theirs.send(b"."), theirs.recv(1), [each.join() for each in threads], os._exit(5)
    both.wait()  # or the other's child could inherit that file
    before = children()
    theirs.send(b"."), theirs.recv(1)
    is_same = sorted(children()) == sorted(before)
    os.write(1, b"%d%d%d " % (is_same, *(os.waitpid(each, 0)[1] >> 8 for each in (zombie, child))))
def start(depth):
    both = threading.Barrier(2)
    return [(each := threading.Thread(target=fork, args=[depth, both])).start() or each for _ in "12"]
ours, theirs = socket.socketpair()
start(1), ours.recv(12, socket.MSG_WAITALL), move(), move(), ours.send(bytes(12))"""
    assert await moved(LIBC + program) == "175 " * 6
