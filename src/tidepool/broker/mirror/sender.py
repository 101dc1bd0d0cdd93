"""Sends a lone leader's writes to the mirrors, and takes the ledger back from one that has more."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NoReturn

import aiohttp
import msgspec

from tidepool.broker.core.schema import ONLY, Floors, Table
from tidepool.broker.ledger import checksum, spare
from tidepool.broker.ledger.interface import WRITE_BYTES, Ledger, Record, Term, Writes
from tidepool.broker.mirror.holder import PATH, Step, Tip
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.tasks import POLL_SECONDS, cancel_all, first_of, until
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.brokers import exchange
from tidepool.net.identity import Role, tls_name

BEAT_SECONDS = 0.5
REQUEST_SECONDS = 3600.0  # a whole ledger may cross a thin link. Silence ends a request long before.
MOST_GUESSES = 64  # at a mirror's checksum. If none is right, it is sent the whole ledger.
MOST_BYTES = 8 << 30
_FLOORS = Table.FLOORS.key(ONLY)

log = logging.getLogger(__name__)


class TermOver(Exception):
    """A write that failed may have been applied, so the next term needs new `Mirrors`."""


class Line:
    def __init__(self, session: aiohttp.ClientSession, peers: BrokerPeers) -> None:
        self._session = session
        self._peers = peers

    async def send(self, name: str, step: Step) -> Tip:
        return msgspec.msgpack.decode(await self._ask(name, "POST", msgspec.msgpack.encode(step)), type=Tip)

    async def fetch(self, name: str) -> list[Record]:
        return msgspec.msgpack.decode(await self._ask(name, "GET", None), type=list[Record])

    async def _ask(self, name: str, method: str, body: bytes | None) -> bytes:
        address, answers = self._peers.brokers().get(name, ""), list[bytes]()

        async def ask() -> None:
            server = tls_name(Role.BROKER, name)
            answer = exchange(self._session, address, server, method, PATH, body, REQUEST_SECONDS, MOST_BYTES)
            answers.append(await answer)

        await first_of(ask(), until(lambda: self._peers.is_out_of_touch(address)))
        if not answers:
            raise TidepoolError(Code.UNAVAILABLE, f"{name} does not answer.")
        return answers[0]


class History:
    """Which writes a ledger has."""

    def __init__(self, records: list[Record]) -> None:
        self.checksum: bytes | None = None
        self._terms: dict[str, int] = {}
        self._floor = 0
        self.follow(dict(records))

    def follow(self, writes: Writes) -> None:
        self.checksum = writes.get(checksum.KEY, self.checksum)
        self._terms |= checksum.terms((key, value) for key, value in writes.items() if value)
        if floors := writes.get(_FLOORS):
            self._floor = msgspec.msgpack.decode(floors, type=Floors).sequence

    @property
    def position(self) -> int:
        return max(self._terms.values(), default=0)

    def lacks(self, tip: Tip) -> bool:
        return tip.sequence > max(self._terms.get(tip.term, 0), self._floor)


@dataclass
class _Mirror:
    follows: tuple[bytes | None, ...]  # the checksums that it may have, and that `unsent` can follow
    is_awaited: bool
    unsent: dict[str, bytes | None] = field(default_factory=dict)
    stored: int = 0  # how many of this leader's writes it has
    missed: int = 0  # the last of them that did not wait for it
    wake: asyncio.Event = field(default_factory=asyncio.Event)


class Mirrors:
    def __init__(
        self,
        ledger: Ledger,
        path: Path,
        history: History,
        line: Line,
        peers: BrokerPeers,
        may_send: Callable[[], bool],
        on_ahead: Callable[[str, Tip], None],
    ) -> None:
        """`on_ahead` is told of a mirror that has a write which the ledger lacks. That one is left alone."""
        self.vacancy = ledger.vacancy
        self.heard: set[str] = set()  # those known to have no write that the ledger lacks
        self._ledger = ledger
        self._path = path
        self._history = history
        self._line = line
        self._peers = peers
        self._may_send = may_send
        self._on_ahead = on_ahead
        # A ledger of 0.3.0 has no checksum, and an empty mirror must not pass for a copy of it.
        follows = (history.checksum,) if history.checksum or not history.position else ()
        self._mirrors = {name: _Mirror(follows, True) for name in peers.keep_mirrors()}
        self._writing = asyncio.Lock()
        self._written = 0
        self._has_taken = False
        self._progress = asyncio.Event()

    def level(self) -> set[str]:
        """Those that have every acknowledged write, and for which the next will wait."""
        return {name for name in self._awaited() if self._mirrors[name].stored >= self._mirrors[name].missed}

    def _awaited(self) -> set[str]:
        return {name for name, each in self._mirrors.items() if each.is_awaited} & self._peers.keep_mirrors()

    async def take(self) -> Term:
        if self._has_taken:
            raise TermOver
        self._has_taken = True
        return _MirroredTerm(await self._ledger.take(), self)

    async def write(self, term: Term, writes: Writes) -> None:
        async with self._writing:
            await term.write(writes)
            self._written += 1
            self._history.follow(writes)
            for mirror in self._mirrors.values():
                mirror.unsent.update(writes)
                mirror.wake.set()
        while self._may_send() and any(
            self._mirrors[each].stored < self._written for each in self._awaited()
        ):
            await _wait(self._progress, POLL_SECONDS)
        for mirror in self._mirrors.values():
            if mirror.stored < self._written:
                mirror.missed = self._written

    async def run(self) -> NoReturn:
        tasks: dict[str, asyncio.Task[NoReturn]] = {}
        try:
            while True:
                for name in self._peers.keep_mirrors() - self._mirrors.keys():
                    self._mirrors[name] = _Mirror((), False)
                for name in self._mirrors.keys() - tasks.keys():
                    tasks[name] = asyncio.create_task(self._keep(name, self._mirrors[name]))
                for name in tasks.keys() - self._peers.brokers().keys():
                    del self._mirrors[name]
                    await cancel_all([tasks.pop(name)])
                for task in tasks.values():
                    if task.done():
                        task.result()
                await asyncio.sleep(POLL_SECONDS)
        finally:
            await cancel_all(tasks.values())

    async def _keep(self, name: str, mirror: _Mirror) -> NoReturn:
        while True:
            try:
                await self._step(name, mirror)
            except TidepoolError as error:
                if mirror.is_awaited:
                    log.warning("The mirror of the ledger on %s falls behind: %s", name, error)
                mirror.is_awaited, mirror.follows = False, mirror.follows[-MOST_GUESSES:]
                self._progress.set()
                await asyncio.sleep(BEAT_SECONDS)
            self._progress.set()
            await _wait(mirror.wake, BEAT_SECONDS)

    async def _step(self, name: str, mirror: _Mirror) -> None:
        if self._may_send() and mirror.follows and name in self._peers.keep_mirrors():
            async with self._writing:
                writes, written, goal = dict(mirror.unsent), self._written, self._history.checksum
            follows, mirror.follows = mirror.follows, (*mirror.follows, goal)  # as the answer may be lost
            tip = await self._line.send(name, Step(follows, writes, is_level=mirror.is_awaited))
            if tip.checksum == goal:
                self.heard.add(name)
                mirror.follows, mirror.stored = (goal,), written
                mirror.unsent = dict(mirror.unsent.items() - writes.items())
                mirror.is_awaited |= sum(len(value or b"") for value in mirror.unsent.values()) < WRITE_BYTES
                return
        else:
            tip = await self._line.send(name, Step())
            if tip.checksum in mirror.follows:
                self.heard.add(name)
                return
        if self._history.lacks(tip):
            self.heard.discard(name)
            self._on_ahead(name, tip)
            return
        self.heard.add(name)
        if self._may_send():
            await self._send_whole(name, mirror, tip)

    async def _send_whole(self, name: str, mirror: _Mirror, tip: Tip) -> None:
        """What is written while it is read is sent again afterwards, which does no harm."""
        mirror.follows, mirror.unsent = (), {}
        records = await asyncio.to_thread(spare.sound_records, self._path)
        if sum(len(value) for _, value in records) > WRITE_BYTES:
            mirror.is_awaited = False
        if not (sent := Tip().after(records)).checksum:  # this term's first write brings one
            return
        if await self._line.send(name, Step((tip.checksum,), whole=records)) == sent:
            mirror.follows = (sent.checksum,)
            mirror.wake.set()


class _MirroredTerm:
    def __init__(self, term: Term, mirrors: Mirrors) -> None:
        self.id, self.gather_seconds = term.id, term.gather_seconds
        self.settle, self.confirm, self.pages, self.hold = term.settle, term.confirm, term.pages, term.hold
        self._term = term
        self._mirrors = mirrors

    async def write(self, writes: Writes) -> None:
        await self._mirrors.write(self._term, writes)

    async def stage(self, writes: Writes) -> bool:
        await self.write(writes)
        return True


async def _wait(event: asyncio.Event, seconds: float) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
    event.clear()
