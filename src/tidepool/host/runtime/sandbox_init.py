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
SYSTEM_CALLS = {"x86_64": (250, 251), "aarch64": (219, 30), "riscv64": (219, 30)}  # keyctl, ioprio_set

TERMINATIONS = {signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM}
PTRACE_CONT, PTRACE_DETACH, PTRACE_GETSIGINFO, PTRACE_SEIZE, PTRACE_LISTEN = 7, 17, 0x4202, 0x4206, 0x4208
PTRACE_EVENT_EXEC = 4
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
    keyctl, ioprio_set = SYSTEM_CALLS[os.uname().machine]
    libc.syscall(keyctl, KEYCTL_JOIN_SESSION_KEYRING, None)  # no namespace hides the owner's keyring
    libc.syscall(ioprio_set, IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE)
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


def trace_those_that_catch_sigterm() -> None:
    """Any other process dies of it, which its parent sees. Where tracing is forbidden, this does nothing."""
    for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - {1}:
        try:
            with open(f"/proc/{pid}/status", "rb") as status:
                caught = int(status.read().partition(b"\nSigCgt:")[2].split()[0], 16)
        except (OSError, IndexError):
            continue  # it has gone
        if caught >> (signal.SIGTERM - 1) & 1:
            libc.ptrace(PTRACE_SEIZE, pid, None, 1 << PTRACE_EVENT_EXEC)  # refused if it is traced already


def pass_on(pid: int, status: int) -> "str | None":
    """Lets a traced process go on as if it were not traced, unless its signal is the end of the instance."""
    number = os.WSTOPSIG(status)
    if status >> 16 == PTRACE_EVENT_EXEC:  # which has removed its handler
        libc.ptrace(PTRACE_DETACH, pid, None, None)
        return None
    if status >> 16:  # it is being stopped or continued
        libc.ptrace(PTRACE_CONT if number == signal.SIGTRAP else PTRACE_LISTEN, pid, None, None)
        return None
    info = ctypes.create_string_buffer(128)
    libc.ptrace(PTRACE_GETSIGINFO, pid, None, info)
    if is_from_outside(*struct.unpack_from("i4xi4xi", info)):
        return f"ended {-number}"
    libc.ptrace(PTRACE_CONT, pid, None, number)
    return None


def collect(job: int) -> "str | None":
    while True:
        pid, status = os.waitpid(-1, os.WNOHANG)
        if pid == 0:
            return None
        if os.WIFSTOPPED(status):
            if ending := pass_on(pid, status):
                return ending
        elif pid == job:
            return f"ended {os.waitstatus_to_exitcode(status)}"


def watch(job: int) -> str:
    """How the job ended. A signal to this process outranks that, if it has come by then."""
    look_at = 0.0
    while True:
        signal.sigtimedwait({signal.SIGCHLD}, max(look_at - time.monotonic(), 0.0))
        ending = collect(job)
        for number in signal.sigpending() & TERMINATIONS:
            taken = signal.sigwaitinfo({number})
            if is_from_outside(number, taken.si_code, taken.si_pid):
                return f"signalled {taken.si_signo}"
        if ending:
            return ending
        if (began := time.monotonic()) >= look_at:
            used = time.process_time()
            trace_those_that_catch_sigterm()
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
