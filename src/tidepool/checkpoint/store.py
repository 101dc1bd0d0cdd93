"""A host's copies: for each job, a set of immutable versions. See docs/formats/copy-store.md."""

from __future__ import annotations

import re
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

from tidepool import durable
from tidepool.checkpoint.capture.compare import warm_up
from tidepool.checkpoint.capture.pause import Capture
from tidepool.checkpoint.capture.seal import Sealed, seal
from tidepool.checkpoint.disk.room import Room, full_disk_as_no_room
from tidepool.checkpoint.disk.shelf import JobShelf, Standing
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.restore.directory import restore
from tidepool.checkpoint.restore.standby import Standbys
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.wire.arrival import BrokenArrivals
from tidepool.durable import open_versioned_directory
from tidepool.model.errors import TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import JOB_ID_PATTERN, JobId
from tidepool.model.job import Checkpoint
from tidepool.model.limits import check_job_id

__all__ = ["Capture", "CopyStore", "Sealed"]


class CopyStore:
    """Thread-safe. `jobs`, `versions`, `unverified`, `used`, `room` and `set_limit` only touch memory and
    may be called on the event loop; everything else blocks, the constructor included."""

    def __init__(self, root: Path, limit: int, on_damage: Callable[[str], None] = lambda _: None) -> None:
        """Opens or makes the store, which takes at most `limit` bytes. What it finds is unverified."""
        self._on_damage = on_damage
        open_versioned_directory(root, Format.COPY_STORE, on_damage)
        root.chmod(0o700)
        self._jobs_directory = root / "jobs"
        durable.make_directory(self._jobs_directory)
        for directory in (root, self._jobs_directory):  # a run that was killed may have left them unsynced
            durable.sync_directory(directory)
        spill.use_directory(root)
        self.arrivals = BrokenArrivals()
        self._room = Room(root, limit, self._give_up_caches)
        self.standbys = Standbys(root / "standbys", self._room, on_damage)
        self._lock = threading.Lock()
        self._shelves: dict[JobId, JobShelf] = {}
        self._warmed: dict[JobId, Capture] = {}
        for directory in self._jobs_directory.iterdir():
            if re.match(JOB_ID_PATTERN, directory.name):
                shelf = self.shelf(directory.name)
                shelf.recover()
                if not shelf.listed(Standing.UNVERIFIED):
                    self.drop_job(directory.name)

    def jobs(self) -> list[JobId]:
        """Every job that has anything here, a broken transfer's remains included."""
        with self._lock:
            return sorted(self._shelves)

    def has(self, job: JobId) -> bool:
        return job in self._shelves

    def versions(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What this run has verified and synced, oldest first: the copies that the host may vouch for."""
        shelf = self._shelves.get(job)
        return shelf.listed(Standing.VERIFIED) if shelf else ()

    def unverified(self, job: JobId) -> tuple[Checkpoint, ...]:
        """What an earlier run left, until `verify` or `materialise` has read it whole."""
        shelf = self._shelves.get(job)
        return shelf.listed(Standing.UNVERIFIED) if shelf else ()

    def used(self, job: JobId | None = None) -> int:
        """Bytes of disk taken or reserved, by one job or by all."""
        return self._room.used(job)

    def room(self) -> int:
        """What is left of the limit."""
        return max(self._room.limit - self._room.used(), 0)

    def set_limit(self, limit: int) -> None:
        """A limit below what is used refuses new copies and deletes nothing."""
        self._room.limit = limit

    def warm(self, job: JobId, base: Checkpoint | None, directory: Path | None = None) -> None:
        """Call when a capture is near, so that the pause loads no library and waits for no disk.

        Given the running job's directory, it also gets a head start on that, which `cool` gives up.
        """
        warm_up()
        self.cool(job)
        shelf = self.shelf(job)
        with suppress(OSError, TidepoolError), ExitStack() as cleanup:  # the capture will report it
            capture = Capture(shelf, base, self.used(job))
            cleanup.callback(capture.close)
            capture.prepare(directory)
            with self._lock:
                if capture.suits(directory, base) and self._warmed.setdefault(job, capture) is capture:
                    cleanup.pop_all()

    def cool(self, job: JobId) -> None:
        """Frees what `warm` holds: processes, the job's files, and slots that a drop or a fold would free."""
        with self._lock:
            warmed = self._warmed.pop(job, None)
        if warmed:
            warmed.close()

    def begin_capture(self, job: JobId, directory: Path, base: Checkpoint | None) -> Capture:
        """The part inside the pause: secures what differs from `base`, or all if that is not here.

        Let the job go on, and then call `settle`.
        FIFOs are kept, empty; sockets and devices are left out. Raises `NoRoom` or `TooLarge`.
        """
        with self._lock:
            capture = self._warmed.pop(job, None)
        if capture and not capture.suits(directory, base):
            capture.close()
            capture = None
        with full_disk_as_no_room():
            capture = capture or Capture(self.shelf(job), base, self.used(job))
        try:
            capture.secure(directory)
        except BadCopy:
            return self.begin_capture(job, directory, None)
        return capture

    def capture(self, job: JobId, directory: Path, base: Checkpoint | None) -> Capture:
        """`begin_capture` and `settle` in one, for a directory that stays still throughout."""
        capture = self.begin_capture(job, directory, base)
        try:
            capture.settle()
        except BadCopy:
            return self.capture(job, directory, None)
        return capture

    def seal(self, capture: Capture, epoch: int, number: int, extra: bytes = b"") -> Sealed:
        """After the pause: hashes, encodes, syncs and lists the version. Always closes the capture.

        The root covers `extra` (up to 64 KiB). Raises `NoRoom`, `TooLarge`, or `BadCopy` if the disk has
        damaged the capture; a bad base is then set aside, and the next capture is a whole one.
        """
        capture.settle()
        scan, cleanup = capture.take()
        with full_disk_as_no_room(), cleanup:
            if scan is None or capture.shelf.deleted:
                raise NoCopy("The capture has been given up.")
            try:
                return seal(capture.shelf, scan, epoch, number, extra)
            except FileNotFoundError:
                raise NoCopy("The job was dropped while its capture was being sealed.") from None

    def materialise(self, job: JobId, checkpoint: Checkpoint, directory: Path) -> bytes:
        """Writes a version into an empty or new directory, verifying it whole, and returns its `extra`.

        The job's standby, if it has one, is brought up to date and used up.
        Raises `NoCopy`, `NoRoom`, or `BadCopy` once the copy has been set aside. After any failure the
        directory is the caller's to remove, as `tree.remove_tree` can.
        """
        shelf = self.existing_shelf(job)
        with (
            full_disk_as_no_room(),
            shelf.open(checkpoint) as reader,
            shelf.guarding(checkpoint),
            self.standbys.taken(job, reader) as ready,
        ):
            restore(reader, directory, ready)
            reader.watch.check()
        if not ready:
            shelf.credit(checkpoint)
        return reader.manifest.extra

    def keep_standby(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """Prepares `materialise` for that version, if there is room to spare. Says whether it has."""
        with suppress(NoCopy, BadCopy, OSError):
            shelf = self.existing_shelf(job)
            with shelf.open(checkpoint) as reader, shelf.guarding(checkpoint):
                return self.standbys.keep(job, reader)
        return False

    def verify(self, job: JobId, checkpoint: Checkpoint) -> bool:
        """Reads a version whole. A good one is listed from now on, and a bad one is set aside."""
        self.standbys.verify(job)
        shelf = self._shelves.get(job)
        return shelf is not None and shelf.verify(checkpoint)

    def drop(self, job: JobId, checkpoint: Checkpoint) -> None:
        """Deletes one version, if it is here. Those who are reading it finish undisturbed."""
        if shelf := self._shelves.get(job):
            self.cool(job)
            shelf.drop(checkpoint)

    def drop_job(self, job: JobId) -> None:
        """Deletes all of a job. A capture or a transfer that is still arriving fails with `NoCopy`."""
        if shelf := self._shelves.get(job):
            shelf.delete()
            self.cool(job)
            self.arrivals.discard(shelf)
            self.standbys.drop(job)
            with self._lock:
                if self._shelves.get(job) is shelf:
                    del self._shelves[job]

    def shelf(self, job: JobId) -> JobShelf:
        """For `transfer`, like `existing_shelf` and `arrivals`."""
        check_job_id(job)
        with self._lock:
            if job not in self._shelves:
                self._shelves[job] = JobShelf(job, self._jobs_directory / job, self._room, self._on_damage)
            return self._shelves[job]

    def existing_shelf(self, job: JobId) -> JobShelf:
        if shelf := self._shelves.get(job):
            return shelf
        raise NoCopy(f"This host has no copy of job {job[:40]}.")

    def _give_up_caches(self) -> Iterator[None]:
        """The cheapest to lose goes first. It pauses after each, in case that was enough."""
        for job in self.standbys.jobs():
            self.standbys.drop(job)
            yield
        self.arrivals.discard_all()
        yield
