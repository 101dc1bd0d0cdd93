"""One instance of a job under bubblewrap: its safe points, its restarts in place and its limits."""

import asyncio
import signal
import time
from contextlib import suppress

from tidepool import process_tree
from tidepool.checkpoint.tree import remove_tree
from tidepool.host.runtime import bubblewrap, cgroups, usage
from tidepool.host.runtime.channels import Channels
from tidepool.host.runtime.interface import Launch, OutputPositions, SafePoint
from tidepool.host.runtime.run import Run
from tidepool.model.job import Cause, Outcome
from tidepool.model.spec import CHECKPOINT_EXIT_CODE

WATCH_SECONDS = 0.25
LOWEST_NICE = 19
DISK_CHECK_SHARE = 0.02  # of a core, which spaces out the walks of a large directory
MAX_DISK_CHECK_GAP_SECONDS = 60.0
_RESTART = Outcome(Cause.EXITED, CHECKPOINT_EXIT_CODE)


class ProcessSandbox:
    """Implements `Sandbox`. Its one task ends with the job, and `kill` collects it."""

    def __init__(self, bwrap: str, launch: Launch) -> None:
        self._bwrap = bwrap
        self._launch = launch
        self._run: Run | None = None
        self._channels: Channels | None = None
        self._due = self._wanted = self._signalled = False
        self._safe_point: SafePoint | None = None
        self._given: SafePoint | None = None  # the one that the caller is working on
        self._stillness: process_tree.Stillness | None = None
        self._verdict: Outcome | None = None  # why we ended it, which outranks how it died
        self._host_memory = usage.HostMemoryWatch()
        self._cgroup: cgroups.JobCgroup | None = None
        self._next_disk_check = 0.0
        self._signalling = asyncio.Lock()  # which stops the job too, and then continues it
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

    def set_due(self, due: bool) -> None:
        if due != self._due:
            self._due, self._signalled = due, False
            self._show_due()

    def set_wanted(self, wanted: bool) -> None:
        self._wanted = wanted
        self._hold_offers_if_wanted()

    async def freeze(self) -> OutputPositions | None:
        self._given, self._stillness = self._safe_point, None
        if self._safe_point and self._safe_point.exited:
            sizes = (path.stat().st_size for path in (self._launch.stdout, self._launch.stderr))
            return None if self._verdict else OutputPositions(*sizes)
        if not (self._safe_point and self._channels and (init := self._init())):
            return None
        channels = self._channels
        try:
            async with self._signalling:
                self._stillness = await asyncio.to_thread(process_tree.stop_tree, init)
        except TimeoutError:
            return None
        positions = await asyncio.to_thread(channels.drain)
        self._end(usage.check_host_disk(self._launch.directory))  # or we might save a failed write
        return positions if self._stillness and self._init() == init else None

    async def stayed_frozen(self) -> bool:
        if self._safe_point and self._safe_point.exited:
            return self._given is self._safe_point  # otherwise it was frozen at an offer, and ran on
        if not (self._stillness and (init := self._init())):
            return False
        return await asyncio.to_thread(process_tree.stillness, init) == self._stillness

    async def resume(self) -> None:
        if self._given is not self._safe_point:
            return  # it went on to exit 85, which is a safe point of its own
        point, self._safe_point, self._stillness = self._safe_point, None, None
        if point and point.exited:
            self._go_on.set()
        elif point and self._channels and (init := self._init()):
            self._channels.answer()
            await asyncio.to_thread(process_tree.continue_tree, init)

    async def kill(self) -> None:
        self._verdict = self._verdict or Outcome(Cause.LOST, detail="stopped by the host")
        self._go_on.set()
        if self._run:
            await self._run.kill_and_free()
        await asyncio.shield(self._life)
        await asyncio.to_thread(self._clear_away)

    def _set_up(self) -> None:
        bubblewrap.prepare(self._launch)
        if jobs := cgroups.claimed():
            self._cgroup = cgroups.JobCgroup(jobs, self._launch.limits)
            self._cgroup.make()

    def _clear_away(self) -> None:
        if self._cgroup:
            self._cgroup.remove()
        remove_tree(self._launch.scratch)

    def _init(self) -> int | None:
        return self._run.init if self._run and not self._verdict else None

    def _end(self, verdict: Outcome | None) -> None:
        if verdict and not self._verdict:
            self._verdict = verdict
            self._go_on.set()
            if self._run:
                self._run.kill()

    def _announce(self, point: SafePoint) -> None:
        self._safe_point = point
        self._news.set()

    async def _live(self) -> Outcome:
        try:
            await asyncio.to_thread(self._set_up)
            while not self._verdict:
                outcome = await self._run_once()
                if self._verdict:
                    break
                if outcome != _RESTART:
                    return outcome
                self._go_on.clear()
                self._announce(SafePoint(exited=True))
                await self._go_on.wait()
        except OSError as error:
            self._end(Outcome(Cause.HOST_FAULT, detail=f"the sandbox failed: {error}"))
        assert self._verdict is not None
        return self._verdict

    async def _run_once(self) -> Outcome:
        loop = asyncio.get_running_loop()
        channels = self._channels = Channels(
            self._launch.stdout,
            self._launch.stderr,
            on_offer=lambda: loop.call_soon_threadsafe(self._announce, SafePoint()),
            on_error=lambda: loop.call_soon_threadsafe(self._end, _cannot_write(channels.error)),
        )
        try:
            self._signalled = False
            self._show_due()
            self._run = Run(self._bwrap, self._launch, channels.job_ends, self._cgroup)
            outcome = await self._watch(self._run)
        finally:
            self._run = self._channels = None
            await asyncio.to_thread(channels.close)
        self._end(_cannot_write(channels.error))
        self._end(await asyncio.to_thread(self._check_limits, []))
        return outcome

    async def _watch(self, run: Run) -> Outcome:
        ending = asyncio.create_task(run.wait())
        lowered = False
        try:
            while not (await asyncio.wait([ending], timeout=WATCH_SECONDS))[0]:
                if run.init:
                    lowered = lowered or run.set_session_nice(LOWEST_NICE)
                    await self._signal_if_due(run)
                    self._end(await asyncio.to_thread(lambda: self._check_limits(run.pids())))
        finally:
            run.kill()
            await asyncio.wait([ending])
        return ending.result()

    def _check_limits(self, pids: list[int]) -> Outcome | None:
        """The job's own limits come first, as passing them may be what exhausted the host."""
        return (
            usage.check_memory(pids, self._launch.limits.memory)
            or self._check_disk(pids)
            or usage.check_host_disk(self._launch.directory)
            or (self._cgroup.check() if self._cgroup else self._host_memory.check(pids))
        )

    def _check_disk(self, pids: list[int]) -> Outcome | None:
        if self._verdict or (pids and time.monotonic() < self._next_disk_check):
            return None
        began = time.monotonic()
        verdict = usage.check_disk(self._bwrap, self._launch, pids)
        gap = min((time.monotonic() - began) / DISK_CHECK_SHARE, MAX_DISK_CHECK_GAP_SECONDS)
        self._next_disk_check = time.monotonic() + gap
        return verdict

    def _show_due(self) -> None:
        self._hold_offers_if_wanted()
        path = bubblewrap.due_path(self._launch)
        if self._channels:
            with suppress(OSError):  # a full disk, which the watch reports
                if self._due:
                    path.touch()
                else:
                    path.unlink(missing_ok=True)

    def _hold_offers_if_wanted(self) -> None:
        if self._channels:
            self._channels.wanted = self._due or self._wanted

    async def _signal_if_due(self, run: Run) -> None:
        """Never into an offer: that could cut short the job's wait, and it would run past its safe point."""
        name, channels, init = self._launch.spec.checkpoint_signal, self._channels, self._init()
        if not (name and channels and init and self._due) or self._signalled or self._safe_point:
            return
        async with self._signalling:
            with suppress(TimeoutError):
                await asyncio.to_thread(process_tree.stop_tree, init)
                if self._due and channels.is_between_offers():
                    self._signalled = run.signal_if_handled(signal.Signals[name])
            await asyncio.to_thread(process_tree.continue_tree, init)


def _cannot_write(error: OSError | None) -> Outcome | None:
    return Outcome(Cause.LOST, detail=f"the host could not keep the output: {error}") if error else None
