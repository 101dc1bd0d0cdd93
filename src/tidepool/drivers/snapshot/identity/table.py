"""Pairs a snapshot's records with this host's files, into the table that the shim reads."""

import mmap
import os
from array import array
from itertools import pairwise

from tidepool.drivers.snapshot.identity import walking
from tidepool.drivers.snapshot.identity.layout import (
    END,
    ENTRY,
    FOLDER,
    IDENTITY,
    IS_LATER,
    ITS_IDENTITY,
    KEY,
    LISTED_INODE,
    LOOSE,
    MODIFIED,
    MOUNT,
    NEXT,
    PAGE,
    POSITION,
    RECORD,
    SIZE,
    TABLE,
    TASK,
    TYPE,
    Record,
)
from tidepool.drivers.snapshot.identity.records import Records, column
from tidepool.drivers.snapshot.identity.saving import device_and_mount
from tidepool.drivers.snapshot.identity.shim import Shim

TYPE_CHECKING = False  # importing `typing` would slow every start
if TYPE_CHECKING:
    from collections.abc import Iterator

_NO_LISTING = (END, 0, 0, 0, 0)
_REGULAR = 8
_SIEVE_SHARE = 64  # of the table, which makes at least 20 bits for each entry
_SHIFTS = slice(10, 12)  # in its header
Listing = tuple[int, int, int, int, int]  # as in an entry
Mount = tuple[int, int, int, int, int]  # id, device, the shown ones, and what is added to inodes


