"""One instance of a job whose checkpoints are files, taken at the safe points that it offers."""

import asyncio
import signal
import time
from collections.abc import Callable, Container
from functools import cached_property

from msgspec.structs import replace

from tidepool.host.runtime import bubblewrap, machine
from tidepool.host.runtime.channels import Channels
from tidepool.host.runtime.due_file import DueFile
from tidepool.host.runtime.freezer import Freezer
from tidepool.host.runtime.interface import Launch, OutputPositions, SafePoint
from tidepool.host.runtime.life import Life
from tidepool.host.runtime.run import Run
from tidepool.host.runtime.safe_points import Declined
from tidepool.host.runtime.safe_points.background import Background
from tidepool.host.runtime.safe_points.gate import Gate
from tidepool.host.runtime.safe_points.lingering import Lingering
from tidepool.host.runtime.safe_points.logs import APPEND, Logs
from tidepool.host.runtime.signaller import RESTART, Signaller, next_delay
from tidepool.host.runtime.watch import Watch
from tidepool.model.job import Cause, Outcome

ASKING_SECONDS = 0.25  # between looks for a handler of the checkpoint signal
DRAINS = 5  # each may wake a thread that was writing output
SETTLINGS = 20  # an idle worker may wake before the job is frozen
_STIRRING = "Its workers or filters keep waking just before it can be stopped."
_RESTLESS = (
    "One of its threads keeps writing or waking, and cannot safely be stopped on arm64. "
    "Let it rest at safe points."
)
_SUCCESS = Outcome(Cause.EXITED, 0)
_CUT = Outcome(Cause.LOST, detail="a checkpoint cut short a system call, which the host could not finish")


class FilesRun(Run):
    @cached_property
    def lingering(self) -> Lingering:
        return Lingering(self.pids)

    async def _before_start(self, init: int) -> None:
        self._launch.looks.open(f"/proc/{init}/root{bubblewrap.LOOKS}")
        await asyncio.to_thread(machine.choose_first_pid, init)

    def _wait_for_leftovers(self) -> str:
        return self.lingering.finish_filters(self._killed)


