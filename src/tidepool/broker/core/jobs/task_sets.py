"""Sets of an array's tasks, as the bits of one number, so that a million cost no loop in Python."""

from collections.abc import Iterable, Sequence
from itertools import compress, count
from typing import TypeAlias

TaskSet: TypeAlias = int

_DIGITS_AS_FLAGS = bytes.maketrans(b"01", b"\0\1")


def set_of(tasks: Iterable[int]) -> TaskSet:
    if isinstance(tasks, range):
        return ((1 << len(tasks)) - 1) << tasks.start
    tasks = list(tasks)
    bitmap = bytearray(max(tasks, default=0) // 8 + 1)
    for task in tasks:
        bitmap[task >> 3] |= 1 << (task & 7)
    return from_bitmap(bitmap)


def listed(tasks: TaskSet) -> Sequence[int]:
    """In order."""
    if not tasks:
        return ()
    if len(span := range(lowest(tasks), tasks.bit_length())) == tasks.bit_count():
        return span
    return list(compress(count(), f"{tasks:b}"[::-1].encode().translate(_DIGITS_AS_FLAGS)))


def lowest(tasks: TaskSet) -> int:
    return (tasks & -tasks).bit_length() - 1


def to_bitmap(tasks: TaskSet, size: int) -> bytes:
    return tasks.to_bytes((size + 7) // 8, "little")


def from_bitmap(bitmap: bytes | bytearray) -> TaskSet:
    return int.from_bytes(bitmap, "little")
