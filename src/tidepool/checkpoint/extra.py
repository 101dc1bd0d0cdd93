"""What a root hash covers besides the files (rule 4): the output heads and, for a snapshot, its platform.

So state and output cannot be mixed up, and no record can pass one kind of checkpoint off as the other.
"""

import msgspec

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job import Head, Output
from tidepool.model.platforms import Platform


class _Extra(msgspec.Struct, array_like=True):
    stdout: Head
    stderr: Head
    platform: Platform | None = None


def encode(output: Output, platform: Platform | None) -> bytes:
    return msgspec.msgpack.encode(_Extra(output.stdout, output.stderr, platform) if platform else output)


def decode(extra: bytes) -> tuple[Output, Platform | None]:
    try:
        found = msgspec.msgpack.decode(extra, type=_Extra)
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        raise TidepoolError(Code.INVALID, "The checkpoint does not name its output and kind.") from None
    return Output(found.stdout, found.stderr), found.platform
