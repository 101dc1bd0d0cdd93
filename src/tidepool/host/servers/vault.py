"""A host's side of the vault: the nearest broker is best, and every request may be repeated."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import TypeAlias, TypeVar

import aiohttp
import msgspec

from tidepool.files import segments, wire
from tidepool.files.blobs import BlobFolder, DamagedBlob
from tidepool.files.bundle import BundleManifest, Part, read_manifest
from tidepool.files.pack import Packed
from tidepool.host.lending.throttle import Throttle
from tidepool.host.servers.vault_line import VaultLine
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, Digest, JobId, task_of
from tidepool.model.job import Head, Output, ResultsReceipt, SegmentReceipt, Stream
from tidepool.model.limits import MAX_PAGE
from tidepool.model.parents import JobResults
from tidepool.model.spec import Bundle
from tidepool.net.pacer import PIECE_BYTES, Pacer, Pieces

PATIENCE_SECONDS = 30.0

NearbySource: TypeAlias = Callable[[Digest], Awaitable[bytes | None]]

T = TypeVar("T")

_NO_OUTPUT = Output()


class VaultClient:
    """Raises UNAVAILABLE once no broker has served a request for `patience` seconds. A repeat resumes."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        brokers: Callable[[], Sequence[Address]],
        patience: float = PATIENCE_SECONDS,
        throttle: Throttle | None = None,
        near: Callable[[], Sequence[Address]] = tuple,
    ) -> None:
        self.line = VaultLine(session, brokers, near, patience, throttle or Throttle())

    async def upload_output(
        self,
        job: JobId,
        epoch: int,
        stream: Stream,
        before: Head,
        file: Path,
        start: int,
        end: int,
        *,
        uploaded: Output = _NO_OUTPUT,
        seen: Callable[[bytes], None] = lambda _: None,
        pacer: Pacer | None = None,
    ) -> list[SegmentReceipt]:
        """Extend the stream from `before` by the file's bytes from `start` to `end`, as `seen`."""
        receipts: list[SegmentReceipt] = []
        for offset in range(start, end, segments.SEGMENT_BYTES):
            length = min(segments.SEGMENT_BYTES, end - offset)
            before, blob = await asyncio.to_thread(_segment, before, file, offset, length, seen)
            receipts.append(await self.upload_segment(job, epoch, stream, before, blob, uploaded, pacer))
        return receipts

    async def upload_segment(
        self,
        job: JobId,
        epoch: int,
        stream: Stream,
        after: Head,
        blob: bytes,
        uploaded: Output,
        pacer: Pacer | None,
    ) -> SegmentReceipt:
        other = uploaded.stderr if stream is Stream.STDOUT else uploaded.stdout
        path = f"/vault/jobs/{job}/output/{stream}/{after.digest}?epoch={epoch}&other={other.length}"
        return wire.parse(await self._put(path, blob, pacer), SegmentReceipt)

    async def upload_results(
        self,
        job: JobId,
        epoch: int,
        packed: Packed,
        *,
        uploaded: Output = _NO_OUTPUT,
        pacer: Pacer | None = None,
    ) -> ResultsReceipt:
        """Send the parts that the vault lacks. `uploaded` is the job's whole output, which counts too."""
        digest = packed.bundle.digest
        query = f"?epoch={epoch}&output={uploaded.stdout.length + uploaded.stderr.length}"
        if wire.fits_one_request(packed.manifest):
            message = await asyncio.to_thread(_whole, packed)
            answer = await self._put(f"/vault/jobs/{job}/small-results/{digest}{query}", message, pacer)
            return wire.parse(answer, ResultsReceipt)
        receipt = (await self._upload(f"/vault/jobs/{job}/results/{digest}", query, packed, pacer)).receipt
        assert receipt is not None
        return receipt

    async def upload_checkpoint(self, job: JobId, root: Digest, packed: Packed, pacer: Pacer) -> None:
        await self._upload(
            f"/vault/jobs/{job}/checkpoint/{packed.bundle.digest}", f"?root={root}", packed, pacer
        )

    async def _upload(self, path: str, query: str, packed: Packed, pacer: Pacer | None) -> wire.Wanted:
        manifest = await asyncio.to_thread(packed.blob, packed.bundle.digest)
        turn = asyncio.Lock()

        async def send(part: Digest) -> None:
            blob = await asyncio.to_thread(packed.blob, part)
            await self._put(f"{path}/{part}{query}", blob, pacer, turn)

        for _ in range(wire.MAX_OFFERS):
            wanted = wire.parse(await self._put(path + query, manifest, pacer), wire.Wanted)
            if not wanted.parts:
                return wanted
            await for_each(wanted.parts, send)
        raise TidepoolError(Code.UNAVAILABLE, "The brokers keep losing parts of the upload.")

    async def _put(
        self, path: str, blob: bytes, pacer: Pacer | None, turn: asyncio.Lock | None = None
    ) -> bytes:
        """Blobs that share a `turn` are sent one at a time, and the next while the brokers store the last."""
        if pacer is None:
            return await self.line.request("PUT", path, blob)
        paid, left = min(len(blob), PIECE_BYTES), len(blob)

        async def admit(size: int) -> None:
            nonlocal paid, left
            await pacer.pay(size - paid)
            paid, left = 0, left - size
            if left <= 0:
                await sending.aclose()

        async with AsyncExitStack() as sending:
            if turn and left > paid:
                await sending.enter_async_context(turn)
            await pacer.pay(paid)  # so that no request is open while the upload waits for its grant
            return await self.line.request("PUT", path, Pieces(blob, admit) if left > paid else blob)

    async def download_inputs(
        self,
        job: JobId,
        bundle: Bundle,
        folder: BlobFolder,
        *,
        nearby: NearbySource | None = None,
        rate: int | None = None,
        only_index: bool = False,
    ) -> None:
        download = Download(self.line, job, folder, nearby, rate)
        # One after the other, so that inputs of one part need one connection.
        manifest = await download.index(bundle)
        if not only_index:
            await download.parts(manifest.data, lambda _: bundle)

    async def list_results(self, job: JobId, parent: JobId, only_task: int | None = None) -> list[JobResults]:
        listing: list[JobResults] = []
        first, limit = (0, MAX_PAGE) if only_task is None else (only_task, 1)
        while True:
            path = f"/vault/jobs/{job}/parents/{parent}?first={first}&limit={limit}"
            listing += (page := wire.parse(await self.line.request("GET", path), list[JobResults]))
            if len(page) < MAX_PAGE:
                return listing
            first = task_of(page[-1].folder) + 1


