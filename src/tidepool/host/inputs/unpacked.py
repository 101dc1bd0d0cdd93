"""Software or data that jobs use in turn: what it takes of the disk, and whether it is still right."""

import os
import stat
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from pathlib import Path

from blake3 import blake3
from msgspec.structs import replace

from tidepool.checkpoint.capture import native
from tidepool.checkpoint.capture.native import address
from tidepool.checkpoint.tables.arrays import np
from tidepool.checkpoint.tree import remove_tree
from tidepool.drivers.sandbox.bubblewrap import give_to_jobs
from tidepool.files import tree
from tidepool.files.blobs import BlobSource
from tidepool.files.bundle import PERMISSIONS, Entry, Kind, read_index, read_manifest
from tidepool.files.cursor import READ_AND_SEARCH, Cursor, Place
from tidepool.files.items import items_of
from tidepool.files.unpack import Unpacking, survey
from tidepool.host.inputs.direct_reads import is_cached_as_on_disk, others_reads
from tidepool.host.inputs.known_files import KnownFiles
from tidepool.host.inputs.opened_files import OpenedFiles, Pids
from tidepool.host.inputs.reflinks import share_blocks
from tidepool.model.errors import TidepoolError
from tidepool.model.spec import Bundle

BLOCK_BYTES = 4096  # on any file system, so that a job is judged alike on every host
LONGEST_INLINE_LINK = 59
LARGE_BYTES, MANY_FILES = 128 * 2**20, 1000  # beyond either, only the files that have been open are read
READERS = 8  # as each read past the cache waits for the disk
TRUST_LARGE_SECONDS = 60.0
_FILES = (Kind.FILE, Kind.HARD_LINK)


class Unpacked:
    """Making one unpacks the bundle. All of it blocks, and is for one thread at a time."""

    def __init__(self, bundle: Bundle, source: BlobSource, folder: Path, twin: Path | None = None) -> None:
        """`twin` is another folder of the same bundle, whose blocks this one may share."""
        self.folder = folder
        self.is_damaged = False
        self.pids: Pids = list  # of the job that has it
        self._bundle, self._source = bundle, source
        self._read_at = self._compared_at = time.monotonic()
        remove_tree(folder)  # whatever a broken attempt left
        entries = self._entries()
        Unpacking(items_of(entries, read_manifest(bundle, source).data), folder, bundle.digest).run(source)
        if twin:
            share_blocks(twin, folder, (entry.path for entry in entries if entry.kind is Kind.FILE))
        give_to_jobs(folder)
        self._paths = b"".join(path + b"\0" for path in (b"", *(entry.path for entry in entries)))
        self._stamps, self._known = self._stamps_now(), KnownFiles()
        self._right_shape = b""  # the last that was found to be as the index says
        folders = (entry.path for entry in entries if entry.kind is Kind.DIRECTORY)
        files = [entry.path for entry in entries if entry.kind in _FILES]
        self.is_large = bundle.size > LARGE_BYTES or len(files) > MANY_FILES
        self._opened = OpenedFiles(folder, folders, files) if self.is_large else None
        self._always_used = set() if self.is_large else set(files)
        self._ever_used: dict[bytes, Entry | None] = {}
        self._unchecked: set[bytes] = set()
        self._uncompared: set[bytes] = set()
        self._others_reads = others_reads(folder)
        self._turn = threading.Lock()  # or the readers would trade the GIL at each of a file's many calls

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
        if not is_in_use:  # the next job is likely to want the same files, and is spared a false start
            self._unchecked.update(self._ever_used)
        if self._is_intact():
            self._read_at = began
        else:
            self.is_damaged = True

    def compare_with_disk(self, moment: float) -> None:
        """`check` reads the page cache. A job that uses `O_DIRECT` sees the disk's bytes."""
        if self.is_damaged or moment <= self._compared_at:
            return
        began, reads = time.monotonic(), others_reads(self.folder)
        if reads and reads == self._others_reads:
            return
        try:
            self._note_use()
            files = self._files_at(self._uncompared)
            self._unchecked |= self._uncompared  # the disk is right only if the cache is
            self._uncompared = set()
            with ThreadPoolExecutor(READERS) as readers:
                shares = [files[first::READERS] for first in range(min(READERS, len(files)))]
                self.is_damaged |= not all(readers.map(self._are_as_on_disk, shares))
        except (TidepoolError, OSError):
            self.is_damaged = True
        self._compared_at, self._others_reads = began, reads

    def _entries(self) -> list[Entry]:
        return list(map(_readable, read_index(self._bundle, self._source)))

    def _note_use(self) -> None:
        used = self._opened.take(self.pids) if self._opened else self._always_used
        self._unchecked |= used
        self._uncompared |= used
        if new := used - self._ever_used.keys():
            found = {each.path: each for each in _files_named(new, self._entries())}
            self._ever_used |= {path: found.get(path) for path in new}

    def _files_at(self, paths: set[bytes]) -> list[Entry]:
        return [entry for path in sorted(paths) if (entry := self._ever_used[path])]

    def _open(self, cursor: Cursor, entry: Entry) -> AbstractContextManager[int]:
        place = Place(self.folder, entry.path)
        return self._opened.unnoticed(cursor, place) if self._opened else cursor.file(place)

    def _all_pass(self, files: list[Entry], test: Callable[[int, Entry], bool]) -> bool:
        with Cursor() as cursor:
            for entry in files:
                with self._open(cursor, entry) as file:
                    if not test(file, entry):
                        return False
        return True

    def _are_as_on_disk(self, files: list[Entry]) -> bool:
        with self._turn:
            return self._all_pass(files, lambda file, e: is_cached_as_on_disk(file, e.extents, self._turn))

    def _stamps_now(self) -> bytes:
        """No program can change a file or a folder and keep its change time."""
        starts = np.flatnonzero(np.frombuffer(b"\0" + self._paths[:-1], np.uint8) == 0).astype(np.uint32)
        found = np.zeros(len(starts), native.STATUS)
        with suppress(OSError), Cursor(self.folder) as top:
            folders = np.full(len(starts), top.descriptor, np.int32)
            native.calls().look(address(folders), self._paths, address(starts), len(found), address(found))
        return blake3(b"".join(found[field].tobytes() for field in ("inode", "mode", "changed"))).digest()

    def _is_intact(self) -> bool:
        try:
            if (shape := _shape_of(self.folder)) != self._right_shape:
                if not self._has_right_shape():
                    return False
                self._right_shape = shape
            self._note_use()
            files, self._unchecked = self._files_at(self._unchecked), set()
            return self._all_pass(files, self._known.is_right)
        except (TidepoolError, OSError):
            return False

    def _has_right_shape(self) -> bool:
        entries = self._entries()
        with Cursor() as cursor:
            found = {each.place.path: each.status for each in tree.walk(cursor, self.folder, fifos=True)}
        owner, regular = self.folder.stat().st_uid, {each.path for each in entries if each.kind is Kind.FILE}
        others = [
            each
            for each in entries
            if (each.target if each.kind is Kind.HARD_LINK else each.path) not in regular
        ]
        return (
            found.keys() == {entry.path for entry in entries}
            and all(_has_rights(found[entry.path], entry, owner) for entry in entries)
            and survey(others, self.folder, overwrite=True) >= {entry.path for entry in others}
        )


