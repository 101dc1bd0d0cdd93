"""A job's results as plain files, for clients that cannot unpack a bundle. Any broker serves them."""

import asyncio
import heapq
from collections.abc import Iterator
from dataclasses import dataclass
from urllib.parse import quote

import msgspec
from aiohttp import web
from msgspec import Struct

from tidepool.broker.api.requests import (
    UNREADABLE,
    acting_as,
    refusal_to_read,
    refuse_other_sites,
    subject_of,
)
from tidepool.broker.vault.questions import Grant, ReadResults
from tidepool.broker.vault.service import Vault
from tidepool.files.bundle import Kind, Part, parse_manifest, read_part
from tidepool.files.items import Item, links_in, read_items
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.live import Count, JobPath, escaped, unescaped
from tidepool.model.lru import LruCache
from tidepool.model.routes import SIZE_HEADER
from tidepool.model.spec import Bundle
from tidepool.model.views import Request
from tidepool.net.calls import Reach
from tidepool.net.http import bearer_token, json_response

MAX_INDEX_BYTES = 4 << 20  # some 50,000 files. More would keep a leader from its work for too long.
MAX_DOWNLOAD_BYTES = 2 << 30  # a browser holds all of it before it saves any
LISTED = 200
READS_AT_ONCE = 2
_ZEROS = bytes(1 << 20)
_HEADERS = {  # a job's file is never a page of the pool's
    "Content-Type": "application/octet-stream",
    "Content-Security-Policy": "default-src 'none'; sandbox",
    "Cross-Origin-Resource-Policy": "same-origin",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class _ListQuery(Request, frozen=True):
    after: JobPath = ""


class _FileQuery(Request, frozen=True):
    path: JobPath
    offset: Count = 0
    most: Count = 1 << 62


class _File(Struct, omit_defaults=True):
    path: str
    size: int | None  # None for a link that leads to no file among the results
    target: str | None = None


class _Listing(Struct):
    files: list[_File]
    count: int
    next: str | None


@dataclass(frozen=True)
class _Piece:
    """Zeros, if it has no part."""

    part: Part | None
    offset: int
    length: int


def result_routes(vault: Reach[Vault]) -> list[web.RouteDef]:
    results = _Results(vault)
    return [
        web.get("/results/{job}", results.list, allow_head=False),
        web.get("/results/{job}/file", results.send, allow_head=False),
    ]


class _Results:
    def __init__(self, vault: Reach[Vault]) -> None:
        self._vault = vault
        self._turns = asyncio.Semaphore(READS_AT_ONCE)
        self._indexes = LruCache[Bundle, dict[bytes, Item]](MAX_INDEX_BYTES)

    async def list(self, request: web.Request) -> web.Response:
        try:
            after = unescaped(msgspec.convert(dict(request.query), _ListQuery).after)
        except UNREADABLE as error:
            raise refusal_to_read(error) from None
        _, items = await self._open(request)
        paths = [path for path, item in items.items() if item.entry.kind in (Kind.FILE, Kind.SYMLINK)]
        page = heapq.nsmallest(LISTED + 1, filter(after.__lt__, paths))
        links = links_in(items)

        def listed(path: bytes) -> _File:
            file, target = items.get(links.way_to(path).inside or b""), items[path].entry.target
            size = file.entry.size if file and file.entry.kind is Kind.FILE else None
            return _File(
                escaped(path), size, escaped(target) if items[path].entry.kind is Kind.SYMLINK else None
            )

        files = [listed(path) for path in page[:LISTED]]
        return json_response(_Listing(files, len(paths), files[-1].path if page[LISTED:] else None))

    async def send(self, request: web.Request) -> web.StreamResponse:
        try:
            query = msgspec.convert(dict(request.query), _FileQuery, strict=False)
        except UNREADABLE as error:
            raise refusal_to_read(error) from None
        grant, items = await self._open(request)
        item = items.get(links_in(items).way_to(unescaped(query.path)).inside or b"")
        if item is None or item.entry.kind is not Kind.FILE:
            raise TidepoolError(Code.NOT_FOUND, f"There is no file {query.path[:200]!r} among its results.")
        start = min(query.offset, item.entry.size)
        end = min(start + query.most, item.entry.size)
        if end - start > MAX_DOWNLOAD_BYTES:
            raise TidepoolError(Code.TOO_LARGE, "That file is over 2 GB. `tidepool fetch` gets it.")
        name = quote(item.path.rpartition(b"/")[2], safe="")
        disposition = {"Content-Disposition": f"attachment; filename*=UTF-8''{name}"}
        response = web.StreamResponse(headers=_HEADERS | disposition | {SIZE_HEADER: str(item.entry.size)})
        response.content_length = end - start
        try:
            await self._stream(request, response, grant, _between(_pieces(item), start, end))
        except (ConnectionError, TidepoolError):
            if not response.prepared:
                raise
            if request.transport:  # only a short answer can still say that it failed
                request.transport.abort()
        return response

    async def _stream(
        self, request: web.Request, response: web.StreamResponse, grant: Grant, pieces: Iterator[_Piece]
    ) -> None:
        held: Part | None = None
        content = b""
        for piece in pieces:
            if piece.part and piece.part != held:
                held, content = piece.part, await self._read(grant, piece.part)
            await response.prepare(request)
            source = memoryview(content if piece.part else _ZEROS)
            await response.write(source[piece.offset : piece.offset + piece.length])

    async def _read(self, grant: Grant, part: Part) -> bytes:
        async with self._turns:
            blob = await self._vault(Vault.read_bundle_blob, grant, part.digest)
            return await asyncio.to_thread(read_part, part, lambda _: blob)

    async def _open(self, request: web.Request) -> tuple[Grant, dict[bytes, Item]]:
        refuse_other_sites(request)
        question = ReadResults(bearer_token(request), subject_of(request), acting_as(request))
        grant, _ = await self._vault(Vault.grant, question)
        if (bundle := grant.bundle) is None:
            return grant, {}
        async with self._turns:
            if (items := self._indexes.get(bundle)) is None:
                blobs = {bundle.digest: await self._vault(Vault.read_bundle_blob, grant, bundle.digest)}
                index = (await asyncio.to_thread(parse_manifest, bundle.digest, blobs[bundle.digest])).index
                if (size := sum(part.size for part in index)) > MAX_INDEX_BYTES:
                    raise TidepoolError(
                        Code.TOO_LARGE, "It has too many results. `tidepool fetch` gets them."
                    )
                for part in index:
                    blobs[part.digest] = await self._vault(Vault.read_bundle_blob, grant, part.digest)
                listed = await asyncio.to_thread(read_items, bundle, blobs.__getitem__)
                self._indexes.put(bundle, items := {item.path: item for item in listed}, size + 1024)
        return grant, items


def _pieces(item: Item) -> Iterator[_Piece]:
    """Of the whole file, end to end."""
    spans, rest, position = iter(item.spans), _Piece(None, 0, 0), 0
    for start, length in (*item.entry.extents, (item.entry.size, 0)):
        yield _Piece(None, 0, start - position)
        position = start + length
        while length:
            if not rest.length:
                span = next(spans)
                rest = _Piece(span.part, span.offset, span.length)
            taken = min(length, rest.length)
            yield _Piece(rest.part, rest.offset, taken)
            rest, length = _Piece(rest.part, rest.offset + taken, rest.length - taken), length - taken


def _between(pieces: Iterator[_Piece], start: int, end: int) -> Iterator[_Piece]:
    position = 0
    for piece in pieces:
        first, last = max(start - position, 0), min(end - position, piece.length)
        position += piece.length
        for at in range(first, last, len(_ZEROS)):
            yield _Piece(piece.part, piece.offset + at if piece.part else 0, min(last - at, len(_ZEROS)))
