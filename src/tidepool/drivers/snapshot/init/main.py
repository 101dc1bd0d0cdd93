"""Starts or restores the job, takes its snapshots, and says how it ended, as `init/main.py` does.

The agent follows each request with a signal. Process 1 has CRIU's capabilities, and the job none.
"""

import _socket
import os
import select
import sys
from functools import partial

from tidepool.drivers.sandbox.init import seccomp, sleeper
from tidepool.drivers.sandbox.init import supervision as init
from tidepool.drivers.sandbox.init.allocations import AskedAllocations
from tidepool.drivers.sandbox.init.capabilities import keep_only
from tidepool.drivers.sandbox.init.exits import RESTART_CODE, Exits
from tidepool.drivers.sandbox.init.procfs import read_proc
from tidepool.drivers.snapshot.identity import traps
from tidepool.drivers.snapshot.identity.part import Identity
from tidepool.drivers.snapshot.init import (
    confinement,
    criu,
    extended_attributes,
    old_reaper,
    privileges,
    refusals,
)
from tidepool.drivers.snapshot.init.disk_reads import DiskReads
from tidepool.drivers.snapshot.init.job import Job, read, write
from tidepool.drivers.snapshot.init.part import Decline
from tidepool.drivers.snapshot.init.parts import all_parts
from tidepool.drivers.snapshot.init.snapshots import LAST_PID, Snapshots
from tidepool.drivers.snapshot.layout import REAPER, REAPER_PID

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from tidepool.drivers.sandbox.init.supervision import Fork

PR_SET_CHILD_SUBREAPER = 36


def start(
    command: "list[str]",
    environment: "dict[str, str]",
    oom_score: int,
    nice: int,
    last_pid: int,
    fork: "Fork",
) -> int:
    """Returns the command's pid once it and the reaper have been executed, so no snapshot has our code."""

    def become_reaper() -> None:
        write(LAST_PID, REAPER_PID - 1)
        if os.fork() or os.getpid() != REAPER_PID:
            return  # as an orphan it is our main thread's child, whichever thread has forked
        os.setsid()
        seccomp.libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        write(LAST_PID, last_pid)
        keep_only(0)
        os.nice(nice)
        confinement.limit(0)
        ours, theirs = _socket.socketpair()
        init.signal.pthread_sigmask(init.signal.SIG_SETMASK, init.signal.valid_signals())
        if not (pid := os.fork()):
            init.become_job(command, environment, [*_output(), theirs.fileno()], 0, keeping=executed)
        os.write(executed, b"%d" % pid)
        os.dup2(ours.fileno(), 0)
        os.closerange(1, executed)
        os.closerange(executed + 1, init.MOST_DESCRIPTORS)
        os.execve(REAPER, ["reaper", str(pid)], {})

    awaited, executed = os.pipe()
    child = init.start(become_reaper, oom_score, fork)
    os.close(executed)
    with open(awaited, "rb", buffering=0) as told:
        pid = told.readall()
    os.waitpid(child, 0)  # no sooner, or it could take the news of a stop from the shim's thread
    if not pid:
        raise OSError("its reaper did not start")
    return int(pid)


def is_told_to_start_again() -> bool:
    """After exit 85. It empties the sandbox of processes, and asks the agent."""
    seccomp.libc.kill(-1, init.signal.SIGKILL)
    while init.has_children():
        init.signal.sigtimedwait({init.signal.SIGCHLD}, 0.01)
    init.report(f"ended {RESTART_CODE}")
    while (request := os.read(0, 64)) not in (b"again", b""):
        pass  # for a snapshot, which the report has answered
    return bool(request)


def await_epoch(environment: "dict[str, str]") -> None:
    """A restored job waits for its right to run. A command that starts again is told the epoch."""
    init.report("whole")
    if not (epoch := os.read(0, 64)):
        os._exit(0)
    environment["TIDEPOOL_EPOCH"] = epoch.decode()