def size_for(entries: int, names: int) -> int:
    """A power of two that is enough. Processes map the table before it is made."""
    size = entries * (ENTRY.size + 1) + names + 12 * _slot_count(entries) + 4 * PAGE
    return 1 << (size + size // (_SIEVE_SHARE - 1)).bit_length()


def _slot_count(entries: int) -> int:
    return 1 << (entries * 3 // 2 + 1).bit_length()


def make_empty(file: int, size: int, raw: int, allowance: int) -> None:
    """With that, the shim shows everything as it is, but adds `raw` to CLOCK_MONOTONIC_RAW."""
    os.ftruncate(file, size + PAGE)
    os.pwrite(file, TABLE.pack(0, size, *[0] * 6, TABLE.size, 1, raw, allowance, 0, 0, TABLE.size, 1), 0)


class Table:
    def __init__(self, shim: Shim, records: Records, size: int, mounts: list[Mount]) -> None:
        self.reserved: set[tuple[int, int]] = set()  # of host files in use that have changed, or are not here
        self._shim, self._records, self._size, self._mounts = shim, records, size, _packed(mounts)
        # What every program reads follows the header, where one fault maps it all.
        self._devices, self._sieve = _packed(_deciding(mounts)), bytes(size // _SIEVE_SHARE)
        self._entries, self._names = bytearray(), bytearray(1)
        self._names_start = TABLE.size + len(self._devices) + len(self._sieve)
        self._listings: dict[bytes, Listing] = {}

    def add_trees(self, tops: set[bytes]) -> None:
        """Inner folders come first, so that each entry of a folder has its listing."""
        paths = [path for path in tops - self._listings.keys() if self._shim.key(0, path) in self._records]
        found = {}
        walking.find_wires()
        for path in paths:
            try:
                content, names = found[path] = walking.listing(self._shim, path, names_all=True)
            except OSError:
                if walking.is_under(path, walking.WRITABLE):
                    raise
                continue
            kinds = content[RECORD.size - 4 :: RECORD.size]
            inner = (
                os.path.join(path, name) for name, kind in zip(names, kinds, strict=True) if kind == FOLDER
            )
            paths += [each for each in inner if each not in tops and self._shim.key(0, each) in self._records]
        for path in sorted(found, reverse=True):
            self._listings[path] = self._add_listing(path, *found.pop(path))

    def add_files(self, files: set[bytes]) -> None:
        loose = {record[KEY]: record for record in RECORD.iter_unpack(self._records.of(LOOSE))}
        for path in sorted(files, key=walking.is_live):
            if saved := loose.get(self._shim.key(LOOSE, path)):
                self._add_loose(path, saved)

    def write(self, file: int, restores: int, ticks: int, tasks: bytes) -> None:
        for device, inode in self.reserved:
            self._entries += ENTRY.pack(b"", IDENTITY.pack(device, inode, *[0] * 7), *[0] * 10)
        count = len(self._entries) // ENTRY.size
        slots = bytes(12 * _slot_count(count))
        with mmap.mmap(file, self._size) as table:
            starts = [TABLE.size]
            for part in (self._devices, self._sieve, self._names, self._mounts, tasks, self._entries, slots):
                table[starts[-1] : starts[-1] + len(part)] = part
                starts.append(starts[-1] + len(part) + -len(part) % 8)
            header = (
                *(restores, self._size, ticks),
                *(starts[3], len(self._mounts) // MOUNT.size, starts[4], len(tasks) // TASK.size),
                *(starts[5], starts[6], _slot_count(count), *TABLE.unpack_from(table)[_SHIFTS]),
                *(starts[0], len(self._devices) // MOUNT.size, starts[1], len(self._sieve) // 8),
            )
            TABLE.pack_into(table, 0, *header)
            self._shim.fill_indexes(table, count)

    def _add_listing(self, path: bytes, content: bytes, names: list[bytes]) -> Listing:
        places = {key: at for at, key in enumerate(column(content, KEY))}
        is_hosts = walking.is_under(path, walking.HOSTS)
        first, positions = len(self._entries) // ENTRY.size, array("q")
        for record in _in_order(self._records.of(self._shim.key(0, path))):
            if (at := places.get(record[KEY])) is None:
                continue
            real, name = RECORD.unpack_from(content, at * RECORD.size), names[at]
            if shown := _for_hosts_file(record, real) if is_hosts else record[ITS_IDENTITY]:
                inner = self._listings.get(os.path.join(path, name)) if real[TYPE] == FOLDER else None
                self._add_entry(record, real, shown, name, inner)
                if not record[IS_LATER]:
                    positions.append(record[POSITION])
        descends = 2 * sum(a > b for a, b in pairwise(positions[2:])) > len(positions) - 3
        return record[NEXT], first, len(positions), descends, len(positions) == len(names)

    def _add_loose(self, path: bytes, saved: Record) -> None:
        real = RECORD.unpack(self._shim.describe(path)) if os.path.exists(path) else None
        is_hosts = walking.is_under(path, walking.HOSTS)
        if real and (shown := _for_hosts_file(saved, real) if is_hosts else saved[ITS_IDENTITY]):
            self._add_entry(saved, real, shown, b"", self._listings.get(path))
        else:
            self.reserved.add(IDENTITY.unpack(saved[ITS_IDENTITY])[:2])

    def _add_entry(self, saved: Record, real: Record, shown: bytes, name: bytes, own: Listing | None) -> None:
        end, *listing = own or _NO_LISTING
        place = (saved[POSITION], saved[LISTED_INODE], end, self._names_start + len(self._names))
        self._entries += ENTRY.pack(real[ITS_IDENTITY], shown, *place, *listing, real[TYPE], len(name))
        self._names += name + b"\0"


def _for_hosts_file(saved: Record, real: Record) -> bytes:
    """Its identity, or nothing for a new file, as after an update. A package has one mtime everywhere."""
    old, new = (list(IDENTITY.unpack(record[ITS_IDENTITY])) for record in (saved, real))
    differs = (old[SIZE], old[MODIFIED]) != (new[SIZE], new[MODIFIED])
    if saved[TYPE] != real[TYPE] or (real[TYPE] == _REGULAR and differs):
        return b""
    old[MODIFIED] = new[MODIFIED]  # a folder may have other names here, and caches go by that
    return IDENTITY.pack(*old)


def _in_order(records: bytes) -> "Iterator[Record]":
    """By their links if they have any, and otherwise by their positions."""
    positions, links = column(records, POSITION), column(records, NEXT)
    order = []
    if all(links):
        places, position = {position: at for at, position in enumerate(positions)}, 0
        while position in places:
            order.append(places.pop(position))
            position = links[order[-1]]
    if len(order) < len(positions):
        is_later = records[RECORD.size - 2 :: RECORD.size]
        order = sorted(range(len(positions)), key=lambda at: is_later[at] << 64 | positions[at])
    return (RECORD.unpack_from(records, at * RECORD.size) for at in array("I", order))


def mounts(shim: Shim, saved: dict[str, list[int]]) -> list[Mount]:
    """Where two devices here stand for one of the first host's, their new files' numbers are kept apart."""
    real = {name: device_and_mount(record) for name, record in walking.devices(shim).items()}
    rows: list[Mount] = []
    behind: dict[int, list[int]] = {}
    for name in sorted(real, key=lambda name: (name not in saved, name != "/usr")):
        (device, mount), (shown_device, shown_mount) = real[name], saved.get(name, real[name])
        if device not in (devices := behind.setdefault(shown_device, [])):
            devices.append(device)
        row = (mount, device, shown_mount, shown_device, devices.index(device) << 48)
        rows.insert(0 if os.fsencode(name) in walking.WRITABLE else len(rows), row)  # the shim's first guess
    return rows


def _deciding(mounts: list[Mount]) -> list[Mount]:
    """Each device's first mount, followed by those on which it stands for another."""
    by_device: dict[int, list[Mount]] = {}
    for mount in mounts:
        rows = by_device.setdefault(mount[1], [])
        if not rows or mount[3] != rows[0][3]:
            rows.append(mount)
    return [mount for rows in by_device.values() for mount in rows]


def _packed(mounts: list[Mount]) -> bytes:
    return b"".join(MOUNT.pack(*mount) for mount in mounts)
