"""Starts or restores the job, takes its snapshots, and says how it ended, as `init/main.py` does.

The agent follows each request with a signal. Process 1 has CRIU's capabilities, and the job none.
"""

import _socket
import os
import select
import sys

from tidepool.drivers.sandbox.init import seccomp, sleeper
from tidepool.drivers.sandbox.init import supervision as init
from tidepool.drivers.sandbox.init.allocations import Allocations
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
from tidepool.drivers.snapshot.init.job import Job, write
from tidepool.drivers.snapshot.init.part import Decline
from tidepool.drivers.snapshot.init.parts import all_parts
from tidepool.drivers.snapshot.init.snapshots import LAST_PID, Snapshots
from tidepool.drivers.snapshot.layout import REAPER, REAPER_PID

PR_SET_CHILD_SUBREAPER = 36


def start(command: "list[str]", environment: "dict[str, str]", pid: int, oom_score: int, nice: int) -> None:
    """Returns once the reaper and the command have both been executed, so that no snapshot has our code."""

    def become_reaper() -> None:
        os.setsid()
        seccomp.libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        write(LAST_PID, pid - 1)
        privileges.keep_only(0)
        os.nice(nice)
        confinement.limit(0)
        ours, theirs = _socket.socketpair()
        init.signal.pthread_sigmask(init.signal.SIG_SETMASK, init.signal.valid_signals())
        if not os.fork():
            init.become_job(command, environment, [*_output(), theirs.fileno()], 0, keeping=executed)
        os.dup2(ours.fileno(), 0)
        os.closerange(1, executed)
        os.closerange(executed + 1, init.MOST_DESCRIPTORS)
        os.execve(REAPER, ["reaper", str(pid)], {})

    awaited, executed = os.pipe()
    write(LAST_PID, REAPER_PID - 1)
    init.start(become_reaper, oom_score)
    os.close(executed)
    os.read(awaited, 1)
    os.close(awaited)
    os.kill(pid, 0)  # it is there, if only as a zombie, unless the reaper failed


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
        init.report(f"held {reads.of(job)}")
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
    disk: int,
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
        privileges.keep_only(privileges.FOR_ENGINE)
        refusals.install()
        sleeper.start()
        allocations = Allocations(disk, init.end)
        watchers: list[seccomp.Watcher] = [exits, allocations, init.IDLE_DISK]
        if first_pid:
            extended_attributes.take_up(snapshots.image)
            exits.call_offs.first_pid = first_pid
            seccomp.listen(watchers, exits)
            allocations.make_one()
            snapshots.command = first_pid
            start(command, environment, first_pid, oom_score, nice)
        else:
            init.withdraw()
            watchers += snapshots.watchers()
            snapshots.restore(
                traps.listen(identity.shim, identity.places, watchers, exits, bool(identity.raw_shift)),
                rehearses,
            )
    except criu.Crashed as error:
        _give_up(f"cannot_restore the engine ended with {error}")
    except Exception as error:
        _give_up(f"{failure} {_describe(error)}")
    init.report("started")
    exits.command, reads = str(snapshots.command), DiskReads()
    end = init.watch(snapshots.command, exits, is_watched, lambda: serve(snapshots, exits, reads), REAPER_PID)
    if end == f"ended {RESTART_CODE}":
        seccomp.libc.kill(-1, init.signal.SIGKILL)
        try:
            extended_attributes.leave(snapshots.image)
        except OSError as error:
            end = f"cannot_watch {error}"
    init.end(end)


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
