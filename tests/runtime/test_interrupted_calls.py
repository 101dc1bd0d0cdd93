"""The sandbox must not cut short a call that an undisturbed process would have finished."""

import asyncio
import hashlib
import shutil
import subprocess

import pytest

from tidepool.drivers.sandbox.freezer import Freezer

DATA = hashlib.shake_128().digest(1_000_000)
OPENING = f"""
import ctypes, hashlib, os, select, signal, socket, subprocess, threading, time
libc, data = ctypes.CDLL(None), hashlib.shake_128().digest({len(DATA)})
ours, theirs = socket.socketpair()
def slowly(step):
    '''Runs it in a child, while other children end.'''
    for turn in range(20):
        if not os.fork(): ours.close(); theirs.close(); time.sleep(turn / 100); os._exit(0)
    if not os.fork(): ours.close(); step(); os._exit(0)
    theirs.close()
def read():
    got = b""
    while part := theirs.recv(40_000): got += part; time.sleep(0.01)
    print(hashlib.sha1(got).hexdigest(), flush=True)
def write():
    for start in range(0, len(data), 40_000): theirs.sendall(data[start:][:40_000]); time.sleep(0.01)
def finish():
    ours.close()
    while libc.wait(None) > 0: pass
vector = (ctypes.c_char_p * 2)(data, len(data))
parts = [data[:7], b"", data[7:600_000], data[600_000:]]
"""
TRANSFERS = {
    "write": "slowly(read); assert os.write(ours.fileno(), data) == len(data)",
    "writev": "slowly(read); assert os.writev(ours.fileno(), parts) == len(data)",
    "pwritev2": "slowly(read)\n"
    "assert libc.pwritev2(ours.fileno(), vector, 1, ctypes.c_long(-1), 0) == len(data)",
    "send": "slowly(read); assert ours.send(data) == len(data)",
    "sendmsg": "slowly(read); assert ours.sendmsg(parts) == len(data)",
    "sendfile": "file = os.memfd_create('data'); os.write(file, data); slowly(read)\n"
    "assert os.sendfile(ours.fileno(), file, 0, 2 * len(data)) == len(data)",
    "a pipe": "out, into = os.pipe(); "
    "theirs = type('Pipe', (), {'close': int, 'recv': lambda n: os.read(out, n)})\n"
    "ours = open(into, 'wb', 0); slowly(read); assert ours.write(data) == len(data)",
    "recv": "slowly(write); print(hashlib.sha1(ours.recv(len(data), socket.MSG_WAITALL)).hexdigest())",
    "recvmsg": "slowly(write)\n"
    "print(hashlib.sha1(ours.recvmsg(len(data), 0, socket.MSG_WAITALL)[0]).hexdigest())",
    "with a signalfd": "slowly(read); libc.signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0)\n"
    "assert ours.send(data) == len(data)",
}


@pytest.fixture(autouse=True)
def no_grace(monkeypatch):
    """These programs leave their helpers running."""
    monkeypatch.setattr("tidepool.drivers.sandbox.leftovers.GRACE_SECONDS", 1.0)


async def output_of(job):
    assert (await job.finish()).is_success, job.launch.stderr.read_text()
    return job.stdout.strip()


@pytest.mark.parametrize("call", TRANSFERS)
async def test_a_childs_end_does_not_cut_a_transfer_short(start, call):
    job = await start(["python3", "-c", f"{OPENING}{TRANSFERS[call]}\nfinish()"])
    assert await output_of(job) == hashlib.sha1(DATA).hexdigest()


RESTARTED = """
out, into = os.pipe()
os.write(into, bytes(65536))  # it is full, so the kernel itself restarts the next write after each signal
signal.signal(signal.SIGALRM, signal.SIG_IGN)
if not os.fork():
    os.close(into)
    for turn in range(40_000):
        os.kill(os.getppid(), signal.SIGWINCH)
        for _ in range(turn % 4000): pass
    print(hashlib.sha1(open(out, "rb").read()[65536:]).hexdigest(), flush=True); os._exit(0)
signal.setitimer(signal.ITIMER_REAL, 1e-4, 1e-4)
assert os.write(into, data) == len(data)
os.close(into); finish()
"""


