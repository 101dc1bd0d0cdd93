"""Carries the furthest ledger to the broker that founds a generation from it, when that is another."""

import asyncio

import aiohttp
import msgspec
from aiohttp import web

from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import Record
from tidepool.broker.peers import BrokerPeers
from tidepool.broker.replication.storage import Salvage
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.http import require_member
from tidepool.net.identity import Role, tls_name

PATH = "/peers/ledger"
SILENCE_SECONDS = 30.0


class Handover:
    def __init__(self, peers: BrokerPeers, session: aiohttp.ClientSession) -> None:
        self.salvage: Salvage | None = None  # what this broker's `Rest` describes
        self._peers = peers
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

    async def fetch(self, source: Address, rest: str) -> list[Record]:
        try:
            async with self._session.get(
                f"https://{source}{PATH}",
                params={"rest": rest},
                server_hostname=tls_name(Role.BROKER),
                timeout=aiohttp.ClientTimeout(sock_connect=SILENCE_SECONDS, sock_read=SILENCE_SECONDS),
                raise_for_status=True,
            ) as response:
                content = await response.read()
        except aiohttp.ClientError as error:
            raise Unanswered(f"the broker at {source} did not hand over its ledger: {error}") from None
        return await asyncio.to_thread(msgspec.msgpack.Decoder(list[Record]).decode, content)
