"""Making sense of a namespace's blobs: chains of output, and the parts of bundles."""

from bisect import bisect_left, bisect_right
from collections.abc import AsyncGenerator
from contextlib import suppress
from operator import attrgetter
from typing import NamedTuple

from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.replicas import Replicas
from tidepool.files import blobs, segments
from tidepool.files.bundle import parse_manifest
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job import Gap, Head, Output, Stream, lost_output, readable_head
from tidepool.model.lru import LruCache
from tidepool.model.spec import Bundle

CACHED_MANIFESTS = 32
CACHED_CHAINS = 16
LONG_CHAIN = 64  # shorter walks are not worth remembering
READ_AHEAD_BYTES = 1 << 20
SHORT_BYTES = 256 << 10
SEGMENTS_A_TURN = 256  # so that no reader waits long behind a long stream

_length = attrgetter("length")


class Hole(NamedTuple):
    """A blob that no broker has, and without which nothing that it names can be found."""

    digest: Digest
    is_in_gap: bool = False


def _lost(namespace: Namespace, offset: int, end: int) -> TidepoolError:
    lost = lost_output("output", offset, end)
    return TidepoolError(
        lost.code,
        f"No broker has an intact copy of a segment in {namespace}. {lost.message}",
        lost.subcode,
        end,
    )


class _BrokenChain(TidepoolError):
    def __init__(self, namespace: Namespace, offset: int, heads: list[Head]) -> None:
        """`heads` are those that lead on from the lost segment, its own first."""
        lost = _lost(namespace, offset, heads[0].length)
        super().__init__(lost.code, lost.message, lost.subcode, lost.next_offset)
        self.heads = heads


class Contents:
    def __init__(self, replicas: Replicas) -> None:
        self._replicas = replicas
        self._parts = LruCache[tuple[Namespace, Digest], tuple[int, dict[Digest, int]]](CACHED_MANIFESTS)
        self._chains = LruCache[tuple[Namespace, Head], list[Head]](CACHED_CHAINS)

    async def manifest(self, namespace: Namespace, bundle: Digest) -> tuple[int, dict[Digest, int]]:
        """The bundle's size, and that of each part."""
        described = self._parts.get((namespace, bundle))
        if described is None:
            blob = await self._replicas.read(namespace, bundle)
            manifest = await self._replicas.off_loop(parse_manifest, bundle, blob)
            described = manifest.size, manifest.parts
        self._parts.put((namespace, bundle), described)
        return described

    async def output(
        self, namespace: Namespace, head: Head, offset: int, in_gap: bool = False
    ) -> AsyncGenerator[bytes, None]:
        """Raises `lost_output` where it comes to some."""
        if 0 < head.length - offset <= SHORT_BYTES and (
            whole := await self._short_output(namespace, head, offset)
        ):
            yield whole
            return
        heads = await self._chain(namespace, head, offset, in_gap)
        at = 0
        while at < len(heads) - 1:
            end = max(at + 2, bisect_right(heads, heads[at].length + READ_AHEAD_BYTES, key=_length))
            end = min(end, at + 1 + SEGMENTS_A_TURN)
            digests = [link.digest for link in heads[at + 1 : end]]
            contents = await self._replicas.along_chain(self._replicas.disk.contents, namespace, digests)
            if not contents:
                if not (blob := await self._segment(namespace, heads[at + 1], in_gap)):
                    start = max(offset, heads[at].length)
                    raise _lost(namespace, start, heads[at + 1].length)
                contents = [await self._replicas.off_loop(blobs.decode, digests[0], blob)]
            yield b"".join(contents)[max(0, offset - heads[at].length) :]
            at += len(contents)

    async def extends(self, namespace: Namespace, head: Head, before: Head) -> bool:
        return (await self._chain(namespace, head, before.length, in_gap=True))[0] == before

    async def referred_to(
        self, namespace: Namespace, output: Output, results: Bundle | None, gaps: tuple[Gap, ...] = ()
    ) -> tuple[set[Digest], list[Hole]]:
        """As far as that can be found out. Some of the blobs may be lost, besides the holes."""
        digests, holes = set[Digest](), list[Hole]()
        for stream in Stream:
            offset = 0
            while offset < (head := readable_head(output, gaps, stream, offset)).length:
                in_gap = any(gap.covers(stream, offset) for gap in gaps)
                try:
                    heads = await self._walk(namespace, head, offset, in_gap)
                except _BrokenChain as broken:
                    heads = broken.heads
                    holes.append(Hole(heads[0].digest, in_gap))
                digests.update(link.digest for link in heads[1:])
                offset = head.length
        if results:
            try:
                digests.update((await self.manifest(namespace, results.digest))[1], [results.digest])
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:
                    raise
                holes.append(Hole(results.digest))
        return digests, holes

    async def _segment(self, namespace: Namespace, head: Head, in_gap: bool) -> bytes | None:
        for is_last_try in (False, True):
            try:
                return await self._replicas.read(namespace, head.digest, may_be_lost=in_gap)
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:
                    raise
            if is_last_try or not await self._replicas.rescue(namespace, head):
                break
        return None

    async def _short_output(self, namespace: Namespace, head: Head, offset: int) -> bytes:
        """In one pass over the pack, or nothing if that lacks any of it.

        It is verified on the loop. A thread would hand over the interpreter's lock for each segment.
        """
        packed_chain = self._replicas.disk.packed_chain
        chain = await self._replicas.along_chain(packed_chain, namespace, head, offset, SEGMENTS_A_TURN)
        with suppress(blobs.DamagedBlob):
            if chain and blobs.read_header(*chain[0]).size <= SHORT_BYTES:
                return b"".join(blobs.decode(*segment) for segment in chain)[offset - head.length :]
        return b""

    async def _chain(self, namespace: Namespace, head: Head, offset: int, in_gap: bool) -> list[Head]:
        """As `_walk`. Long walks are remembered, so that reading a long stream in pages stays linear."""
        heads = self._chains.get((namespace, head))
        if heads is None or heads[0].length > offset:
            heads = await self._walk(namespace, head, offset, in_gap)
            if len(heads) >= LONG_CHAIN:
                self._chains.put((namespace, head), heads)
        return heads[bisect_left(heads, offset + 1, key=_length) - 1 :]

    async def _walk(self, namespace: Namespace, head: Head, offset: int, in_gap: bool) -> list[Head]:
        """The heads from the last one at or before `offset`, up to `head`."""
        heads, walk_back = [head], self._replicas.disk.walk_back
        while heads[-1].length > offset:
            walked = await self._replicas.along_chain(
                walk_back, namespace, heads[-1], offset, SEGMENTS_A_TURN
            )
            heads += walked
            if heads[-1].length > offset and len(walked) < SEGMENTS_A_TURN:
                if blob := await self._segment(namespace, heads[-1], in_gap):
                    await self._replicas.fetch_ahead(namespace, heads[-1], offset)
                elif not (blob := await self._replicas.rescue(namespace, heads[-1])):
                    raise _BrokenChain(namespace, offset, heads[::-1])
                heads.append(segments.head_before(heads[-1], blob))
        return heads[::-1]
