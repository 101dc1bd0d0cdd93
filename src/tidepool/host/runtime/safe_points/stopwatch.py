"""A job's own time, without its waits for a CPU, which are long while its host's owner works."""

import time
from contextlib import suppress
from pathlib import Path

from tidepool import process_tree

MAX_THREADS = 16


class Stopwatch:
    """It goes by the slowest of the threads that have restarted it, as the rest may be waiting for that."""

    def __init__(self) -> None:
        self._threads: list[int] = []
        self._times = [_ThreadTime(0)]

    def restart(self, thread: int) -> None:
        self._threads = [thread, *(each for each in self._threads if each != thread)][:MAX_THREADS]
        self._times = list(map(_ThreadTime, self._threads))

    def read(self) -> float:
        return min(each.read() for each in self._times)


class _ThreadTime:
    def __init__(self, thread: int) -> None:
        self._thread, self._began, self._seconds = thread, time.monotonic(), 0.0
        self._ran, self._waited_before = self._times() or (0.0, 0.0)
        self._waited = self._waited_before

    def read(self) -> float:
        now, ran = time.monotonic(), self._ran
        state = process_tree.read_fields(f"/proc/{self._thread}/status").get("State", "")[:1]
        self._ran, self._waited = self._times() or (ran, self._waited)
        if state not in ("R", "D") or self._ran > ran:  # a wait is counted only once it has ended
            self._seconds = max(self._seconds, now - self._began - self._waited + self._waited_before)
        return self._seconds

    def _times(self) -> tuple[float, float] | None:
        with suppress(OSError):
            ran, waited, _ = Path(f"/proc/{self._thread}/schedstat").read_text().split()
            return int(ran) / 1e9, int(waited) / 1e9
        return None
