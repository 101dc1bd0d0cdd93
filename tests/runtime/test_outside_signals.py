"""Rule 12: a kill from outside never passes for the job's own end, and the job's own kills stay its own."""

import asyncio
import ctypes
import os
import shutil
import signal
import subprocess
import sys

import pytest

from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
LIBC = ctypes.CDLL(None)
OPENING = """
import ctypes, multiprocessing, os, resource, select, subprocess, sys, threading, time
from signal import *
libc, TERM = ctypes.CDLL(None), (1 << 14).to_bytes(128, "little")
def offer(): os.write(3, b"x"); os.read(3, 1)
"""
BLOCK = "pthread_sigmask(SIG_BLOCK, {15})\n"
SIGNALFD = f"{BLOCK}fd = libc.signalfd(-1, TERM, 0)\n"
SLOW_START = f"{BLOCK}time.sleep(0.3); [os.getppid() for _ in range(30_000)]\n"
TAKERS = {
    "a new handler": "time.sleep(0.15); signal(15, lambda *_: os._exit(0)); offer(); time.sleep(99)",
    "sigwaitinfo with no siginfo": f"{BLOCK}offer()\nwhile libc.sigwaitinfo(TERM, None) != 15: pass",
    "a wait after a slow start": f"{SLOW_START}offer(); sigwait({{15}})",
    "a signalfd after a slow start": f"{SLOW_START}offer(); os.read(libc.signalfd(-1, TERM, 0), 128)",
    "readv": f"{SIGNALFD}offer(); os.readv(fd, [bytearray(5), bytearray(200)])",
    "polling a signalfd": f"{SIGNALFD}offer(); select.select([fd], [], []); signal(15, SIG_IGN)",
    "an older thread's read": f"{BLOCK}made = threading.Event()\n"
    "threading.Thread(target=lambda: (made.wait(), os.read(fd, 128))).start()\n"
    "fd = libc.signalfd(-1, TERM, 0); offer(); made.set()",
    "an inherited signalfd": f"{SIGNALFD}reader = f'printf x >&3; read _ <&3; exec head -c 128 <&{{fd}}'\n"
    "os.wait() if os.fork() else os.execlp('sh', 'sh', '-c', reader)",
    "hidden memory": f"libc.prctl(4, 0, 0, 0, 0)\n{SIGNALFD}offer(); os.read(fd, 128)",
    "reading procfs": f"{BLOCK}offer()\n"
    "while 'ShdPnd:\\t0000000000004' not in open('/proc/self/status').read(): pass",
}


def python(source):
    return ["python3", "-c", OPENING + source]


def killed_by(number):
    return Outcome(Cause.KILLED, 128 + number, f"killed by {number.name}")


async def end_by(job, send):
    """Signals the job's youngest process as it waits at its safe point."""
    await job.reach_safe_point()
    send(job.sandbox._run.pids()[-1])
    async with asyncio.timeout(60):
        return await job.finish()


@pytest.mark.parametrize("taker", TAKERS)
async def test_a_strangers_sigterm_is_a_kill_and_the_jobs_own_is_not(start, taker):
    job = await start(python(TAKERS[taker]))
    assert await end_by(job, lambda pid: os.kill(pid, 15)) == killed_by(signal.SIGTERM)
    own = (
        TAKERS[taker].replace("offer()", "os.kill(os.getpid(), 15)").replace("printf x", "kill $$; printf x")
    )
    job = await start(python(own))
    assert await job.finish() == SUCCESS, job.launch.stderr.read_text()


SENDERS = {
    "tgkill": lambda pid: LIBC.tgkill(pid, pid, 15),
    "sigqueue": lambda pid: LIBC.sigqueue(pid, 15, None),
}


@pytest.mark.parametrize("sender", SENDERS)
async def test_a_strangers_sigterm_is_a_kill_however_it_is_sent(start, sender):
    job = await start(python("signal(15, lambda *_: os._exit(0)); time.sleep(0.3); offer(); time.sleep(99)"))
    assert await end_by(job, SENDERS[sender]) == killed_by(signal.SIGTERM)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
@pytest.mark.parametrize("script", ['cat /dev/null | sh -c "$0"; true', 'sh -c "$0" || exit 1'])
async def test_a_strangers_kill_of_a_child_is_a_kill_whatever_its_parent_makes_of_it(start, script, number):
    job = await start(["sh", "-c", script, "printf x >&3; read _ <&3; exec sleep 99"])
    assert await end_by(job, lambda pid: os.kill(pid, number)) == killed_by(number)


async def test_a_killed_childs_pipe_stays_open_so_that_no_safe_point_follows_from_its_end(start):
    job = await start("{ printf x >&3; exec sleep 99; } | { cat; touch misled; }")
    await job.reach_safe_point()
    init, _, writer = job.sandbox._run.pids()[:3]
    os.kill(init, signal.SIGSTOP)
    os.kill(writer, signal.SIGKILL)
    await asyncio.sleep(0.2)
    os.kill(init, signal.SIGCONT)
    assert await job.finish() == killed_by(signal.SIGKILL)
    assert not (job.work / "misled").exists()


