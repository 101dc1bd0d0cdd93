"""Inputs on their way between two hosts. The guest asks for a blob, and gets it or an empty message."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field

from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.host.lending.throttle import Throttle
from tidepool.host.meetings import Meetings, Unreachable
from tidepool.host.stream import Stream, open_stream
from tidepool.host.tasks import Spawn
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import (
    ANY_RATE,
    Prepare,
    Rendezvous,
    ShareInputs,
    TransferFailed,
    TransferFault,
)
from tidepool.model.ids import Digest
from tidepool.net.pacer import Pacer

IDLE_SECONDS = 600.0  # a guest may unpack one bundle for long before it asks for the next
BLOB_SECONDS = 120.0
_MAX_QUESTION_BYTES = 256

log = logging.getLogger(__name__)


@dataclass
class _Visit:
    wanted: set[Digest]  # the bundles that may yet be asked for
    stream: asyncio.Future[Stream | None] = field(default_factory=asyncio.Future)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    used: asyncio.Event = field(default_factory=asyncio.Event)


class SharedInputs:
    def __init__(
        self, meetings: Meetings, spawn: Spawn, throttle: Throttle, report: Callable[[TransferFailed], None]
    ) -> None:
        self._meetings, self._spawn, self._throttle, self._report = meetings, spawn, throttle, report
        self._shared: dict[Rendezvous, set[Digest]] = {}
        self._visits: dict[Rendezvous | None, _Visit] = {}

    def share(self, order: ShareInputs, read: Callable[[Digest, Digest], Awaitable[bytes]]) -> None:
        """`read` is given a bundle and one of its blobs."""
        assert order.rendezvous and order.guest
        if order.rendezvous not in self._shared:
            self._spawn(self._serve(order.guest, order.rendezvous, read))
        self._shared.setdefault(order.rendezvous, set()).add(order.bundle)

    def visit(self, order: Prepare) -> None:
        """As soon as the order comes, because the other host waits only a few seconds."""
        if order.rendezvous and order.nearby and order.rendezvous not in self._visits:
            bundles = order.spec.bundles(resuming=order.record.saved is not None)
            self._visits[order.rendezvous] = visit = _Visit({each.digest for each in bundles})
            self._spawn(self._stay(order, order.rendezvous, visit))

    async def fetch(self, order: Prepare, bundle: Digest, blob: Digest) -> bytes | None:
        visit = self._visits.get(order.rendezvous)
        if visit is None or (stream := await asyncio.shield(visit.stream)) is None:
            return None
        visit.used.set()
        answer = None
        async with visit.turn:
            try:
                with suppress(OSError):
                    async with asyncio.timeout(BLOB_SECONDS):
                        await stream.send(f"{bundle} {blob}".encode())
                        answer = await stream.receive()
            finally:
                if answer is None:  # it would be taken for the next question's
                    stream.abort()
        return answer

    def has_arrived(self, order: Prepare, bundle: Digest) -> None:
        if visit := self._visits.get(order.rendezvous):
            visit.wanted.discard(bundle)
            visit.used.set()

    async def _serve(
        self, guest: Peer, rendezvous: Rendezvous, read: Callable[[Digest, Digest], Awaitable[bytes]]
    ) -> None:
        try:
            with suppress(OSError):  # which is also how a guest says that it is done
                line = await self._meetings.meet(guest, rendezvous, leads=False)
                async with open_stream(line, Pacer(ANY_RATE), self._throttle, _MAX_QUESTION_BYTES) as stream:
                    while True:
                        async with asyncio.timeout(IDLE_SECONDS):
                            bundle, _, blob = (await stream.receive()).decode(errors="replace").partition(" ")
                        await stream.send(
                            await read(bundle, blob) if bundle in self._shared[rendezvous] else b""
                        )
        finally:
            del self._shared[rendezvous]

    async def _stay(self, order: Prepare, rendezvous: Rendezvous, visit: _Visit) -> None:
        try:
            line = await self._meetings.meet(order.nearby[0], rendezvous, leads=True)
            async with open_stream(line, Pacer(ANY_RATE), self._throttle, MAX_BLOB_BYTES) as stream:
                visit.stream.set_result(stream)
                with suppress(TimeoutError):
                    while visit.wanted:
                        async with asyncio.timeout(IDLE_SECONDS):
                            await visit.used.wait()
                        visit.used.clear()
        except OSError as error:
            log.info("Job %s: no connection with %s: %s", order.job, order.nearby[0].name, error)
            if isinstance(error, Unreachable):
                self._report(TransferFailed(order.job, rendezvous.token, TransferFault.UNREACHABLE))
        finally:
            del self._visits[rendezvous]
            if not visit.stream.done():
                visit.stream.set_result(None)
