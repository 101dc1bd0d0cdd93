"""Process 1 of every sandbox, run by the host's own Python: it starts the job and says how it ended.

bubblewrap's init reports SIGKILL and `exit 137` alike. Descriptor 0 is a packet socket to the agent.
When this process exits, the kernel kills everything else in the sandbox.

It is also the witness of rule 12, because a job may answer SIGTERM by exiting with 0 and its work half done.
A shutdown signals this process along with the rest. A signal for one process alone is seen by tracing it.
"""

import ctypes
import marshal
import os
import resource
import signal
import struct
import sys
import time

PR_SET_DUMPABLE = 4
KEYCTL_JOIN_SESSION_KEYRING = 1
IOPRIO_WHO_PROCESS = 1
IOPRIO_IDLE = 3 << 13
_COMMON_CALLS = (219, 30, 63, 136, 137)
_SYSTEM_CALLS = {"x86_64": (250, 251, 0, 127, 128), "aarch64": _COMMON_CALLS, "riscv64": _COMMON_CALLS}
KEYCTL, IOPRIO_SET, READ, SIGPENDING, SIGTIMEDWAIT = _SYSTEM_CALLS[os.uname().machine]

TERMINATIONS = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM}
PTRACE_CONT, PTRACE_DETACH, PTRACE_GETSIGINFO, PTRACE_SEIZE, PTRACE_LISTEN = 7, 17, 0x4202, 0x4206, 0x4208
PTRACE_SYSCALL, PTRACE_INTERRUPT, PTRACE_PEEKSIGINFO, PTRACE_GET_SYSCALL_INFO = 24, 0x4207, 0x4209, 0x420E
PTRACE_EVENT_EXEC, PTRACE_O_TRACESYSGOOD, PTRACE_PEEKSIGINFO_SHARED = 4, 1, 1
TRACE_OPTIONS = 1 << PTRACE_EVENT_EXEC | PTRACE_O_TRACESYSGOOD
SYSCALL_STOP, SYSCALL_ENTRY = signal.SIGTRAP | 0x80, 1
SIGINFO_BYTES = 128
SIGINFO, SIGNALFD_INFO = "i4xi4xi108x", "i4xii112x"  # the signal's number, its code and its sender
MAX_PENDING = 32
PROBATION_STOPS = 4000  # two for each system call
RETRIAL_STOPS, RETRIAL_SECONDS = 200, 1.0  # which slow a thread by half a percent
SI_USER = 0
LOOK_SECONDS = 0.1
LOOK_SHARE = 0.01  # of a core, which spaces out the looks at a job with many processes

libc = ctypes.CDLL(None)
libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def report(message: str) -> None:
    os.write(0, message.encode(errors="replace")[:1000])


def confine(max_processes: int) -> None:
    with open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")  # when memory runs out, the job goes before anything of the owner's
    libc.syscall(KEYCTL, KEYCTL_JOIN_SESSION_KEYRING, None)  # no namespace hides the owner's keyring
    libc.syscall(IOPRIO_SET, IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE)
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)  # or the job could trace this process and forge its reports
    resource.setrlimit(resource.RLIMIT_NPROC, (max_processes, max_processes))
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NICE, resource.RLIMIT_RTPRIO):
        resource.setrlimit(limit, (0, 0))
    os.setpgid(0, 0)  # `kill 0` must not reach bubblewrap, which is outside
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *TERMINATIONS})  # for `watch` to take


def become_job(command: "list[str]", environment: "dict[str, str]", descriptors: "list[int]") -> None:
    """Moves stdout, stderr and the safe-point socket to 1, 2 and 3, and executes the command."""
    agent = os.dup(0)  # closed by a successful exec
    try:
        agent = os.dup2(agent, max(agent, *descriptors) + 1, inheritable=False)
        for number, descriptor in enumerate([os.open(os.devnull, os.O_RDONLY), *descriptors]):
            os.dup2(descriptor, number)
        os.closerange(4, agent)
        for number in signal.valid_signals() - {signal.SIGKILL, signal.SIGSTOP}:
            signal.signal(number, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, [])
        os.nice(39)
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
        os.chdir(environment["PWD"])
        os.execvpe(command[0], command, environment)
    except (OSError, ValueError) as error:
        os.dup2(agent, 0)
        report(f"cannot_start cannot run {command[0]!r}: {getattr(error, 'strerror', error)}")
    finally:
        os._exit(127)


