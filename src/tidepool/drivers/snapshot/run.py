"""The agent's side of the talk with a snapshot sandbox's process 1."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from tidepool import linux, process_tree
from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import autogroups, bubblewrap
from tidepool.drivers.sandbox.cgroups import JobCgroup
from tidepool.drivers.sandbox.emptied_logs import Logs
from tidepool.drivers.sandbox.init.supervision import REQUEST
from tidepool.drivers.sandbox.run import Run
from tidepool.drivers.snapshot.layout import REAPER_PID
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import CHECKPOINT_EXIT_CODE

REHEARSED = Outcome(Cause.LOST, detail="it was only rehearsed")
_LEFT_OFF = Outcome(Cause.EXITED, CHECKPOINT_EXIT_CODE)
_WHILE_HELD = ("waiters", "held", "still")
_ANSWERS = (*_WHILE_HELD, "released", "declined", "failed")


class SnapshotRun(Run):
    SESSION = REAPER_PID

    def __init__(
        self,
        command: bubblewrap.Command,
        launch: Launch,
        cgroup: JobCgroup | None,
        started: asyncio.Event,
        tails: Logs,
        before_start: Callable[[int], Awaitable[None]],
        on_whole: Callable[[], object],
        has_no_alarm: Callable[[int], bool],
    ) -> None:
        """It sets `started` once the job runs, whether afresh or restored.

        A restored job waits from `on_whole` until `let_run`.
        """
        super().__init__(command, launch, cgroup)
        self._started, self._tails, self._on_ready = started, tails, before_start
        self._on_whole, self._ask_tracer = on_whole, has_no_alarm
        self._answer: asyncio.Future[tuple[str, str]] | None = None
        self._has_ended = self._is_signalled = self._is_dumping = False

    async def wait(self) -> Outcome:
        try:
            return await super().wait()
        finally:
            self._answer_no_more()

    async def ask(self, request: str) -> tuple[str, str]:
        """The kind of the answer, and its text. Both are empty if there is nothing left to save."""
        if request == "dump" and self._is_past_saving():
            return "", ""
        self._is_held = True
        kind, text = await self._ask(request)
        if kind == "held" and self._is_past_saving():
            await self._ask("resume")
            kind = text = ""
        self._is_held = kind in _WHILE_HELD
        return kind, text

    def let_run(self) -> None:
        with suppress(OSError):
            self._reports.send(b"%d" % self._launch.epoch)

    def tell_of_unparking(self) -> None:
        """After a restore. Until then the threads' registers were the agent's to put back."""
        with suppress(OSError):
            self._reports.send(b"unparked")
        self._signal_init(REQUEST)

    async def _starts_again(self, report: str) -> bool:
        """Process 1 has killed all the rest, and waits for our word."""
        if report != f"ended {CHECKPOINT_EXIT_CODE}" or self._outcome(report, "") != _LEFT_OFF:
            return False
        await asyncio.to_thread(self._tails.note_postponed, self.logs)
        self.logs, self._code, self.is_lingering = set(), None, False
        self._reports.send(b"again")
        self._has_ended = False
        self._launch.on_restart()
        return True

    async def _let_leftovers_finish(self, command: int) -> str:
        if self._code == CHECKPOINT_EXIT_CODE:
            await asyncio.to_thread(self._tails.postpone, self.logs)
        return await super()._let_leftovers_finish(command)

    def _is_past_saving(self) -> bool:
        """A retry must not start from a command that has already failed."""
        if self._code == CHECKPOINT_EXIT_CODE:
            return not self.is_lingering  # until then a restore would forget its logs
        return self._code is not None and not self._is_success(self._code)

    def own_pids(self) -> list[int]:
        """The engine and its rehearsals run beside the reaper, and the job below it."""
        for pid in process_tree.children(self.init) if self.init else ():
            if (status := process_tree.read_fields(f"/proc/{pid}/status")) and _inner_pid(
                status
            ) == REAPER_PID:
                return process_tree.tree(pid)[1:]
        return self._left()

    def _has_no_alarm(self, traced_thread: int) -> bool:
        return self._ask_tracer(traced_thread)

    def _left(self) -> list[int]:
        statuses = {pid: process_tree.read_fields(f"/proc/{pid}/status") for pid in super()._left()}
        return [pid for pid, each in statuses.items() if not each or not 0 < _inner_pid(each) <= REAPER_PID]

    async def _ask(self, request: str) -> tuple[str, str]:
        if request == "dump" and not self._has_ended and self._gives_way_by_sessions():
            # At the lowest priority, an owner's work stretched a pause of 0.05 s to 2. The job stays lowest.
            self._is_dumping = await autogroups.set_nice_in_turn(self._process.pid, 0)
        if self._has_ended:
            self._is_dumping = False
            return "", ""
        self._answer = asyncio.get_running_loop().create_future()
        with suppress(ConnectionError):
            self._reports.send(request.encode())
        self._signal_init(REQUEST)
        kind, text = await self._answer
        self._is_dumping &= kind in _WHILE_HELD
        return kind, text

    def disturbance(self) -> Outcome | None:
        """Process 1 tells a shutdown from a kill, so its word comes first."""
        return None if self._is_signalled else super().disturbance()

    def borrow(self, descriptor: int) -> int:
        """A copy of one that process 1 has open."""
        if self._init_handle is None:
            raise ProcessLookupError("the sandbox has ended")
        return linux.pidfd_getfd(self._init_handle, descriptor)

    def _gives_way_now(self, pid: int) -> bool:
        """The engine is in bubblewrap's session, which no process of the job is or can join."""
        return super()._gives_way_now(pid) and not (self._is_dumping and pid == self._process.pid)

    async def _before_start(self, init: int) -> None:
        await self._on_ready(init)

    def _take_in(self, kind: str, text: str) -> bool:
        if kind in _ANSWERS:
            self._give_answer(kind, text)
        elif kind == "zombie":
            self._code = int(text)
        elif kind == "too_late":
            self._answer_no_more()
        elif kind == "whole":
            self._on_whole()
        elif kind == "started":
            self._started.set()
        elif not super()._take_in(kind, text):
            self._is_signalled = kind == "signalled"
            if kind not in ("ready", "lingering"):
                self._answer_no_more()
            return False
        return True

    def _give_answer(self, kind: str, text: str) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result((kind, text))

    def _answer_no_more(self) -> None:
        self._has_ended = True
        self._give_answer("", "")

    def _outcome(self, report: str, complaint: str) -> Outcome:
        kind, _, detail = report.partition(" ")
        if kind == "rehearsed":
            return REHEARSED
        if kind == "cannot_restore":
            return self.disturbance() or Outcome(Cause.CANNOT_RESTORE, detail=detail)
        if kind == "disturbed":
            return Outcome(Cause.LOST, detail=detail)
        if kind == "engine_crashed":
            return Outcome(Cause.LOST, detail=f"the engine ended with {detail} in the middle of a snapshot")
        return super()._outcome(report, complaint)


def _inner_pid(status: dict[str, str]) -> int:
    return int(status["NSpid"].split()[-1])
