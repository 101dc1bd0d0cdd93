"""One instance of a job whose directory is saved: at its exits with 85, or when a VM's monitor offers."""

import asyncio
from contextlib import suppress

from tidepool.drivers.exit.offers import Offers
from tidepool.drivers.interface import Launch, OutputPositions, SafePoint
from tidepool.drivers.sandbox import bubblewrap, machine
from tidepool.drivers.sandbox.channels import Channels
from tidepool.drivers.sandbox.freezer import Freezer
from tidepool.drivers.sandbox.life import OWN_END_SECONDS, Life
from tidepool.drivers.sandbox.run import Run
from tidepool.model.job import Cause, Outcome

DRAINS = 5  # each may wake a thread that was writing output
_CUT = Outcome(Cause.LOST, detail="a checkpoint cut short a system call, which the host could not finish")


class ExitRun(Run):
    async def _before_start(self, init: int) -> None:
        self._launch.looks.open(f"/proc/{init}/root{bubblewrap.LOOKS}")
        await asyncio.to_thread(machine.choose_first_pid, init)


class ProcessSandbox(Life[ExitRun]):
    """Implements `Sandbox`."""

    def __init__(self, bwrap: str, launch: Launch) -> None:
        super().__init__(bwrap, launch, launch.directory)
        self._offers: Offers | None = None
        self._due = False
        self._freezer: Freezer | None = None

    def set_due(self, due: bool) -> None:
        if due != self._due:
            self._due = due
            if due:
                self._launch.looks.clear()
            self._show_due()

    async def freeze(self) -> OutputPositions | None:
        self._given = self._safe_point
        if self._safe_point and self._safe_point.exited:
            return self._whole_output()
        run, channels, offers = self._run, self._channels, self._offers
        if not (self._safe_point and run and channels and offers and (init := self._init())):
            return None
        if not (positions := await self._freeze_and_drain(init, channels)):
            return None
        self._end(self._limits.check_host() if self._limits else None)  # or we might save half-done work
        if run.disturbance():
            self._thaw()
            await asyncio.wait([self._life], timeout=OWN_END_SECONDS)
            self._end(run.disturbance() if self._run is run else None)
            return None
        if self._init() != init or run.is_lingering:
            return None
        return positions

    async def stayed_frozen(self) -> bool:
        if self._safe_point and self._safe_point.exited:
            return self._given is self._safe_point  # otherwise it was frozen at an offer, and ran on
        return bool(self._freezer and self._init() and await asyncio.to_thread(self._freezer.is_still))

    async def resume(self) -> None:
        if self._given is not self._safe_point:
            return  # it went on to exit 85, which is a safe point of its own
        point, self._safe_point = self._safe_point, None
        if point and point.exited:
            self._go_on.set()
        elif point and self._offers and self._init():
            self._offers.answer()
        self._thaw()

    async def _freeze_and_drain(self, init: int, channels: Channels) -> OutputPositions | None:
        loop = asyncio.get_running_loop()
        freezer = self._freezer or Freezer(init, on_cut=lambda: loop.call_soon_threadsafe(self._end, _CUT))
        self._freezer = freezer
        for _ in range(DRAINS):
            if not await asyncio.to_thread(freezer.freeze):
                return None
            positions = await asyncio.to_thread(channels.drain)
            if await asyncio.to_thread(freezer.is_still):
                break
        return positions

    def _thaw(self) -> None:
        """A held thread cannot even be reaped until this."""
        if freezer := self._freezer:
            self._freezer = None
            freezer.thaw()

    async def _live(self) -> Outcome:
        try:
            return await super()._live()
        finally:
            self._launch.looks.close()

    async def _run_once(self) -> Outcome:
        channels = self._open_channels()
        self._launch.looks.close()  # those of the last start
        try:
            job_ends = list(channels.job_ends)
            if self._launch.makes_offers:
                self._offers = Offers(lambda: self._announce(SafePoint()))
                job_ends.append(self._offers.job_end)
            self._show_due()
            with await asyncio.to_thread(bubblewrap.Command, self._bwrap, self._launch, job_ends) as command:
                if self._verdict:
                    return self._verdict
                self._run = ExitRun(command, self._launch, self._cgroup)
                outcome = await self._watch(self._run)
        finally:
            if self._offers:
                self._offers.close()
            self._run = self._channels = self._offers = None
            await asyncio.to_thread(channels.close)
        await self._check_after_run(channels)
        return outcome

    def _show_due(self) -> None:
        path = bubblewrap.due_path(self._launch)
        with suppress(OSError):  # it is so already, or the disk is full, which the watch reports
            path.touch() if self._due else path.unlink()
