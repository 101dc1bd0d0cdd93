"""Keeps a mirror, in the files from which a cold start would read this broker's own SQLite ledger."""

import asyncio
import sqlite3
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec
from aiohttp import web
from msgspec import Struct

from tidepool.broker.ledger import checksum, spare
from tidepool.broker.ledger.interface import LedgerDamaged, Record, TermLost
from tidepool.broker.ledger.sqlite import SqliteLedger, SqliteTerm, files_of, fill, renew_index
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.audit import until_damaged
from tidepool.model.errors import Code, TidepoolError
from tidepool.net.http import require_member
from tidepool.net.identity import Role

PATH = "/peers/mirror"


class Tip(Struct, frozen=True):
    """A ledger's last write."""

    checksum: bytes | None = None  # no two writes leave the same
    term: str = ""  # the key of its record
    sequence: int = 0

    def after(self, writes: Iterable[tuple[str, bytes | None]]) -> "Tip":
        put = {key: value for key, value in writes if value is not None}
        terms = {self.term: self.sequence} | checksum.terms(put.items())
        term = max(terms, key=terms.__getitem__)
        return Tip(put.get(checksum.KEY, self.checksum), term, terms[term])


class Step(Struct, frozen=True):
    follows: tuple[bytes | None, ...] = ()  # it is for a mirror with one of these checksums
    writes: dict[str, bytes | None] = {}
    whole: list[Record] | None = None
    is_level: bool = False  # every write waits for this mirror


class Holder:
    def __init__(self, path: Path, peers: BrokerPeers, *, is_wanted: bool) -> None:
        self.is_level = False
        self._path = path
        self._peers = peers
        self._is_wanted = is_wanted
        self._turn = asyncio.Lock()
        self._open: tuple[SqliteLedger, SqliteTerm] | None = None
        self._tip = Tip()

    async def take(self, request: web.Request) -> web.Response:
        self._admit(request)
        step = msgspec.msgpack.decode(await request.content.read(), type=Step)
        # Shielded, or a sender that gave up would leave the tip behind the files.
        return web.Response(body=msgspec.msgpack.encode(await asyncio.shield(self._take(step))))

    async def give(self, request: web.Request) -> web.Response:
        self._admit(request)
        async with self._turn:
            records = await asyncio.to_thread(spare.sound_records, self._path)
        return web.Response(body=await asyncio.to_thread(msgspec.msgpack.encode, records))

    async def keep_scrubbing(self) -> NoReturn:
        """Opening it again mends it. If nothing is left, the leader sends the whole ledger."""

        async def is_damaged() -> bool:
            if not (opened := self._open):
                return False
            found = await asyncio.to_thread(spare.is_damaged, self._path, self._tip.sequence)
            return found and opened is self._open

        while True:
            await until_damaged(is_damaged)
            async with self._turn:
                self._close()
            with suppress(TidepoolError):
                await self._take(Step())

    async def retire(self) -> None:
        async with self._turn:
            self._is_wanted = False
            self._close()

    def _admit(self, request: web.Request) -> None:
        if require_member(request, Role.BROKER).name not in self._peers.brokers():
            raise TidepoolError(Code.FORBIDDEN, "That broker is not a current one of this pool.")

    async def _take(self, step: Step) -> Tip:
        async with self._turn:
            if not self._is_wanted:
                raise TidepoolError(Code.CONFLICT, "This broker keeps no mirror of the ledger.")
            try:
                await self._apply(step)
            except (OSError, sqlite3.OperationalError, TermLost, LedgerDamaged) as error:
                self.is_level = False
                self._close()
                raise TidepoolError(Code.UNAVAILABLE, f"Its mirror cannot be written: {error}") from None
            return self._tip

    async def _apply(self, step: Step) -> None:
        term = await self._term()
        if self._tip.checksum not in step.follows:
            self.is_level = False
            return
        if step.whole is not None:
            self._close()
            self._tip = Tip()
            for file in files_of(self._path):
                await asyncio.to_thread(fill, file, step.whole)
            await self._term()
        elif step.writes:
            await term.write(step.writes)
            self._tip = self._tip.after(step.writes.items())
        self.is_level = step.is_level

    async def _term(self) -> SqliteTerm:
        if not self._open:
            self._tip = Tip().after(await asyncio.to_thread(self._mended))
            ledger = SqliteLedger(self._path)
            try:
                self._open = ledger, await ledger.take()
            except BaseException:
                ledger.close()
                raise
        return self._open[1]

    def _mended(self) -> list[Record]:
        renew_index(self._path)
        if fate := spare.mend_or_give_up(self._path, self._tip.sequence):
            self._peers.note_damage(f"its mirror of the ledger {fate}")
        return spare.sound_records(self._path)

    def _close(self) -> None:
        if self._open:
            self._open[0].close()
        self._open = None