CHILD = "child = subprocess.Popen(['sleep', '99'], start_new_session=True)\n"
OWN_KILLS = {
    "kill": f"{CHILD}child.kill(); print(child.wait())",
    "a group": f"{CHILD}os.killpg(child.pid, 9); print(child.wait())",
    "everything": f"{CHILD}os.kill(-1, 9); print(child.wait())",
    "everything, as it forks": "for _ in range(40):\n"
    "    child = subprocess.Popen('while :; do /bin/true & /bin/true; done', shell=True)\n"
    "    time.sleep(0.005); os.kill(-1, 9); code = child.wait()\nprint(code)",
    "a timer": "if not os.fork():\n    timer, event = ctypes.c_void_p(), (ctypes.c_int * 16)(0, 0, 9)\n"
    "    libc.timer_create(1, event, ctypes.byref(timer))\n"
    "    libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, 1000), None); "
    "pause()\nprint(-os.wait()[1])",
    "a pidfd": f"{CHILD}pidfd_send_signal(os.pidfd_open(child.pid), 9); print(child.wait())",
    "a folder of procfs": f"{CHILD}pidfd_send_signal(os.open(f'/proc/{{child.pid}}', 0), 9)\n"
    "print(child.wait())",
    "a pidfd's group": "child = subprocess.Popen('sleep 99 & echo; wait', shell=True, stdout=-1, "
    "start_new_session=True)\nchild.stdout.readline()\n"  # the second way is for Linux before 6.9
    "if libc.syscall(424, os.pidfd_open(child.pid), 9, None, 4): os.killpg(child.pid, 9)\n"
    "child.communicate(); print(child.wait())",
    "a pidfd for itself": "if not os.fork(): libc.syscall(424, -10000, 9, None, 0); raise_signal(9)\n"
    "print(-os.wait()[1])",
    "pthread_sigqueue": "os.fork() or libc.pthread_sigqueue(ctypes.c_ulong(threading.get_ident()), 9, None)\n"
    "print(-os.wait()[1])",
    "left as a zombie": f"{CHILD}child.kill()\n"
    "print(-os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT).si_status, flush=True); os._exit(0)",
    "raise": "os.fork() or raise_signal(9); print(-os.wait()[1])",
    "timeout": "print(subprocess.call('timeout -s KILL 0.1 sleep 99'.split()))",
    "threads": "child = multiprocessing.Process(target=lambda: threading.Timer(99, print).start())\n"
    "child.start(); time.sleep(0.1); child.kill(); child.join(); print(child.exitcode)",
    "the parent's death": "libc.prctl(36, 1, 0, 0, 0)\n"  # orphans come to this process
    "os.system('setpriv --pdeathsig KILL sh -c \": >up; exec sleep 99\" & until [ -e up ]; do :; done')\n"
    "print(-os.wait()[1])",
    "a limit on CPU time": "print(subprocess.call('ulimit -t 1; while :; do :; done', shell=True))",
}


@pytest.mark.parametrize("how", OWN_KILLS)
async def test_a_job_may_kill_its_own_children(start, how):
    job = await start(python(OWN_KILLS[how]))
    assert (await job.finish(), job.stdout) == (SUCCESS, "-9\n"), job.launch.stderr.read_text()


async def test_a_job_with_many_threads_and_spawners_can_be_frozen(start):
    source = (
        "def spawn():\n    while True: subprocess.run('true')\n"
        "for target in [spawn] * 2 + [threading.Event().wait] * 64: threading.Thread(target=target).start()\n"
        "while True: offer(); time.sleep(0.003)"
    )
    job = await start(python(source))
    for _ in range(30):
        await job.reach_safe_point()
        assert await job.sandbox.freeze() and await job.sandbox.stayed_frozen()
        await job.sandbox.resume()


@pytest.mark.skipif(not shutil.which("gcc"), reason="needs gcc")
async def test_a_program_built_with_the_address_sanitizer_runs(start, tmp_path):
    (work := tmp_path / "built").mkdir()
    command = ["gcc", "-fsanitize=address", "-x", "c", "-", "-o", work / "program"]
    if subprocess.run(command, input=b"int main(void) { return 0; }", check=False).returncode:
        pytest.skip("needs libasan")
    assert await (await start(["./program"], work=work)).finish() == SUCCESS


# As a container's filter would: the call whose number is given fails with EPERM.
PROBE_WITHOUT = """
import ctypes, os, struct, sys
steps = [(0x20, 0, 0, 0), (0x15, 0, 1, int(sys.argv[1])), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
libc = ctypes.CDLL(None)
assert libc.prctl(38, 1, 0, 0, 0) == libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(code))) == 0
os.execv(sys.executable, [sys.executable, "-m", "tidepool.host.runtime"])
"""


@pytest.mark.parametrize(("call", "number"), [("ptrace", "101"), ("seccomp", "317")])
def test_a_host_that_cannot_watch_takes_no_jobs_and_names_the_fix(call, number):
    done = subprocess.run(
        [sys.executable, "-c", PROBE_WITHOUT, number], capture_output=True, text=True, check=False
    )
    assert done.returncode == 1
    assert f"{call} is refused" in done.stderr and "ptrace_scope" in done.stderr