async def test_a_write_that_the_kernel_has_restarted_is_not_rewound_again(start):
    job = await start(["python3", "-c", OPENING + RESTARTED])
    assert await output_of(job) == hashlib.sha1(DATA).hexdigest()


FLOODS = {
    "a timer": "signal.signal(signal.SIGALRM, signal.SIG_IGN); signal.setitimer(0, 3e-4, 3e-4)",
    "its group": "os.fork() or again(lambda: os.kill(0, signal.SIGWINCH))",
    "a child that stops": "child = os.fork() or again(int)\n"
    "os.fork() or again(lambda: (os.kill(child, 19), time.sleep(2e-4), os.kill(child, 18)))",
}
AMONG_THREADS = """
def again(step):
    while True: step(); time.sleep(1e-4)
out, into = os.pipe()
os.fork() or again(lambda: os.read(out, 65536))
{flood}
for _ in range(3):  # a thread that changes its mask takes any signal that is waiting
    steal = lambda: (signal.pthread_sigmask(2, [12]), signal.pthread_sigmask(2, []))
    threading.Thread(target=again, args=(steal,), daemon=True).start()
os.write(into, data); time.sleep(0.3)  # the first signal is not foreseen
print(sum(os.write(into, data) < len(data) for _ in range(30)), flush=True)
signal.signal(10, signal.SIG_IGN); os.kill(0, 10); os._exit(0)  # its helpers would work for ever
"""


@pytest.mark.parametrize("flood", FLOODS)
async def test_ignored_signals_that_other_threads_take_do_not_cut_a_write_short(start, flood):
    job = await start(
        ["python3", "-c", OPENING + AMONG_THREADS.format(flood=FLOODS[flood])], leftovers="kill"
    )
    assert await output_of(job) == "0"


async def test_a_checkpoint_does_not_cut_a_transfer_short(start):
    offers = "def offer():\n    for _ in range(5): time.sleep(0.02); os.write(7, b'x'); os.read(7, 1)\n"
    source = "slowly(lambda: (offer(), read())); assert ours.send(data) == len(data); finish()"
    job = await start(["python3", "-c", OPENING + offers + source])
    for _ in range(5):
        await job.reach_safe_point()
        assert await job.sandbox.freeze() and await job.sandbox.stayed_frozen()
        await job.sandbox.resume()
    assert await output_of(job) == hashlib.sha1(DATA).hexdigest()


