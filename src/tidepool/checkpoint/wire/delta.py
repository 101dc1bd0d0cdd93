"""How a version arrived, kept in memory so that it can be passed on without comparing or encoding again.

Of most frames it keeps only the *outline*: which pages, of which blocks. Those are read again when they are
sent. A payload is kept until a relay has passed it on; and for good only if it is an XOR or a patch.
"""

from __future__ import annotations

import threading

import msgspec

from tidepool.checkpoint.wire.messages import Encoding, Frame, Offer, Outline

KEPT_BYTES = 24 * 2**20  # of payloads; the oldest go first

_decode = msgspec.msgpack.Decoder(Outline).decode


class Delta:
    """One thread adds to it, while others read."""

    def __init__(self, offer: Offer, kept_bytes: float = KEPT_BYTES) -> None:
        self.offer = offer
        self._outlines: list[bytes] = []  # encoded, since objects would take ten times the memory
        self._frames: dict[int, Frame] = {}
        self._room, self._lock = kept_bytes, threading.Lock()
        self.forgotten = 0  # no frame before this one has its payload

    def __len__(self) -> int:
        return len(self._outlines)

    def __getitem__(self, index: int) -> Frame | Outline:
        return self._frames.get(index) or _decode(self._outlines[index])

    def add(self, frame: Frame | Outline, is_awaited: bool = True) -> None:
        if isinstance(frame, Frame) and (is_awaited or frame.encoding is not Encoding.PACKED):
            with self._lock:
                self._frames[len(self)] = frame
                self._room -= len(frame.payload)
                while self._room < 0:
                    self.forgotten = next(iter(self._frames)) + 1
                    self._room += len(self._frames.pop(self.forgotten - 1).payload)
        self._outlines.append(
            msgspec.msgpack.encode(Outline(frame.rows, frame.sources, frame.sent, frame.seal))
        )

    def passed_on(self, index: int) -> None:
        """The next frame can then have its buffer, which is still in the processor's cache."""
        with self._lock:
            if (frame := self._frames.get(index)) and frame.encoding is Encoding.PACKED:
                self._room += len(self._frames.pop(index).payload)

    def settle(self) -> Delta | None:
        """What is worth keeping once the version is whole."""
        with self._lock:
            self._frames = {
                index: each
                for index, each in self._frames.items()
                if each.encoding not in (Encoding.PLAIN, Encoding.RAW, Encoding.PACKED)
            }
        return self if self.offer.base else None
