"""What a root hash covers besides the files (rule 4): the output heads and, for a snapshot, its platform.

So state and output cannot be mixed up, and no record can pass one kind of checkpoint off as the other.
A capture that is parked, or made with no vault in reach, also carries the output that the vault lacks.
"""

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head, Output, Stream
from tidepool.model.platforms import Platform


class Segment(msgspec.Struct, frozen=True, array_like=True):
    stream: Stream
    after: Head
    blob: bytes


class _Extra(msgspec.Struct, array_like=True):
    stdout: Head
    stderr: Head
    platform: Platform | None = None


class _Carrying(_Extra):
    segments: tuple[Segment, ...] = ()


def encode(output: Output, platform: Platform | None, carried: tuple[Segment, ...] = ()) -> bytes:
    if carried:
        return msgspec.msgpack.encode(_Carrying(output.stdout, output.stderr, platform, carried))
    return msgspec.msgpack.encode(_Extra(output.stdout, output.stderr, platform) if platform else output)


def decode(extra: bytes) -> tuple[Output, Platform | None]:
    found = _decode(extra)
    return Output(found.stdout, found.stderr), found.platform


def carried(extra: bytes) -> tuple[Segment, ...]:
    return _decode(extra).segments


def _decode(extra: bytes) -> _Carrying:
    try:
        return msgspec.msgpack.decode(extra, type=_Carrying)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        raise TidepoolError(Code.INVALID, "The checkpoint does not name its output and kind.") from None
