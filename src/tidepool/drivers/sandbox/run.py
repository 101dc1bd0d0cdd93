"""One run of a job's command, from starting bubblewrap until no process is left."""

import asyncio
import ctypes
import logging
import os
import signal
import socket
import subprocess
import threading
from abc import ABC, abstractmethod
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from tidepool import linux, process_tree
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import autogroups, bubblewrap, inside
from tidepool.drivers.sandbox.cgroups import JobCgroup
from tidepool.drivers.sandbox.freezer.alarms import Alarms
from tidepool.drivers.sandbox.guards.allocating import Allowances
from tidepool.drivers.sandbox.guards.host_disk import NO_ROOM
from tidepool.drivers.sandbox.guards.signal_watch import UNWATCHED, SignalWatch
from tidepool.drivers.sandbox.leftovers import Leftovers, Wait
from tidepool.drivers.sandbox.log_tails import MOST_LOGS
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import CHECKPOINT_EXIT_CODE, KILL
from tidepool.tasks import in_thread

START_SECONDS = 120.0
LONGEST_REPORT = 1 << 18
_SENT_FROM_OUTSIDE = frozenset({"SIGKILL", "SIGTERM", "SIGHUP", "SIGINT", "SIGQUIT"})
_PROCESS_MRELEASE = 448
_libc = ctypes.CDLL(None)
_PAUSED = Outcome(Cause.LOST, detail="the host paused it, which may have cut a system call short")


