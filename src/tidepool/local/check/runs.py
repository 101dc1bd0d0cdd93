"""Runs a job to its end or a deadline, left alone or killed and restored, with a host's sandbox and store."""

import asyncio
import os
import time
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import cycle
from pathlib import Path
from typing import NamedTuple

from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Sealed, Tracker
from tidepool.checkpoint.exchange import keep
from tidepool.checkpoint.restore.pinned import PinnedFiles
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.interface import (
    Awaited,
    CaptureOrder,
    Declined,
    Launch,
    OutputPositions,
    Runtime,
    SafePoint,
    Sandbox,
)
from tidepool.drivers.sandbox.guards.host_disk import HostDisk
from tidepool.drivers.sandbox.shown import is_given
from tidepool.drivers.sandbox.software_links import laid_entries, lay_links
from tidepool.drivers.snapshot.plan import make_state
from tidepool.files.bundle import Entry, Kind, read_index
from tidepool.files.pack import Packed
from tidepool.files.results import pack_results
from tidepool.files.unpack import unpack
from tidepool.host.core.residence import most_room
from tidepool.host.instance.cost import CostMeter
from tidepool.local.check import logs
from tidepool.model.growth import ceiling
from tidepool.model.job import Outcome, SaveCost
from tidepool.model.job_paths import WORK
from tidepool.model.spec import VM, JobSpec
from tidepool.tasks import in_thread

JOB = "1"
RETRY_SECONDS = 0.1  # after a declined snapshot
MOST_RESTORES = 30
HELD_BYTES = 2**30  # of a capture, in memory; the rest waits on the disk


class Subject(NamedTuple):
    spec: JobSpec
    task: int
    inputs: Packed
    software: Path | None
    data: dict[str, Path]
    runtime: Runtime
    container: Path | None


class Saved(NamedTuple):
    sealed: Sealed
    positions: OutputPositions
    cost: SaveCost
    exits: int  # with 85, up to this one
    heads: logs.Heads
    seconds: float  # of running, up to this one
    declined: str  # why the attempt before it was, if it was


class Restored(NamedTuple):
    saved: Saved
    seconds: float
    state: tuple[bytes, ...]  # the files that the job had made or changed


class End(NamedTuple):
    printed: int
    results: dict[bytes, object]


@dataclass
class Run:
    """One history of the job, as a pool would keep it."""

    folder: Path
    outcome: Outcome | None = None  # None if it was still running when its time was up
    seconds: float = 0.0  # of its last instance
    all_seconds: float = 0.0  # without those of work that was lost
    exits: int = 0  # with 85, without those of work that was lost
    saves: list[Saved] = field(default_factory=list)
    restores: list[Restored] = field(default_factory=list)
    results: dict[bytes, object] = field(default_factory=dict)  # by path, what a file holds
    missing: tuple[str, ...] = ()
    begun_again: tuple[bytes, ...] = ()  # files that lost what was added to them before a restore
    may_be_logs: tuple[bytes, ...] = ()  # of an undisturbed run
    continued: tuple[bytes, ...] = ()  # files that were added to after the last restore
    has_tried_logs: bool = False  # it got far enough for `begun_again` to be whole
    lost_ends: list[End] = field(default_factory=list)  # successes after a save, which a pool would keep
    declined: str = ""  # why its latest safe point was, if it was
    awaited: Awaited = field(default_factory=Awaited)  # the latest that had outlived its command

    @property
    def stdout(self) -> Path:
        return self.folder / "stdout"

    @property
    def stderr(self) -> Path:
        return self.folder / "stderr"