def _shape_of(folder: Path) -> bytes:
    """A hash of all that `_has_right_shape` looks at, in a tenth of its time."""
    hasher, waiting = blake3(b"%d" % folder.stat().st_uid), [b"."]
    with Cursor(folder) as top:
        while waiting:
            parent, found = waiting.pop(), []
            directory = os.open(parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW, dir_fd=top.descriptor)
            try:
                for name in os.listdir(directory):
                    status = os.lstat(name, dir_fd=directory)
                    target = stat.S_ISLNK(status.st_mode) and os.readlink(name, dir_fd=directory)
                    found.append((name, status.st_mode, status.st_uid, target))
                    if stat.S_ISDIR(status.st_mode):
                        waiting.append(os.path.normpath(parent + b"/" + os.fsencode(name)))
            finally:
                os.close(directory)
            hasher.update(ascii(found).encode())
    return hasher.digest()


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


def _files_named(paths: set[bytes], entries: list[Entry]) -> list[Entry]:
    """A hard link is read by its own name, as it may have been unpacked as a copy."""
    files = {each.path: each for each in entries if each.kind is Kind.FILE}
    links = (each for each in entries if each.kind is Kind.HARD_LINK and each.target in files)
    named = [*files.values(), *(replace(files[each.target], path=each.path) for each in links)]
    return [each for each in named if each.path in paths]


def _readable(entry: Entry) -> Entry:
    """Or an agent that is not root could not check it."""
    needed = {Kind.DIRECTORY: READ_AND_SEARCH, Kind.FILE: stat.S_IRUSR}.get(entry.kind, 0)
    return entry if entry.mode & needed == needed else replace(entry, mode=entry.mode | needed)


def _has_rights(status: os.stat_result, entry: Entry, owner: int) -> bool:
    has_own_mode = entry.kind not in (Kind.SYMLINK, Kind.HARD_LINK)
    return status.st_uid == owner and (
        not has_own_mode or status.st_mode & PERMISSIONS == entry.mode & PERMISSIONS
    )
