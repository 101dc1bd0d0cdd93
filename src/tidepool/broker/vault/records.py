"""Checksummed records, end to end in a file that is only appended to, as in packs and in the log.

One that is torn or rotten is stepped over, so it harms no other.
"""

import errno
import os
import struct
import zlib
from collections.abc import Iterator
from typing import BinaryIO

MARK = b"\xf7TPb"
_FRAME = struct.Struct("<4sII")  # the mark, and the payload's length and CRC-32
_SEARCH_BYTES = 512

FRAME_BYTES = _FRAME.size
BUFFER_BYTES = 256 << 10


def framed(payload: bytes) -> bytes:
    return _FRAME.pack(MARK, len(payload), zlib.crc32(payload)) + payload


def scan(file: BinaryIO, at: int, end: int, largest: int) -> Iterator[tuple[int, bytes]]:
    """Each sound record's offset and payload."""
    base, window = at, b""
    while at < end:
        if at >= base + len(window):
            base, window = at, read(file, at, min(end - at, BUFFER_BYTES)) or bytes(_SEARCH_BYTES)
        # A record may cross the window's end, or the window an unreadable sector.
        if payload := _payload_in(window, at - base, largest) or sound_payload(file, at, largest):
            yield at, payload
            at += FRAME_BYTES + len(payload)
        else:
            ahead = read(file, at + 1, _SEARCH_BYTES).find(MARK)
            at += 1 + (ahead if ahead >= 0 else _SEARCH_BYTES - len(MARK))


def sound_payload(file: BinaryIO, offset: int, largest: int) -> bytes | None:
    frame = read(file, offset, FRAME_BYTES).ljust(FRAME_BYTES)
    mark, length, _ = _FRAME.unpack(frame)
    if mark != MARK or length > largest:
        return None
    return _payload_in(frame + read(file, offset + FRAME_BYTES, length), 0, largest)


def _payload_in(window: bytes, offset: int, largest: int) -> bytes | None:
    if (start := offset + FRAME_BYTES) > len(window):
        return None
    mark, length, checksum = _FRAME.unpack_from(window, offset)
    if mark != MARK or length > largest or start + length > len(window):
        return None
    return payload if zlib.crc32(payload := window[start : start + length]) == checksum else None


def read(file: BinaryIO, offset: int, length: int) -> bytes:
    """Nothing, if that meets a sector that cannot be read."""
    try:
        file.seek(offset)
        return file.read(length)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return b""


def write_all(file: BinaryIO, content: bytes) -> None:
    while content:
        content = content[file.write(content) :]


def private(path: str, flags: int) -> int:
    return os.open(path, flags, 0o600)
