"""Standbys: a version's large files, written out ahead of a restore, which then only checks and renames them.

A standby is handed over only once every block has been read again and found right (rule 6).
Any failure deletes it, and none outlives its run, so a crash needs no recovery.
"""

from __future__ import annotations

import logging
import os
import stat
import tempfile
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from tidepool.checkpoint.disk.heap import WriteBehind, write_pages
from tidepool.checkpoint.disk.room import Reservation, Room
from tidepool.checkpoint.disk.version import Reader, read_whole
from tidepool.checkpoint.errors import BadCopy, NoRoom
from tidepool.checkpoint.restore import patching
from tidepool.checkpoint.restore.patching import (
    LargeFile,
    differences,
    large_files,
    pair,
    read_blocks,
    write_blocks,
)
from tidepool.checkpoint.tables.arrays import (
    BLOCK_PAGES,
    PAGE,
    np,
)
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.checkpoint.tables.spill import pieces, shed_now_and_then
from tidepool.checkpoint.tree import remove_tree, throw_away
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint

log = logging.getLogger(__name__)

MAX_FILES = 16_384  # each costs the agent about 2 KiB of memory
_STEP_BLOCKS = 16
_MANIFEST = "manifest"


class Spoilt(Exception):
    """The standby is not what it should be, or is no longer wanted. The copy itself may be fine."""


class Rotten(Spoilt):
    """The disk has changed it."""


@dataclass
class _Written:
    path: Path
    seal: tuple[int, int, int]  # which any write through the file system changes


