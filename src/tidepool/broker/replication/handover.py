"""Carries the furthest ledger to a new generation's founder, and set-aside ones to the leader."""

import asyncio
from contextlib import suppress
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.storage import Salvage, read_salvage, set_aside_in
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.http import require_member
from tidepool.net.identity import Role, tls_name

PATH = "/peers/ledger"
SET_ASIDE_PATH = "/peers/set-aside"
SILENCE_SECONDS = 30.0


class Handover:
    def __init__(self, peers: BrokerPeers, session: aiohttp.ClientSession, data: Path) -> None:
        self.salvage: Salvage | None = None  # what this broker's `Rest` describes
        self._peers = peers
        self._data = data
        self._session = session

    async def answer(self, request: web.Request) -> web.Response:
        name, rest, salvage = (
            require_member(request, Role.BROKER).name,
            self._peers.standing.rest,
            self.salvage,
        )
        if not (salvage and rest and rest.id == request.query.get("rest")):
            raise TidepoolError(Code.CONFLICT, "This broker's disk has changed since it was compared.")
        if name not in salvage.disk.seats.values():
            raise TidepoolError(Code.FORBIDDEN, f"{name} has no seat in this ledger.")
        return web.Response(body=await asyncio.to_thread(msgspec.msgpack.encode, salvage.records))

    async def give_set_aside(self, request: web.Request) -> web.Response:
        if require_member(request, Role.BROKER).name not in self._peers.brokers():
            raise TidepoolError(Code.FORBIDDEN, "That broker is not a current one of this pool.")
        files = {path.name: path for path in set_aside_in(self._data)}
        with suppress(KeyError, OSError, LedgerDamaged):
            salvage = await asyncio.to_thread(read_salvage, files[request.query["name"]])
            return web.Response(body=await asyncio.to_thread(msgspec.msgpack.encode, salvage.records))
        raise TidepoolError(Code.NOT_FOUND, "This broker cannot read that ledger.")

    async def fetch(self, source: Address, rest: str) -> list[Record]:
        return await self._get(source, PATH, rest=rest)

    async def fetch_set_aside(self, source: Address, name: str) -> list[Record]:
        return await self._get(source, SET_ASIDE_PATH, name=name)

    async def _get(self, source: Address, path: str, **query: str) -> list[Record]:
        try:
            async with self._session.get(
                f"https://{source}{path}",
                params=query,
                server_hostname=tls_name(Role.BROKER),
                timeout=aiohttp.ClientTimeout(sock_connect=SILENCE_SECONDS, sock_read=SILENCE_SECONDS),
                raise_for_status=True,
            ) as response:
                content = await response.read()
        except aiohttp.ClientError as error:
            raise Unanswered(f"the broker at {source} did not hand over its ledger: {error}") from None
        return await asyncio.to_thread(msgspec.msgpack.Decoder(list[Record]).decode, content)
