"""What the two ends of a transfer say.

receiver: Have, or Done     sender: Offer     receiver: Want     sender: Frame..., End     receiver: Done

Either end may say Refuse instead. A receiver says Done early if another sender has brought the rest.
"""

from enum import IntEnum
from typing import Annotated, TypeAlias

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tables.arrays import np
from tidepool.checkpoint.tables.entries import MAX_BLOCKS, MAX_MANIFEST_BYTES
from tidepool.model.host_messages import TransferFault
from tidepool.model.job import Checkpoint

MAX_HAVE = 8
MAX_FRAME_ROWS = 816  # of a delta, whose blocks may each have one changed page
SHORT_FRAME_ROWS = 64  # of any other
PLAIN_FRAME_PAGES = 816
LONG_FRAME_PAGES = 4096  # of packs, in a large delta
MAX_REFERENCE_ROWS = 96
MAX_PAYLOAD_BYTES = 20 * 2**20  # packs that are read again may bring dead pages
MAX_FRAME_BYTES = 5 * 2**20  # of any other message but an offer
MAX_OFFER_BYTES = MAX_MANIFEST_BYTES + 2**20

_Row: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_BLOCKS)]
_Source: TypeAlias = Annotated[int, Meta(ge=-1, lt=MAX_BLOCKS)]
_Mask: TypeAlias = Annotated[int, Meta(ge=0, le=0xFFFF)]


class Encoding(IntEnum):
    """PLAIN and RAW are only for hosts of 0.5.1."""

    PLAIN = 0
    XOR = 1  # with the pages at the same places in the source rows
    XOR_SHUFFLE = 2  # and then byte 0 of every 8-byte word, byte 1 of every word, ...
    PATCH = 3  # compressed with the reference rows as a dictionary, for data that has moved
    RAW = 4  # plain, and not compressed
    PACKED = 5  # see packs.py


class _Message(Struct, frozen=True, array_like=True, tag=True):
    pass


class Have(_Message, frozen=True):
    format: int
    versions: Annotated[tuple[Checkpoint, ...], Meta(max_length=MAX_HAVE)]
    # Nothing reads these two, but a peer of 0.5.1 finds the next field by its place.
    takes_short_pieces: bool = True
    takes_raw: bool = True
    frame_rows: Annotated[int, Meta(ge=SHORT_FRAME_ROWS)] = SHORT_FRAME_ROWS  # the most that it takes
    takes_packs: bool = False


class Offer(_Message, frozen=True):
    base: Checkpoint | None  # one that the receiver has
    manifest: memoryview  # compressed, with the base's manifest as a dictionary
    disk_bytes: Annotated[int, Meta(ge=0)] = 0  # what a holder of the base should reserve for a delta
    alone: bool = False  # the manifests are so long that no dictionary was used
    packing: Annotated[float, Meta(ge=0, le=2)] = 1.0  # about what packs take, as a share of their pages


class Want(_Message, frozen=True):
    rows: bytes  # a bit for each, compressed
    backwards: bool = False  # another sender has begun with the first row


class Frame(_Message, frozen=True):
    rows: Annotated[list[_Row], Meta(min_length=1, max_length=MAX_FRAME_ROWS)]
    sources: Annotated[list[_Source], Meta(max_length=MAX_FRAME_ROWS)]  # each row's row in the base, or -1
    sent: Annotated[list[_Mask], Meta(max_length=MAX_FRAME_ROWS)]  # each row's pages that are in the payload
    encoding: Encoding
    reference: Annotated[list[_Row], Meta(max_length=MAX_REFERENCE_ROWS)]
    payload: memoryview
    picks: bytes = (
        b""  # a uint16 for each sent page: which of the packs' pages it is. Empty if all, in order.
    )
    seal: bytes = b""  # see `codec.seal_of`

    @property
    def stands_alone(self) -> bool:
        """Whether it owes nothing to a base, so that any holder of its blocks can make it again."""
        is_plain = self.encoding in (Encoding.PLAIN, Encoding.RAW, Encoding.PACKED)
        return is_plain and max(self.sources) < 0 and not self.reference


class Outline(Struct, frozen=True, array_like=True):
    """Never sent. It stands for a frame, whose payload can be read from the version."""

    rows: list[_Row]
    sources: list[_Source]
    sent: list[_Mask]
    seal: bytes


class End(_Message, frozen=True):
    pass


class Done(_Message, frozen=True):
    pass


class Refuse(_Message, frozen=True):
    fault: TransferFault
    reason: Annotated[str, Meta(max_length=1000)]
    needs: Annotated[int, Meta(ge=0)] = 0  # as in `TransferFailed`


Message: TypeAlias = Have | Offer | Want | Frame | End | Done | Refuse

_decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(Message)


def encode(message: Message) -> memoryview:
    if not isinstance(message, Offer) or len(message.manifest) < spill.LARGE_BYTES:
        return memoryview(msgspec.msgpack.encode(message))
    bare = np.frombuffer(msgspec.msgpack.encode(replace(message, manifest=memoryview(b""))), np.uint8)
    tail = len(msgspec.msgpack.encode((message.disk_bytes, message.alone, message.packing))) - 1
    return spill.joined([bare[: -tail - 2], *spill.as_msgpack(message.manifest), bare[-tail:]]).data


def decode(content: bytes | bytearray | memoryview) -> Message:
    try:
        return _decoder.decode(content)
    except (ValueError, RecursionError) as error:
        raise BadCopy(f"A message is malformed: {error}") from None