def is_from_outside(number: int, code: int, sender: int) -> bool:
    """A sender outside the sandbox has no pid in it. The agent's own signal is queued: not SI_USER."""
    return number in TERMINATIONS and code == SI_USER and sender == 0


def read_proc(path: str) -> bytes:
    with open(f"/proc/{path}", "rb") as file:
        return file.read()


def lists_sigterm(status: bytes, mask: bytes) -> bool:
    return bool(int(status.partition(b"\n" + mask)[2].split()[0], 16) >> (signal.SIGTERM - 1) & 1)


def is_signalfd(thread: int, descriptor: object) -> bool:
    return os.readlink(f"/proc/{thread}/fd/{descriptor}") == "anon_inode:[signalfd]"


def pending_signals(thread: int) -> "list[tuple[int, int, int]]":
    infos = ctypes.create_string_buffer(MAX_PENDING * SIGINFO_BYTES)
    question = struct.pack("QIi", 0, PTRACE_PEEKSIGINFO_SHARED, MAX_PENDING)
    count = libc.ptrace(PTRACE_PEEKSIGINFO, thread, question, infos)
    return list(struct.iter_unpack(SIGINFO, infos.raw[: max(count, 0) * SIGINFO_BYTES]))


class Follower:
    """Watches the system calls of a thread that may take signals with no handler, which no tracer hears of.

    That slows every call, so it only samples a thread that shows no sign of doing so.
    """

    def __init__(self, thread: int) -> None:
        self.stops_left: float = PROBATION_STOPS
        self._thread = thread
        self._retry_at = 0.0
        self._call, self._arguments = -1, (0, 0)

    def takes_up_again(self) -> bool:
        if self.stops_left > 0 or time.monotonic() < self._retry_at:
            return False
        self.stops_left, self._retry_at = RETRIAL_STOPS, time.monotonic() + RETRIAL_SECONDS
        self._call = -1  # the next stop may be the end of a call whose start was not seen
        return True

    def signals_seen(self) -> "list[tuple[int, int, int]]":
        """At either end of a call: the number, code and sender of each signal that it takes or sees."""
        info = ctypes.create_string_buffer(88)
        libc.ptrace(PTRACE_GET_SYSCALL_INFO, self._thread, len(info), info)
        kind, value, *arguments = struct.unpack_from("B23xqQQ", info)
        if kind == SYSCALL_ENTRY:
            self._call, self._arguments = value, (arguments[0], arguments[1])
        has_result = kind != SYSCALL_ENTRY and value > 0 and self._arguments[1]
        self._count_stop()
        if self._call in (SIGTIMEDWAIT, SIGPENDING):
            taken = self._result(SIGINFO_BYTES) if has_result and self._call == SIGTIMEDWAIT else b""
            return list(struct.iter_unpack(SIGINFO, taken)) + pending_signals(self._thread)
        if self._call == READ and has_result and is_signalfd(self._thread, self._arguments[0]):
            return list(struct.iter_unpack(SIGNALFD_INFO, self._result(value)))
        return []

    def _count_stop(self) -> None:
        self.stops_left -= 1
        descriptors = [] if self.stops_left else os.listdir(f"/proc/{self._thread}/fd")
        if self._call in (SIGTIMEDWAIT, SIGPENDING) or any(is_signalfd(self._thread, n) for n in descriptors):
            self.stops_left = float("inf")

    def _result(self, length: int) -> bytes:
        with open(f"/proc/{self._thread}/mem", "rb", buffering=0) as memory:
            return os.pread(memory.fileno(), length, self._arguments[1])