class Download:
    """Brings what a folder lacks. `nearby` is asked first, until it gives nothing or a bad blob."""

    def __init__(
        self, line: VaultLine, job: JobId, folder: BlobFolder, nearby: NearbySource | None, rate: int | None
    ) -> None:
        self._line, self._job, self.folder, self._nearby, self._rate = line, job, folder, nearby, rate or 0
        self._began, self._received = time.monotonic(), 0

    async def index(self, bundle: Bundle, maker: JobId | None = None) -> BundleManifest:
        await self.blob(bundle.digest, maker or bundle)
        manifest = await asyncio.to_thread(read_manifest, bundle, self.folder.get)
        await self.parts(manifest.index, lambda _: maker or bundle)
        return manifest

    async def parts(self, parts: Iterable[Part], owner: Callable[[Digest], Bundle | JobId]) -> None:
        def is_here(part: Part) -> bool:  # a thread for each of many small parts would cost more than they do
            return part.size <= wire.SMALL_BUNDLE_BYTES and self.folder.holds_intact(part.digest)

        digests = await asyncio.to_thread(dict.fromkeys, (part.digest for part in parts if not is_here(part)))
        await for_each(
            digests, lambda each: self.blob(each, owner(each)), 1 if self._rate else wire.PARTS_IN_FLIGHT
        )

    async def blob(self, digest: Digest, owner: Bundle | JobId) -> None:
        """Of one of the job's bundles, or of the results of one of its parents."""
        if await asyncio.to_thread(self.folder.holds_intact, digest):
            return
        await self._keep_pace()
        blob = await self._nearby(digest) if self._nearby else None
        if blob is None or not await asyncio.to_thread(_kept, self.folder, digest, blob):
            self._nearby = None
            query = f"bundle={owner.digest}" if isinstance(owner, Bundle) else f"of={owner}"
            blob = await self._line.request(
                "GET", f"/vault/jobs/{self._job}/inputs/{digest}?{query}&rate={self._rate}"
            )
            await asyncio.to_thread(self.folder.put_unsynced, digest, blob)
        self._received += len(blob)

    async def small_results(self, batch: list[JobId]) -> list[JobId]:
        """In one request. Returns the jobs whose results came."""
        await self._keep_pace()
        answer = await self._line.request(
            "GET", f"/vault/jobs/{self._job}/small-inputs?of={','.join(batch)}&rate={self._rate}"
        )
        self._received += len(answer)
        bundles = wire.parse_binary(answer, list[dict[Digest, bytes]])

        def keep() -> None:
            for blobs in bundles:
                for digest, blob in blobs.items():
                    self.folder.put_unsynced(digest, blob)

        await asyncio.to_thread(keep)
        return [job for job, blobs in zip(batch, bundles, strict=False) if blobs]

    async def _keep_pace(self) -> None:
        if self._rate:
            await asyncio.sleep(self._began + self._received / self._rate - time.monotonic())


def _segment(
    before: Head, file: Path, offset: int, length: int, seen: Callable[[bytes], None]
) -> tuple[Head, bytes]:
    with file.open("rb") as reader:
        content = os.pread(reader.fileno(), length, offset)
    if len(content) != length:
        raise OSError(f"{file} is shorter than the output that was noted in it")
    seen(content)
    return segments.extend(before, content)


def _whole(packed: Packed) -> bytes:
    digests = (packed.bundle.digest, *packed.manifest.parts)
    return msgspec.msgpack.encode({digest: packed.blob(digest) for digest in digests})


def _kept(folder: BlobFolder, digest: Digest, blob: bytes) -> bool:
    with suppress(DamagedBlob):
        folder.put_unsynced(digest, blob)
        return True
    return False


async def for_each(
    things: Iterable[T], move: Callable[[T], Awaitable[None]], at_once: int = wire.PARTS_IN_FLIGHT
) -> None:
    waiting = iter(things)

    async def work() -> None:
        for each in waiting:
            await move(each)

    try:
        async with asyncio.TaskGroup() as workers:
            for _ in range(at_once):
                workers.create_task(work())
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None
