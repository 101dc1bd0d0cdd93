"""A snapshot's file of records. One that has not changed stays where it is, so that deltas are small."""

import os
from array import array

from tidepool.host.runtime.snapshot.identity.layout import RECORD, Record

_SIZE = RECORD.size
_EMPTY = bytes(_SIZE)


class Records:
    def __init__(self, file: int) -> None:
        self._file = file
        self._slots: dict[int, array[int]] = {}  # by folder
        self._hashes: dict[int, int] = {}
        self._free: list[int] = []
        self._count = 0

    def __del__(self) -> None:
        os.close(self._file)

    def load(self) -> dict[int, dict[int, Record]]:
        """By their folder's key and their own."""
        with open(self._file, "rb", closefd=False) as file:
            content = file.read()
        folders: dict[int, dict[int, Record]] = {}
        self._count = len(content) // _SIZE
        for slot, record in enumerate(RECORD.iter_unpack(content)):
            key, folder = record[:2]
            if not key:
                self._free.append(slot)
                continue
            if folder not in folders:
                folders[folder], self._slots[folder] = {}, array("I")
            folders[folder][key] = record
            self._slots[folder].append(slot)
        return folders

    def put(self, folder: int, content: bytes) -> None:
        if self._hashes.get(folder) == (digest := hash(content)):
            return
        new = dict.fromkeys(content[at : at + _SIZE] for at in range(0, len(content), _SIZE))
        kept: list[int] = []
        freed: list[int] = []
        for first, count in _runs(sorted(self._slots.get(folder, ()))):
            old = os.pread(self._file, count * _SIZE, first * _SIZE)
            for n in range(count):
                (freed if new.pop(old[n * _SIZE : (n + 1) * _SIZE], True) else kept).append(first + n)
        self._release(freed[len(new) :])
        taken = sorted(freed[: len(new)] + [self._take() for _ in range(len(new) - len(freed))])
        self._write(taken, b"".join(new))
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


def _runs(slots: list[int]) -> list[list[int]]:
    """The first and the count of each run of neighbours."""
    runs: list[list[int]] = []
    following = -1
    for slot in slots:
        if slot == following:
            runs[-1][1] += 1
        else:
            runs.append([slot, 1])
        following = slot + 1
    return runs
