"""A snapshot's file of records. One that has not changed stays where it is, so that deltas are small."""

import os
from array import array

from tidepool.drivers.snapshot.identity.layout import FOLDER_KEY, KEY, NAME_LENGTH, RECORD

_SIZE = RECORD.size
_EMPTY = bytes(_SIZE)
_BATCH = 4096


def column(records: bytes, field: int) -> "memoryview[int]":
    """One of the fields that come before the identity."""
    return memoryview(records).cast("Q")[field :: _SIZE // 8]


class Records:
    def __init__(self, file: int) -> None:
        self._file = file
        self._slots: dict[int, array[int]] = {}  # by folder
        self._hashes: dict[int, int] = {}
        self._free: list[int] = []
        self._count = 0

    def __del__(self) -> None:
        os.close(self._file)

    def load(self) -> tuple[int, int]:
        """How many records there are, and the length of all their names."""
        names = 0
        while content := os.pread(self._file, _BATCH * _SIZE, self._count * _SIZE):
            for slot, record in enumerate(RECORD.iter_unpack(content), self._count):
                names += record[NAME_LENGTH]
                if not record[KEY]:
                    self._free.append(slot)
                elif record[FOLDER_KEY] in self._slots:
                    self._slots[record[FOLDER_KEY]].append(slot)
                else:
                    self._slots[record[FOLDER_KEY]] = array("I", [slot])
            self._count += len(content) // _SIZE
        return self._count - len(self._free), names

    def __contains__(self, folder: int) -> bool:
        return folder in self._slots

    def of(self, folder: int) -> bytes:
        runs = _runs(sorted(self._slots.get(folder, ())))
        return b"".join(os.pread(self._file, count * _SIZE, first * _SIZE) for first, count in runs)

    def put(self, folder: int, content: bytes) -> None:
        if self._hashes.get(folder) == (digest := hash(content)):
            return
        new = {key: at * _SIZE for at, key in enumerate(column(content, KEY))}
        kept: list[int] = []
        freed: list[int] = []
        for first, count in _runs(sorted(self._slots.get(folder, ())), _BATCH):
            old = os.pread(self._file, count * _SIZE, first * _SIZE)
            for n, key in enumerate(column(old, KEY)):
                if key in new and content.startswith(old[n * _SIZE : (n + 1) * _SIZE], new[key]):
                    kept.append(first + n)
                    del new[key]
                else:
                    freed.append(first + n)
        self._release(freed[len(new) :])
        taken = sorted(freed[: len(new)] + [self._take() for _ in range(len(new) - len(freed))])
        self._write(taken, b"".join(content[at : at + _SIZE] for at in new.values()) if kept else content)
        self._slots[folder], self._hashes[folder] = array("I", kept + taken), digest

    def keep_only(self, folders: set[int]) -> None:
        for folder in self._slots.keys() - folders:
            self._release(sorted(self._slots.pop(folder)))
            self._hashes.pop(folder, None)
        self._free.sort(reverse=True)  # so that records that are made together lie together

    def _take(self) -> int:
        if self._free:
            return self._free.pop()
        self._count += 1
        return self._count - 1

    def _release(self, slots: list[int]) -> None:
        self._write(slots, _EMPTY * len(slots))
        self._free += slots

    def _write(self, slots: list[int], content: bytes) -> None:
        rest = memoryview(content)
        for first, count in _runs(slots):
            part, rest, at = rest[: count * _SIZE], rest[count * _SIZE :], first * _SIZE
            while part:
                written = os.pwrite(self._file, part, at)
                part, at = part[written:], at + written


def _runs(slots: list[int], longest: int = 1 << 24) -> list[list[int]]:
    """The first and the count of each run of neighbours."""
    runs: list[list[int]] = []
    following = -1
    for slot in slots:
        if slot == following and runs[-1][1] < longest:
            runs[-1][1] += 1
        else:
            runs.append([slot, 1])
        following = slot + 1
    return runs
