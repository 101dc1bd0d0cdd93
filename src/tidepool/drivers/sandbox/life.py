"""What every instance under bubblewrap has: its limits, its output, its restarts in place and its end."""

import asyncio
from abc import ABC, abstractmethod
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

from msgspec.structs import replace

from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import Launch, OutputPositions, SafePoint
from tidepool.drivers.sandbox import bubblewrap, cgroups
from tidepool.drivers.sandbox.channels import Channels
from tidepool.drivers.sandbox.container import BadImage
from tidepool.drivers.sandbox.emptied_logs import Logs
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.guards.watch import Watch, memory_for_cgroup
from tidepool.drivers.sandbox.run import Run
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import CHECKPOINT_EXIT_CODE, Resources
from tidepool.tasks import uninterrupted

OWN_END_SECONDS = 1.0  # for a run that was signalled, as only its own end tells a shutdown from a kill
R = TypeVar("R", bound=Run)


class Life(ABC, Generic[R]):
    """Implements a part of `Sandbox`. Its one task ends with the job, and `kill` collects it."""

    def __init__(self, bwrap: str, launch: Launch, work: Path) -> None:
        self._bwrap = bwrap
        self._launch = launch
        self._run: R | None = None
        self._channels: Channels | None = None
        self._safe_point: SafePoint | None = None
        self._given: SafePoint | None = None  # the one that the caller is working on
        self._verdict: Outcome | None = None  # why we ended it, which outranks how it died
        self._limits: Watch | None = None
        self._cgroup: cgroups.JobCgroup | None = None
        self._killed_note = ""  # of the latest run that left a process behind
        self._logs = Logs(launch.directory, work, launch.spec.results)
        self._interrupted_logs: set[str] = set()
        self._news = asyncio.Event()
        self._go_on = asyncio.Event()
        self._life = asyncio.create_task(self._live())
        self._life.add_done_callback(lambda _: self._news.set())

    async def next_event(self) -> SafePoint | Outcome:
        while not self._life.done():
            if self._safe_point and not self._verdict:
                self._given = self._safe_point
                return self._safe_point
            self._news.clear()
            await self._news.wait()
        return self._life.result()

    async def kill(self) -> None:
        """No cancellation cuts it short, or threads and files would be left for good."""
        self._verdict = self._verdict or Outcome(Cause.LOST, detail="stopped by the host")
        await uninterrupted(self._kill())

    async def _kill(self) -> None:
        self._go_on.set()
        if self._run:
            await self._run.kill_and_free()
        self._thaw()
        try:
            await asyncio.shield(self._life)
        finally:
            await asyncio.to_thread(self._clear_away)

    @abstractmethod
    async def _run_once(self) -> Outcome: ...

    def _thaw(self) -> None:
        """Lets go of any thread that the agent itself holds."""

    def _set_up(self) -> None:
        bubblewrap.prepare(self._launch)
        if jobs := cgroups.claimed():
            limits = replace(self._launch.limits, memory=memory_for_cgroup(self._launch))
            self._cgroup = cgroups.JobCgroup(jobs, limits, self._launch.lent_memory, self._launch.is_guest)
            self._cgroup.make()
        self._limits = Watch(self._bwrap, self._launch, self._cgroup)
        use = self._launch.use
        use.init = lambda: run.init if (run := self._run) else None
        use.pids = lambda: run.pids() if (run := self._run) else []
        use.own_pids = lambda: run.own_pids() if (run := self._run) else []
        use.measure = lambda: usage.memory_taken(self._bwrap, self._launch, use.pids())
        use.note_peaks = self._note_peaks
        use.on_resize.append(self._show_size)
        self._show_size(self._launch.limits)  # it may have changed meanwhile

    def _show_size(self, _: Resources) -> None:
        with suppress(OSError):  # it has ended, or its disk has failed, which the guard finds
            bubblewrap.show_memory(self._launch)

    def _note_peaks(self) -> None:
        pids = self._launch.use.pids()
        usage.check_memory(pids, self._launch)  # the next look judges it
        usage.note_peaks(pids, self._launch)

    def _clear_away(self) -> None:
        self._logs.hide()
        if self._cgroup:
            self._cgroup.remove()
        with suppress(OSError):  # it goes with the instance's folder, and must not cost the job its end
            remove_tree(self._launch.scratch)

    def _init(self) -> int | None:
        return self._run.init if self._run and not self._verdict else None

    def _end(self, verdict: Outcome | None) -> None:
        if verdict and not self._verdict:
            self._verdict = verdict
            self._go_on.set()
            if self._run:
                self._run.kill()
            self._thaw()

    def _announce(self, point: SafePoint) -> None:
        self._safe_point = point
        self._news.set()

    async def _live(self) -> Outcome:
        try:
            await asyncio.to_thread(self._set_up)
            await asyncio.to_thread(self._logs.load)
            while not self._verdict:
                outcome = await self._run_once()
                self._logs.hide()
                if self._verdict:
                    break
                if (outcome.cause, outcome.exit_code) != (Cause.EXITED, CHECKPOINT_EXIT_CODE):
                    if outcome.judged_by(self._launch.spec.success_codes).is_success:
                        outcome = await asyncio.to_thread(self._logs.judge, outcome)
                    return naming_the_killed(outcome, self._killed_note, self._launch.spec.success_codes)
                await asyncio.to_thread(self._logs.note, self._interrupted_logs)
                await self._rest_between_runs()
                self._logs.hide()
        except BadImage as error:
            self._end(Outcome(Cause.CANNOT_START, 127, str(error)))
        except OSError as error:
            self._end(Outcome(Cause.HOST_FAULT, detail=f"the sandbox failed: {error}"))
        assert self._verdict is not None
        return self._verdict

    async def _rest_between_runs(self) -> None:
        if self._verdict:  # it came while the logs were noted, and nothing would wake this again
            return
        self._go_on.clear()
        self._announce(SafePoint(exited=True))
        await self._go_on.wait()

    def _whole_output(self) -> OutputPositions | None:
        """Between two runs."""
        sizes = (path.stat().st_size for path in (self._launch.stdout, self._launch.stderr))
        return None if self._verdict else OutputPositions(*sizes)

    def _open_channels(self) -> Channels:
        loop = asyncio.get_running_loop()
        channels = self._channels = Channels(
            self._launch.stdout,
            self._launch.stderr,
            on_error=lambda: loop.call_soon_threadsafe(self._end, _cannot_write(channels.error)),
            has_room=self._launch.may_print,
        )
        return channels

    async def _watch(self, run: R) -> Outcome:
        ending = asyncio.create_task(run.wait())
        limits = self._limits
        assert limits is not None
        try:
            while not (await asyncio.wait([ending], timeout=limits.gap))[0]:
                if run.init and not limits.can_skip():
                    self._end(await asyncio.to_thread(self._look_over, run, limits))
                    if run.disturbance() and not (await asyncio.wait([ending], timeout=OWN_END_SECONDS))[0]:
                        self._end(run.disturbance())
        finally:
            run.kill()
            self._thaw()
            await asyncio.wait([ending])
        self._killed_note = run.leftovers.note or self._killed_note
        self._interrupted_logs = run.logs
        return ending.result()

    def _look_over(self, run: R, limits: Watch) -> Outcome | None:
        return limits.check(run.pids())

    async def _check_after_run(self, channels: Channels) -> None:
        self._end(_cannot_write(channels.error))
        assert self._limits is not None
        self._end(await asyncio.to_thread(self._limits.check, []))


def naming_the_killed(outcome: Outcome, note: str, success_codes: tuple[int, ...]) -> Outcome:
    """It is judged first, as `judged_by` would take the note for a verdict."""
    return outcome if outcome.detail or not note else replace(outcome.judged_by(success_codes), detail=note)


def _cannot_write(error: OSError | None) -> Outcome | None:
    return Outcome(Cause.LOST, detail=f"the host could not keep the output: {error}") if error else None
