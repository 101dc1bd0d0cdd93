"""How process 1 starts a job and says how it ended. Bubblewrap's own would take `exit 137` for SIGKILL.

Descriptor 0 is a packet socket to the agent. When this process exits, the kernel kills all the others.

It also reports signals (rule 12), as a job may answer SIGTERM by exiting with 0 and its work half done.
A shutdown signals it along with the rest, and an out-of-memory killer picks it before any of the rest.
The job cannot kill it, or pass for a sender outside the sandbox.
"""

import os
import resource
import time

from tidepool.drivers.sandbox.init import seccomp, sleeper
from tidepool.drivers.sandbox.init.exits import RESTART_CODE, Exits
from tidepool.drivers.sandbox.init.procfs import is_alive, read_proc
from tidepool.model.job_paths import LONGEST_STRAGGLER_SECONDS

TYPE_CHECKING = False  # importing `typing` would slow every start, and so would the enums of `signal`
if TYPE_CHECKING:
    import signal as signal
    from collections.abc import Callable

    Fork = Callable[[Callable[[], object]], int]  # runs that in a child, and returns its pid
else:
    import _signal as signal

# SIGCONT ends a stop, which may have cut one of the job's calls short.
TERMINATIONS = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGCONT}
VOUCHED = (signal.SIGCONT, -1)  # with SI_QUEUE, from `freezer/waking.py`
FINISH = signal.SIGUSR1  # from the agent, once the job's last processes have had their time
REQUEST = signal.SIGUSR2  # from the agent, once it has sent one
AWAITED = {signal.SIGCHLD, FINISH, REQUEST, *TERMINATIONS}
STRAGGLER_SECONDS = 0.02  # what signals processes one by one may reach the job before this process
STRAGGLER_SHARE = 0.5  # of the run, if nothing else would notice
USUAL_STACK_BYTES = 8 << 20
FIRST_VICTIM = 1000  # the highest oom_score_adj
SEGMENTS = "/proc/sysvipc/shm"
PR_SET_DUMPABLE = 4
THIS_THREADS = 0x20000000  # or a wait would hear of what another thread traces
LOOKING = os.WEXITED | os.WNOHANG | os.WNOWAIT | THIS_THREADS
MOST_DESCRIPTORS = os.sysconf("SC_OPEN_MAX")
KEYCTL_JOIN_SESSION_KEYRING = 1
IOPRIO_WHO_PROCESS = 1
IOPRIO_IDLE = 3 << 13
KEYCTL, IOPRIO_SET, NARROW_IOPRIO_SET = {"x86_64": (250, 251, 289), "aarch64": (219, 30, 314)}[
    os.uname().machine
]
# Anyone may leave the idle class, and `ionice` ends if it is refused.
IDLE_DISK = seccomp.Fixed(
    {seccomp.NATIVE: {IOPRIO_SET: seccomp.IGNORE}, seccomp.COMPATIBLE: {NARROW_IOPRIO_SET: seccomp.IGNORE}}
)


def report(message: str) -> None:
    os.write(0, message.encode(errors="replace")[:1000])


def end(message: str) -> None:
    """As process 1, whose kill reaches just its own sandbox."""
    assert os.getpid() == 1
    report(message)
    seccomp.libc.kill(-1, signal.SIGKILL)  # or a call that is held would fail, and its thread go on
    os._exit(0)


def adjust_oom_score(adjustment: int) -> None:
    try:
        with open("/proc/self/oom_score_adj", "wb", buffering=0) as score:
            score.write(b"%d" % adjustment)
    except PermissionError:  # below the least that the agent was allowed
        pass


def hint_at_memory(pid: int, size: int) -> None:
    """It is not enforced, but `sort` heeds it. The hard limit stays, as a restore may bring more memory."""
    most = resource.prlimit(pid, resource.RLIMIT_RSS)[1]
    resource.prlimit(pid, resource.RLIMIT_RSS, (size if most < 0 else min(size, most), most))


