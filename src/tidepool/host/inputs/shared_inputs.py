"""Inputs on their way between two hosts. The guest asks for a blob at the rate that it was granted.

The answer is the blob in pieces, if the host has it, and then an empty message.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import msgspec

from tidepool.checkpoint.transfer import MIN_PIECE_BYTES, PIECE_SECONDS
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.host.lending.throttle import Throttle
from tidepool.host.mishaps import Mishaps
from tidepool.host.peers.meetings import Meetings, Unreachable
from tidepool.host.peers.stream import Stream, open_stream
from tidepool.host.tasks import Spawn
from tidepool.model.fleet import Peer
from tidepool.model.host_messages import (
    ANY_RATE,
    CRAWL_FACTOR,
    Prepare,
    Rendezvous,
    ShareInputs,
    TransferFailed,
    TransferFault,
)
from tidepool.model.ids import Digest, JobId
from tidepool.net.pacer import Pacer

IDLE_SECONDS = 600.0  # a guest may unpack one bundle for long before it asks for the next
SILENCE_SECONDS = 120.0
MEASURED_SECONDS = 3.0  # of waiting for the other host, over which its speed is judged
_MAX_QUESTION_BYTES = 256
_MAX_PIECE_BYTES = 1 << 18  # so that a crawl shows soon

log = logging.getLogger(__name__)


class _Question(NamedTuple):
    bundle: Digest
    blob: Digest
    rate: int


@dataclass
class _Visit:
    wanted: set[Digest]  # the bundles that may yet be asked for
    stream: asyncio.Future[Stream | None] = field(default_factory=asyncio.Future)
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)
    used: asyncio.Event = field(default_factory=asyncio.Event)
    received: int = 0  # since its speed was last judged
    waited: float = 0.0


class SharedInputs:
    def __init__(
        self,
        meetings: Meetings,
        spawn: Spawn,
        throttle: Throttle,
        report: Callable[[TransferFailed], None],
        mishaps: Mishaps,
    ) -> None:
        self._mishaps = mishaps
        self._meetings, self._spawn, self._throttle, self._report = meetings, spawn, throttle, report
        self._shared: dict[Rendezvous, set[Digest]] = {}
        self._visits: dict[Rendezvous | None, _Visit] = {}

    def share(self, order: ShareInputs, read: Callable[[Digest, Digest], Awaitable[bytes]]) -> None:
        """`read` is given a bundle and one of its blobs."""
        assert order.rendezvous and order.guest
        if order.rendezvous not in self._shared:
            self._spawn(self._serve(order.job, order.guest, order.rendezvous, read))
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
                    question = _Question(bundle, blob, order.input_rate or ANY_RATE)
                    answer = await _ask(stream, question, partial(self._measure, order, visit))
            finally:
                if answer is None:  # it would be taken for the next question's
                    stream.abort()
        return answer

    def has_arrived(self, order: Prepare, bundle: Digest) -> None:
        if visit := self._visits.get(order.rendezvous):
            visit.wanted.discard(bundle)
            visit.used.set()

    def _measure(self, order: Prepare, visit: _Visit, size: int, seconds: float) -> None:
        """The controller may know of a quicker source."""
        visit.received, visit.waited = visit.received + size, visit.waited + seconds
        if visit.waited >= MEASURED_SECONDS and order.rendezvous:
            rate, visit.received, visit.waited = max(1, int(visit.received / visit.waited)), 0, 0.0
            if CRAWL_FACTOR * rate < (order.input_rate or 0):
                token = order.rendezvous.token
                self._report(
                    TransferFailed(order.job, token, TransferFault.BUSY, allowed=rate, is_measured=True)
                )

    async def _serve(
        self,
        job: JobId,
        guest: Peer,
        rendezvous: Rendezvous,
        read: Callable[[Digest, Digest], Awaitable[bytes]],
    ) -> None:
        try:
            # An OSError is also how a guest says that it is done.
            with self._mishaps.containing(job, "sharing its inputs"), suppress(OSError, msgspec.DecodeError):
                line = await self._meetings.meet(guest, rendezvous, leads=False)
                pacer = Pacer(ANY_RATE)
                async with open_stream(line, pacer, self._throttle, _MAX_QUESTION_BYTES) as stream:
                    while True:
                        async with asyncio.timeout(IDLE_SECONDS):
                            bundle, digest, pacer.rate = msgspec.msgpack.decode(
                                await stream.receive(), type=_Question
                            )
                        blob = await read(bundle, digest) if bundle in self._shared[rendezvous] else b""
                        step = min(max(int(pacer.rate * PIECE_SECONDS), MIN_PIECE_BYTES), _MAX_PIECE_BYTES)
                        for start in range(0, len(blob), step):
                            await stream.send(blob[start : start + step])
                        await stream.send(b"")  # once the last piece has had its time
        finally:
            del self._shared[rendezvous]

    async def _stay(self, order: Prepare, rendezvous: Rendezvous, visit: _Visit) -> None:
        with self._mishaps.containing(order.job, "fetching its inputs from a host"):
            await self._keep_open(order, rendezvous, visit)

    async def _keep_open(self, order: Prepare, rendezvous: Rendezvous, visit: _Visit) -> None:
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


async def _ask(stream: Stream, question: _Question, measure: Callable[[int, float], None]) -> bytes:
    blob, since = bytearray(), time.monotonic()
    async with asyncio.timeout(SILENCE_SECONDS) as silence:
        await stream.send(msgspec.msgpack.encode(question))
        while piece := await stream.receive():
            silence.reschedule(asyncio.get_running_loop().time() + SILENCE_SECONDS)
            blob += piece
            measure(len(piece), time.monotonic() - since)
            since = time.monotonic()
            if len(blob) > MAX_BLOB_BYTES:
                raise ConnectionError("it sent more than a blob")
    return bytes(blob)
