"""An undisturbed job cannot tell that a checkpoint was taken, or that a safe point was declined."""

import asyncio
import hashlib
import os
import platform
import subprocess
import sys

import pytest

from tests.runtime.test_interrupted_calls import no_grace  # noqa: F401
from tidepool import process_tree
from tidepool.drivers.sandbox.freezer import Freezer, calls
from tidepool.drivers.sandbox.freezer.hold import Hold
from tidepool.model.job import Cause, Outcome

DATA = hashlib.shake_128().digest(1_000_000)
OPENING = f"""
import ctypes, hashlib, os, select, signal, socket, threading, time
libc, data = ctypes.CDLL(None), hashlib.shake_128().digest({len(DATA)})
def offer(): fd = int(os.environ["TIDEPOOL_FD"]); os.write(fd, b"x"); os.read(fd, 1)
def beside(work, daemon=False): threading.Thread(target=work, daemon=daemon).start()
def spin():
    while True: hashlib.sha1(data)
"""
# Each begins a call, which `finish` lets end as it should.
SLEEPERS = {
    "a write to a full pipe": "out, into = os.pipe()\n"
    "beside(lambda: (print(os.write(into, data) == len(data)), os.close(into)))\n"
    "finish = open(out, 'rb').read",
    "a wait for all of a message": "a, b = socket.socketpair(); a.send(b'12')\n"
    "beside(lambda: print(b.recv(4, socket.MSG_WAITALL) == b'1234')); finish = lambda: a.send(b'34')",
    "sigtimedwait": "signal.pthread_sigmask(0, {15}); long = (ctypes.c_long * 2)(99, 0)\n"
    "beside(lambda: print(libc.sigtimedwait((1 << 14).to_bytes(128, 'little'), None, long) == 15))\n"
    "finish = lambda: os.kill(os.getpid(), 15)",
    "brief sigtimedwaits": "signal.pthread_sigmask(0, {15}); brief = (ctypes.c_long * 2)(0, 2_000_000)\n"
    "libc = ctypes.CDLL(None, use_errno=True); term = (1 << 14).to_bytes(128, 'little')\n"
    "def wait():\n"
    "    while (got := libc.sigtimedwait(term, None, brief)) < 0 and ctypes.get_errno() == 11: pass\n"
    "    print(got == 15)\n"
    "beside(wait); finish = lambda: os.kill(os.getpid(), 15)",
    "epoll_wait": "out, into = os.pipe(); poll = select.epoll(); poll.register(out, 1)\n"
    "beside(lambda: print(libc.epoll_wait(poll.fileno(), ctypes.create_string_buffer(16), 1, 99_000) == 1))\n"
    "finish = lambda: os.write(into, b'x')",
    "a handler of SIGCONT": "seen = []; signal.signal(signal.SIGCONT, lambda *_: seen.append(1))\n"
    "finish = lambda: print(not seen)",
    "a parent of a busy child": "seen = []; signal.signal(signal.SIGCHLD, lambda *_: seen.append(1))\n"
    "child = os.fork() or spin(); finish = lambda: (print(not seen), os.kill(child, 9))",
}
on_x86_64 = pytest.mark.skipif(platform.machine() != "x86_64", reason="calls are mended only there")


async def capture(sandbox):
    for _ in range(3):
        assert await sandbox.freeze()
        await asyncio.sleep(0.02)
        if await sandbox.stayed_frozen():
            return
    raise AssertionError("it never kept still")


@on_x86_64
@pytest.mark.parametrize("is_taken", [True, False], ids=["taken", "declined"])
@pytest.mark.parametrize("sleeper", SLEEPERS)
async def test_a_safe_point_disturbs_no_call_of_a_busy_process(start, sleeper, is_taken):
    source = (
        f"{SLEEPERS[sleeper]}\nbeside(spin, True)\nfor _ in range(4): time.sleep(0.05); offer()\nfinish()"
    )
    job = await start(["python3", "-c", OPENING + source])
    for _ in range(4):
        await job.reach_safe_point()
        if is_taken:
            await capture(job.sandbox)
        await job.sandbox.resume()
    assert ((await job.finish()).is_success, job.stdout) == (True, "True\n")


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.005)


BLOCKED = """
ours, theirs = socket.socketpair()
if not os.fork():
    ours.close(); os.read(0, 1)
    print(hashlib.sha1(theirs.makefile("rb").read()).hexdigest()); raise SystemExit
parts = [data[:7], b"", data[7:600_000], data[600_000:]]
with open(os.memfd_create("data"), "wb+") as file:
    file.write(data); file.flush(); assert {} == len(data)
ours.close(); os.wait()
"""
TRANSFERS = {
    "write": "os.write(ours.fileno(), data)",
    "writev": "os.writev(ours.fileno(), parts)",
    "sendto": "ours.send(data)",
    "sendmsg": "ours.sendmsg(parts)",
    "sendfile": "os.sendfile(ours.fileno(), file.fileno(), 0, 2 * len(data))",
}