class ProcessSandbox(Life[FilesRun]):
    """Implements `Sandbox`."""

    def __init__(self, bwrap: str, launch: Launch) -> None:
        super().__init__(bwrap, launch)
        self._gate: Gate | None = None
        self._due_file: DueFile | None = None
        self._is_gathering = False  # other workers must then see that a checkpoint is due
        self._background = Background(launch)
        self._logs = Logs(
            launch.directory, launch.scratch, launch.epoch, bubblewrap.give_to_jobs, launch.limits.disk
        )
        self._due = self._wanted = self._signalled = False
        self._freezer: Freezer | None = None
        name = launch.spec.checkpoint_signal
        self._signaller = Signaller(launch, name) if name else None
        self._began_at = time.monotonic()
        self._fell_due = asyncio.Event()
        self._signalling = asyncio.Lock()  # which freezes the job too

    def set_due(self, due: bool) -> None:
        if due != self._due:
            self._due, self._signalled = due, False
            self._fell_due.set()
            if due and self._run:
                self._logs.look(self._run.pids(), is_asked=True)  # before the job can answer
            self._show_due()

    def set_wanted(self, wanted: bool) -> None:
        self._wanted = wanted
        self._hold_offers_if_wanted()

    async def freeze(self) -> OutputPositions | None:
        self._given = self._safe_point
        if self._safe_point and self._safe_point.exited:
            return self._whole_output()
        run, channels, gate = self._run, self._channels, self._gate
        if not (self._safe_point and run and channels and gate and (init := self._init())):
            return None
        await asyncio.to_thread(self._logs.look, run.pids(), False)
        for _ in range(SETTLINGS):
            if not (positions := await self._settle_and_freeze(init, gate, channels)):
                return None
            if await asyncio.to_thread(gate.still_holds):
                break
            self._thaw()
        else:
            raise Declined(_STIRRING, positions)
        self._end(self._limits.check_host() if self._limits else None)  # or we might save half-done work
        self._end(run.disturbance())
        if run.objection:
            raise Declined(f"{run.objection}.", positions)
        if self._launch.spec.restart_files:
            await asyncio.to_thread(gate.inspect, positions)
        await self._list_logs(run, positions)
        return positions if self._init() == init and not run.is_lingering else None

    async def stayed_frozen(self) -> bool:
        if self._safe_point and self._safe_point.exited:
            return self._given is self._safe_point  # otherwise it was frozen at an offer, and ran on
        return bool(self._freezer and self._init() and await asyncio.to_thread(self._freezer.is_still))

    async def resume(self) -> None:
        if self._given is not self._safe_point:
            return  # it went on to exit 85, which is a safe point of its own
        point, self._safe_point = self._safe_point, None
        if point and not point.exited and self._init():
            self._logs.unlist()
        if self._is_gathering:
            self._is_gathering = False
            self._show_due()
        if point and point.exited:
            self._go_on.set()
        elif point and self._gate and self._due_file and self._init():
            self._due_file.offered(is_taken=self._freezer is not None)
            if self._signaller and self._freezer:
                self._signaller.taken()
            self._gate.answer()
        self._thaw()

    async def _settle_and_freeze(self, init: int, gate: Gate, channels: Channels) -> OutputPositions | None:
        if not self._freezer:
            self._is_gathering = True
            self._show_due()
            await asyncio.to_thread(gate.settle)
        if self._init() != init:
            return None
        async with self._signalling:
            freezer = self._freezer = self._freezer or self._new_freezer(init, gate.held_threads)
            for _ in range(DRAINS):
                if not await asyncio.to_thread(freezer.freeze):
                    if freezer.is_refused:
                        raise Declined(_RESTLESS, await asyncio.to_thread(channels.drain))
                    return None
                positions = await asyncio.to_thread(channels.drain)
                if await asyncio.to_thread(freezer.is_still):
                    break
        return positions

    async def _list_logs(self, run: Run, positions: OutputPositions | None) -> None:
        try:
            self._end(self._judge_logs(await asyncio.to_thread(self._logs.lost, run.pids())))
            if self._init():
                await asyncio.to_thread(self._logs.list_frozen, run.pids())
        except OSError as error:
            raise Declined(f"The host could not list its logs: {error}.", positions) from None

    def _judge_logs(self, lost: tuple[str, bool] | None) -> Outcome | None:
        if not lost:
            return None
        detail, can_go_back = lost
        if not can_go_back:
            return Outcome(Cause.EXITED, 1, detail)
        wait = next_delay(self._launch, time.monotonic() - self._began_at)
        return Outcome(Cause.LOST, detail=detail, signal_after=wait)

    def _set_up(self) -> None:
        super()._set_up()
        if not (self._launch.checkpoint or self._launch.spec.resume):
            self._logs.disown_inputs()

    def _end(self, verdict: Outcome | None) -> None:
        if verdict and not self._verdict:
            super()._end(self._background.explain(verdict))

    def _new_freezer(self, init: int, held: Callable[[], Container[int]]) -> Freezer:
        loop = asyncio.get_running_loop()
        return Freezer(init, held, on_cut=lambda: loop.call_soon_threadsafe(self._end, _CUT))

    def _thaw(self) -> None:
        """A held thread cannot even be reaped until this."""
        if freezer := self._freezer:
            self._freezer = None
            freezer.thaw()

    def _announce(self, point: SafePoint) -> None:
        super()._announce(point)
        if self._signaller and not point.exited:
            self._signaller.offered()

    async def _live(self) -> Outcome:
        try:
            return await super()._live()
        finally:
            self._launch.looks.close()
            self._logs.close()

    async def _rest_between_runs(self) -> None:
        if not self._logs.is_on_trial:
            await super()._rest_between_runs()

    async def _run_once(self) -> Outcome:
        loop = asyncio.get_running_loop()
        await asyncio.to_thread(self._logs.begin)
        channels = self._open_channels()
        self._launch.looks.close()  # those of the last start
        due_file = self._due_file = DueFile(self._launch)
        delay = loop.call_later(due_file.delay() + 0.01, self._show_due)
        try:
            self._gate = gate = Gate(
                self._launch,
                self._background,
                pids=lambda: run.pids() if (run := self._run) else [],
                drain=channels.drain,
                on_offer=lambda: loop.call_soon_threadsafe(
                    self._announce, SafePoint(follow_up=gate.follow_up)
                ),
                on_error=lambda error: loop.call_soon_threadsafe(self._end, _cannot_listen(error)),
            )
            self._signalled = False
            self._show_due()
            job_ends = channels.job_ends + gate.job_ends
            with await asyncio.to_thread(bubblewrap.Command, self._bwrap, self._launch, job_ends) as command:
                if self._verdict:
                    return self._verdict
                self._run = FilesRun(command, self._launch, self._cgroup)
                outcome = await self._watch(self._run)
                doubt = self._run.objection if self._run.is_overtaken else ""
        finally:
            delay.cancel()
            due_file.close()
            closing = [each.close for each in (self._gate, channels) if each]
            self._run = self._channels = self._gate = self._due_file = None
            await asyncio.to_thread(lambda: [close() for close in closing])
        await self._check_after_run(channels)
        return await asyncio.to_thread(self._judge, outcome, due_file, gate.offers.savers_inside, doubt)

    def _judge(self, outcome: Outcome, due_file: DueFile, savers: set[str], doubt: str) -> Outcome:
        """`doubt` is about an exit with 85 that is sound only if the job would have made it anywhere."""

        def as_answer(end: Outcome) -> Outcome:
            return due_file.judge(self._signaller.judge(end) if self._signaller else end)

        self._logs.unlist()
        judged, lost = as_answer(outcome), self._judge_logs(self._logs.lost([]))
        if self._verdict or judged not in (_SUCCESS, RESTART):
            return judged
        if lost:
            return lost
        if judged == RESTART:
            going_back = as_answer(Outcome(Cause.EXITED, 1))  # which it can only if it was asked
            is_asked = bool(going_back.signal_after)
            if doubt and is_asked:
                return replace(going_back, detail=doubt)
            if savers & self._logs.noted_at_exit("alive") and (
                lack := self._background.objection_to_restart()
            ):
                return replace(going_back, detail=lack)
            if (log := self._logs.list_exited(is_asked)) and is_asked:
                detail = f"starting again after exit 85 would empty {log[-60:]!r}. {APPEND}"
                return replace(going_back, detail=detail)
        return judged

    async def _watch(self, run: FilesRun) -> Outcome:
        asking = asyncio.create_task(self._keep_asking(run))
        asking.add_done_callback(self._end_if_failed)
        try:
            return await super()._watch(run)
        finally:
            asking.cancel()
            await asyncio.wait([asking])

    def _look_over(self, run: FilesRun, limits: Watch) -> Outcome | None:
        self._logs.look(run.pids(), self._due)
        run.lingering.look()
        return self._background.check(run.pids(), limits.check)

    def _end_if_failed(self, asking: asyncio.Task[None]) -> None:
        """The job would otherwise run on, and never be asked to save."""
        if not asking.cancelled() and (error := asking.exception()):
            self._end(Outcome(Cause.HOST_FAULT, detail=f"the host could not signal the job: {error!r}"))

    def _show_due(self) -> None:
        self._hold_offers_if_wanted()
        if file := self._due_file:
            file.show((self._due and file.delay() <= 0) or self._is_gathering)

    def _hold_offers_if_wanted(self) -> None:
        if self._gate:
            self._gate.offers.set_wanted(self._due or self._wanted)

    async def _keep_asking(self, run: Run) -> None:
        if signaller := self._signaller:
            signaller.began()
            while True:
                self._fell_due.clear()
                if self._due:
                    if not self._signalled or signaller.is_lost():
                        await self._signal(run, signaller)
                    await asyncio.sleep(ASKING_SECONDS)
                else:
                    await self._fell_due.wait()

    async def _signal(self, run: Run, signaller: Signaller) -> None:
        """Never into an offer: that could cut short the job's wait, and it would run past its safe point."""
        gate, init, main = self._gate, self._init(), run.main()
        if not (gate and init and main) or self._safe_point or not signaller.is_awaited(main):
            return
        async with self._signalling:
            freezer = self._new_freezer(init, frozenset)
            try:
                is_frozen = not self._safe_point and await asyncio.to_thread(freezer.freeze)
                if (
                    is_frozen
                    and self._due
                    and gate.offers.is_quiet()
                    and signaller.is_awaited(main)
                    and run.main() == main
                ):
                    self._logs.signalled(
                        run.pids(), signal.Signals[self._launch.spec.checkpoint_signal or ""]
                    )
                    signaller.send(main)
                    self._signalled = True
            finally:
                freezer.thaw()


def _cannot_listen(error: OSError) -> Outcome:
    return Outcome(Cause.LOST, detail=f"the host could not take the job's safe points: {error}")
