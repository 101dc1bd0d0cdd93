"""Whether an `ETag` is a hash of its file. Any other may outlast a change, as one made of a time does."""

import hashlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from blake3 import blake3

MIB = 1 << 20
_HASH = re.compile(r"(?<![0-9a-f])([0-9a-f]{16,64})(?:-([1-9][0-9]{0,4}))?(?![0-9a-f])")
_MD5_DIGITS, _SHA1_DIGITS = 32, 40
_USUAL_PARTS = 8, 16, 5, 15, 64, 100, 50, 10, 32, 128, 256, 512  # MiB, as S3's clients upload them
_MOST_GUESSES = 3


def is_a_hash_of(etag: str, file: Path) -> bool:
    if not (found := _HASH.search(etag.lower())):
        return False
    return any(each.startswith(found[1]) for each in _hashes(file, len(found[1]), int(found[2] or 0)))


def _hashes(file: Path, digits: int, parts: int) -> Iterator[str]:
    """The likeliest first, since each reads the file."""
    size = file.stat().st_size
    if parts:
        least = max(1, -(-size // (parts * MIB)))
        fitting = (mib for mib in dict.fromkeys((*_USUAL_PARTS, least)) if -(-size // (mib * MIB)) == parts)
        for mib in list(fitting)[: _MOST_GUESSES if parts > 1 else 1]:
            yield hashlib.md5(b"".join(_digests(file, hashlib.md5, mib * MIB))).hexdigest()
        return
    kinds: list[Callable[[], Any]] = [hashlib.sha256, blake3]
    if digits == _MD5_DIGITS:
        kinds.insert(0, hashlib.md5)
    elif digits == _SHA1_DIGITS:  # alone, or as git has it
        kinds = [hashlib.sha1, lambda: hashlib.sha1(b"blob %d\0" % size)]
    for kind in kinds:
        yield b"".join(_digests(file, kind, size)).hex()


def _digests(file: Path, kind: Callable[[], Any], part_bytes: int) -> Iterator[bytes]:
    with file.open("rb") as reader:
        while reader.peek(1):
            part = kind()
            for _ in range(0, part_bytes, MIB):
                part.update(reader.read(MIB))
            yield part.digest()
