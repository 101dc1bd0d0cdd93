"""A store that also captures, by comparing a directory with its own synced copy."""

from contextlib import ExitStack, suppress
from pathlib import Path

from experiments.copy_on_runner.compare import warm_up
from experiments.copy_on_runner.pause import Capture
from experiments.copy_on_runner.seal import Sealed, seal
from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.errors import BadCopy, NoCopy
from tidepool.checkpoint.store import CopyStore
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint


class CapturingStore(CopyStore):
    def __init__(self, root: Path, limit: int) -> None:
        self._warmed: dict[JobId, Capture] = {}
        super().__init__(root, limit)

    def warm(self, job: JobId, base: Checkpoint | None, directory: Path | None = None) -> None:
        """Call when a capture is near, so that the pause loads no library and waits for no disk.

        Given the running job's directory, it also gets a head start on that, which `cool` gives up.
        """
        warm_up()
        self.cool(job)
        job_store = self.job_store(job)
        with suppress(OSError, TidepoolError), ExitStack() as cleanup:  # the capture will report it
            capture = Capture(job_store, base, self.used(job))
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
            capture = capture or Capture(self.job_store(job), base, self.used(job))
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
            if scan is None or capture.job_store.deleted:
                raise NoCopy("The capture has been given up.")
            try:
                return seal(capture.job_store, scan, epoch, number, extra)
            except FileNotFoundError:
                raise NoCopy("The job was dropped while its capture was being sealed.") from None