def confine_and_wait(max_processes: int, memory: int) -> bool:
    """For the agent's word. Returns whether the kernel notes signals from outside too (signal_watch.py)."""
    seccomp.libc.syscall(KEYCTL, KEYCTL_JOIN_SESSION_KEYRING, None)  # no namespace hides the owner's keyring
    seccomp.libc.syscall(IOPRIO_SET, IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE)
    resource.setrlimit(resource.RLIMIT_NPROC, (max_processes + 2,) * 2)  # for our listener and sleeper
    hint_at_memory(0, memory // 2)
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NICE, resource.RLIMIT_RTPRIO):
        resource.setrlimit(limit, (0, 0))
    for limit in (resource.RLIMIT_FSIZE, resource.RLIMIT_CPU, resource.RLIMIT_AS, resource.RLIMIT_DATA):
        resource.setrlimit(limit, (resource.getrlimit(limit)[1],) * 2)  # a host with a hard one takes no jobs
    stack, most = resource.getrlimit(resource.RLIMIT_STACK)
    if 0 <= stack < USUAL_STACK_BYTES:
        resource.setrlimit(
            resource.RLIMIT_STACK, (USUAL_STACK_BYTES if most < 0 else min(USUAL_STACK_BYTES, most), most)
        )
    os.umask(0o022)
    os.setpgid(0, 0)  # `kill 0` must not reach bubblewrap, which is outside
    signal.pthread_sigmask(signal.SIG_BLOCK, AWAITED)  # for `watch` to take
    if os.path.exists(SEGMENTS):
        os.open(SEGMENTS, os.O_RDONLY)  # for the agent to borrow: see `inside.py`
    report("ready")
    if not (answer := os.read(0, 1)):
        os._exit(0)  # the agent died before bubblewrap had tied our life to it
    return answer == b"w"


def become_job(
    command: list[str], environment: dict[str, str], descriptors: list[int], nice: int, keeping: int = 0
) -> None:
    """Moves stdout, stderr and the safe-point socket into place, and executes the command.

    The descriptor `keeping` stays open until then.
    """
    agent = os.dup(0)  # closed by a successful exec
    try:
        offers = int(environment["TIDEPOOL_FD"])
        agent = os.dup2(agent, max(agent, offers, keeping, *descriptors) + 1, inheritable=False)
        os.dup2(keeping, agent + 1, inheritable=False)
        for number, descriptor in enumerate([os.open(os.devnull, os.O_RDONLY), *descriptors]):
            os.dup2(descriptor, number if number < 3 else offers)
        os.closerange(3, offers)
        os.closerange(offers + 1, agent)
        for number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        os.nice(nice)  # SCHED_IDLE would slow a pipeline by a sixth: journal/idle-priority.md
        os.chdir(environment["PWD"])
        _require_venvs_python(environment)
        os.execvpe(command[0], command, environment)
    except (OSError, ValueError) as error:
        os.dup2(agent, 0)
        report(f"cannot_start cannot run {command[0]!r}: {getattr(error, 'strerror', error)}")
    finally:
        os._exit(127)


def _require_venvs_python(environment: dict[str, str]) -> None:
    """A search of PATH would pass over the dead link, to a Python with other packages."""
    for folder in environment.get("PATH", "").split(":"):
        python = f"{folder}/python3"
        if os.path.exists(python):
            return
        if os.path.islink(python) and os.path.exists(f"{folder}/../pyvenv.cfg"):
            raise ValueError(
                f"its venv needs {os.path.realpath(python)}, which its container or host lacks. "
                'Make the venv with a Python that is there, or set container = "none"'
            )


def withdraw() -> None:
    """Makes this process the first victim, and puts it out of the job's reach."""
    adjust_oom_score(FIRST_VICTIM)
    seccomp.libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)  # or the job could trace it and forge its reports


def _fork(child: "Callable[[], object]") -> int:
    if not (pid := os.fork()):
        child()
    return pid