def _seal(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_ctime_ns


class Standby:
    def __init__(self, job: JobId, folder: Path, room: Room) -> None:
        self.lock = threading.RLock()
        self.unwanted = False  # set without the lock, to stop whoever has it
        self._job = job
        self._folder = folder
        self._room = room
        self._reservation = Reservation(f"standby of {job}")
        self._checkpoint: Checkpoint | None = None
        self._written: dict[int, _Written] = {}  # by entry
        self._numbers = count()

    def update(self, reader: Reader, *, lasting: bool) -> None:
        """After any exception it must be closed. One that is about to be used need not be `lasting`."""
        if any(_seal(file.path.lstat()) != file.seal for file in self._written.values()):
            raise Spoilt("one of its files has been changed")
        manifest = reader.manifest
        if manifest.checkpoint == self._checkpoint:
            return
        if np.count_nonzero(manifest.sizes >= patching.LARGE_FILE_BYTES) > MAX_FILES:
            raise Spoilt("the state has too many large files")
        files = large_files(manifest)
        if lasting:
            self._reserve(manifest, files)
        old = self._manifest()
        pairs, left_over = pair(files, large_files(old) if old else [])
        for gone in left_over:
            self._written[gone.entry].path.unlink()
        written = {}
        for file, former in pairs:
            path = self._written[former.entry].path if former else self._folder / str(next(self._numbers))
            with _opened(path, 0 if former else os.O_CREAT | os.O_EXCL) as descriptor:
                os.ftruncate(descriptor, file.size)
                self._patch(descriptor, reader, file, old, former)
                if lasting:
                    os.fsync(descriptor)  # or a failed write-back could turn a page to zeros unseen
                written[file.entry] = _Written(path, _seal(os.fstat(descriptor)))
        self._checkpoint, self._written = manifest.checkpoint, written
        if lasting:
            with (self._folder / _MANIFEST).open("wb") as stored:
                stored.writelines(pieces(manifest.encoded))
            self._room.settle(
                self._reservation, sum(p.stat().st_blocks for p in self._folder.iterdir()) * 512
            )

    def paths(self) -> dict[int, Path]:
        return {entry: written.path for entry, written in self._written.items()}

    def scrub(self) -> None:
        if manifest := self._manifest():
            self.verify(manifest, from_disk=True)

    def verify(self, manifest: Manifest, *, from_disk: bool) -> None:
        """Otherwise it reads through the page cache, as the job is about to."""
        for file in large_files(manifest):
            positions = manifest.positions[file.rows.start : file.rows.stop]
            with _opened(self._written[file.entry].path) as descriptor:
                if from_disk:
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                for step in self._steps(len(positions)):
                    rows = np.arange(step.start, step.stop) + file.rows.start
                    pages = read_blocks(descriptor, positions[step])
                    present = manifest.present(rows)
                    if pages[~present].any():
                        raise Rotten("a page that should be zeros is not")
                    with _spoilt_if_bad():
                        manifest.check(rows, pages[present])

    def close(self) -> None:
        self.unwanted = True
        with self.lock:
            self._room.release(self._reservation)
            remove_tree(self._folder)

    def _manifest(self) -> Manifest | None:
        if self._checkpoint is None:
            return None
        with _spoilt_if_bad():
            return Manifest(read_whole(self._folder / _MANIFEST), self._job, self._checkpoint)

    def _reserve(self, manifest: Manifest, files: list[LargeFile]) -> None:
        pages = sum(int(manifest.page_counts[file.rows.start : file.rows.stop].sum()) for file in files)
        if 2 * pages <= int(manifest.page_counts.sum()):
            raise Spoilt("most of the state is in small files")
        self._room.reserve_spare(self._reservation, pages * PAGE + len(manifest.encoded))

    def _patch(
        self, descriptor: int, reader: Reader, file: LargeFile, old: Manifest | None, former: LargeFile | None
    ) -> None:
        """Writes only the pages that differ, since scattered changes touch most blocks."""
        manifest, behind = reader.manifest, WriteBehind(descriptor)
        changed, emptied = differences(manifest, file, old, former)
        for step in self._steps(len(emptied)):
            nothing = np.zeros((len(emptied[step]), BLOCK_PAGES), bool)
            write_blocks(descriptor, file.size, emptied[step], nothing, np.zeros((0, PAGE), np.uint8))
        for step in self._steps(len(changed)):
            rows = changed[step]
            pages, positions = reader.read(rows), manifest.positions[rows]
            if former:
                behind.wrote(write_blocks(descriptor, file.size, positions, manifest.present(rows), pages))
            else:
                write_pages(descriptor, file.size, manifest.page_places(rows), pages)
                behind.wrote(pages.nbytes)

    def _steps(self, blocks: int) -> Iterator[slice]:
        for start in range(0, blocks, _STEP_BLOCKS):
            if self.unwanted:
                raise Spoilt("it has been given up")
            shed_now_and_then()
            yield slice(start, min(start + _STEP_BLOCKS, blocks))


class Standbys:
    """At most one for each job. Thread-safe."""

    def __init__(self, directory: Path, room: Room, on_damage: Callable[[str], None]) -> None:
        throw_away(directory)
        self._on_damage = on_damage
        self._directory = directory
        self._room = room
        self._lock = threading.Lock()
        self._standbys: dict[JobId, Standby] = {}

    def keep(self, job: JobId, reader: Reader) -> bool:
        """Says whether the job's standby is now that version. Raises `BadCopy` if the version is."""
        with self._lock:
            if job not in self._standbys:
                self._directory.mkdir(stat.S_IRWXU, exist_ok=True)
                self._standbys[job] = Standby(job, Path(tempfile.mkdtemp(dir=self._directory)), self._room)
            standby = self._standbys[job]
        with self._closed_on_failure(job, standby):
            standby.update(reader, lasting=True)
            reader.watch.check()
            return True
        return False

    @contextmanager
    def taken(self, job: JobId, reader: Reader) -> Iterator[dict[int, Path]]:
        """The files, by entry, that are exactly that version's and may be moved away. Perhaps none."""
        with self._lock:
            standby = self._standbys.get(job)
        paths: dict[int, Path] = {}
        with ExitStack() as cleanup:
            if standby:
                cleanup.callback(self._close, job, standby)
                cleanup.enter_context(standby.lock)
                with self._closed_on_failure(job, standby):
                    standby.update(reader, lasting=False)
                    standby.verify(reader.manifest, from_disk=False)
                    paths = standby.paths()
            yield paths

    def verify(self, job: JobId) -> None:
        if standby := self._standbys.get(job):
            with self._closed_on_failure(job, standby):
                standby.scrub()

    def drop(self, job: JobId) -> None:
        if standby := self._standbys.get(job):
            self._close(job, standby)

    def jobs(self) -> list[JobId]:
        return list(self._standbys)

    def _close(self, job: JobId, standby: Standby) -> None:
        with self._lock:
            if self._standbys.get(job) is standby:
                del self._standbys[job]
        standby.close()

    @contextmanager
    def _closed_on_failure(self, job: JobId, standby: Standby) -> Iterator[None]:
        """The standby's own troubles end here."""
        with standby.lock, ExitStack() as on_failure:
            on_failure.callback(self._close, job, standby)
            try:
                yield
                on_failure.pop_all()
            except (Spoilt, NoRoom, OSError) as error:
                log.info("Job %s: no standby: %s", job, error)
                if isinstance(error, Rotten):
                    self._on_damage(f"the standby of job {job}")


@contextmanager
def _opened(path: Path, flags: int = 0) -> Iterator[int]:
    descriptor = os.open(path, os.O_RDWR | os.O_NOFOLLOW | flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def _spoilt_if_bad() -> Iterator[None]:
    """`BadCopy` would set the copy aside, which is not to blame."""
    try:
        yield
    except BadCopy as error:
        raise Rotten(error.message) from error
