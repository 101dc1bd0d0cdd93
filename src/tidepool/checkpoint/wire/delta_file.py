"""A version's encoded delta, kept so that it can be sent and relayed without encoding it again.

It is only a cache. It is not synced, every message has a checksum, and whatever is missing from it is
sent as whole blocks. It holds the frames or their outlines, then the offer, then the offer's place.
"""

import os
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from io import BufferedReader
from pathlib import Path

from tidepool import durable
from tidepool.checkpoint.disk.version import Draft, read_next
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.manifest import digest_of
from tidepool.checkpoint.wire import messages
from tidepool.checkpoint.wire.messages import MAX_OFFER_BYTES, Encoding, Frame, Message, Offer, Outline

_NUMBER_BYTES = 8
_CHECKSUM_BYTES = 16


class DeltaWriter:
    """Lives as long as its draft does, and leaves nothing behind unless its version is committed."""

    def __init__(self, draft: Draft, path: Path) -> None:
        self._draft = draft
        self._path = path
        descriptor, temporary = tempfile.mkstemp(prefix=durable.TEMPORARY_PREFIX, dir=path.parent)
        self._temporary = Path(temporary)
        self._file = os.fdopen(descriptor, "wb")
        draft.cleanup.callback(self._discard)

    def add(self, frame: Frame | Outline) -> int:
        """Returns the disk that it takes."""
        if isinstance(frame, Outline):
            return self._append(frame) if max(frame.sources) >= 0 else 0
        if frame.encoding is Encoding.PLAIN:
            return self.add(Outline(frame.rows, frame.sources, frame.sent))
        return self._append(frame)

    def finish(self, offer: Offer) -> int:
        """Returns the size of the offer."""
        place = self._file.tell()
        size = self._append(offer) - _NUMBER_BYTES - _CHECKSUM_BYTES
        self._file.write(place.to_bytes(_NUMBER_BYTES, "little"))
        self._file.close()
        os.replace(self._temporary, self._path)
        return size

    def _append(self, message: Message) -> int:
        content = messages.encode(message)
        header = len(content).to_bytes(_NUMBER_BYTES, "little") + _checksum(content)
        self._draft.spend(len(header) + len(content))
        self._file.write(header)
        self._file.writelines(spill.pieces(content))
        return len(header) + len(content)

    def _discard(self) -> None:
        with suppress(OSError):  # a full disk fails the last flush
            self._file.close()
        self._temporary.unlink(missing_ok=True)
        if not self._path.with_suffix(".version").exists():
            self._path.unlink(missing_ok=True)


def read_offer(file: BufferedReader) -> Offer | None:
    with suppress(OSError, BadCopy):
        end = file.seek(-_NUMBER_BYTES, os.SEEK_END)
        file.seek(min(int.from_bytes(file.read(_NUMBER_BYTES), "little"), end))
        if isinstance(offer := _read_message(file), Offer):
            return offer
    return None


def read_frames(file: BufferedReader) -> Iterator[Frame | Outline]:
    """As many as are intact."""
    with suppress(OSError, BadCopy):
        file.seek(0)
        while isinstance(frame := _read_message(file), Frame | Outline):
            yield frame


def _checksum(content: memoryview) -> bytes:
    return digest_of(spill.pieces(content))[:_CHECKSUM_BYTES]


def _read_message(file: BufferedReader) -> Message:
    length = int.from_bytes(file.read(_NUMBER_BYTES), "little")
    checksum = file.read(_CHECKSUM_BYTES)
    content = read_next(file, min(length, MAX_OFFER_BYTES, os.fstat(file.fileno()).st_size))
    if _checksum(content) != checksum:
        raise BadCopy("A stored delta does not match its checksum.")
    return messages.decode(content)
