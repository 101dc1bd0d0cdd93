"""One instance's output: two spool files, and how much of them the vault has."""

import asyncio
import errno
import mmap
import os
import zlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from tidepool.checkpoint.extra import Segment
from tidepool.drivers.interface import OutputPositions
from tidepool.files import segments, spool_file
from tidepool.host.instance.uploads import Uploads
from tidepool.host.servers.retry import with_retries
from tidepool.host.servers.vault import VaultClient
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import MAX_TAIL_BYTES
from tidepool.model.ids import JobId
from tidepool.model.job import Output, SegmentReceipt, Stream, beyond
from tidepool.net.pacer import Pacer
from tidepool.tasks import in_thread

HURRIED_SECONDS = 2.0
MOST_CARRIED_BYTES = 16 * 2**20  # with more output than that, a capture waits for the vault


class PutOff(TidepoolError):
    """An upload has made way for the job's last capture."""


class Overtaken(PutOff):
    """Later output has gone first, and a checkpoint must never cover any from after its safe point."""


class Unsent(NamedTuple):
    before: Output  # what the vault has
    receipts: tuple[SegmentReceipt, ...]  # for that
    after: Output


class Spool:
    def __init__(
        self,
        job: JobId,
        folder: Path,
        start: Output,
        vault: VaultClient,
        on_damage: Callable[[str], None] = lambda _: None,
        uploads: Uploads | None = None,
        receipts: tuple[SegmentReceipt, ...] = (),
    ) -> None:
        """The spool files continue `start`: the committed output, or a draft's, to which `receipts` lead."""
        self._job = job
        self._folder = folder
        self._start = start
        self._vault = vault
        self._on_damage = on_damage
        self._uploads = uploads or Uploads()
        self._uploaded = start
        self._checksums = dict.fromkeys(Stream, 0)  # of what has been uploaded
        self._next_marks = dict.fromkeys(Stream, 0)
        self._receipts = list(receipts)
        self.carried: tuple[Segment, ...] = ()  # they lead to `_uploaded`, though the vault lacks them
        self.may_carry = False
        self._waiting: asyncio.Timeout | None = None  # of an upload that may be carried instead
        self._patience: float | None = None
        self._timeout: asyncio.Timeout | None = None  # of the upload that is under way
        self.turn = asyncio.Lock()  # taken before positions are noted, so that uploads keep their order

    def path(self, stream: Stream) -> Path:
        return self._folder / stream

    def positions(self) -> OutputPositions:
        return OutputPositions(self._length(Stream.STDOUT), self._length(Stream.STDERR))

    def marked(self) -> OutputPositions:
        """How much can be uploaded while the job goes on writing."""
        return OutputPositions(*(spool_file.last_mark(self.path(stream))[0] for stream in Stream))

    def waiting_bytes(self) -> int:
        """What the vault does not have yet, and so takes up the job's disk."""
        return sum(_size(self.path(stream)) - self._uploaded_of(stream) for stream in Stream)

    @property
    def is_hurried(self) -> bool:
        return self._patience is not None

    def hurry(self) -> None:
        """From now on a slow upload raises `PutOff`, unless it begins later and is the last."""
        self._patience = HURRIED_SECONDS
        if self._timeout and self._timeout.when() is None:
            self._timeout.reschedule(asyncio.get_running_loop().time() + HURRIED_SECONDS)

    def make_way(self) -> None:
        """Puts off whatever upload has the `turn`. Get in line at once."""
        if self._timeout and not self._timeout.expired():
            self._timeout.reschedule(0)

    def let_carry(self, may_carry: bool) -> None:
        """While it may, `upload` does not wait for the vault, and its receipts stop short."""
        if may_carry and not self.may_carry and self._waiting and self._waiting.when() is None:
            self._waiting.reschedule(0)
        self.may_carry = may_carry

    def carry(self, positions: OutputPositions, *, anyway: bool = False) -> bool:
        """Makes the segments up to there, if it may and they are few. Hold `turn`. Blocks."""
        ends = self._ends(positions)
        size = sum(end - self._uploaded_of(stream) for stream, end in ends.items())
        size += sum(len(each.blob) for each in self.carried)
        if not (self.may_carry or anyway) or size > MOST_CARRIED_BYTES:
            return False
        for stream, end in ends.items():
            head, checksum, made = self._uploaded.head(stream), self._checksums[stream], []
            for piece in self.pieces(stream, self._start.head(stream).length + end):
                (head, blob), checksum = segments.extend(head, bytes(piece)), zlib.crc32(piece, checksum)
                made.append(Segment(stream, head, blob))
            if made:
                self._next_marks[stream], self._checksums[stream] = (
                    self._find_mark(stream, end, checksum),
                    checksum,
                )
                self.carried, self._uploaded = (
                    (*self.carried, *made),
                    replace(self._uploaded, **{stream.value: head}),
                )
                _free(self.path(stream), end)
        return True

    async def hand_in(self, epoch: int, committed: Output) -> tuple[SegmentReceipt, ...]:
        """Uploads what is carried, unless it may still be, and returns the receipts. Hold `turn`."""
        so_far = OutputPositions(*map(self._uploaded_of, Stream))
        return (await self.upload(epoch, so_far, committed, is_last=True))[1]

    def foresee(self, positions: OutputPositions, committed: Output) -> Unsent:
        """The heads that the next `upload` will return, worked out with no vault. Hold `turn`. Blocks."""
        after = self._uploaded
        for stream, end in self._ends(positions).items():
            head, checksum = after.head(stream), self._checksums[stream]
            for piece in self.pieces(stream, self._start.head(stream).length + end):
                head, checksum = segments.extend(head, bytes(piece))[0], zlib.crc32(piece, checksum)
            if self._uploaded_of(stream) < end:
                self._find_mark(stream, end, checksum)
            after = replace(after, **{stream.value: head})
        return Unsent(self._uploaded, beyond(committed, self._receipts), after)

    def pieces(self, stream: Stream, length: int) -> Iterator[memoryview]:
        """What the vault lacks of so much of the job's whole stream, a segment at a time. Blocks."""
        end = length - self._start.head(stream).length
        for offset in range(self._uploaded_of(stream), end, segments.SEGMENT_BYTES):
            with self.path(stream).open("rb") as file:
                yield memoryview(os.pread(file.fileno(), min(segments.SEGMENT_BYTES, end - offset), offset))

    async def upload(
        self, epoch: int, positions: OutputPositions, committed: Output, *, is_last: bool = False
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        """Returns the heads at `positions`, and the receipts from `committed` on. Hold `turn`."""
        try:
            async with asyncio.timeout(None if is_last else self._patience) as timeout:
                self._timeout = timeout
                await self._upload_or_carry(epoch, positions)
        except TimeoutError:
            if not timeout.expired():
                raise
            raise PutOff(Code.UNAVAILABLE, "Its host is stopping, and its output could not wait.") from None
        finally:
            self._timeout = None
        self._receipts = list(beyond(committed, self._receipts))
        return self._uploaded, tuple(self._receipts)

    async def upload_in_full(
        self, epoch: int, positions: OutputPositions | None, committed: Output
    ) -> tuple[Output, tuple[SegmentReceipt, ...]]:
        """As `upload`, but it waits for the vault. With no `positions`, only for what is carried."""
        await self._send(epoch, positions or OutputPositions(*map(self._uploaded_of, Stream)))
        return self._uploaded, beyond(committed, self._receipts)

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

    async def _upload_or_carry(self, epoch: int, positions: OutputPositions) -> None:
        while not (self.may_carry and await in_thread(self.carry, positions)):
            try:
                async with asyncio.timeout(None) as waiting:
                    self._waiting = waiting
                    return await self._send(epoch, positions)
            except TimeoutError:
                if not waiting.expired():
                    raise
            finally:
                self._waiting = None
        return None

    async def _send(self, epoch: int, positions: OutputPositions) -> None:
        ends = self._ends(positions)
        with self._uploads.of(sum(len(each.blob) for each in self.carried)) as pacer:
            for each in self.carried:
                facts = self._job, epoch, each.stream, each.after, each.blob, self._uploaded, pacer
                receipt = await with_retries(self._job, partial(self._vault.upload_segment, *facts))
                self._receipts = sorted({*self._receipts, receipt}, key=lambda one: one.after.length)
                self.carried = self.carried[1:]
        for stream, end in ends.items():
            await self._extend(epoch, stream, end)

    def _ends(self, positions: OutputPositions) -> dict[Stream, int]:
        ends = {Stream.STDOUT: positions.stdout, Stream.STDERR: positions.stderr}
        if any(end < self._uploaded_of(stream) for stream, end in ends.items()):
            raise Overtaken(Code.CONFLICT, "Later output was uploaded first.")
        return ends

    async def _extend(self, epoch: int, stream: Stream, end: int) -> None:
        head, begin = self._uploaded.head(stream), self._uploaded_of(stream)
        if begin < end:
            path, checksum = self.path(stream), 0

            def see(content: bytes) -> None:
                nonlocal checksum
                checksum = zlib.crc32(content, checksum)

            async def send(pacer: Pacer | None) -> list[SegmentReceipt]:
                nonlocal checksum
                checksum = self._checksums[stream]
                return await self._vault.upload_output(
                    self._job,
                    epoch,
                    stream,
                    head,
                    path,
                    begin,
                    end,
                    uploaded=self._uploaded,
                    seen=see,
                    pacer=pacer,
                )

            with self._uploads.of(end - begin) as granted:
                receipts = await with_retries(self._job, lambda: send(granted))
            # Without their receipts, the segments can never be committed.
            mark = await in_thread(self._find_mark, stream, end, checksum)
            self._checksums[stream], self._next_marks[stream] = checksum, mark
            self._receipts += receipts
            self._uploaded = replace(self._uploaded, **{stream.value: receipts[-1].after})
            await in_thread(_free, path, end)

    def _find_mark(self, stream: Stream, end: int, checksum: int) -> int:
        mark = spool_file.find_mark(self.path(stream), end, checksum, self._next_marks[stream])
        if mark is None:
            self._on_damage(f"the {stream} of job {self._job}")
            raise OSError(errno.EIO, f"The host's disk has damaged the job's {stream}")
        return mark

    def _uploaded_of(self, stream: Stream) -> int:
        return self._uploaded.head(stream).length - self._start.head(stream).length

    def _length(self, stream: Stream) -> int:
        """A file that has been cut short must fail its upload, and not pass for shorter output."""
        return max(_size(self.path(stream)), spool_file.last_mark(self.path(stream))[0])


def _size(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0  # the command never ran here


def _free(path: Path, end: int) -> None:
    """Makes a hole of what is uploaded or carried, so that it does not count against the job's disk."""
    if (length := (end - MAX_TAIL_BYTES) // mmap.PAGESIZE * mmap.PAGESIZE) <= 0:
        return
    with suppress(OSError), path.open("r+b") as file, mmap.mmap(file.fileno(), length) as uploaded:
        uploaded.madvise(mmap.MADV_REMOVE)
