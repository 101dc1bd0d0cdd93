"""One instance of a job whose checkpoints are snapshots. Any moment is a safe point."""

import asyncio
import os
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from math import inf
from pathlib import Path

from tidepool import process_tree
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.virtual_files import Pieces
from tidepool.drivers.interface import Declined, Frozen, Launch, SafePoint
from tidepool.drivers.sandbox import bubblewrap, machine
from tidepool.drivers.sandbox.guards.watch import Watch
from tidepool.drivers.sandbox.life import Life
from tidepool.drivers.sandbox.software_links import lay_links
from tidepool.drivers.snapshot import layout, orphaned_locks, plan
from tidepool.drivers.snapshot.calls import Calls
from tidepool.drivers.snapshot.host_files import LOCALES, HostFiles, criu_under
from tidepool.drivers.snapshot.memory import JobMemory
from tidepool.drivers.snapshot.old_logs import OldLogs
from tidepool.drivers.snapshot.progress import Progress
from tidepool.drivers.snapshot.run import REHEARSED, SnapshotRun
from tidepool.engine.source import NoEngine
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import SCRATCH_FOLDERS
from tidepool.model.platforms import Platform
from tidepool.model.process_limits import ProcessLimits

ANSWER_SECONDS = 300.0  # part of a dump runs in the job, at its idle priority
HUNG_SECONDS = 270.0  # see engine/edits/hooks.h
UNWATCHED_SECONDS = 5.0  # of a pause, in which a job cannot grow, and to measure it would take the cores
_WAS_ENDING = "Zombies with threads"  # process 1 declines those itself, unless they have since ended
_AT_A_FIFO = "A process is waiting to open a FIFO, and %s. That passes once the other end is opened."
_HUNG = Outcome(Cause.LOST, detail="a snapshot hung, and was given up")
_PAUSED = Outcome(Cause.LOST, detail="the host paused its restore")  # after which the engine may hang
_CUT = Outcome(Cause.LOST, detail="a snapshot cut short a system call that could not be finished")


