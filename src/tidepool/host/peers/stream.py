"""The one connection between two hosts that carries a transfer: its messages and its frames.

Each record is a kind, a length and that many bytes. Messages pass on the event loop. Frames are
written and read by the transfer's own thread, where their payloads lie (journal/bulk-connection.md). So the
loop hands the reading to that thread at the first record of frames, and gets it back at the next message.
"""

import asyncio
import select
import socket
import struct
import threading
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from enum import IntEnum

from tidepool.checkpoint.transfer import IDLE_SECONDS, MIN_PIECE_BYTES, PIECE_SECONDS
from tidepool.host.lending.throttle import HELD_SECONDS, Lane, Throttle
from tidepool.net.pacer import Pacer
from tidepool.net.secure_socket import CHUNK_BYTES, SecureSocket
from tidepool.tasks import uninterrupted

STALL_SECONDS = 5.0
PING_SECONDS = 1.0  # a peer that is syncing a large copy has nothing else to say
_PIECE_BYTES = 16 * CHUNK_BYTES  # paced at a time
_WAKING_BYTES = 8 * CHUNK_BYTES  # waking a thread costs as much as decrypting 1 MiB
_SENT_BYTES = 2 * CHUNK_BYTES  # encrypted and then sent at a time
_QUEUED_MESSAGES = 2
_TURN_SECONDS = 0.005
_MEASURING_SECONDS = 0.05
_HEADER = struct.Struct("<BI")
_GONE = "the peer is gone or silent"


class _Kind(IntEnum):
    PING = 0
    MESSAGE = 1
    FRAMES = 2


