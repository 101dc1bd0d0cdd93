"""Migrates a checkpoint of 0.4.0, whose command starts again and may then empty its logs.

That release listed the logs in the checkpoint, and its jobs may count on their being continued. Only the
files on such a list are looked after. See journal/deleting-the-guesses.md.
"""

import asyncio
import dataclasses
import os
import time

from msgspec.structs import replace

from tidepool.drivers.interface import Launch, OutputPositions, SafePoint, Sandbox
from tidepool.drivers.sandbox import bubblewrap, own_files
from tidepool.drivers.sandbox.software_links import lay_links
from tidepool.drivers.snapshot.old_logs.copies import EARLIER, Copies
from tidepool.model.job import Cause, Outcome
from tidepool.model.job_paths import TMP
from tidepool.tasks import in_thread

TEE_FOLDER = ".tidepool-logs"  # in /tmp, so that snapshots carry it
SHORTEST_GAP_SECONDS, GAP_OF_AGE, LONGEST_GAP_SECONDS = 0.02, 1 / 16, 5.0


def adopt(launch: Launch) -> tuple[Launch, Copies | None]:
    """Before each instance. It blocks."""
    copies = Copies(launch.directory)
    is_of_files = (launch.checkpoint or launch.spec.resume) and os.listdir(launch.directory) == ["work"]
    if is_of_files and copies.make(launch.limits.disk):
        _lay_tee(launch, copies)
    if not copies.exist():
        return launch, None
    path = f"{TMP}/{TEE_FOLDER}:{bubblewrap.environment(launch)['PATH']}"
    spec = replace(launch.spec, env={"PATH": path} | launch.spec.env)
    return dataclasses.replace(launch, spec=spec), copies


def _lay_tee(launch: Launch, copies: Copies) -> None:
    (folder := launch.directory / "tmp" / TEE_FOLDER).mkdir(parents=True)
    (folder / "tee").write_bytes(own_files.read(__name__, "tee.sh"))
    (folder / "tee").chmod(0o755)
    lines = (f"{log.kind} {log.path}\n" for log in copies.listed())
    (folder / ".list").write_bytes(os.fsencode("".join(lines)))
    lay_links(launch.spec.software_links, folder.parent, TMP)


class MigratedSandbox:
    """Implements `Sandbox`, around one whose state has such copies."""

    def __init__(self, sandbox: Sandbox, copies: Copies) -> None:
        self._sandbox, self._copies = sandbox, copies
        self._began = time.monotonic()  # the command's latest start
        self._is_captured = False  # so nothing may change
        self._looking = asyncio.Lock()
        self._watching = asyncio.create_task(self._watch())
        self._ending: asyncio.Task[Outcome] | None = None

    async def next_event(self) -> SafePoint | Outcome:
        event = await self._sandbox.next_event()
        if isinstance(event, SafePoint):
            self._began = time.monotonic() if event.exited else self._began
        elif event.cause is Cause.EXITED:
            self._ending = self._ending or asyncio.create_task(self._end(event))
            return await asyncio.shield(self._ending)
        return event

    def set_due(self, due: bool) -> None:
        self._sandbox.set_due(due)

    def set_wanted(self, wanted: bool) -> None:
        self._sandbox.set_wanted(wanted)

    async def freeze(self) -> OutputPositions | None:
        async with self._looking:
            self._is_captured = True
        return await self._sandbox.freeze()

    async def stayed_frozen(self) -> bool:
        return await self._sandbox.stayed_frozen()

    async def resume(self) -> None:
        await self._sandbox.resume()
        self._is_captured = False

    async def kill(self) -> None:
        self._watching.cancel()
        await self._sandbox.kill()
        await asyncio.wait([self._watching, *filter(None, [self._ending])])

    async def _watch(self) -> None:
        while True:
            gap = (time.monotonic() - self._began) * GAP_OF_AGE
            await asyncio.sleep(min(max(gap, SHORTEST_GAP_SECONDS), LONGEST_GAP_SECONDS))
            async with self._looking:
                if not (self._is_captured or self._ending):
                    await in_thread(self._copies.look)

    async def _end(self, outcome: Outcome) -> Outcome:
        try:
            async with self._looking:
                spoilt = await in_thread(self._copies.finish)
        except OSError as error:
            return Outcome(Cause.LOST, detail=f"the host could not keep its logs' earlier lines: {error}")
        if not (spoilt and outcome.is_success):
            return outcome
        detail = (
            f"starting again from a checkpoint of 0.4.0 emptied {spoilt[-60:]!r}, which it was writing. "
            f"See {EARLIER} among its results"
        )
        return Outcome(Cause.EXITED, 1, detail)