class SnapshotSandbox(Life[SnapshotRun]):
    """Implements `Sandbox`."""

    def __init__(self, bwrap: str, launch: Launch, platform: Platform) -> None:
        super().__init__(bwrap, launch, launch.directory / "work")
        self._platform = launch.spec.platform_on(platform)
        self._host_name = ""
        self._due = False
        self._frozen: Frozen | None = None
        self._is_held, self._pause_began = False, -inf
        self._calls: Calls | None = None
        self._host_files = HostFiles(
            launch.scratch / "control" / "host", launch.spec.env, bool(launch.container)
        )
        self._memory = JobMemory(self._image)
        self._essentials: dict[str, Pieces] = {}
        self._restores = False
        self._rehearses = bool(launch.virtual_files and launch.virtual_files.is_hollow)
        self._progress: Progress | None = None
        self._started = asyncio.Event()
        self._waiting: asyncio.Task[None] | None = None  # for the right to run
        self._life.add_done_callback(lambda _: self._started.set())

    async def started(self) -> None:
        """Returns once the job runs, or never will."""
        await self._started.wait()
        if self._restores:
            self._restores = False
            await self._with_calls(Calls.unpark, Cause.CANNOT_RESTORE)
            if self._run:
                self._run.tell_of_unparking()
            await asyncio.to_thread(self._memory.release)
            self._host_files.forget_places()
            if self._cgroup:
                await asyncio.to_thread(self._cgroup.allow_more, 0)

    def set_due(self, due: bool) -> None:
        self._due = due
        if due and not self._safe_point:
            self._announce(SafePoint())
        elif not due and self._safe_point is not self._given:
            self._safe_point = None

    async def freeze(self) -> Frozen | None:
        await self._started.wait()
        self._given = self._safe_point
        if self._safe_point and not self._is_held:
            self._frozen = await self._dump()
        return None if self._verdict else self._frozen

    async def stayed_frozen(self) -> bool:
        is_still = self._is_held and (await self._ask("still"))[0] == "still"
        self._check_host()
        return is_still and self._host_files.unchanged() and not self._verdict

    async def resume(self) -> None:
        self._frozen = None
        await self._let_go()
        await asyncio.to_thread(self._memory.release)
        self._safe_point, self._pause_began = None, -inf
        self.set_due(self._due)

    @property
    def _image(self) -> Path:
        return self._launch.directory / layout.IMAGE

    async def _let_go(self) -> None:
        if self._is_held:
            self._is_held = False
            await self._ask("resume")
            await self._with_calls(Calls.unpark)

    async def _dump(self) -> Frozen | None:
        if not (self._init() and (channels := self._channels)):
            return None
        kind, text = await self._hold()
        if kind == "failed" and text.startswith(_WAS_ENDING):
            kind, text = await self._hold()
        output = await asyncio.to_thread(channels.drain)
        self._check_host()
        if self._verdict or not (kind and output):
            return None
        if kind == "declined":
            raise Declined(text, output)
        if kind == "failed":
            raise Declined(
                f'The engine could not save it: {text}. If that lasts, try checkpoint = "exit".', output
            )
        virtual_files = self._host_files.extracts | self._memory.extracts
        open_files, stack, text = f"{text} ".split(" ", 2)
        limits, text = ProcessLimits(int(open_files), int(stack)), text.strip()
        reads, essentials, self._essentials = text and f"{text} {machine.pid_era()}", self._essentials, {}
        return Frozen(output.stdout, output.stderr, self._platform, virtual_files, reads, essentials, limits)

    async def _hold(self) -> tuple[str, str]:
        try:
            await asyncio.to_thread(self._begin_image)
        except OSError as error:
            return "failed", str(error)
        await self._with_calls(Calls.before_dump)
        self._pause_began = time.monotonic()
        kind, text = await self._ask("dump")
        if kind == "waiters":
            reason = await self._with_calls(Calls.find_fifos)
            kind, text = await self._ask("go" if reason == "" else "stop")
            text = _AT_A_FIFO % reason if reason else text
        self._is_held = kind == "held"
        if not self._is_held:
            self._pause_began = -inf
            await self._with_calls(Calls.unpark)
        elif (calls := self._calls) and (init := self._init()):
            try:
                await asyncio.to_thread(calls.complete_image)
                if path := await asyncio.to_thread(orphaned_locks.doubtful_file, self._image):
                    return "declined", f"The job's mapping of {path} may hold a lock whose taker has ended."
                await asyncio.to_thread(self._host_files.gather, self._image, init)
                await asyncio.to_thread(self._memory.gather, init)
                self._essentials = await asyncio.to_thread(self._copy_essentials)
            except (OSError, ValueError) as error:
                return "failed", str(error)
        return kind, text

    def _copy_essentials(self) -> dict[str, Pieces]:
        return plan.copy_image(self._launch.directory) | self._memory.essentials()

    async def _with_calls(self, step: Callable[[Calls], str | None], cause: Cause = Cause.LOST) -> str | None:
        if init := self._init():
            on_cut = partial(asyncio.get_running_loop().call_soon_threadsafe, self._end, _CUT)
            self._calls = self._calls or Calls(init, self._image, on_cut)
            try:
                async with asyncio.timeout(ANSWER_SECONDS):
                    return await asyncio.shield(asyncio.to_thread(step, self._calls))
            except (OSError, ValueError) as error:
                self._end(Outcome(cause, detail=f"its threads could not be let go: {error}"))
        return None

    def _has_no_alarm(self, traced_thread: int) -> bool:
        return bool((calls := self._calls) and calls.has_no_alarm(traced_thread))

    def _thaw(self) -> None:
        if self._calls:
            self._calls.close()
            self._calls = None

    def _clear_away(self) -> None:
        self._memory.close()
        self._host_files.close()
        super()._clear_away()

    def _begin_image(self) -> None:
        plan.clear_image(self._launch.directory, keeping=layout.IDENTITIES)
        self._memory.before_dump()

    async def _ask(self, request: str) -> tuple[str, str]:
        """A job that CRIU has been killed in may have its code or registers, so that is the job's end."""
        urging = asyncio.create_task(self._urge_engine_to_back_out())
        try:
            async with asyncio.timeout(ANSWER_SECONDS):
                return await self._run.ask(request) if self._run else ("", "")
        except TimeoutError:
            self._end(_HUNG)
            return "", ""
        except asyncio.CancelledError:
            self._end(Outcome(Cause.LOST, detail="stopped by the host"))
            raise
        finally:
            urging.cancel()

    async def _urge_engine_to_back_out(self) -> None:
        await asyncio.sleep(HUNG_SECONDS)
        while init := self._init():
            with suppress(OSError):
                process_tree.send_signal(criu_under(init), signal.SIGURG)
            await asyncio.sleep(1)

    def _check_host(self) -> None:
        """Or we might save half-done work."""
        self._end(self._limits.check_host() if self._limits else None)
        self._end(self._run.disturbance() if self._run else None)

    def _set_up(self) -> None:
        launch = self._launch
        if (launch.checkpoint or launch.spec.resume) and not os.path.lexists(self._image):
            self._logs.adopt()
        try:
            made = plan.make_folders(self._launch.directory)
            self._host_name = plan.saved_host_name(self._launch.directory)
        except plan.BadState as error:
            self._verdict = self._verdict or Outcome(Cause.CANNOT_RESTORE, detail=str(error))
            return
        for name, at in SCRATCH_FOLDERS.items():
            if name in made:
                lay_links(self._launch.spec.software_links, self._launch.directory / name, at)
        super()._set_up()
        self._restores = bool(self._host_name)
        if self._rehearses and not self._restores:
            self._verdict = self._verdict or Outcome(Cause.CANNOT_RESTORE, detail="its image is empty")
        if self._restores and self._launch.virtual_files:
            size = sum(each.stat().st_size for each in self._image.iterdir())
            self._progress = Progress(size, self._rehearses)
            if self._cgroup:
                self._cgroup.allow_more(plan.engines_memory(self._image))
            try:
                self._host_files.lay_out(self._image, self._launch.virtual_files)
                self._memory.before_restore(self._launch.virtual_files)
            except (BadCopy, OSError, ValueError) as error:
                self._verdict = self._verdict or Outcome(Cause.CANNOT_RESTORE, detail=str(error))

    async def _live(self) -> Outcome:
        outcome = await super()._live()
        if outcome.cause is not Cause.EXITED:
            return outcome
        try:
            old_logs = OldLogs(self._launch.directory)
            return await asyncio.to_thread(old_logs.judge, outcome, self._launch.spec.success_codes)
        except OSError as error:
            return Outcome(Cause.LOST, detail=f"the host could not keep its logs' earlier lines: {error}")

    async def _run_once(self) -> Outcome:
        if not (self._restores or self._started.is_set()):
            await self._await_epoch()
        channels = self._open_channels()
        try:
            with await asyncio.to_thread(self._command, self._host_name, channels.job_ends) as command:
                if self._verdict:
                    return self._verdict
                self._run = SnapshotRun(
                    command,
                    self._launch,
                    self._cgroup,
                    self._started,
                    self._logs,
                    self._before_start,
                    self._when_whole,
                    self._has_no_alarm,
                )
                outcome = self._memory.explained(await self._watch(self._run))
        except NoEngine as error:
            return Outcome(Cause.HOST_FAULT, detail=str(error))
        finally:
            self._run = self._channels = None
            if self._waiting:
                self._waiting.cancel()
            await asyncio.to_thread(channels.close)
        if outcome.cause is Cause.EXITED:
            await asyncio.to_thread(plan.clear_image, self._launch.directory)
        if not self._rehearses:
            await self._check_after_run(channels)
        elif outcome != REHEARSED:
            self._check_host()
        return outcome

    def _when_whole(self) -> None:
        async def let_run() -> None:
            if files := self._launch.virtual_files:
                files.places = self._host_files.places | self._memory.places()
            await self._await_epoch()
            if self._run and not self._verdict:
                self._run.let_run()

        self._waiting = asyncio.create_task(let_run())

    async def _await_epoch(self) -> None:
        """Or the sandbox's end."""
        if self._launch.await_epoch:
            waits = asyncio.ensure_future(self._launch.await_epoch()), asyncio.create_task(self._go_on.wait())
            try:
                await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for each in waits:
                    each.cancel()

    def _command(self, saved_name: str, output: list[int]) -> bubblewrap.Command:
        return bubblewrap.Command(self._bwrap, self._launch, output, self._plan(saved_name))

    def _plan(self, saved_name: str) -> bubblewrap.Plan:
        layout = plan.plan(self._launch, saved_name or machine.new_name(), restores=bool(saved_name))
        if locales := self._host_files.locales():
            layout.read_only[LOCALES] = locales
        return layout

    async def _before_start(self, init: int) -> None:
        """While process 1 waits."""

    def _look_over(self, run: SnapshotRun, limits: Watch) -> Outcome | None:
        """In mid-restore, pages may be in two places."""
        if self._started.is_set():
            is_pausing = time.monotonic() - self._pause_began < UNWATCHED_SECONDS
            return limits.check_host() if is_pausing else limits.check(run.pids())
        pending = process_tree.read_fields(f"/proc/{run.init}/status").get("ShdPnd", "0")
        was_paused = self._restores and process_tree.has_signal(pending, signal.SIGCONT)
        return _PAUSED if was_paused else limits.check_host() or self._check_progress(run)

    def _check_progress(self, run: SnapshotRun) -> Outcome | None:
        if not (self._restores and self._progress and (virtual_files := self._launch.virtual_files)):
            return None
        if self._waiting and not self._waiting.done():
            return None
        return self._progress.check(run.pids(), virtual_files.bytes_read, self._memory.is_filling)