def serve(snapshots: Snapshots, exits: Exits, reads: DiskReads) -> None:
    """Answers "dump" with "held" or "declined". While the job is held, "still" is echoed until "resume"."""

    def hold(job: Job) -> None:
        exits.catch_up()
        if objection := exits.objection():  # which a restore would forget
            raise Decline(f"{objection}.")
        init.end_if_signalled()
        status = read_proc(str(snapshots.command), "stat").rpartition(b")")[2].split()
        if status[:1] == [b"Z"]:  # and the reaper was frozen before it could tell
            init.report(f"zombie {exits.meant(os.waitstatus_to_exitcode(int(status[-1])))}")
        init.report(f"held {confinement.limits_needed(job)} {reads.of(job, snapshots.last_pid_at_freeze)}")
        while os.read(0, 64) == b"still":
            init.end_if_signalled()
            if os.waitid(os.P_PID, job.engine, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return
            init.report("still")

    while select.select([0], [], [], 0)[0] and (request := os.read(0, 64)) in (b"dump", b"unparked"):
        if request == b"unparked":
            old_reaper.replace(snapshots.command)
            continue
        try:
            snapshots.take(hold)
        except criu.Crashed as error:
            init.end(f"engine_crashed {error}")
        except Exception as error:
            kind = "declined" if isinstance(error, Decline) else "failed"
            init.report("too_late" if _has_ended(snapshots.command) else f"{kind} {_describe(error)}")
        else:
            init.report("released")


def main(
    command: "list[str]",
    environment: "dict[str, str]",
    max_processes: int,
    memory: int,
    oom_score: int,
    nice: int,
    first_pid: int,
    rehearses: bool,
    has_container: bool,
) -> None:
    """With no `first_pid`, it restores the image. If it `rehearses`, it ends before the job would run."""
    try:
        privileges.finish_sandbox()
    except OSError as error:
        sys.exit(f"it may not mount in its own namespace: {error.strerror}")
    parts = [*all_parts(oom_score, nice, _output()), identity := Identity(has_container)]
    snapshots = Snapshots(parts, _output())
    failure = "cannot_watch" if first_pid else "cannot_restore"
    is_watched = init.confine_and_wait(max_processes + confinement.ENGINES_TASKS, memory)
    exits = Exits(lambda text: init.report(f"left_off {text}"))
    exits.tell_log = lambda path: init.report(f"log {path}")
    try:
        for part in parts:
            part.begin(environment)
        if not first_pid:
            snapshots.open()
            identity.note_clocks(snapshots.record_of(identity))
            identity.mount_table()
        keep_only(privileges.FOR_ENGINE)
        sleeper.start()
        allocations = AskedAllocations(init.report, init.end)
        watchers: list[seccomp.Watcher] = [exits, allocations, init.IDLE_DISK]
        if first_pid:
            refusals.install()
            extended_attributes.take_up(snapshots.image)
            exits.call_offs.first_pid = first_pid
            seccomp.listen(watchers, exits)
            allocations.make_one()
            snapshots.command = start(command, environment, oom_score, nice, first_pid - 1, snapshots.fork)
        else:
            init.withdraw()
            watchers += snapshots.watchers()
            filtered = traps.listen(identity.shim, identity.places, watchers, exits, bool(identity.raw_shift))
            refusals.install()  # only now, so that the job has one filter
            snapshots.restore(
                filtered,
                partial(init.end, "rehearsed") if rehearses else partial(await_epoch, environment),
            )
    except criu.Crashed as error:
        _give_up(f"cannot_restore the engine ended with {error}")
    except Exception as error:
        _give_up(f"{failure} {_describe(error)}")
    init.report("started")
    answer = partial(serve, snapshots, exits, DiskReads())
    while True:
        exits.command = str(snapshots.command)
        end = init.watch(snapshots.command, exits, is_watched, answer, REAPER_PID)
        if end != f"ended {RESTART_CODE}" or not is_told_to_start_again():
            init.end(end)
        exits.forget()
        try:
            snapshots.command = start(
                command, environment, oom_score, nice, int(read(LAST_PID)), snapshots.fork
            )
        except OSError as error:
            init.end(f"cannot_watch {error}")


def _give_up(report: str) -> None:
    """The engine takes a stop of its children for a failure, so that says nothing of the snapshot."""
    was_paused = init.signal.SIGCONT in init.signal.sigpending()
    init.end(f"signalled {init.signal.SIGCONT}" if was_paused else report)


def _has_ended(command: int) -> bool:
    try:
        return init.has_ended(command)
    except ChildProcessError:  # it is still the reaper's, or we have collected it
        return not os.path.exists(f"/proc/{command}")


def _output() -> "list[int]":
    return [int(number) for number in sys.argv[2:]]


def _describe(error: Exception) -> str:
    return str(error) if isinstance(error, (OSError, Decline, criu.Failed)) else repr(error)