def start(become: "Callable[[], object]", oom_score: int, fork: "Fork" = _fork) -> int:
    """In an empty sandbox. None of the job's code runs before this process has withdrawn."""

    def child() -> None:
        try:
            os.close(go_on)
            if os.read(awaited, 1):
                become()
        finally:
            os._exit(127)

    awaited, go_on = os.pipe()
    seccomp.libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)  # once withdrawn, it may not even write its own score
    adjust_oom_score(oom_score)
    job = fork(child)
    withdraw()
    os.write(go_on, b"g")
    os.close(go_on)
    os.close(awaited)
    return job


def reap(job: int) -> int | None:
    """The job's exit code, once it has ended. Orphans end here too."""
    while news := os.waitid(os.P_ALL, 0, LOOKING):
        if not (ended := next(filter(has_ended, _children()), 0) if _is_stop(news) else news.si_pid):
            break
        status = os.waitpid(ended, 0)[1]
        if ended == job:
            return os.waitstatus_to_exitcode(status)
    return None


def has_ended(child: int) -> bool:
    return bool((news := os.waitid(os.P_PID, child, LOOKING)) and not _is_stop(news))


def _is_stop(news: "os.waitid_result") -> bool:
    """Any wait is told of a child that our other thread has stopped, and must leave the news for that one."""
    return news.si_code == os.CLD_TRAPPED


def _children() -> "list[int]":
    with open("/proc/thread-self/children", "rb") as listed:
        return [int(each) for each in listed.read().split()]


def has_children() -> bool:
    try:
        reap(0)
    except ChildProcessError:
        return False
    return True


def is_from_outside(info: "signal.struct_siginfo") -> bool:
    """A sender outside the sandbox has no pid in it."""
    if info.si_signo == signal.SIGCONT:
        sleeper.settle()
    return info.si_signo in TERMINATIONS and info.si_pid == 0 and (info.si_signo, info.si_code) != VOUCHED


def end_if_signalled() -> None:
    for number in signal.sigpending() & TERMINATIONS:
        if is_from_outside(signal.sigwaitinfo({number})):
            end(f"signalled {number}")
    if sleeper.was_woken():
        end(f"signalled {signal.SIGCONT}")


def _kept_code(job: int, reaper: int) -> int | None:
    """That of a command that has ended, and whose reaper stays for other processes."""
    if is_alive(str(job)) or len(read_proc(str(reaper), f"task/{reaper}/children").split()) < 2:
        return None
    fields = read_proc(str(job), "stat").split()
    return os.waitstatus_to_exitcode(int(fields[-1])) if fields else None


def _report_lingering(job: int, code: int, exits: Exits) -> None:
    if (meant := exits.meant(code)) == code == RESTART_CODE:
        exits.forget()  # the command has passed it on, so what is left may be saved
    report(f"lingering {meant} {job}")


def watch(
    job: int, exits: Exits, is_watched: bool, serve: "Callable[[], object]" = int, reaper: int = 0
) -> str:
    """How the job ended. A signal to this process outranks that, even if it comes a moment later."""
    code, kept, is_finished, began = None, None, False, time.monotonic()
    while code is None:
        if reaper and kept is None and (kept := _kept_code(job, reaper)) is not None:
            _report_lingering(job, kept, exits)
        if is_from_outside(info := signal.sigwaitinfo(AWAITED)):
            return f"signalled {info.si_signo}"
        if kept is not None and (info.si_signo, info.si_pid) == (FINISH, 0):
            is_finished = True
            seccomp.libc.kill(reaper, signal.SIGKILL)
        if (code := reap(job)) is None:
            serve()
    if kept is None and has_children():
        _report_lingering(job, kept := code, exits)
    while kept is not None and not is_finished:
        serve()
        if is_from_outside(info := signal.sigwaitinfo(AWAITED)):
            return f"signalled {info.si_signo}"
        is_finished = (info.si_signo, info.si_pid) == (FINISH, 0)
        has_children()
    end_if_signalled()
    wait = 0.0 if is_watched else min((time.monotonic() - began) * STRAGGLER_SHARE, LONGEST_STRAGGLER_SECONDS)
    if (late := signal.sigtimedwait(TERMINATIONS, max(wait, STRAGGLER_SECONDS))) and is_from_outside(late):
        return f"signalled {late.si_signo}"
    return f"ended {exits.meant(code)}"
