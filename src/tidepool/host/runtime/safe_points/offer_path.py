"""A path that a job reads to make an offer. The read ends when the offer is answered.

It names a FIFO, which is swapped for an unused one as soon as it has a reader. Otherwise a reader that had
been answered, and had not closed it yet, would pass for a new offer.
"""

import errno
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from tidepool.model.job_paths import EMPTY_FILE

MAX_FIFOS = 2048  # more than a job has threads, so only readers that are never closed can use them up


class OfferPath:
    """`on_reader` gets the FIFO's writing end, on another thread, and gives it back through `release`."""

    def __init__(
        self, path: Path, on_reader: Callable[[int], object], on_error: Callable[[OSError], object]
    ) -> None:
        self._path = path
        self._on_reader, self._on_error = on_reader, on_error
        self._lock = threading.Lock()
        self._held: dict[int, Path] = {}
        self._retired: list[Path] = []
        self._made = 0
        self._closing = self._is_empty = False
        self._current = self._publish()
        self._thread = threading.Thread(target=self._serve, name="job-offer-path", daemon=True)
        self._thread.start()

    def release(self, writer: int) -> None:
        with self._lock:
            self._retired.append(self._held.pop(writer))
            os.close(writer)

    def set_empty(self, is_empty: bool) -> None:
        """While the path names an empty file, a read of it ends at once and unseen."""
        with self._lock:
            self._is_empty = is_empty
            self._show(self._current)

    def sweep(self) -> None:
        """Lets go of a process that looked the path up just before a swap, and opened it after the answer."""
        with self._lock:
            for fifo in self._retired:
                _has_readers(fifo)

    def close(self) -> None:
        """Writers that were handed out are still to be released."""
        self._closing = True
        while self._thread.is_alive():
            with suppress(OSError):
                os.close(os.open(self._current, os.O_RDONLY | os.O_NONBLOCK))
            self._thread.join(0.001)

    def _serve(self) -> None:
        try:
            while not self._closing:
                writer = os.open(self._current, os.O_WRONLY)
                if self._closing:
                    return os.close(writer)
                with self._lock:
                    self._held[writer] = self._current
                    try:
                        self._current = self._publish()
                    except OSError:
                        os.close(writer)
                        raise
                self._on_reader(writer)
        except OSError as error:
            self._on_error(error)
        return None

    def _publish(self) -> Path:
        fifo = next((each for each in reversed(self._retired) if not _has_readers(each)), None)
        if fifo:
            self._retired.remove(fifo)
        else:
            if len(self._retired) >= MAX_FIFOS:
                self._retired.pop(0).unlink()
            self._made += 1
            fifo = self._path.with_name(f".{self._path.name}-{self._made}")
            fifo.unlink(missing_ok=True)
            os.mkfifo(fifo)
            fifo.chmod(0o644)
        self._show(fifo)
        return fifo

    def _show(self, fifo: Path) -> None:
        link = self._path.with_name(f".{self._path.name}")
        link.unlink(missing_ok=True)
        os.link(self._path.with_name(EMPTY_FILE) if self._is_empty else fifo, link)
        link.rename(self._path)


def _has_readers(fifo: Path) -> bool:
    """Any that it has then see its end."""
    try:
        os.close(os.open(fifo, os.O_WRONLY | os.O_NONBLOCK))
    except OSError as error:
        return error.errno != errno.ENXIO
    return True
