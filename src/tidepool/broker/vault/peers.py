"""Asking the other brokers, any of which may be dead, paused or cut off."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from typing import Annotated, TypeAlias, TypeVar

import aiohttp
import msgspec
from msgspec import Meta

from tidepool.broker.tasks import cancel_all
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.broker.vault.uplinks import Uplinks
from tidepool.files import wire
from tidepool.files.blobs import MAX_BLOB_BYTES
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import DIGEST_PATTERN, Address, Digest
from tidepool.net.brokers import exchange
from tidepool.net.identity import Role, tls_name
from tidepool.net.pacer import Pieces

BLOB_SECONDS = 60.0
MESSAGE_SECONDS = 10.0
REQUESTS_PER_LANE = 48  # of one kind to one broker, which bounds the connections
CHAIN_HINTS = 256  # the most heads in one answer about a chain

T = TypeVar("T")
Listing: TypeAlias = list[tuple[Namespace, list[Annotated[Digest, Meta(pattern=DIGEST_PATTERN)]]]]


class Lines:
    """Requests to other brokers. One that has set out is finished even if its asker has given up.

    Cancelling it would close its connection. Under load, when many are given up, the handshakes that
    replace those connections would slow the brokers until all are given up.
    """

    def __init__(self, session: aiohttp.ClientSession, to_cores: aiohttp.ClientSession | None = None) -> None:
        """Questions go by `to_cores`, so that a leader's own vault, however slow, does not stand between."""
        self._session = session
        self._to_cores = to_cores or session
        self._lanes: dict[tuple[Address, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(REQUESTS_PER_LANE)
        )
        self._requests: set[asyncio.Task[bytes]] = set()

    async def request(
        self, name: str, address: Address, method: str, path: str, body: bytes | Pieces | None, seconds: float
    ) -> bytes:
        lane = self._lanes[address, path.partition("/")[0]]  # so that no question waits behind blobs
        try:
            async with asyncio.timeout(seconds):
                await lane.acquire()
        except TimeoutError:
            raise TidepoolError(Code.UNAVAILABLE, f"The broker {name} is not keeping up.") from None

        def finish(request: asyncio.Task[bytes]) -> None:
            lane.release()
            self._requests.remove(request)
            if not request.cancelled():
                request.exception()  # which nobody may be left to hear

        session = self._to_cores if path == "ask" else self._session
        server_name, path = tls_name(Role.BROKER, name), f"/vault/peer/{path}"
        request = asyncio.create_task(
            exchange(session, address, server_name, method, path, body, seconds, MAX_BLOB_BYTES)
        )
        self._requests.add(request)
        request.add_done_callback(finish)
        await asyncio.wait([request])
        if request.cancelled():
            raise TidepoolError(Code.UNAVAILABLE, "This broker is stopping.")
        return request.result()

    async def close(self) -> None:
        await cancel_all(self._requests)


class Peer:
    def __init__(self, lines: Lines, uplinks: Uplinks, name: str, address: Address) -> None:
        self._lines = lines
        self._uplinks = uplinks
        self.address = address
        self.name = name

    async def get(self, namespace: Namespace, digest: Digest) -> bytes:
        """Not yet verified."""
        return await self._request("GET", f"blobs/{namespace}/{digest}", None, BLOB_SECONDS)

    async def put(self, namespace: Namespace, digest: Digest, blob: bytes) -> None:
        await self._request(
            "PUT", f"blobs/{namespace}/{digest}", self._uplinks.body_for(self.name, blob), BLOB_SECONDS
        )

    async def put_many(self, writes: Sequence[Write], *, paced: bool = True) -> list[str]:
        """What went wrong with each, if anything."""
        if len(writes) == len(writes[0].blobs) == 1:
            return [await self._put_singly(writes[0])]
        message = msgspec.msgpack.encode(writes)
        body = self._uplinks.body_for(self.name, message) if paced else message
        return wire.parse(await self._request("PUT", "blobs", body, BLOB_SECONDS), list[str])

    async def _put_singly(self, write: Write) -> str:
        try:
            for digest, blob in write.blobs.items():
                await self.put(write.namespace, digest, blob)
        except TidepoolError as error:
            return error.message
        return ""

    async def post(self, what: str, message: object, expected: type[T]) -> T:
        answer = await self._request("POST", what, msgspec.json.encode(message), MESSAGE_SECONDS)
        return wire.parse(answer, expected)

    async def _request(self, method: str, path: str, body: bytes | Pieces | None, seconds: float) -> bytes:
        return await self._lines.request(self.name, self.address, method, path, body, seconds)


class VaultPeers:
    def __init__(self, me: str, brokers: Callable[[], Mapping[str, Address]], lines: Lines) -> None:
        self.me = me
        self.brokers = brokers
        self.named_by_leader: Mapping[str, Address] = {}
        self.lines = lines
        self.uplinks = Uplinks(me)

    def among(self, brokers: Mapping[str, Address]) -> list[Peer]:
        return [
            Peer(self.lines, self.uplinks, name, address)
            for name, address in brokers.items()
            if name != self.me
        ]

    def current(self) -> list[Peer]:
        return self.among(self.brokers())

    def possible_holders(self) -> list[Peer]:
        """After a start on an old disk, this broker's own list may lack the only one that has a blob."""
        return self.among({**self.brokers(), **self.named_by_leader})
