"""Hosts that still run 0.5.1, as during an upgrade. Their core is that release's own, from git.

Whatever passes to or from it is encoded and decoded again. So fields that it lacks are lost, as on the wire.
"""

import importlib
import io
import re
import subprocess
import sys
import tarfile
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cache
from importlib.abc import SourceLoader
from importlib.machinery import ModuleSpec
from math import inf
from pathlib import Path
from random import Random
from types import ModuleType
from typing import Any

from msgspec import msgpack

from drills.chaos.layout import Layout
from drills.chaos.verdict import require
from tidepool.host.core import effects, events
from tidepool.model import host_messages
from tidepool.model.fleet import Offer
from tidepool.model.ids import JobId
from tidepool.model.job import Stamp

RELEASE = "7b7da0f584dfd3e42bbee929f4915e4bb31e8864"
LEAVING_SECONDS = 20.0
_PACKAGE = "old_tidepool"
_CHECKOUT = Path(__file__).parents[2]


class _Release(SourceLoader):
    """Imports it under another name."""

    def __init__(self) -> None:
        words = ["git", "archive", f"{RELEASE}:src/tidepool", "model", "policy", "host/core"]
        with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(words, cwd=_CHECKOUT))) as archive:
            files = {each.name: archive.extractfile(each) for each in archive}
            self._texts = {f"{_PACKAGE}/{name}": file.read() for name, file in files.items() if file}

    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        if name.partition(".")[0] != _PACKAGE:
            return None
        return ModuleSpec(name, self, is_package=self.get_filename(name).endswith("__init__.py"))

    def get_filename(self, fullname: str) -> str:
        path = fullname.replace(".", "/")
        return f"{path}.py" if f"{path}.py" in self._texts else f"{path}/__init__.py"

    def get_data(self, path: str) -> bytes:
        return re.sub(rb"(?m)^from tidepool\b", b"from " + _PACKAGE.encode(), self._texts.get(path, b""))


@cache
def _old(module: str) -> ModuleType:
    if _PACKAGE not in sys.modules:
        sys.meta_path.insert(0, _Release())
    return importlib.import_module(f"{_PACKAGE}.{module}")


@cache
def _decoder(kind: type) -> Callable[[bytes], Any]:
    return msgpack.Decoder(kind).decode


def _as(kind: type, value: object) -> Any:
    return _decoder(kind)(msgpack.encode(value))


class OldCore:
    """Stands in for `HostCore`."""

    def __init__(
        self, name: str, run: str, offer: Offer, now: float, copies: Iterable[tuple[JobId, events.Copy]]
    ) -> None:
        self.paused_seconds = 0.0
        self._left_at = inf
        kept = [(job, _as(_old("host.core.events").Copy, copy)) for job, copy in copies]
        self._core = _old("host.core.host").HostCore(name, run, _old_offer(offer), now, kept)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._core, name)

    @property
    def offer(self) -> Offer:
        offer: Offer = _as(Offer, self._core.offer)
        return offer

    @offer.setter
    def offer(self, offer: Offer) -> None:
        self._core.offer = _old_offer(offer)

    def epoch_of(self, job: JobId) -> int:
        """It hands in no output that a capture has carried."""
        return 0

    def may_leave(self, now: float, *, is_heard: bool) -> bool:
        return not (self._core.instances and is_heard and now < self._left_at + LEAVING_SECONDS)

    def hello(self, port: int, generation: int, stamp: Stamp | None, now: float) -> Any:
        self._core.paused_seconds = self.paused_seconds
        known = stamp and _as(_old("model.job").Stamp, stamp)
        return _as(host_messages.Hello, self._core.hello(port, generation, known, now))

    def handle(self, event: events.Event, now: float) -> list[effects.Effect]:
        name = type(event).__name__
        if not (kind := getattr(_old("host.core.events"), name, None)):
            require(not isinstance(event, host_messages.Message), "upgrade", f"an old host was sent {name}")
            return []
        if isinstance(event, events.Leaving):
            self._left_at = min(self._left_at, now)
        self._core.paused_seconds = self.paused_seconds
        return [
            _as(getattr(effects, type(each).__name__), each)
            for each in self._core.handle(_as(kind, event), now)
        ]


def _old_offer(offer: Offer) -> Any:
    assert set(offer.features) <= set(_old("model.spec").FEATURES), offer
    return _as(_old("model.fleet").Offer, offer)


def with_old_hosts(layout: Layout, random: Random) -> Layout:
    share = random.choice((0.2, 0.5, 0.8))
    desktops = (
        replace(each, is_old=True, jobs_a_core=0, sees_signals=False) if random.random() < share else each
        for each in layout.desktops
    )
    return replace(layout, desktops=tuple(desktops))
