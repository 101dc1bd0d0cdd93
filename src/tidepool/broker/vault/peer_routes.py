"""What one broker's vault asks of another's."""

from collections.abc import Callable, Collection

from aiohttp import web

from tidepool.broker.vault.bodies import body_of, send_blob
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.leader_client import Answering
from tidepool.broker.vault.namespace import Namespace, Section, Write
from tidepool.broker.vault.peers import CHAIN_HINTS, Listing
from tidepool.broker.vault.questions import Question
from tidepool.broker.vault.replicas import refusal_of_room
from tidepool.broker.vault.service import Vault
from tidepool.files import wire
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job import Head
from tidepool.net.calls import Reach
from tidepool.net.http import json_response, require_member
from tidepool.net.identity import Role


def peer_routes(
    vault: Reach[Vault], answer: Answering, brokers: Callable[[], Collection[str]]
) -> list[web.RouteDef]:
    peer, blob = (
        _Peer(vault, answer, brokers),
        "/vault/peer/blobs/{user}/{section}/{name}/{digest:[0-9a-f]{64}}",
    )
    return [
        web.get(blob, peer.get),
        web.put(blob, peer.put),
        web.put("/vault/peer/blobs", peer.put_many),
        web.post("/vault/peer/ask", peer.ask),
        web.post("/vault/peer/vouch", peer.vouch),
        web.post("/vault/peer/room", peer.room),
        web.post("/vault/peer/compare", peer.compare),
        web.post("/vault/peer/unopenable", peer.unopenable),
        web.post("/vault/peer/list", peer.list_namespace),
        web.post("/vault/peer/chain", peer.chain),
        web.post("/vault/peer/sending", peer.sending),
        web.post("/vault/peer/run", peer.run),
        web.post("/vault/peer/rescue", peer.rescue),
        web.post("/vault/peer/links", peer.links),
        web.post("/vault/peer/hand-over", peer.hand_over),
    ]


class _Peer:
    """These touch only this broker's own disk and core, so no request goes round in a circle."""

    def __init__(
        self, vault: Reach[Vault], answer: Answering, brokers: Callable[[], Collection[str]]
    ) -> None:
        self._answer = answer
        self._vault = vault
        self._brokers = brokers

    async def get(self, request: web.Request) -> web.StreamResponse:
        self._admit(request)
        blob = await self._vault(Vault.on_disk, Disk.get, _namespace(request), request.match_info["digest"])
        return await send_blob(self._vault, request, blob)

    async def put(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, digest = _namespace(request), request.match_info["digest"]
        write = Write(namespace, {digest: await body_of(request, paced=True)})
        if trouble := (await self._vault(Vault.store, [write]))[0]:
            raise TidepoolError(Code.UNAVAILABLE, trouble)
        return json_response({})

    async def put_many(self, request: web.Request) -> web.Response:
        self._admit(request)
        writes = wire.parse_binary(await body_of(request, paced=True), list[Write])
        return json_response(await self._vault(Vault.store, writes))

    async def ask(self, request: web.Request) -> web.Response:
        self._admit(request)
        question: Question = wire.parse(await body_of(request), Question)  # type: ignore[arg-type]
        return json_response(await self._answer(question))

    async def vouch(self, request: web.Request) -> web.Response:
        listing = await self._listing(request)
        return json_response(await self._vault(Vault.vouch, listing))

    async def room(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, size = wire.parse(await body_of(request), tuple[Namespace, int])
        return json_response(await self._vault(Vault.on_disk, refusal_of_room, namespace, size))

    async def compare(self, request: web.Request) -> web.Response:
        listing = await self._listing(request)
        return json_response(await self._vault(Vault.on_disk, _out_of_sight, listing))

    async def unopenable(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace = wire.parse(await body_of(request), Namespace)
        return json_response(await self._vault(Vault.on_disk, Disk.is_unopenable, namespace))

    async def list_namespace(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace = wire.parse(await body_of(request), Namespace)
        return json_response(await self._vault(Vault.on_disk, Disk.digests, namespace))

    async def chain(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, head, length = wire.parse(await body_of(request), tuple[Namespace, Head, int])
        return json_response(
            await self._vault(Vault.on_disk, Disk.walk_back, namespace, head, length, CHAIN_HINTS)
        )

    async def rescue(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, head = wire.parse(await body_of(request), tuple[Namespace, Head])
        if not (header := await self._vault(Vault.on_disk, Disk.rescue, namespace, head)):
            raise TidepoolError(Code.NOT_FOUND, "Nothing of that segment is here.")
        return json_response(header)

    async def links(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, headers = wire.parse(await body_of(request), tuple[Namespace, list[bytes]])
        await self._vault(Vault.on_disk, Disk.keep_links, namespace, headers)
        return json_response({})

    async def sending(self, request: web.Request) -> web.Response:
        self._admit(request)
        namespace, digest = wire.parse(await body_of(request), tuple[Namespace, Digest])
        asker = require_member(request, Role.BROKER).name
        return json_response(await self._vault(Vault.is_sending, asker, namespace, digest))

    async def run(self, request: web.Request) -> web.Response:
        self._admit(request)
        return json_response(await self._vault(Vault.run_id))

    async def hand_over(self, request: web.Request) -> web.Response:
        self._admit(request)
        leaver, brokers = wire.parse(await body_of(request), tuple[str, list[str]])
        return json_response(await self._vault(Vault.hand_over, leaver, brokers))

    async def _listing(self, request: web.Request) -> Listing:
        self._admit(request)
        return wire.parse(await body_of(request), Listing)

    def _admit(self, request: web.Request) -> None:
        if require_member(request, Role.BROKER).name not in self._brokers():
            raise TidepoolError(Code.FORBIDDEN, "That broker is not a current one of this pool.")


def _out_of_sight(disk: Disk, listing: Listing) -> list[list[Digest]]:
    return [disk.out_of_sight(*line) for line in listing]


def _namespace(request: web.Request) -> Namespace:
    try:
        match = request.match_info
        return Namespace(match["user"], Section(match["section"]), match["name"])
    except ValueError:
        raise TidepoolError(Code.INVALID, "That is not the name of a namespace.") from None
