"""Keeps snapshots in a host's offer for just as long as it can prove them."""

import asyncio
import logging
import os
import resource
import time
from collections.abc import Callable
from math import inf
from pathlib import Path

from msgspec.structs import replace

from tidepool.drivers.sandbox import bubblewrap
from tidepool.drivers.snapshot.platform import this_platform
from tidepool.drivers.snapshot.runtime import SnapshotRuntime
from tidepool.drivers.snapshot.unlisted import can_cover
from tidepool.engine import building
from tidepool.model.errors import TidepoolError
from tidepool.model.fleet import Offer
from tidepool.model.process_limits import ProcessLimits
from tidepool.model.spec import SNAPSHOTS, UNLISTED

log = logging.getLogger(__name__)

LOOK_SECONDS, LONGEST_RETRY_SECONDS = 30.0, 3600.0
# An update of the host's packages or of the engine changes one of these.
SIGNS_OF_UPDATES = (
    *("/var/lib/dpkg/status", "/etc/ld.so.cache", "/etc/os-release", "/usr/bin/bwrap"),
    *(bubblewrap.PYTHON, building.HERE / "built"),
)


class Offering:
    def __init__(self, offer: Offer, folder: Path) -> None:
        self._without, self._folder = offer, folder
        self._latest = offer
        self._signs: list[int] = []
        self._retry_at, self._retry_seconds = inf, LOOK_SECONDS

    async def prove(self) -> Offer:
        self._signs = _signs()
        this_platform.cache_clear()
        try:
            await self._probe()
        except TidepoolError as error:
            log.warning("This host takes no snapshots: %s", error.message)
            self._latest = self._without
            self._retry_at = time.monotonic() + self._retry_seconds
            self._retry_seconds = min(2 * self._retry_seconds, LONGEST_RETRY_SECONDS)
        else:
            features = (*self._without.features, SNAPSHOTS, *[UNLISTED] * can_cover())
            self._latest = replace(
                self._without, features=features, platform=this_platform(), limits=_hard_limits()
            )
            self._retry_at, self._retry_seconds = inf, LOOK_SECONDS
        return self._latest

    async def _probe(self) -> None:
        try:
            await SnapshotRuntime().probe(self._folder)
        except TidepoolError:  # a pause of the host fails it too
            await SnapshotRuntime().probe(self._folder)

    async def keep_proving(self, on_change: Callable[[Offer], object]) -> None:
        while True:
            await asyncio.sleep(LOOK_SECONDS)
            before = self._latest
            is_due = time.monotonic() >= self._retry_at or _signs() != self._signs
            if is_due and await self.prove() != before:
                on_change(self._latest)


def _hard_limits() -> ProcessLimits:
    kinds = resource.RLIMIT_NOFILE, resource.RLIMIT_STACK
    return ProcessLimits(*(resource.getrlimit(kind)[1] % 2**63 for kind in kinds))  # no limit is -1


def _signs() -> list[int]:
    signs = []
    for path in SIGNS_OF_UPDATES:
        try:
            signs.append(os.stat(path).st_ctime_ns)
        except OSError:
            signs.append(0)
    return signs
