"""Answers process 1, which holds a large `fallocate` until the agent allows it (init/allocations.py)."""

import asyncio
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from tidepool.drivers.interface import Launch
from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.sandbox.guards import usage
from tidepool.drivers.sandbox.guards.host_disk import NO_ROOM
from tidepool.drivers.sandbox.init.allocations import ALLOWED
from tidepool.model.growth import sized
from tidepool.model.job import Outcome


class Allowances:
    def __init__(self, launch: Launch) -> None:
        self._launch = launch
        self._used = 0  # with the calls since the last look, which the next sample may be far too late for
        self._answer: Path | None = None

    async def answer(self, question: str) -> Outcome | None:
        """Lets the call go on, or says how the job must end. It may need more than the job has been given."""
        launch, (number, inode, offset, length) = self._launch, map(int, question.split())
        used, more = max(self._used, launch.disk_used.bytes), length
        if used + more > launch.limits.disk:
            used, more = await asyncio.to_thread(self._measure, inode, range(offset, offset + length))
        self._used = max(used + more, length)
        if self._used > launch.limits.disk:
            excess = usage.over_disk_limit(self._used, launch.limits.disk)
            if launch.is_spared(excess):
                await asyncio.sleep(0)  # in which the host gives it more, if it can
            if self._used > launch.limits.disk and not self._may_pass_limit(used, length, more):
                return excess
        try:
            await asyncio.to_thread(self._allow, number)
        except OSError:
            return NO_ROOM
        return None

    def _measure(self, inode: int, part: range) -> tuple[int, int]:
        """What the job has, less all that XFS gave it unasked, and what the call would add."""
        launch, pids = self._launch, self._launch.use.pids()
        usage.check_disk(bubblewrap.program(), replace(launch, limits=sized(launch.limits, "disk", 0)), pids)
        return launch.disk_used.bytes, len(part) - usage.bytes_within(pids, inode, part)

    def _may_pass_limit(self, used: int, length: int, more: int) -> bool:
        """Once, as writes may, so that it can be saved first. It takes no room that another job was given."""
        launch = self._launch
        return max(used, length) <= launch.limits.disk and more <= launch.use.spare_disk()

    def _allow(self, number: int) -> None:
        with suppress(FileNotFoundError):
            if self._answer:
                self._answer.unlink()
        self._answer = bubblewrap.due_path(self._launch).with_name(f"{Path(ALLOWED).name}{number}")
        self._answer.touch()