class Run(ABC):
    SESSION = 0  # the one that the command starts in, as the job sees it

    def __init__(self, command: bubblewrap.Command, launch: Launch, cgroup: JobCgroup | None) -> None:
        self.init: int | None = None  # the pid of the sandbox's process 1, while it lives
        self._launch = launch
        self._cgroup = cgroup
        self._init_handle: int | None = None
        self.is_lingering = False  # the command has ended, but not all that it started
        self.objection = ""  # to a checkpoint or a success, while an exit with 85 has not been answered
        self.logs: set[str] = set()  # of programs that exited with 85
        self._killed = threading.Event()
        self._is_dying = self._is_held = False
        self._code: int | None = None  # the command's, while it lingers
        self.leftovers = Leftovers()
        self._signals = SignalWatch()
        self._allowances = Allowances(launch)
        self._refusal: Outcome | None = None  # of an `fallocate`
        self._reports, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._reports.setblocking(False)
        with theirs:
            self._process = subprocess.Popen(  # asyncio's would fork the whole agent
                command.words,
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                pass_fds=command.descriptors,
                env={"PATH": bubblewrap.SYSTEM_PATH},
                cwd="/",
                start_new_session=True,
            )
        command.has_started()

    async def wait(self) -> Outcome:
        """Lets the job start, and returns once the sandbox is empty."""
        report, lowering = "", asyncio.create_task(self._keep_giving_way())
        lowering.add_done_callback(self._end_if_failed)
        try:
            with suppress(TimeoutError, ConnectionError):
                is_ready = await asyncio.wait_for(self._next_report(), START_SECONDS) == "ready"
                if is_ready and await self._release():
                    while await self._starts_again(report := await self._end_of_command()):
                        report = ""
            if not report:  # bubblewrap is failing, and its own exit status will say how
                with suppress(TimeoutError):
                    await asyncio.wait_for(_exit_of(self._process.pid), 1.0)
        finally:
            lowering.cancel()
            self.kill()
            self._signals.close()  # while its sandbox's number is still its own
            complaint = await self._reap()
        return self._outcome(report, complaint)

    async def _end_of_command(self) -> str:
        report = await self._next_report()
        self._launch.on_last_work()
        if report.startswith("lingering "):
            self._code, command = map(int, report.split()[1:])
            return await self._let_leftovers_finish(command)
        return report

    async def _starts_again(self, report: str) -> bool:
        """Whether the command, having ended so, runs again in this sandbox."""
        return False

    def disturbance(self) -> Outcome | None:
        """Why nothing that the job has done since can be believed, as the kernel has noted."""
        if (number := self._signals.strangers_signal()) == UNWATCHED:
            return Outcome(Cause.HOST_FAULT, detail="the host could not watch all of its jobs' threads")
        if number:
            return Outcome(
                Cause.KILLED, 128 + number, f"one of its processes was sent {_name(number)} from outside"
            )
        return _PAUSED if self._signals.has_seen_a_stop() else None

    def kill(self) -> None:
        self._killed.set()
        if self._init_handle is not None:
            self._signal_init(signal.SIGKILL)
        elif self._process.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)

    async def kill_and_free(self) -> None:
        """Left to the job, at idle priority, freeing its memory would take seconds on a busy machine."""
        try:
            if self.init and self._init_handle is not None:
                self._is_dying = True
                self.set_session_nice(0)  # for a process that begins to exit before it can be helped
                with suppress(OSError), open(os.dup(self._init_handle), "rb", buffering=0) as handle:
                    await in_thread(_kill_and_free, self.init, handle.fileno())
        finally:
            self.kill()

    def pids(self) -> list[int]:
        return process_tree.tree(init) if (init := self.init) else []

    def own_pids(self) -> list[int]:
        """As its user is shown them."""
        return self._left()

    def main(self) -> int | None:
        """The command's own process, which process 1 lists before the orphans that it adopts."""
        init = None if self.is_lingering else self.init
        return next(iter(process_tree.children(init)), None) if init else None

    def set_session_nice(self, nice: int) -> bool:
        return autogroups.set_nice(self._process.pid, nice)

    async def _keep_giving_way(self) -> None:
        if self._gives_way_by_sessions():
            await autogroups.keep_lowest(self._pids_from_outside, self._gives_way_now)

    def _end_if_failed(self, lowering: asyncio.Task[None]) -> None:
        """Or it would run on at the owner's own priority."""
        if not lowering.cancelled() and (error := lowering.exception()):
            logging.getLogger(__name__).error("Job %s: cannot lower it", self._launch.job, exc_info=error)
            self.kill()

    def _gives_way_by_sessions(self) -> bool:
        return self._launch.gives_way and not self._cgroup and autogroups.are_used()

    def _pids_from_outside(self) -> list[int]:
        """With bubblewrap first, as only root could lower their session through process 1."""
        return [self._process.pid, *pids] if (pids := self.pids()) else []

    def _gives_way_now(self, pid: int) -> bool:
        return not self._is_dying

    @abstractmethod
    async def _before_start(self, init: int) -> None:
        """While process 1 waits, and is still open to the agent."""

    def _signal_init(self, number: int) -> None:
        if self._init_handle is not None:
            with suppress(ProcessLookupError):
                linux.pidfd_send_signal(self._init_handle, number)

    async def _next_report(self) -> str:
        while True:
            try:
                packet = await asyncio.get_running_loop().sock_recv(self._reports, LONGEST_REPORT)
            except ConnectionResetError:  # it ended with a request unread, and its last report comes next
                continue
            kind, _, text = (report := packet.decode(errors="replace")).partition(" ")
            if kind == "allocating":
                if refusal := await self._allowances.answer(text):
                    self._refusal = refusal
                    self.kill()
            elif not self._take_in(kind, text):
                return report

    def _take_in(self, kind: str, text: str) -> bool:
        """False for a report of the run's start or end."""
        if kind == "left_off":
            self.objection = text
        elif kind == "log" and len(self.logs) < MOST_LOGS:
            self.logs.add(text)
        return kind in ("left_off", "log")

    async def _let_leftovers_finish(self, command: int) -> str:
        self.is_lingering = True
        loop, launch = asyncio.get_running_loop(), self._launch
        has_failed = self._code != CHECKPOINT_EXIT_CODE and not self._is_success(self._code)
        thread = ThreadPoolExecutor(1)  # it may take hours, and the loop has only a few
        wait = Wait(
            self._left,
            (self.SESSION, command),  # it may have called `setsid`
            self._killed,
            lambda: self._is_held or not launch.may_print(),
            lambda: loop.call_soon_threadsafe(launch.on_last_work),
            lambda awaited: loop.call_soon_threadsafe(launch.on_waiting, awaited),
            Alarms(self._has_no_alarm).may_be_set,
        )
        waiting = loop.run_in_executor(thread, wait.finish, has_failed, launch.spec.leftovers == KILL)
        thread.shutdown(wait=False)
        report = asyncio.create_task(self._next_report())  # others come first, as the job is still saved
        try:
            self.leftovers = await waiting
            self._signal_init(signal.SIGUSR1)
            return await report
        finally:
            report.cancel()

    def _has_no_alarm(self, traced_thread: int) -> bool:
        return False

    def _left(self) -> list[int]:
        """The job's own processes."""
        return self.pids()[1:]

    def _is_success(self, code: int | None) -> bool:
        return code in (self._launch.spec.success_codes or (0,))

    async def _release(self) -> bool:
        """Takes hold of the waiting init, so that a kill can never reach a reused pid, and lets it go on."""
        with suppress(IndexError, ProcessLookupError, FileNotFoundError):
            init = process_tree.children(self._process.pid)[0]
            self.init, self._init_handle = init, linux.pidfd_open(init)
            inside.open_for(init, self._init_handle)
            await self._before_start(init)
            is_watched = self._signals.begin(init)
            if self._cgroup and not self._killed.is_set():
                await asyncio.to_thread(self._cgroup.take, init)
            if not self._killed.is_set():
                self._reports.send(b"w" if is_watched else b"g")
                return True
        return False

    async def _reap(self) -> str:
        self._reports.close()
        if (handle := self._init_handle) is not None:
            await _readable(handle)  # process 1 is the last of its namespace to go
            inside.close_for(self.init or 0)
            self.init = self._init_handle = None
            os.close(handle)
        await _exit_of(self._process.pid)
        _, status, spent = os.wait4(self._process.pid, 0)
        self._process.returncode, use = os.waitstatus_to_exitcode(status), self._launch.use
        # Nobody collects processes that die with their sandbox, so only the last look has their time.
        use.cpu_seconds = max(use.cpu_seconds, use.ended_cpu_seconds + spent.ru_utime + spent.ru_stime)
        use.ended_cpu_seconds = use.cpu_seconds
        use.ended_written += spent.ru_oublock * 512
        assert self._process.stderr is not None
        with self._process.stderr as errors:
            os.set_blocking(errors.fileno(), False)
            return (errors.read() or b"").decode(errors="replace").strip()[-500:]

    def _outcome(self, report: str, complaint: str) -> Outcome:
        kind, _, detail = report.partition(" ")
        if self._refusal:
            return self._refusal
        if kind == "cannot_start":
            return Outcome(Cause.CANNOT_START, 127, detail)
        if kind == "cannot_watch":
            return Outcome(Cause.HOST_FAULT, detail=f"the sandbox cannot watch the job: {detail}")
        if kind == "unkept":  # a promise to the job, which a restore has broken
            return Outcome(Cause.EXITED, 1, detail)
        if kind == "no_room":
            return NO_ROOM
        code = self._process.returncode
        if report == f"signalled {signal.SIGCONT:d}":
            return _PAUSED
        if kind == "signalled" or code in (-signal.SIGTERM, -signal.SIGHUP):
            return Outcome(Cause.LOST, detail="the host signalled the whole sandbox, as a shutdown does")
        if kind == "ended" and (disturbance := self.disturbance()):
            return disturbance
        would_succeed = kind == "ended" and self._is_success(int(detail))
        if self.leftovers.fails_job and (would_succeed or report == f"ended {CHECKPOINT_EXIT_CODE}"):
            return Outcome.of_leftovers(int(detail), self.leftovers.note)
        if would_succeed and self.objection:
            return Outcome(Cause.EXITED, 1, self.objection)
        if kind == "ended":
            return _ending(int(detail))
        if not complaint and (code < 0 or code > 128):
            return Outcome(Cause.KILLED, code if code > 0 else 128 - code, "its sandbox was killed")
        return Outcome(Cause.HOST_FAULT, detail=f"the sandbox failed: {complaint or f'exit code {code}'}")


