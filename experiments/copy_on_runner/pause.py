"""The life of one capture: `prepare` before the pause, `secure` in it, and `settle` after it."""

from __future__ import annotations

import logging
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from experiments.copy_on_runner.compare import Base, Comparer
from experiments.copy_on_runner.crew import Crew
from experiments.copy_on_runner.head_start import HeadStart, worth_sweeping
from experiments.copy_on_runner.scan import Scan
from tidepool.checkpoint.disk.job_store import JobStore, Standing
from tidepool.checkpoint.disk.room import full_disk_as_no_room
from tidepool.checkpoint.errors import BadCopy, NoRoom
from tidepool.checkpoint.tables.spill import Watch
from tidepool.model.job import Checkpoint

log = logging.getLogger(__name__)


class Capture:
    """Pass it to `CopyStore.seal`, or close it. A step that fails closes it."""

    def __init__(self, job_store: JobStore, base: Checkpoint | None, used_before: int) -> None:
        self.job_store = job_store
        self.used_before = used_before  # by the job, on this host's disk
        self._lock = threading.RLock()
        self._early: HeadStart | None = None
        self._scan: Scan | None = None
        self._watch = Watch()
        with ExitStack() as cleanup:
            reader = job_store.open_if_verified(base)
            self._base = Base(cleanup.enter_context(reader)) if reader else None
            self._comparer = Comparer(cleanup.enter_context(job_store.writer(self._watch)), self._base)
            self._cleanup = cleanup.pop_all()

    def suits(self, directory: Path | None, base: Checkpoint | None) -> bool:
        """Whether it has that base and the base is still good, or else a head start on a first capture."""
        if not self._watch.is_clear():
            return False
        if self._early and self._early.directory != directory:
            return False  # a former instance's, which is still being cleared away
        usable = base in self.job_store.listed(Standing.VERIFIED)
        return (usable and self._base.checkpoint == base) if self._base else bool(self._early and not usable)

    def prepare(self, directory: Path | None) -> None:
        with self._step():
            if directory:
                self._get_head_start(directory, in_pause=False)
            if self._base and not self._early:
                self._base.preload()

    def secure(self, directory: Path) -> None:
        with self._step():
            if not (self._base or self._early):  # sweepers copy everything far sooner than one thread can
                self._get_head_start(directory, in_pause=True)
            self._scan, self._early = Scan(self._comparer, self._early), None
            self._scan.run(directory)

    def settle(self) -> None:
        """Does what the pause left. Raises `NoRoom`, or `BadCopy` if the base is."""
        with self._step():
            if self._scan:
                self._scan.settle()

    def take(self) -> tuple[Scan | None, ExitStack]:
        """Only the first caller gets anything, so that `close` cannot pull pages from under `seal`."""
        with self._lock:
            scan, self._scan = self._scan, None
            return scan, self._cleanup.pop_all()

    def close(self) -> None:
        """Gives up the capture. Harmless during or after `seal`, and when repeated."""
        self.take()[1].close()

    def _get_head_start(self, directory: Path, in_pause: bool) -> None:
        """It has a writer of its own, so that one that fails leaves nothing behind."""
        if not (found := worth_sweeping(directory, in_pause)):
            return
        with ExitStack() as cleanup:
            scratch = cleanup.enter_context(self.job_store.writer(self._watch))
            comparer = Comparer(cleanup.enter_context(self.job_store.writer(self._watch)), self._base)
            try:
                if not self._base:
                    comparer.writer.reserve(found.large_bytes + found.small_bytes)
                crew = Crew(directory, found, scratch, self.job_store.directory)
                early = HeadStart(comparer, crew, directory, [] if in_pause else found.large_files)
                # The first is slow, as it maps the files and finds all that changed since the copy.
                for _ in range(0 if in_pause else 2):
                    crew.sweep(still=False)
            except (OSError, NoRoom) as error:
                log.info("Job %s: no head start on its checkpoint: %s", self.job_store.job, error)
                return
            self._comparer, self._early = comparer, early
            self._cleanup.push(cleanup.pop_all())

    @contextmanager
    def _step(self) -> Iterator[None]:
        with self._lock, full_disk_as_no_room(), ExitStack() as on_failure:
            on_failure.callback(self.close)
            try:
                with self._watch.explaining():
                    yield
            except BadCopy as error:
                if self._base:
                    self.job_store.set_aside(self._base.checkpoint, error)
                raise
            on_failure.pop_all()