EXPECTATIONS = {
    "a handler still cuts it short": "signal.signal(signal.SIGALRM, lambda *_: None)\n"
    "slowly(lambda: time.sleep(99)); signal.setitimer(0, 0.3); print(0 < ours.send(data) < len(data))",
    "so does a reader that leaves": "slowly(lambda: time.sleep(0.3)); print(0 < ours.send(data) < len(data))",
    "a wait goes on": "slowly(lambda: time.sleep(0.3)); poll = select.epoll(); poll.register(ours, 1)\n"
    "print(libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(16), 1, -1) == 1)",
    "so does a watched thread's": "poll = select.epoll(); poll.register(ours, 1)\n"
    "def wait(): print(libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(16), 1, -1) == 1)\n"
    "threading.Thread(target=wait).start(); time.sleep(0.1); os.kill(os.getpid(), signal.SIGWINCH)\n"
    # glibc 2.41 blocks signals during a fork, so anywhere a child that ended then would wake the thread.
    "gate = os.pipe(); os.register_at_fork(after_in_child=lambda: os.read(gate[0], 1))\n"
    "slowly(lambda: time.sleep(0.3)); os.write(gate[1], bytes(21)); [os.wait() for _ in range(21)]",
    "an endless device fills the buffer": "slowly(int); source = os.open('/dev/urandom', 0)\n"
    "print(all(len(os.read(source, 10**7)) == 10**7 for _ in range(5)))",
    "so does getrandom": "slowly(int); print(all(len(os.getrandom(10**7)) == 10**7 for _ in range(5)))",
    "a wait with a timeout runs its course": "slowly(int); found = ctypes.create_string_buffer(16)\n"
    "print(libc.epoll_wait((poll := select.epoll()).fileno(), found, 1, 400) == 0)",
    "a descriptor is not dropped": "def send():\n"
    "    theirs.send(b'1234'); time.sleep(0.3); socket.send_fds(theirs, [b'5678'], [0])\n"
    "slowly(send); got, control = b'', []\nwhile len(got) < 8:\n"
    "    part, more, *_ = ours.recvmsg(8 - len(got), 99, socket.MSG_WAITALL); got += part; control += more\n"
    "print(len(control) == 1)",
    "a handler ends a wait": "signal.signal(signal.SIGALRM, lambda *_: None); slowly(int); "
    "signal.setitimer(0, 0.4)\n"
    "print(libc.epoll_wait((poll := select.epoll()).fileno(), ctypes.create_string_buffer(16), 1, -1) == -1)",
    "so does one that only the wait lets in": "signal.signal(14, lambda *_: None); "
    "signal.pthread_sigmask(0, {14})\n"
    "slowly(int); signal.setitimer(0, 0.4); found, poll = ctypes.create_string_buffer(16), select.epoll()\n"
    "print(libc.epoll_pwait(poll.fileno(), found, 1, -1, bytes(128)) == -1 and "
    "signal.pthread_sigmask(0, []) == {14})",
    "a semaphore is awaited": "set = libc.semget(0, 1, 0o600)\n"
    "slowly(lambda: (time.sleep(0.3), libc.semop(set, bytes([0, 0, 1, 0, 0, 0]), 1)))\n"
    "print(libc.semop(set, bytes([0, 0, 255, 255, 0, 0]), 1) == 0)",
    "a signal is awaited": "signal.pthread_sigmask(0, {15}); "
    "slowly(lambda: (time.sleep(0.3), os.kill(os.getppid(), 15)))\n"
    "print(libc.sigwaitinfo((1 << 14).to_bytes(128, 'little'), None) == 15)",
    "datagrams stay apart": "libc.signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0)\n"
    "a, b = socket.socketpair(type=socket.SOCK_DGRAM); a.send(b'1'); a.send(b'2')\n"
    "print(b.recv(9, socket.MSG_WAITALL) == b'1')",
}


@pytest.mark.parametrize("case", EXPECTATIONS)
async def test_other_calls_end_as_they_would_anywhere(start, case):
    assert await output_of(await start(["python3", "-c", OPENING + EXPECTATIONS[case]])) == "True"


IN_C = """
#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#define SIZE 1000000
char data[SIZE], got[SIZE];
int main(void) {
    int ends[2], file = memfd_create("data", 0), status;
    for (int at = 0; at < SIZE; at++) data[at] = at % 251;
    struct iovec parts[] = {{data, 7}, {data + 7, SIZE - 7}};
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2};
    struct epoll_event event = {EPOLLIN};
    write(file, data, SIZE); lseek(file, 0, SEEK_SET);
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    int poll = epoll_create1(0);
    epoll_ctl(poll, EPOLL_CTL_ADD, ends[0], &event);
    for (int way = 0; way < 7; way++) {
        for (int turn = 1; turn < 4; turn++) if (!fork()) { usleep(turn * 10000); _exit(0); }
        int peer = fork();
        if (!peer && way == 5) {
            write(ends[1], data, 9); usleep(60000); _exit(write(ends[1], data + 9, SIZE - 9) < 0);
        }
        if (!peer && way == 6) { usleep(60000); _exit(write(ends[1], data, 1) < 0); }
        if (!peer) {
            usleep(60000); recv(ends[1], got, SIZE, MSG_WAITALL); _exit(!!memcmp(got, data, SIZE));
        }
        long done = way == 0 ? write(ends[0], data, SIZE) : way == 1 ? writev(ends[0], parts, 2)
            : way == 2 ? send(ends[0], data, SIZE, 0) : way == 3 ? sendmsg(ends[0], &message, 0)
            : way == 4 ? sendfile(ends[0], file, NULL, SIZE)
            : way == 5 ? recv(ends[0], got, SIZE, MSG_WAITALL) - !!memcmp(got, data, SIZE)
            : SIZE - 1 + epoll_wait(poll, &event, 1, -1);
        if (done != SIZE) return printf("way %d gave %ld", way, done), 0;
        if (waitpid(peer, &status, 0) != peer || status) return printf("way %d garbled it", way), 0;
    }
    puts("whole");
}
"""


