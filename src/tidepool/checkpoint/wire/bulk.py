"""Frames on a connection of their own, so that no payload is copied on its way. All of it blocks.

Each is two lengths of four bytes, the message without its payload, and the payload. `End` comes last.
"""

import struct
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Protocol

from msgspec.structs import replace

from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.wire import messages
from tidepool.checkpoint.wire.buffers import Buffers
from tidepool.checkpoint.wire.messages import End, Frame

_LENGTHS = struct.Struct("<II")
_MAX_HEAD_BYTES = 32 * 1024
_NOTHING = memoryview(b"")


class Bulk(Protocol):
    """Ordered bytes, from the sender to the receiver. A failure is a `ConnectionError`."""

    def write(self, head: bytes, content: memoryview, /) -> None: ...

    def read_into(self, buffer: memoryview, /) -> None: ...

    def abort(self) -> None:
        """From any thread. Whoever reads or writes then fails at once."""


def write_frames(bulk: Bulk, frames: Iterator[Frame]) -> int:
    """Returns the bytes that it wrote."""
    size = 0
    for message in chain[Frame | End](frames, [End()]):
        payload = message.payload if isinstance(message, Frame) else _NOTHING
        head = messages.encode(replace(message, payload=_NOTHING) if isinstance(message, Frame) else message)
        bulk.write(_LENGTHS.pack(len(head), len(payload)) + head, payload)
        size += _LENGTHS.size + len(head) + len(payload)
    return size


def read_frames(bulk: Bulk, take: Callable[[Frame], bool]) -> None:
    """Until `End`, or until `take` has enough. Payloads begin on a page, as writes past the cache need."""
    buffers = Buffers()
    while True:
        bulk.read_into(lengths := memoryview(bytearray(_LENGTHS.size)))
        head_bytes, payload_bytes = _LENGTHS.unpack(lengths)
        if head_bytes > _MAX_HEAD_BYTES or payload_bytes > messages.MAX_PAYLOAD_BYTES:
            raise BadCopy("The other end sent too long a message.")
        bulk.read_into(head := memoryview(bytearray(head_bytes)))
        if isinstance(message := messages.decode(head), End):
            return
        if not isinstance(message, Frame):
            raise BadCopy(f"The other end sent {type(message).__name__} in place of Frame.")
        bulk.read_into(payload := buffers.take(payload_bytes).data)
        if take(replace(message, payload=payload)):
            return
