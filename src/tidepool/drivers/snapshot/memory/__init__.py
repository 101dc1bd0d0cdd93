"""Takes a job's memory from its held processes to a capture, and from a checkpoint into new processes.

docs/formats/copy-store.md has the format, and journal/memory-in-snapshots.md the reasons.
"""

import threading
from pathlib import Path

from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.virtual_files import Extract, Pieces, VirtualFiles
from tidepool.drivers.snapshot.memory.collector import Collector
from tidepool.drivers.snapshot.memory.filler import Filler
from tidepool.model.job import Cause, Outcome


class JobMemory:
    """One sandbox's side of that. Everything but `explained` blocks."""

    def __init__(self, image: Path) -> None:
        self.extracts: dict[str, Extract] = {}
        self._image = image
        self._collector: Collector | None = None
        self._filler: Filler | None = None
        self._closing, self._is_closed = threading.Lock(), False

    def before_dump(self) -> None:
        with self._closing:
            if self._is_closed:  # by a kill that overtook this thread. Nobody would stop the collector's.
                raise OSError("the sandbox has ended")
            self.release()
            self._collector = Collector(self._image)

    def gather(self, init: int) -> None:
        """Sets `extracts`, while the job is held."""
        assert self._collector is not None
        self.extracts = self._collector.finish(init)

    def essentials(self) -> dict[str, Pieces]:
        """After `gather`: the little that a restore itself reads."""
        assert self._collector is not None
        return self._collector.essentials()

    @property
    def is_filling(self) -> bool:
        return self._filler is not None and self._filler.is_serving

    def before_restore(self, virtual_files: VirtualFiles) -> None:
        self._filler = Filler(self._image, virtual_files)

    def places(self) -> dict[str, Path]:
        """As in `VirtualFiles`."""
        return self._filler.places() if self._filler else {}

    def release(self) -> None:
        """After a dump or a restore, however it went."""
        self.extracts = {}
        if self._collector:
            self._collector.close()
        if self._filler:
            self._filler.close()

    def close(self) -> None:
        with self._closing:
            self._is_closed = True
            self.release()

    def explained(self, outcome: Outcome) -> Outcome:
        """If a restore failed for want of pages, CRIU knows only that the agent hung up."""
        error = self._filler.error if self._filler else None
        if outcome.cause is not Cause.CANNOT_RESTORE or error is None or isinstance(error, ConnectionError):
            return outcome
        return Outcome(Cause.BAD_COPY if isinstance(error, BadCopy) else outcome.cause, detail=str(error))