def _ending(code: int) -> Outcome:
    if code >= 0:
        return Outcome(Cause.EXITED, code)
    name = _name(-code)
    if name in _SENT_FROM_OUTSIDE:
        return Outcome(Cause.KILLED, 128 - code, f"killed by {name}")
    return Outcome(Cause.EXITED, 128 - code, f"crashed with {name}")


def _name(number: int) -> str:
    return signal.Signals(number).name if number in set(signal.Signals) else f"signal {number}"


def _kill_and_free(init: int, init_handle: int) -> None:
    """All are stopped first, since a process that has begun to exit can no longer be helped."""
    with ExitStack() as stack:
        handles = []
        for pid in process_tree.tree(init)[1:]:
            with suppress(ProcessLookupError):
                handles.append(linux.pidfd_open(pid))
                stack.callback(os.close, handles[-1])
        linux.pidfd_send_signal(init_handle, signal.SIGSTOP)  # raises if its pid may be a stranger's by now
        for handle in handles:
            with suppress(ProcessLookupError):
                linux.pidfd_send_signal(handle, signal.SIGSTOP)
        for handle in handles:
            with suppress(ProcessLookupError):
                linux.pidfd_send_signal(handle, signal.SIGKILL)
                _libc.syscall(_PROCESS_MRELEASE, handle, 0)  # does nothing before Linux 5.15


async def _exit_of(child: int) -> None:
    handle = linux.pidfd_open(child)
    try:
        await _readable(handle)
    finally:
        os.close(handle)


async def _readable(descriptor: int) -> None:
    loop = asyncio.get_running_loop()
    ready = asyncio.Event()
    loop.add_reader(descriptor, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(descriptor)