class Tracer:
    """Traces each process that would outlive SIGTERM. Any other dies of it, which its parent sees.

    Where tracing is forbidden, it does nothing.
    """

    def __init__(self) -> None:
        self._followers: dict[int, Follower] = {}
        self._blocking: set[int] = set()

    def look(self) -> None:
        blocked_before, self._blocking = self._blocking, set()
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - {1}:
            try:
                self._look_at(pid, pid in blocked_before)
            except (OSError, IndexError):
                continue  # it has gone

    def forget(self, thread: int) -> None:
        self._followers.pop(thread, None)

    def pass_on(self, thread: int, status: int) -> "str | None":
        """Lets a thread go on as if it were not traced, unless its signal is the end of the instance."""
        number, event = os.WSTOPSIG(status), status >> 16
        if event == PTRACE_EVENT_EXEC:  # which has removed its handler
            self.forget(thread)
            libc.ptrace(PTRACE_DETACH, thread, None, None)
        elif event and number != signal.SIGTRAP:  # it is being stopped
            libc.ptrace(PTRACE_LISTEN, thread, None, None)
        else:
            for seen in pending_signals(thread) if event else self._signals_seen(thread, number):
                if is_from_outside(*seen):
                    return f"ended {-seen[0]}"
            self._resume(thread, 0 if event or number == SYSCALL_STOP else number)
        return None

    def _look_at(self, pid: int, blocked_before: bool) -> None:
        status = read_proc(f"{pid}/status")
        if lists_sigterm(status, b"SigBlk:"):
            self._blocking.add(pid)
        # A shell blocks every signal for a moment as it forks, and a thread in `sigwait` hides its mask.
        takes = (blocked_before and pid in self._blocking) or self._is_in_sigwait(pid)
        if takes or lists_sigterm(status, b"SigCgt:"):
            for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                libc.ptrace(PTRACE_SEIZE, thread, None, TRACE_OPTIONS)  # refused if it is traced already
                if takes:
                    self._follow(thread, is_urgent=lists_sigterm(status, b"ShdPnd:"))

    def _follow(self, thread: int, is_urgent: bool) -> None:
        """An interruption shows what is pending, and lets a follower begin."""
        follower = self._followers.get(thread)
        is_wanted = not follower or follower.takes_up_again() or (is_urgent and follower.stops_left <= 0)
        if is_wanted and libc.ptrace(PTRACE_INTERRUPT, thread, None, None) == 0:
            self._followers.setdefault(thread, Follower(thread))

    def _is_in_sigwait(self, pid: int) -> bool:
        try:
            return read_proc(f"{pid}/syscall").split()[0] == b"%d" % SIGTIMEDWAIT
        except PermissionError:
            return False

    def _signals_seen(self, thread: int, stop: int) -> "list[tuple[int, int, int]]":
        if stop == SYSCALL_STOP:
            try:
                return self._followers[thread].signals_seen()
            except (OSError, KeyError):
                return []  # it is being killed, or has hidden its memory
        info = ctypes.create_string_buffer(SIGINFO_BYTES)
        libc.ptrace(PTRACE_GETSIGINFO, thread, None, info)
        return [struct.unpack(SIGINFO, info)]

    def _resume(self, thread: int, number: int) -> None:
        is_followed = thread in self._followers and self._followers[thread].stops_left > 0
        libc.ptrace(PTRACE_SYSCALL if is_followed else PTRACE_CONT, thread, None, number)


def collect(job: int, tracer: Tracer) -> "str | None":
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == 0:
            return None
        if os.WIFSTOPPED(status):
            if ending := tracer.pass_on(pid, status):
                return ending
        elif pid == job:
            return f"ended {os.waitstatus_to_exitcode(status)}"
        else:
            tracer.forget(pid)


def watch(job: int) -> str:
    """How the job ended. A signal to this process outranks that, if it has come by then."""
    tracer, look_at = Tracer(), 0.0
    while True:
        signal.sigtimedwait({signal.SIGCHLD}, max(look_at - time.monotonic(), 0.0))
        ending = collect(job, tracer)
        for number in signal.sigpending() & TERMINATIONS:
            taken = signal.sigwaitinfo({number})
            if is_from_outside(number, taken.si_code, taken.si_pid):
                return f"signalled {taken.si_signo}"
        if ending:
            return ending
        if (began := time.monotonic()) >= look_at:
            used = time.process_time()
            tracer.look()
            look_at = began + max(LOOK_SECONDS, (time.process_time() - used) / LOOK_SHARE)


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        command, environment, max_processes = marshal.load(file)
    confine(max_processes)
    report("ready")
    if not os.read(0, 1):
        return  # the agent died before bubblewrap had tied our life to it
    job = os.fork()
    if job == 0:
        become_job(command, environment, [int(number) for number in sys.argv[2:]])
    report(watch(job))


if __name__ == "__main__":
    main()
