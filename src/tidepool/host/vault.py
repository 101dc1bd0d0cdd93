"""A host's side of the vault: the nearest broker is best, and every request may be repeated."""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TypeAlias

import aiohttp
import msgspec

from tidepool.files import segments, wire
from tidepool.files.blobs import BlobFolder, DamagedBlob
from tidepool.files.bundle import read_manifest
from tidepool.files.pack import Packed
from tidepool.host.lending.throttle import Throttle
from tidepool.host.vault_line import VaultLine
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address, Digest, JobId
from tidepool.model.job import Head, Output, ResultsReceipt, SegmentReceipt, Stream
from tidepool.model.spec import Bundle
from tidepool.net.pacer import Pacer

PATIENCE_SECONDS = 30.0

NearbySource: TypeAlias = Callable[[Digest], Awaitable[bytes | None]]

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
        other = uploaded.stderr if stream is Stream.STDOUT else uploaded.stdout
        receipts: list[SegmentReceipt] = []
        for offset in range(start, end, segments.SEGMENT_BYTES):
            length = min(segments.SEGMENT_BYTES, end - offset)
            before, blob = await asyncio.to_thread(_segment, before, file, offset, length, seen)
            if pacer:
                await pacer.admit(len(blob))
            path = f"/vault/jobs/{job}/output/{stream}/{before.digest}?epoch={epoch}&other={other.length}"
            receipts.append(wire.parse(await self.line.request("PUT", path, blob), SegmentReceipt))
        return receipts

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
            if pacer:
                await pacer.admit(len(message))
            try:
                answer = await self.line.request(
                    "PUT", f"/vault/jobs/{job}/small-results/{digest}{query}", message
                )
                return wire.parse(answer, ResultsReceipt)
            except TidepoolError as error:
                if error.code is not Code.NOT_FOUND:  # as a broker of 0.3.0 says
                    raise
        receipt = (await self._upload(f"/vault/jobs/{job}/results/{digest}", query, packed, pacer)).receipt
        assert receipt is not None
        return receipt

    async def upload_checkpoint(self, job: JobId, root: Digest, packed: Packed, pacer: Pacer) -> None:
        await self._upload(
            f"/vault/jobs/{job}/checkpoint/{packed.bundle.digest}", f"?root={root}", packed, pacer
        )

    async def _upload(self, path: str, query: str, packed: Packed, pacer: Pacer | None) -> wire.Wanted:
        manifest = await asyncio.to_thread(packed.blob, packed.bundle.digest)

        async def send(part: Digest) -> None:
            blob = await asyncio.to_thread(packed.blob, part)
            if pacer:
                await pacer.admit(len(blob))
            await self.line.request("PUT", f"{path}/{part}{query}", blob)

        for _ in range(wire.MAX_OFFERS):
            wanted = wire.parse(await self.line.request("PUT", path + query, manifest), wire.Wanted)
            if not wanted.parts:
                return wanted
            await _for_each(wanted.parts, send)
        raise TidepoolError(Code.UNAVAILABLE, "The brokers keep losing parts of the upload.")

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
        """Bring whatever the folder lacks. `nearby` is asked first, until it gives nothing or a bad blob."""
        began, received = time.monotonic(), 0

        async def keep(digest: Digest) -> None:
            nonlocal nearby, received
            if await asyncio.to_thread(folder.holds_intact, digest):
                return
            if rate:
                await asyncio.sleep(began + received / rate - time.monotonic())
            blob = await nearby(digest) if nearby else None
            if blob is None or not await asyncio.to_thread(_kept, folder, digest, blob):
                nearby = None
                blob = await self.line.request(
                    "GET", f"/vault/jobs/{job}/inputs/{digest}?bundle={bundle.digest}&rate={rate or 0}"
                )
                await asyncio.to_thread(folder.put, digest, blob)
            received += len(blob)

        await keep(bundle.digest)
        manifest = await asyncio.to_thread(read_manifest, bundle, folder.get)
        # One after the other, so that inputs of one part need one connection.
        for parts in (manifest.index,) if only_index else (manifest.index, manifest.data):
            await _for_each(
                dict.fromkeys(part.digest for part in parts), keep, 1 if rate else wire.PARTS_IN_FLIGHT
            )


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
        folder.put(digest, blob)
        return True
    return False


async def _for_each(
    digests: Iterable[Digest], move: Callable[[Digest], Awaitable[None]], at_once: int = wire.PARTS_IN_FLIGHT
) -> None:
    waiting = iter(digests)

    async def work() -> None:
        for digest in waiting:
            await move(digest)

    try:
        async with asyncio.TaskGroup() as workers:
            for _ in range(at_once):
                workers.create_task(work())
    except ExceptionGroup as failures:
        raise failures.exceptions[0] from None