class Stream:
    """The `Pipe` of `checkpoint.transfer`. Made by `open_stream`."""

    def __init__(self, line: SecureSocket, pacer: Pacer, throttle: Throttle, max_message_bytes: int) -> None:
        # A record leaves whole, so time that is spent waiting within one is the network's doing alone.
        self.frame_bytes = 0
        self._wire_seconds, self._waiting_since = 0.0, 0.0
        self._line, self._pacer, self._throttle = line, pacer, throttle
        self._max_message_bytes = max_message_bytes
        self._loop = asyncio.get_running_loop()
        self._arrived: asyncio.Queue[bytes | None] = asyncio.Queue()
        self._space = asyncio.Semaphore(_QUEUED_MESSAGES)
        self._writing, self._in_thread = threading.Lock(), threading.Lock()
        self._aborted, self._thread_may_read = threading.Event(), threading.Event()
        self._handed_back = asyncio.Queue[tuple[int, int]]()  # the header that the thread met
        self._frames_left = 0  # of the record that is being read
        self._low_water = 1
        self._tasks = asyncio.create_task(self._read()), asyncio.create_task(self._keep_pinging())

    @property
    def wire_seconds(self) -> float:
        """For which `frame_bytes` have been waited for."""
        since = self._waiting_since
        return self._wire_seconds + (time.monotonic() - since if since else 0.0)

    def abort(self) -> None:
        """From any thread."""
        self._aborted.set()
        self._thread_may_read.set()
        with suppress(OSError):
            self._line.raw.shutdown(socket.SHUT_RDWR)

    # On the loop

    async def send(self, message: bytes, /) -> None:
        await self._pacer.admit(len(message))
        await self._throttle.up.admit(len(message))
        await self._send_record(_Kind.MESSAGE, message)

    async def receive(self) -> bytes:
        message = await self._arrived.get()
        if message is None:
            self._arrived.put_nowait(None)
            raise ConnectionError(_GONE)
        self._space.release()
        return message

    async def _send_record(self, kind: _Kind, content: bytes) -> None:
        while not self._writing.acquire(blocking=False):
            await asyncio.sleep(_TURN_SECONDS)
        try:
            with self._whole_record():
                await self._line.send(_HEADER.pack(kind, len(content)) + content)
        finally:
            self._writing.release()

    async def _keep_pinging(self) -> None:
        with suppress(ConnectionError):
            while True:
                await asyncio.sleep(PING_SECONDS)
                if not self._writing.locked():
                    await self._send_record(_Kind.PING, b"")

    async def _read(self) -> None:
        with suppress(OSError):
            while True:
                kind, length = _HEADER.unpack(await self._line.receive(_HEADER.size, STALL_SECONDS))
                if kind == _Kind.FRAMES:
                    self._frames_left = length
                    self._thread_may_read.set()
                    kind, length = await self._handed_back.get()
                if (kind, length) == (_Kind.PING, 0):
                    continue
                if kind != _Kind.MESSAGE or length > self._max_message_bytes:
                    break
                await self._space.acquire()
                self._arrived.put_nowait(await self._line.receive(length, STALL_SECONDS))
                await self._throttle.down.admit(length)
        self._arrived.put_nowait(None)
        self.abort()  # a write to a peer that has vanished could block for many minutes

    async def _stop_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    def _close(self) -> None:
        self.abort()
        with self._in_thread:
            self._line.reset()

    # On the transfer's thread

    def write(self, head: bytes, content: memoryview) -> None:
        self._pacer.charge(len(head))
        while head or content:
            # It is cut anew after each wait, in which the rate may have fallen.
            while seconds := self._pacer.try_admit(len(piece := content[: self._piece_bytes()])):
                self._sleep(seconds)
            self._pass(self._throttle.up, len(piece))
            with self._writing, self._in_thread, self._whole_record():
                opening = _HEADER.pack(_Kind.FRAMES, len(head) + len(piece)) + head
                self._put(self._line.encrypt(opening, piece[:_SENT_BYTES]))
                for at in range(_SENT_BYTES, len(piece), _SENT_BYTES):
                    self._put(self._line.encrypt(piece[at : at + _SENT_BYTES]))
            head, content = b"", content[len(piece) :]

    def read_into(self, buffer: memoryview) -> None:
        if not self._thread_may_read.wait(IDLE_SECONDS) or self._aborted.is_set():
            raise ConnectionError(_GONE)
        header: tuple[int, int] = _Kind.FRAMES, 0
        with self._in_thread:
            with suppress(OSError):
                while buffer:
                    if not self._frames_left:
                        kind, self._frames_left = header = self._next_header()
                        if kind != _Kind.FRAMES:
                            self._wake_for(1)
                            break
                    count = min(self._frames_left, len(buffer))
                    self._fill(buffer[:count], is_timed=True)
                    buffer, self._frames_left = buffer[count:], self._frames_left - count
            if buffer:
                self._thread_may_read.clear()
                self._loop.call_soon_threadsafe(self._handed_back.put_nowait, header)
                raise ConnectionError("the peer has stopped sending frames")

    def _next_header(self) -> tuple[int, int]:
        header, give_up_at = memoryview(bytearray(_HEADER.size)), time.monotonic() + IDLE_SECONDS
        while time.monotonic() < give_up_at:
            self._fill(header, is_timed=False)
            kind, length = _HEADER.unpack(header)
            if (kind, length) != (_Kind.PING, 0):
                return kind, length
        raise TimeoutError

    def _fill(self, buffer: memoryview, *, is_timed: bool) -> None:
        while True:
            self._pass(self._throttle.down, count := self._line.decrypt_into(buffer))
            if not (buffer := buffer[count:]):
                return
            try:
                size = self._line.take() if self._line.may_have_more else 0
            except BlockingIOError:
                size = 0
            if not size:
                self._wake_for(min(max(len(buffer) - self._line.waiting_bytes, 1), _WAKING_BYTES))
                self._waiting_since = time.monotonic() if is_timed else 0.0
                size = self._take()
                self._waiting_since, self._wire_seconds = 0.0, self.wire_seconds
            self.frame_bytes += size

    def _take(self) -> int:
        """On a slow link, what has come is taken though it is below the low-water mark, and so measured."""
        gap = min(_MEASURING_SECONDS, PING_SECONDS) if self._waiting_since else PING_SECONDS
        for _ in range(round(STALL_SECONDS / gap)):
            self._wait_until(select.POLLIN, gap)
            with suppress(BlockingIOError):
                return self._line.take()
        raise TimeoutError

    def _put(self, left: memoryview) -> None:
        while left:
            try:
                left = left[self._line.raw.send(left) :]
            except BlockingIOError:
                if not self._wait_until(select.POLLOUT, IDLE_SECONDS):
                    raise TimeoutError from None

    def _wait_until(self, event: int, seconds: float) -> bool:
        if self._aborted.is_set():
            raise ConnectionError(_GONE)
        poll = select.poll()
        poll.register(self._line.raw, event)
        return bool(poll.poll(1000 * seconds))

    def _wake_for(self, size: int) -> None:
        """Or every few packets would wake the thread."""
        if size != self._low_water:
            self._low_water = size
            self._line.raw.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    def _piece_bytes(self) -> int:
        return int(min(max(self._pacer.rate * PIECE_SECONDS, MIN_PIECE_BYTES), _PIECE_BYTES))

    def _pass(self, lane: Lane, size: int) -> None:
        while lane.is_held:
            self._sleep(HELD_SECONDS)
        if seconds := lane.book(size, time.monotonic()):
            self._sleep(seconds)

    def _sleep(self, seconds: float) -> None:
        if self._aborted.wait(seconds):
            raise ConnectionError("the transfer has ended")

    @contextmanager
    def _whole_record(self) -> Iterator[None]:
        """Nothing can follow a record that was cut short. The peer's last word can still be read."""
        try:
            yield
        except (OSError, asyncio.CancelledError) as error:
            with suppress(OSError):
                self._line.raw.shutdown(socket.SHUT_WR)
            if isinstance(error, OSError):  # timeouts too
                raise ConnectionError(f"{_GONE}: {error}") from error
            raise


@asynccontextmanager
async def open_stream(
    line: SecureSocket, pacer: Pacer, throttle: Throttle, max_message_bytes: int
) -> AsyncIterator[Stream]:
    """Takes the line over, and closes it."""
    stream = Stream(line, pacer, throttle, max_message_bytes)
    try:
        yield stream
        await stream._stop_tasks()
        await line.part(STALL_SECONDS)
    finally:
        stream.abort()
        try:
            await uninterrupted(stream._stop_tasks())
        finally:
            stream._close()
