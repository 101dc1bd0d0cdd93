"""Rule 12: a kill from outside never passes for the job's own end, and the job's own kills stay its own."""

import asyncio
import shutil
import signal
import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from tidepool import process_tree
from tidepool.drivers.sandbox.init import seccomp
from tidepool.model.job import Cause, Outcome

SUCCESS = Outcome(Cause.EXITED, 0)
OPENING = """
import ctypes, multiprocessing, os, resource, select, subprocess, sys, threading, time
from signal import *
libc, TERM = ctypes.CDLL(None), (1 << 14).to_bytes(128, "little")
def offer(): os.write(7, b"x"); os.read(7, 1)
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
    "an inherited signalfd": f"{SIGNALFD}reader = f'printf x >&7; read _ <&7; exec head -c 128 <&{{fd}}'\n"
    "os.wait() if os.fork() else os.execlp('sh', 'sh', '-c', reader)",
    "hidden memory": f"libc.prctl(4, 0, 0, 0, 0)\n{SIGNALFD}offer(); os.read(fd, 128)",
    "reading procfs": f"{BLOCK}offer()\n"
    "while 'ShdPnd:\\t0000000000004' not in open('/proc/self/status').read(): pass",
}


def python(source):
    return ["python3", "-c", OPENING + source]


def pids(job):
    """Process 1 first."""
    return job.sandbox._run.pids()


def is_taken_from_it(outcome):
    return outcome.cause in (Cause.LOST, Cause.KILLED)


async def end_by(job, send):
    await job.reach_safe_point()
    send(pids(job))
    async with asyncio.timeout(60):
        return await job.finish()


def sweep(number, order=list):
    """As a shutdown, a logout or a stopped service does: every process, one by one."""
    return lambda everyone: [process_tree.send_signal(pid, number) for pid in order(everyone)]


def like_earlyoom(number, victims=1):
    """The highest score goes first, and the larger of two with the same."""

    def badness(pid):
        resident = process_tree.read_fields(f"/proc/{pid}/status")["VmRSS"]
        return int(Path(f"/proc/{pid}/oom_score").read_text()), int(resident.split()[0])

    return sweep(number, lambda everyone: sorted(everyone, key=badness, reverse=True)[:victims])


KILLERS = {
    "a shutdown": sweep(signal.SIGTERM),
    "a shutdown that starts with the youngest": sweep(signal.SIGTERM, reversed),
    "earlyoom": like_earlyoom(signal.SIGTERM),
}


@pytest.mark.parametrize("killer", KILLERS)
@pytest.mark.parametrize("taker", TAKERS)
async def test_a_killers_sigterm_is_no_success_however_the_job_takes_it(start, taker, killer):
    assert is_taken_from_it(await end_by(await start(python(TAKERS[taker])), KILLERS[killer]))


@pytest.mark.parametrize("taker", TAKERS)
async def test_a_jobs_own_sigterm_is_its_own(start, taker):
    own = TAKERS[taker].replace("offer()", "os.kill(0, 15)").replace("printf x", "kill $$; printf x")
    job = await start(python(own))
    assert await job.finish() == SUCCESS, job.launch.stderr.read_text()


WORKER = OPENING + "data = b'x' * (200 << 20); offer(); time.sleep(99)"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGHUP, signal.SIGKILL])
@pytest.mark.parametrize("script", ['python3 -c "$0" | cat', 'python3 -c "$0" || exit 1'])
@pytest.mark.parametrize("killer", [sweep, like_earlyoom, lambda number: like_earlyoom(number, victims=2)])
async def test_a_killer_is_seen_whatever_a_parent_would_make_of_its_childs_end(start, script, number, killer):
    job = await start(["sh", "-c", script, WORKER], memory=256 << 20)
    assert is_taken_from_it(await end_by(job, killer(number)))


async def test_a_killers_second_victim_is_the_job_and_not_the_owners_work(start):
    job = await start(python("offer()"), memory=64 << 20)
    await job.reach_safe_point()
    first, second = (int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in pids(job))
    assert first == 1000 > second > 900


async def test_nothing_is_believed_of_a_job_after_a_suspend(start, monkeypatch):
    job = await start(python("offer()"))
    await job.reach_safe_point()
    now = time.clock_gettime
    monkeypatch.setattr(time, "clock_gettime", lambda clock: now(clock) + 2 * (clock == time.CLOCK_BOOTTIME))
    assert await job.sandbox.freeze() is None
    assert await job.finish() == Outcome(Cause.LOST, detail="the host was suspended")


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


UNTRACED = {
    "a debugger": "if not (child := os.fork()): libc.ptrace(0, 0, 0, 0); os.execlp('true', 'true')\n"
    "print(os.WIFSTOPPED(os.waitpid(child, 0)[1]))",
    "io_uring": "print(libc.syscall(425, 4, ctypes.create_string_buffer(120)) > 0)",
    # Each call that the filter handed to another process would put the job to sleep.
    "ordinary calls": "import mmap, resource; file = os.memfd_create('')\n"
    "for _ in range(2000):\n"
    "    os.pwrite(file, b'x', 0); os.pread(file, 1, 0); os.ftruncate(file, 4096); os.fsync(file)\n"
    "    os.stat('/'); os.close(os.open('/dev/null', 0)); mmap.mmap(file, 4096).close(); os.getpid()\n"
    "print(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw < 2000)",
    # A seccomp filter turns these defences on in some kernels, unless it asks otherwise. They slow all code.
    "speculation": "print([line for line in open('/proc/self/status') if line.startswith('Speculation')])",
}


def test_the_filter_asks_for_no_defences_against_speculation(monkeypatch):
    """Since Linux 5.16 it gets none by default, so there the test below cannot tell."""
    calls = []
    monkeypatch.setattr(seccomp, "libc", SimpleNamespace(syscall=lambda *call: calls.append(call) or -1))
    with pytest.raises(OSError, match="seccomp is refused"):
        seccomp.install([])
    assert calls and all(flags & 4 for _, _, flags, _ in calls)  # SECCOMP_FILTER_FLAG_SPEC_ALLOW


@pytest.mark.parametrize("what", UNTRACED)
async def test_nothing_stands_between_a_job_and_the_kernel(start, what):
    job = await start(command := python(UNTRACED[what]))
    assert await job.finish() == SUCCESS
    assert job.stdout == subprocess.check_output(command, text=True)