# Threads that race with a resumed write: by setting and clearing a handler, and by executing a program.
RACES = """
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>
#define SIZE 1000000
unsigned char data[SIZE + 251], got[5000];
int ends[2];
void handle(int number) { getppid(); }
void *toggle(void *none) {
    for (;;) { signal(SIGWINCH, handle); usleep(100); signal(SIGWINCH, SIG_DFL); usleep(100); }
}
void *pester(void *first) { for (;;) { pthread_kill((pthread_t)first, SIGWINCH); usleep(50); } }
void *execute(void *delay) { usleep((long)delay); execl("/bin/true", "true", NULL); return NULL; }
int main(void) {
    pthread_t thread;
    int status, reader;
    for (int at = 0; at < sizeof data; at++) data[at] = at % 251;
    for (long turn = 0; turn < 100; turn++) {
        if (!fork()) {
            pipe(ends);
            pthread_create(&thread, 0, execute, (void *)(1000 + turn * 30));
            for (;;) write(ends[1], data, SIZE);
        }
        if (wait(&status) < 0 || status) return printf("a new program ended with %d", status), 0;
    }
    pipe(ends);
    if (!(reader = fork())) {
        close(ends[1]);
        for (long seen = 0, count; (count = read(ends[0], got, sizeof got)) > 0;)
            for (int at = 0; at < count; at++) if (got[at] != seen++ % 251) _exit(1);
        _exit(0);
    }
    pthread_create(&thread, 0, toggle, 0);
    pthread_create(&thread, 0, pester, (void *)pthread_self());
    close(ends[0]);
    for (long sent = 0, count; sent < 100 * SIZE; sent += count > 0 ? count : 0)
        count = write(ends[1], data + sent % 251, SIZE);
    close(ends[1]);
    puts(waitpid(reader, &status, 0) == reader && !status ? "whole" : "garbled");
}
"""

# It waits in a write, while a handled signal and an ignored one arrive together.
TWO_SIGNALS = r"""
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
char full[65536];
volatile int handled;
void handle(int number, siginfo_t *info, void *context) { handled++; }
int main(void) {
    int ends[2], parent = getpid();
    struct sigaction action = {.sa_sigaction = handle, .sa_flags = SA_SIGINFO | SA_RESTART};
    sigaction(SIGUSR1, &action, 0);
    pipe(ends);
    write(ends[1], full, sizeof full);
    if (!fork()) {
        for (int turn = 0; turn < 20; turn++) { usleep(9000); kill(parent, SIGUSR1); kill(parent, SIGWINCH); }
        read(ends[0], full, sizeof full);
        _exit(0);
    }
    puts(write(ends[1], full, 100) == 100 && handled ? "whole" : "short");
}
"""


async def keep_freezing(job):
    while True:
        await asyncio.sleep(0.003)
        if (run := job.sandbox._run) and run.init:
            freezer = Freezer(run.init)
            try:
                await asyncio.to_thread(freezer.freeze)
            finally:
                freezer.thaw()


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")
@pytest.mark.parametrize(
    ("source", "bits"),
    [(IN_C, 64), (IN_C, 32), (RACES, 64), (TWO_SIGNALS, 32)],
    ids=["64", "32", "races", "two signals"],
)
async def test_a_program_in_c_has_its_calls_carried_on(start, tmp_path, source, bits):
    (work := tmp_path / "built").mkdir()
    command = ["gcc", f"-m{bits}", "-pthread", "-x", "c", "-", "-o", work / "program"]
    if subprocess.run(command, input=source.encode(), check=False).returncode and bits == 32:
        pytest.skip("needs gcc-multilib")
    job = await start(["./program"], work=work)
    freezing = asyncio.create_task(keep_freezing(job))
    try:
        assert await output_of(job) == "whole"
    finally:
        freezing.cancel()
