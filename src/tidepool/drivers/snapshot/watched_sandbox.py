"""The sandbox of a job with `unsent` files. It is neither saved nor believed once it has used one."""

import asyncio
import os

from tidepool.drivers.interface import Frozen
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot import placeholders
from tidepool.drivers.snapshot.sandbox import SnapshotSandbox
from tidepool.drivers.snapshot.tripwires import Tripped, Tripwires
from tidepool.drivers.snapshot.unlisted import Covers, Misused
from tidepool.model.errors import TidepoolError
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import SCRATCH_FOLDERS
from tidepool.tasks import in_thread

_UNWATCHED = Outcome(Cause.LOST, detail="the host lost track of which files it opened")


class WatchedSandbox(SnapshotSandbox):
    """A capture opens every file, so the watch is deaf from a `freeze` to its `resume`."""

    _placeholders: placeholders.Watch | None = None
    _wires: Tripwires | None = None
    _covers: Covers | None = None
    _is_deaf = _has_ended = False

    async def freeze(self) -> Frozen | None:
        frozen = await super().freeze()
        if frozen and not self._is_deaf:
            self._is_deaf = True
            await self._check_still()
        return None if self._verdict else frozen

    async def resume(self) -> None:
        if self._is_deaf and (watch := self._placeholders) and not self._verdict:
            await in_thread(watch.forget)
            if self._is_held and (await self._ask("still"))[0] == "still":
                self._listen()
            else:  # it was let go meanwhile
                self._end(_UNWATCHED)
        await super().resume()

    def _set_up(self) -> None:
        state = self._launch.directory
        super()._set_up()
        if self._verdict or self._rehearses:
            return
        try:
            if placeholders.lay_out(state, self._launch.spec.folders):
                bubblewrap.give_to_jobs(state)
            self._placeholders = placeholders.Watch(state)
            self._wires = Tripwires(self._launch, self._placeholders.under_wires)
        except (ValueError, TidepoolError) as error:
            self._verdict = self._verdict or Outcome(
                Cause.CANNOT_START, 127, f"its unsent files cannot be laid out: {error}"
            )

    def _plan(self, saved_name: str) -> bubblewrap.Plan:
        plan = super()._plan(saved_name)
        if self._wires:
            self._wires.add_to(plan)
        return plan

    async def _before_start(self, init: int) -> None:
        try:
            if self._wires:
                await in_thread(self._arm, self._wires, init)
        except Misused as why:
            self._end(Outcome(Cause.CANNOT_START, 127, str(why)))
        except OSError as error:
            self._end(Outcome(Cause.HOST_FAULT, detail=f"it cannot watch unsent folders: {error}"))

    def _arm(self, wires: Tripwires, init: int) -> None:
        self._uncover()
        if self._launch.spec.unlisted:
            self._covers = Covers(self._launch, init)
        wires.arm(init)

    def _uncover(self) -> None:
        covers, self._covers = self._covers, None
        if covers:
            covers.close()

    async def _run_once(self) -> Outcome:
        self._listen()
        try:
            outcome = await super()._run_once()
        finally:
            self._has_ended = True
            self._stop_listening()
        if outcome.cause is Cause.EXITED:
            self._end(_UNWATCHED) if self._is_deaf else await self._check_still()
        return outcome

    def _clear_away(self) -> None:
        watch, self._placeholders = self._placeholders, None
        if watch:
            watch.close()
        if self._wires:
            self._wires.close()
        self._uncover()
        super()._clear_away()

    def _listen(self) -> None:
        self._is_deaf = False
        if self._placeholders and not self._has_ended:
            asyncio.get_running_loop().add_reader(self._placeholders.descriptor, self._hear)

    def _stop_listening(self) -> None:
        if self._placeholders:
            asyncio.get_running_loop().remove_reader(self._placeholders.descriptor)

    def _hear(self) -> None:
        if verdict := self._judge(is_still=False):
            self._stop_listening()
            self._end(verdict)

    async def _check_still(self) -> None:
        self._stop_listening()
        self._end(await in_thread(self._judge, True))

    def _judge(self, is_still: bool) -> Outcome | None:
        try:
            if watch := self._placeholders:
                watch.check_still() if is_still else watch.check()
        except placeholders.Used as used:
            folder, _, rest = str(used).partition("/")
            top = SCRATCH_FOLDERS.get(folder, self._launch.spec.work)
            path = os.path.join(top, rest).encode(errors="replace").decode()
            return Outcome(Cause.EXITED, 1, f"it used {path!r}, which was not sent. Declare it as an input")
        except (placeholders.LostEvents, OSError, TidepoolError):
            return _UNWATCHED
        return self._judge_wires() if is_still else None

    def _judge_wires(self) -> Outcome | None:
        try:
            if self._covers:
                self._covers.save()
            if self._wires:
                self._wires.check(goes_on=not self._has_ended)
        except Misused as why:
            return Outcome(Cause.EXITED, 1, str(why))
        except Tripped as why:
            return Outcome(Cause.EXITED, 1, f"{why}. Declare what it needs there as an input")
        except OSError as error:
            return Outcome(Cause.LOST, detail=f"the host cannot tell where it looked: {error}")
        return None
