import asyncio
import os
import queue
import random
import stat
import struct
import time
from contextlib import suppress

from msgspec.structs import replace

from tidepool.checkpoint import transfer
from tidepool.checkpoint.capture.tracker import UNLIMITED, Tracker
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.exchange import Bounds, keep
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.wire import messages

JOB = "7"
PAGE = 4096
MIB = 2**20


def new_store(path, limit=2**40):
    return CopyStore(path, limit)


def noise(size, seed=0):
    return random.Random(seed).randbytes(size)


def write_at(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def flip(path, offset):
    with open(path, "rb") as file:
        file.seek(offset)
        write_at(path, offset, bytes([file.read(1)[0] ^ 1]))


def tracker_of(store, directory):
    trackers = vars(store).setdefault("trackers", {})
    if directory not in trackers:
        trackers[directory] = Tracker(JOB, directory, directory.parent)
    return trackers[directory]


def lend(store, directory, number, base=None, limits=UNLIMITED, draft=None):
    """As a runner does."""
    snapshot, sealed = tracker_of(store, directory).capture(base, limits, draft).seal(1, number)
    store.lend(JOB, snapshot)
    return sealed


def sealed_into(store, capture, number, epoch=1, extra=b""):
    snapshot, sealed = capture.seal(epoch, number, extra)
    keep(store, JOB, snapshot)
    return sealed.checkpoint


def save(store, directory, number, base=None, epoch=1, extra=b""):
    """Leaves the store a holder of the directory as it is now."""
    capture = tracker_of(store, directory).capture(base if base in store.versions(JOB) else None)
    return sealed_into(store, capture, number, epoch, extra)


def describe(top):
    """All that a restore must keep, read with none of the product's code."""
    found, first_names = {}, {}
    for path in [top, *sorted(top.rglob("*"))]:
        status, name = path.lstat(), str(path.relative_to(top))
        content = os.readlink(path) if path.is_symlink() else path.read_bytes() if path.is_file() else None
        found[name] = (
            status.st_mode,
            status.st_mtime_ns,
            content,
            first_names.setdefault(status.st_ino, name),
        )
        assert not stat.S_ISSOCK(status.st_mode)
    return found


def restored(store, checkpoint, scratch):
    directory = scratch / f"restored{len(os.listdir(scratch))}"
    store.materialise(JOB, checkpoint, directory)
    return directory


class End:
    """One end of a pipe in memory. It breaks after `budget` bytes, and `tamper` may rewrite what it sends.

    A frame is counted and tampered with as one message. Frames wait once `allowed` bytes have been sent.
    """

    def __init__(self, inbox, outbox, frames, budget=float("inf"), tamper=lambda message: message):
        self.inbox, self.outbox, self.budget, self.tamper = inbox, outbox, budget, tamper
        self.frames, self.allowed, self.is_aborted = frames, float("inf"), False
        self.sent, self._unread, self._loop = [], b"", asyncio.get_running_loop()

    def write(self, head, content):
        while self.bytes_sent >= self.allowed and not self.is_aborted:
            time.sleep(0.001)
        frame = messages.decode(head[8:])
        message = b"." + messages.encode(replace(frame, payload=content) if content else frame)
        if self.is_aborted:
            raise ConnectionResetError
        if self.bytes_sent + len(message) > self.budget:
            self._loop.call_soon_threadsafe(self._break)
            raise ConnectionResetError
        self.sent.append(message)
        head, content = self.tamper(message)[1:], b""
        with suppress(BadCopy):
            if isinstance(frame := messages.decode(head), messages.Frame):
                head, content = messages.encode(replace(frame, payload=memoryview(b""))), frame.payload
        self.frames.put(struct.pack("<II", len(head), len(content)) + head + content)

    def read_into(self, buffer):
        if buffer and not self._unread:
            if (frame := self.frames.get()) is None:
                self.frames.put(None)
                raise ConnectionResetError
            self._unread = memoryview(frame)
        buffer[:], self._unread = self._unread[: len(buffer)], self._unread[len(buffer) :]

    def abort(self):
        self.is_aborted = True
        self.frames.put(None)

    def _break(self):
        self.close()
        self.inbox.put_nowait(None)

    async def send(self, message):
        assert len(message) <= transfer.MAX_MESSAGE_BYTES
        if self.bytes_sent + len(message) > self.budget:
            self._break()
            raise ConnectionResetError
        self.sent.append(message)
        self.outbox.put_nowait(self.tamper(message))

    async def receive(self):
        message = await self.inbox.get()
        if message is None:
            self.inbox.put_nowait(None)
            raise ConnectionResetError
        return message

    def close(self):
        self.outbox.put_nowait(None)
        self.frames.put(None)

    @property
    def bytes_sent(self):
        return sum(map(len, self.sent))


def pipe(**faults):
    one, other, frames = asyncio.Queue(), asyncio.Queue(), queue.SimpleQueue()
    return End(one, other, frames, **faults), End(other, one, frames)


def attempt(source, target, checkpoint, bounds=transfer.UNBOUNDED, **faults):
    """Returns the sender's end of the pipe, and the fault at each end or None."""

    async def run(role, store, end, *more):
        try:
            await role(store, JOB, checkpoint, end, *more)
        except transfer.TransferError as error:
            end.needs = error.needs
            return error.fault
        finally:
            end.close()

    async def both():
        near, far = pipe(**faults)
        return near, *await asyncio.gather(
            run(transfer.send, source, near), run(transfer.receive, target, far, bounds)
        )

    return asyncio.run(both())


def push(source, target, checkpoint, in_memory=False):
    """Returns the bytes that the source sent."""
    end, *faults = attempt(source, target, checkpoint, Bounds(in_memory=in_memory))
    assert faults == [None, None], faults
    assert checkpoint in (target.in_memory(JOB) if in_memory else ()) + target.versions(JOB)
    return end.bytes_sent
