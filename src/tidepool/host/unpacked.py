"""Software or data that jobs use in turn: what it takes of the disk, and whether it is still right."""

import os
import stat
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from tidepool.checkpoint.tree import remove_tree
from tidepool.files import tree
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import PERMISSIONS, Entry, Kind, read_index, read_manifest
from tidepool.files.cursor import READ_AND_SEARCH, Cursor, Place
from tidepool.files.items import items_of
from tidepool.files.unpack import Unpacking, survey
from tidepool.host.direct_reads import is_cached_as_on_disk, others_reads
from tidepool.host.known_files import KnownFiles
from tidepool.host.opened_files import OpenedFiles
from tidepool.host.runtime.bubblewrap import give_to_jobs
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import Bundle

BLOCK_BYTES = 4096  # on any file system, so that a job is judged alike on every host
LONGEST_INLINE_LINK = 59
LARGE_BYTES = 128 * 2**20  # of such a folder, only the files that have been opened are read
TRUST_LARGE_SECONDS = 60.0


class Unpacked:
    """Making one unpacks the bundle. All of it blocks, and is for one thread at a time."""

    def __init__(self, bundle: Bundle, source: BlobSource, folder: Path) -> None:
        self.folder = folder
        self.is_damaged = False
        self._bundle, self._source = bundle, source
        self._read_at = self._compared_at = time.monotonic()
        remove_tree(folder)  # whatever a broken attempt left
        entries = self._entries()
        Unpacking(items_of(entries, read_manifest(bundle, source).data), folder, bundle.digest).run(source)
        give_to_jobs(folder)
        self._stamps, self._known = self._stamps_now(), KnownFiles(folder)
        folders = (entry.path for entry in entries if entry.kind is Kind.DIRECTORY)
        self._opened = OpenedFiles(folder, folders) if bundle.size > LARGE_BYTES else None
        self._others_reads = others_reads(folder)

    def is_trusted(self, moment: float) -> bool:
        """Whether a job may start on it unread. Nothing that the job does is believed without a reading."""
        return moment <= self._read_at + (TRUST_LARGE_SECONDS if self._opened else 0.0)

    def check(self, moment: float, is_in_use: bool = False) -> None:
        """Finds out if anything that was read from it before that moment may have been wrong."""
        self.is_damaged |= self._stamps_now() != self._stamps  # even if it was undone, a job may have met it
        is_read = moment <= self._read_at if is_in_use else self.is_trusted(moment)
        if self.is_damaged or is_read:
            return
        began = time.monotonic()
        if self._is_intact():
            self._read_at = began
        else:
            self.is_damaged = True

    def compare_with_disk(self, moment: float) -> None:
        """`check` reads the page cache. A job that uses `O_DIRECT` sees the disk's bytes."""
        if self.is_damaged or moment <= self._compared_at:
            return
        began, opened, reads = time.monotonic(), self._opened, others_reads(self.folder)
        if reads and reads == self._others_reads:
            return
        try:
            entries = self._opened_among(self._entries())
            with Cursor() as cursor:
                for entry in (each for each in entries if each.kind is Kind.FILE):
                    with cursor.file(Place(self.folder, entry.path)) as file:
                        self.is_damaged |= not is_cached_as_on_disk(file, entry.extents)
        except (TidepoolError, OSError):
            self.is_damaged = True
        if opened:
            opened.catch_up()
        self._compared_at, self._others_reads = began, reads

    def _entries(self) -> list[Entry]:
        return list(map(_readable, read_index(self._bundle, self._source)))

    def _opened_among(self, entries: list[Entry]) -> list[Entry]:
        if opened := self._opened:
            opened.catch_up()
            linked = {each.target for each in entries if each.kind is Kind.HARD_LINK and each.path in opened}
            entries = [
                each
                for each in entries
                if each.kind not in (Kind.FILE, Kind.HARD_LINK) or each.path in opened or each.path in linked
            ]
        return entries

    def _has_right_content(self, entries: list[Entry]) -> bool:
        entries = self._known.unknown(self._opened_among(entries))
        in_place = survey(entries, self.folder, overwrite=True)
        if opened := self._opened:
            opened.catch_up()  # so that our own reading leaves the kernel's queue to the jobs
        if is_right := all(entry.path in in_place for entry in entries):
            self._known.confirm()
        return is_right

    def _stamps_now(self) -> bytes:
        """No program can change a file and keep its change time."""

        def stamp(path: bytes, status: os.stat_result) -> bytes:
            return b"%s\0%d %d %d\0" % (path, status.st_ino, status.st_mode, status.st_ctime_ns)

        hasher = blake3()
        with suppress(TidepoolError, OSError), Cursor() as cursor:
            hasher.update(stamp(b"", self.folder.stat()))
            for place, status in tree.walk(cursor, self.folder, fifos=True):
                hasher.update(stamp(place.path, status))
        return hasher.digest()

    def _is_intact(self) -> bool:
        try:
            entries = self._entries()
            with Cursor() as cursor:
                found = {each.place.path: each.status for each in tree.walk(cursor, self.folder, fifos=True)}
            owner = self.folder.stat().st_uid
            return (
                found.keys() == {entry.path for entry in entries}
                and all(_has_rights(found[entry.path], entry, owner) for entry in entries)
                and self._has_right_content(entries)
            )
        except (TidepoolError, OSError):
            return False


def disk_for(bundle: Bundle, source: BlobSource) -> int:
    """What its files will take. Each takes whole blocks, which a bundle's size leaves out."""
    return disk_of(read_index(bundle, source))


def disk_of(entries: Iterable[Entry]) -> int:
    return BLOCK_BYTES * sum(map(_blocks_of, entries))


def _blocks_of(entry: Entry) -> int:
    has_block = entry.kind is Kind.DIRECTORY or (
        entry.kind is Kind.SYMLINK and len(entry.target) > LONGEST_INLINE_LINK
    )
    return has_block + sum(-(-length // BLOCK_BYTES) for _, length in entry.extents)


def _readable(entry: Entry) -> Entry:
    """Or an agent that is not root could not check it."""
    needed = {Kind.DIRECTORY: READ_AND_SEARCH, Kind.FILE: stat.S_IRUSR}.get(entry.kind, 0)
    return entry if entry.mode & needed == needed else replace(entry, mode=entry.mode | needed)


def _has_rights(status: os.stat_result, entry: Entry, owner: int) -> bool:
    has_own_mode = entry.kind not in (Kind.SYMLINK, Kind.HARD_LINK)
    return status.st_uid == owner and (
        not has_own_mode or status.st_mode & PERMISSIONS == entry.mode & PERMISSIONS
    )
