"""One instance's output: two spool files, and how much of them the vault has."""

import asyncio
import mmap
import os
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from tidepool.host.insisting import insist
from tidepool.host.runtime.interface import OutputPositions
from tidepool.host.tasks import in_thread
from tidepool.host.vault import VaultClient
from tidepool.model.host_messages import MAX_TAIL_BYTES
from tidepool.model.ids import JobId
from tidepool.model.job import Output, SegmentReceipt, Stream, beyond


class Spool:
    def __init__(self, job: JobId, folder: Path, start: Output, vault: VaultClient) -> None:
        """`start` is the job's committed output, which the spool files continue."""
        self._job = job
        self._folder = folder
        self._start = start
        self._vault = vault
        self._uploaded = start
        self._receipts: list[SegmentReceipt] = []
        self.turn = asyncio.Lock()  # taken as soon as positions are noted, so that uploads keep their order

    def path(self, stream: Stream) -> Path:
        return self._folder / stream

    def positions(self) -> OutputPositions:
        return OutputPositions(self._length(Stream.STDOUT), self._length(Stream.STDERR))

    async def upload(
        self, epoch: int, positions: OutputPositions, committed: Output
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        """Returns the heads at `positions`, and the receipts from `committed` on. Hold `turn`."""
        await self._extend(epoch, Stream.STDOUT, positions.stdout)
        await self._extend(epoch, Stream.STDERR, positions.stderr)
        self._receipts = list(beyond(committed, self._receipts))
        return self._uploaded, tuple(self._receipts)

    def tail(self, stream: Stream, after: int) -> tuple[int, bytes]:
        """The last bytes past that offset of the job's whole stream, and where they begin. Blocks."""
        start = self._start.head(stream).length
        try:
            with self.path(stream).open("rb") as file:
                length = os.fstat(file.fileno()).st_size
                position = min(max(after - start, length - MAX_TAIL_BYTES, 0), length)
                return start + position, os.pread(file.fileno(), MAX_TAIL_BYTES, position)
        except OSError:
            return after, b""

    async def _extend(self, epoch: int, stream: Stream, end: int) -> None:
        head = self._uploaded.head(stream)
        begin = head.length - self._start.head(stream).length
        assert begin <= end, "a checkpoint must never cover output from after its safe point"
        if begin < end:
            path = self.path(stream)
            receipts = await insist(
                self._job,
                lambda: self._vault.upload_output(
                    self._job, epoch, stream, head, path, begin, end, uploaded=self._uploaded
                ),
            )
            self._receipts += receipts
            self._uploaded = replace(self._uploaded, **{stream.value: receipts[-1].after})
            if end > MAX_TAIL_BYTES + mmap.PAGESIZE:
                await in_thread(_free, path, end - MAX_TAIL_BYTES)

    def _length(self, stream: Stream) -> int:
        try:
            return self.path(stream).stat().st_size
        except FileNotFoundError:
            return 0  # the command never ran here


def _free(path: Path, length: int) -> None:
    """Makes a hole of what the vault has, so that old output does not count against the job's disk."""
    length -= length % mmap.PAGESIZE
    with suppress(OSError), path.open("r+b") as file, mmap.mmap(file.fileno(), length) as uploaded:
        uploaded.madvise(mmap.MADV_REMOVE)
