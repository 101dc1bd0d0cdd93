"""Starts the job and says how it ended, as bubblewrap's own init reports SIGKILL and `exit 137` alike.

Descriptor 0 is a packet socket to the agent. When this process exits, the kernel kills all the others.

It is also the witness of rule 12, because a job may answer SIGTERM by exiting with 0 and its work half done.
A shutdown signals this process along with the rest. A signal for one process alone is seen by the tracer.
"""

import marshal
import os
import resource
import signal
import sys

from experiments.tracer.calls import PR_SET_DUMPABLE, call, install_filter, libc
from experiments.tracer.signals import TERMINATIONS, is_from_outside
from experiments.tracer.thread import Thread
from experiments.tracer.tracer import Tracer

KEYCTL_JOIN_SESSION_KEYRING = 1
IOPRIO_WHO_PROCESS = 1
IOPRIO_IDLE = 3 << 13


def report(message: str) -> None:
    os.write(0, message.encode(errors="replace")[:1000])


def confine(max_processes: int) -> None:
    with open("/proc/self/oom_score_adj", "w") as score:
        score.write("1000")  # when memory runs out, the job goes before anything of the owner's
    call("keyctl", KEYCTL_JOIN_SESSION_KEYRING, None)  # no namespace hides the owner's keyring
    call("ioprio_set", IOPRIO_WHO_PROCESS, 0, IOPRIO_IDLE)
    resource.setrlimit(resource.RLIMIT_NPROC, (max_processes, max_processes))
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NICE, resource.RLIMIT_RTPRIO):
        resource.setrlimit(limit, (0, 0))
    os.setpgid(0, 0)  # `kill 0` must not reach bubblewrap, which is outside
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGCHLD, *TERMINATIONS})  # for `watch` to take


def become_job(command: list[str], environment: dict[str, str], descriptors: list[int]) -> None:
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


def start(command: list[str], environment: dict[str, str], descriptors: list[int]) -> tuple[int, Tracer]:
    """None of the job's code runs before it is traced and filtered."""
    awaited, go_on = os.pipe()
    if (job := os.fork()) == 0:
        os.close(go_on)
        try:
            install_filter()
        except OSError as error:
            report(f"cannot_watch {error.strerror}")
        else:
            if os.read(awaited, 1):
                become_job(command, environment, descriptors)
        os._exit(127)
    tracer = Tracer(job)
    libc.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)  # or the job could trace this process and forge its reports
    os.write(go_on, b"g")
    return job, tracer


def collect(job: int, tracer: Tracer) -> str | None:
    """Takes all the news before it lets any thread go on, so that a busy one cannot starve the rest."""
    ending, stops = None, []
    while not ending and (news := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
        thread = Thread(news.si_pid)
        if news.si_code != os.CLD_TRAPPED:
            was_killed = news.si_code == os.CLD_KILLED and news.si_status == signal.SIGKILL
            if outside := tracer.dead(thread, was_killed):
                return f"ended {-outside}"
        found, status = os.waitpid(thread.id, os.WNOHANG)
        if os.WIFSTOPPED(status):
            stops.append((thread, status))
        elif found == job:
            outside = tracer.dying()
            ending = f"ended {-outside if outside else os.waitstatus_to_exitcode(status)}"
    for thread, status in stops:
        if outside := tracer.stopped(thread, status):
            return f"ended {-outside}"
    return ending


def watch(job: int, tracer: Tracer) -> str:
    """How the job ended. A signal to this process outranks that, if it has come by then."""
    while True:
        taken = [signal.sigwaitinfo({signal.SIGCHLD, *TERMINATIONS})]
        if ending := collect(job, tracer):
            taken += [signal.sigwaitinfo({number}) for number in signal.sigpending() & TERMINATIONS]
        for info in taken:
            if is_from_outside(info.si_signo, info.si_code, info.si_pid):
                return f"signalled {info.si_signo}"
        if ending:
            return ending


def main() -> None:
    with open(sys.argv[1], "rb") as file:
        command, environment, max_processes = marshal.load(file)
    confine(max_processes)
    getattr(libc, "malloc_trim", int)(0)  # what compiling these modules took; only glibc has it
    report("ready")
    if not os.read(0, 1):
        return  # the agent died before bubblewrap had tied our life to it
    try:
        job, tracer = start(command, environment, [int(number) for number in sys.argv[2:]])
    except OSError as error:
        report(f"cannot_watch {error.strerror}")
    else:
        report(watch(job, tracer))
    os._exit(0)  # at once, as a process of the job may be waiting to be killed
