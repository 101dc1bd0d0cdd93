"""Keeps a submission's finished uploads and fetches in the pool while its others move."""

import time
from collections.abc import Mapping
from contextlib import suppress

from tidepool.client.progress import Progress
from tidepool.client.transport import Transport
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import Bundle

WAIT_SECONDS = 3.0  # a broker may have to sync a blob, or get it from another
RENEW_SECONDS = 600.0  # the pool keeps an upload for an hour after it was last offered or read


class Batch:
    """The progress of one submission."""

    def __init__(self, transport: Transport, progress: Progress) -> None:
        self._transport = transport
        self._progress = progress
        self._renewed_at = time.monotonic()
        self.done: dict[str, bytes] = {}  # their manifests, by path
        self.fetched: list[Mapping[str, Bundle]] = []  # which other threads add to

    def __call__(self, done: int, total: int) -> None:
        self._progress(done, total)
        if time.monotonic() - self._renewed_at > RENEW_SECONDS:
            self._renewed_at = time.monotonic()
            for path, manifest in self.done.items():
                self._transport.request("PUT", path, manifest, wait=WAIT_SECONDS)
            for digest in {each.digest for bundles in self.fetched for each in list(bundles.values())}:
                with suppress(TidepoolError):  # whatever still needs it will say so
                    self._transport.request("GET", f"/vault/fetched/{digest}/{digest}", wait=WAIT_SECONDS)