class Runner:
    """Makes one `Run`. Deadlines are on the monotonic clock."""

    def __init__(self, subject: Subject, folder: Path) -> None:
        self._subject = subject
        self._run = Run(folder)
        self._is_killed = False
        self._directory = folder / "state"
        self._given: list[Entry] = []
        self._point = SafePoint()
        self._began = 0.0  # the present instance
        self._pinned: PinnedFiles | None = None
        self._pin = ExitStack()

    async def undisturbed(self, seconds: float, directory: Path | None = None) -> Run:
        self._directory = directory or self._directory
        await self._lay_inputs()
        before = await self._heads()
        async with self._instance() as sandbox:
            await self._let_run(sandbox, time.monotonic() + seconds)
        self._run.may_be_logs = logs.lines_written(before, await self._heads())
        return await self._finish()

    async def disturbed(self, store: CopyStore, gap: float, longest: float, deadline: float) -> Run:
        """Saves it at once and then `gap` apart. It is lost after its first save, and after its third."""
        run = self._run
        await self._lay_inputs()
        first = gap if self._subject.spec.snapshots else 0.0  # or it would be saved before it had begun
        rounds: list[tuple[float, ...]] = [(first,), (gap, gap)]
        for waits in rounds:
            saves, halfway = len(run.saves), (time.monotonic() + deadline) / 2
            async with self._tracking(store) as tracker, self._instance() as sandbox:
                for wait in waits:
                    await self._let_run(sandbox, min(time.monotonic() + wait / 2, halfway))
                    midway = await self._heads()
                    await self._let_run(sandbox, min(time.monotonic() + wait / 2, halfway))
                    await self._save(sandbox, tracker, store, min(time.monotonic() + longest, halfway))
                await self._let_run(sandbox, min(time.monotonic() + gap / 4, halfway))  # work to be lost
            is_over = run.outcome and (not run.outcome.is_success or len(run.saves) == saves)
            if is_over and run.outcome and run.outcome.is_success and run.saves and not first and any(waits):
                rounds.append((0.0, 0.0))  # it outran `gap`, as when the plain run was kept from the CPU
            elif not run.saves or is_over:
                return await self._finish()
            await self._note_lost_end()
            await in_thread(self._restore, store, self._directory)
        async with self._instance() as sandbox:
            await self._let_run(sandbox, min(time.monotonic() + longest, deadline))
        restored = await self._heads()
        run.continued = logs.continued(run.saves[-1].heads, restored)
        if len(run.saves) == 3:
            run.begun_again = logs.begun_again(midway, run.saves[2].heads, restored)
            run.has_tried_logs = run.exits > run.saves[2].exits
        return await self._finish()

    async def disturbed_throughout(
        self, store: CopyStore, gap: float, longest: float, deadline: float, elsewhere: Path | None, most: int
    ) -> Run:
        """Loses it after each `gap` of work, up to its end, so that a later stage is restored too.

        Every other restore is made `elsewhere`.
        """
        run, places = self._run, cycle((elsewhere or self._directory, self._directory))
        await self._lay_inputs()
        while len(run.restores) < most and time.monotonic() < deadline:
            saves = len(run.saves)
            async with self._tracking(store) as tracker, self._instance() as sandbox:
                await self._save_progress(
                    sandbox, tracker, store, gap, min(time.monotonic() + longest, deadline)
                )
                await self._let_run(sandbox, min(time.monotonic() + gap / 4, deadline))  # work to be lost
            is_new = len(run.saves) > saves
            if not run.saves or (run.outcome and (not run.outcome.is_success or not is_new)):
                return await self._finish()
            for saved in run.saves[max(saves - 1, 0) : -1]:
                await in_thread(store.drop, JOB, saved.sealed.checkpoint)
            await self._note_lost_end()
            await in_thread(self._restore, store, next(places))
            if run.outcome or not is_new:
                break
        async with self._instance() as sandbox:
            await self._let_run(sandbox, min(time.monotonic() + longest, deadline))
        return await self._finish()

    async def _save_progress(
        self, sandbox: Sandbox, tracker: Tracker, store: CopyStore, gap: float, deadline: float
    ) -> None:
        """Starting may take all of `gap`, and a first safe point may come before any work."""
        saves, began = self._run.saves, time.monotonic()
        printed = saves[-1].positions.stdout if saves else 0
        await self._save(sandbox, tracker, store, deadline)
        has_worked = saves and saves[-1].positions.stdout > printed and time.monotonic() > began + gap
        has_worked = has_worked or bool(not gap and saves and saves[-1].sealed.changed)
        saves_took_the_time = gap and len(self._run.restores) >= MOST_RESTORES // 3
        if not has_worked or saves_took_the_time:
            await self._let_run(sandbox, min(time.monotonic() + gap, deadline))
            await self._save(sandbox, tracker, store, deadline)

    async def _lay_inputs(self) -> None:
        inputs, links = self._subject.inputs, self._subject.spec.software_links

        async def unpack_into(folder: Path) -> None:
            unpacked = await in_thread(unpack, inputs.bundle, inputs.blob, folder)
            await in_thread(lay_links, links, folder, WORK)
            self._given = [*laid_entries(links, WORK), *unpacked]

        self._run.folder.mkdir(parents=True)
        self._directory.mkdir()
        await self._subject.runtime.lay_inputs(self._subject.spec, self._directory, unpack_into)

    async def _heads(self) -> logs.Heads:
        """A snapshot starts nothing again, so its logs need no watching."""
        return {} if self._subject.spec.snapshots else await in_thread(logs.heads_in, self._directory)

    def _launch(self) -> Launch:
        run, subject = self._run, self._subject
        return Launch(
            job=JOB,
            task=subject.task,
            epoch=len(run.restores) + 1,
            checkpoint=len(run.saves),
            spec=subject.spec,
            limits=ceiling(subject.spec.needs, subject.spec),
            directory=self._directory,
            scratch=run.folder / "scratch",
            stdout=run.stdout,
            stderr=run.stderr,
            software=subject.software,
            data=subject.data,
            container=subject.container,
            memory_room=0
            if self._directory.parent == run.folder
            else most_room(ceiling(subject.spec.needs, subject.spec), subject.spec),
            gives_way=False,  # its time is short, and whoever asked for it is waiting
            virtual_files=self._pinned,
            on_waiting=self._note_awaited,
        )

    def _note_awaited(self, awaited: Awaited) -> None:
        if not self._is_killed:
            self._run.awaited = awaited

    @asynccontextmanager
    async def _tracking(self, store: CopyStore) -> AsyncIterator[Tracker]:
        with closing(await in_thread(Tracker, JOB, self._directory, self._run.folder)) as tracker:
            for saved in self._run.saves[-1:]:
                manifest = store.manifest(JOB, saved.sealed.checkpoint)
                await in_thread(tracker.adopt, manifest, saved.sealed.size, self._pinned)
            yield tracker

    @asynccontextmanager
    async def _instance(self) -> AsyncIterator[Sandbox]:
        run, self._began = self._run, time.monotonic()
        run.outcome, self._is_killed = None, False
        for output in (run.stdout, run.stderr):
            output.touch()
        launch = self._launch()
        sandbox = HostDisk(run.folder, promises=False).guard(
            await self._subject.runtime.start(launch), launch
        )
        self._meter = CostMeter(launch.looks, launch.spec)
        timing = asyncio.create_task(self._meter.time_start())
        try:
            yield sandbox
        finally:
            self._is_killed = True
            timing.cancel()
            run.seconds = time.monotonic() - self._began
            run.all_seconds += run.seconds
            await sandbox.kill()

    async def _reaches_safe_point(self, sandbox: Sandbox, deadline: float) -> bool:
        if self._run.outcome is None and (left := deadline - time.monotonic()) > 0:
            with suppress(TimeoutError):
                event = await asyncio.wait_for(sandbox.next_event(), left)
                if isinstance(event, SafePoint):
                    self._run.exits += event.exited and event is not self._point
                    self._point = event
                    self._meter.safe_point(event.exited)
                    return True
                self._run.outcome = event.judged_by(self._subject.spec.success_codes)
        return False

    async def _let_run(self, sandbox: Sandbox, deadline: float) -> None:
        while await self._reaches_safe_point(sandbox, deadline):
            await sandbox.resume()

    async def _save(self, sandbox: Sandbox, tracker: Tracker, store: CopyStore, deadline: float) -> None:
        saves = self._run.saves
        count = len(saves)
        while len(saves) == count:
            self._meter.falls_due()
            sandbox.set_due(True)
            if not await self._reaches_safe_point(sandbox, deadline):
                break
            try:
                await self._capture(sandbox, tracker, store, deadline)
            except Declined as refusal:
                self._run.declined = str(refusal) or self._run.declined
                if self._subject.spec.snapshots:
                    await self._let_run(sandbox, min(time.monotonic() + RETRY_SECONDS, deadline))
        sandbox.set_due(False)

    async def _capture(self, sandbox: Sandbox, tracker: Tracker, store: CopyStore, deadline: float) -> None:
        run, paused_at = self._run, time.monotonic()
        base = run.saves[-1].sealed.checkpoint if run.saves else None
        with ExitStack() as stack:
            try:
                if self._subject.spec.snapshots:
                    sandbox.set_due(False)
                if not (positions := await sandbox.freeze()):
                    return
                order = CaptureOrder(tracker, base, Limits(HELD_BYTES))
                capture, _ = await in_thread(self._subject.runtime.capture, self._launch(), positions, order)
                stack.callback(capture.close)
                pause, exits = time.monotonic() - paused_at, run.exits
                heads = await self._heads()
                if not await sandbox.stayed_frozen():
                    return
                sandbox.set_due(False)
            finally:
                await sandbox.resume()
            snapshot, sealed = await in_thread(capture.seal, len(run.restores) + 1, len(run.saves) + 1)
            await in_thread(keep, store, JOB, snapshot)
            ran = run.all_seconds + paused_at - self._began
            cost = self._meter.taken(pause)
            run.saves.append(Saved(sealed, positions, cost, exits, heads, ran, run.declined))
            run.declined = ""

    def _restore(self, store: CopyStore, directory: Path) -> None:
        run, saved = self._run, self._run.saves[-1]
        run.exits, run.all_seconds = saved.exits, saved.seconds
        remove_tree(self._directory)
        self._directory = directory
        os.truncate(run.stdout, saved.positions.stdout)
        os.truncate(run.stderr, saved.positions.stderr)
        began = time.monotonic()
        if self._subject.spec.snapshots:
            self._pin.close()
            self._pinned = PinnedFiles(self._pin.enter_context(store.pages(JOB, saved.sealed.checkpoint)))
            self._pinned.lay_out(directory)
            make_state(directory, self._pinned)
            run.restores.append(Restored(saved, time.monotonic() - began, ()))
            return
        store.materialise(JOB, saved.sealed.checkpoint, self._directory)
        seconds = time.monotonic() - began
        changed = pack_results(self._directory, (), self._given).packed
        state = tuple(entry.path for entry in read_index(changed.bundle, changed.blob))
        run.restores.append(Restored(saved, seconds, state))

    async def _note_lost_end(self) -> None:
        if self._run.outcome and not self._subject.spec.snapshots and self._subject.spec.runtime != VM:
            self._run.lost_ends.append(End(self._run.stdout.stat().st_size, (await self._results())[0]))

    async def _results(self) -> tuple[dict[bytes, object], tuple[str, ...]]:
        async with self._subject.runtime.job_files(launch := self._launch()) as files:
            packed, missing = await in_thread(
                pack_results, files, launch.spec.results, self._given, partial(is_given, launch)
            )
            return _contents(read_index(packed.bundle, packed.blob)), missing

    async def _finish(self) -> Run:
        run = self._run
        if run.outcome and run.outcome.is_success:
            run.results, run.missing = await self._results()
        await in_thread(remove_tree, self._directory)
        self._pin.close()
        return run


def _contents(entries: list[Entry]) -> dict[bytes, object]:
    contents: dict[bytes, object] = {}
    for entry in entries:
        if entry.kind is Kind.HARD_LINK:
            contents[entry.path] = contents[entry.target]
        elif entry.kind is not Kind.DIRECTORY:
            contents[entry.path] = (entry.target, entry.size, entry.extents, entry.content_hash)
    return contents