@on_x86_64
@pytest.mark.parametrize("call", TRANSFERS)
async def test_a_transfer_that_began_just_as_its_thread_was_held_is_carried_on(call):
    command = ["/usr/bin/python3", "-c", OPENING + BLOCKED.format(TRANSFERS[call])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer:
        pid, hold = writer.pid, Hold()
        await until(lambda: process_tree.children(pid) and calls.current(pid, pid).name == call)
        assert hold.run(lambda: hold.ask(pid))
        await until(lambda: hold.run(lambda: hold.collect() or hold.has_stopped(pid)))
        hold.release()
        assert writer.communicate("x")[0].strip() == hashlib.sha1(DATA).hexdigest()
    assert writer.returncode == 0


@on_x86_64
async def test_whole_blocks_stream_through_a_pipe_while_the_job_is_frozen_again_and_again(start):
    source = (
        "out, into = os.pipe(); zero = os.open('/dev/zero', 0)\n"
        "if not os.fork():\n    while True: os.read(out, 50_000)\n"
        "offer(); short = 0\n"
        "while not os.path.exists('enough'):\n"
        "    short += os.write(into, data) < len(data) or len(os.read(zero, len(data))) < len(data)\n"
        "print(short)"
    )
    job = await start(["python3", "-c", OPENING + source], leftovers="kill")
    await job.reach_safe_point()
    await job.sandbox.resume()
    for _ in range(100):
        freezer = Freezer(job.sandbox._run.init)
        assert await asyncio.to_thread(freezer.freeze)
        freezer.thaw()
        await asyncio.sleep(0.002)
    (job.work / "enough").touch()
    assert ((await job.finish()).is_success, job.stdout) == (True, "0\n")


async def test_a_job_with_a_debugger_in_it_can_be_frozen(start):
    source = (
        "if not (child := os.fork()):\n"
        "    libc.ptrace(0, 0, 0, 0)\n    while True: os.kill(os.getpid(), signal.SIGUSR1)\n"
        "for turn in range(50):\n"
        "    os.waitpid(child, 0); libc.ptrace(7, child, 0, 0); turn % 10 or offer()\n"
        "os.kill(child, signal.SIGKILL)\nwhile os.WIFSTOPPED(os.waitpid(child, 0)[1]): pass"
    )
    job = await start(["python3", "-c", OPENING + source])
    for _ in range(5):
        await job.reach_safe_point()
        await capture(job.sandbox)
        await job.sandbox.resume()
    assert await job.finish() == Outcome(Cause.EXITED, 0)


@pytest.mark.parametrize("number", [9, 15])
async def test_a_capture_during_which_the_sandbox_was_signalled_does_not_count(start, number):
    job = await start(["python3", "-c", OPENING + "offer()"])
    await job.reach_safe_point()
    assert await job.sandbox.freeze()
    os.kill(job.sandbox._run.init, number)
    assert not await job.sandbox.stayed_frozen()
    assert (await job.finish()).cause in (Cause.LOST, Cause.KILLED)


def test_the_thread_that_kvm_adds_is_not_waited_for(monkeypatch):
    """Its flags are those of `kvm-nx-lpage-re` since Linux 6.13. It sleeps on through a stop."""
    files = {
        "/proc/7/task/7/status": "State: T\nTgid: 7\nPid: 7\n"
        "voluntary_ctxt_switches: 1\nnonvoluntary_ctxt_switches: 2\n",
        "/proc/7/task/8/status": "State: S\nTgid: 7\nPid: 8\n",
        "/proc/7/task/8/stat": f"8 (kvm-nx-lpage-re) S 1 7 7 0 -1 {0x404040} 0",
    }
    monkeypatch.setattr(process_tree, "threads", lambda _: [7, 8])
    monkeypatch.setattr(process_tree, "read", lambda path: files.get(path, ""))
    monkeypatch.setattr(process_tree, "send_signal", lambda *_: None)
    assert process_tree.stop_tree(7, timeout=1) == {7: 3}


# As a container's filter would: ptrace fails with EPERM.
PROBE_WITHOUT_PTRACE = """
import ctypes, os, struct, sys
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, 101), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
libc = ctypes.CDLL(None)
assert libc.prctl(38, 1, 0, 0, 0) == libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code))) == 0
os.execv(sys.executable, [sys.executable, "-m", "tidepool.drivers"])
"""


@on_x86_64
def test_a_host_that_cannot_hold_a_job_takes_none_and_names_the_fix():
    done = subprocess.run([sys.executable, "-c", PROBE_WITHOUT_PTRACE], capture_output=True, check=False)
    assert done.returncode == 1 and b"ptrace_scope" in done.stderr
