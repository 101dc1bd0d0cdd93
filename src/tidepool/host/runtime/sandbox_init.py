"""Process 1 of every sandbox, run by the host's own Python: it starts the job and says how it ended.

bubblewrap's init reports SIGKILL and `exit 137` alike. Descriptor 0 is a packet socket to the agent.
When this process exits, the kernel kills everything else in the sandbox.
"""

import ctypes
import marshal
import os
import resource
import signal
import sys

PR_SET_DUMPABLE = 4
KEYCTL_JOIN_SESSION_KEYRING = 1
IOPRIO_WHO_PROCESS = 1
IOPRIO_IDLE = 3 << 13
SYSTEM_CALLS = {"x86_64": (250, 251), "aarch64": (219, 30), "riscv64": (219, 30)}  # keyctl, ioprio_set


def report(message: str) -> None:
    os.write(0, message.encode(errors="replace")[:1000])


def confine(max_processes: int) -> None:
    with open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")  # when memory runs out, the job goes before anything of the owner's
    libc = ctypes.CDLL(None)
    keyctl, ioprio_set = SYSTEM_CALLS[os.uname().machine]
    libc.syscall(keyctl, KEYCTL_JOIN_SESSION_KEYRING, None)  # no namespace hides the owner's keyring
    libc.syscall(ioprio_set, IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE)
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)  # or the job could trace this process and forge its reports
    resource.setrlimit(resource.RLIMIT_NPROC, (max_processes, max_processes))
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NICE, resource.RLIMIT_RTPRIO):
        resource.setrlimit(limit, (0, 0))
    os.setpgid(0, 0)  # `kill 0` must not reach bubblewrap, which is outside
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # process 1 gets only the signals that it handles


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
    while True:
        pid, status = os.wait()
        if pid == job:
            report(f"ended {os.waitstatus_to_exitcode(status)}")
            return


if __name__ == "__main__":
    main()
