"""Names each change, so that the pool carries it out once, and never after a later one (docs/api.md)."""

import os
import threading
import time
from dataclasses import dataclass

from tidepool.model.routes import CHANGE_HEADER, POSITION_HEADER

FRESH_SECONDS = 60.0  # an older position may be one that the pool has forgotten


@dataclass
class Change:
    name: str
    position: str | None

    def headers(self) -> dict[str, str]:
        return {CHANGE_HEADER: self.name} | ({POSITION_HEADER: self.position} if self.position else {})


class Numbering(threading.local):
    """A caller makes one change at a time, so each thread is one, and so is the child of a fork."""

    _process = 0

    def next_change(self) -> Change:
        if self._process != os.getpid():
            self._process, self._caller, self._number = os.getpid(), os.urandom(12).hex(), 0
            self.keep(None)
        self._number += 1
        is_fresh = time.monotonic() < self._kept_at + FRESH_SECONDS
        return Change(f"{self._caller}/{self._number}", self._position if is_fresh else None)

    def keep(self, position: str | None) -> None:
        self._position, self._kept_at = position, time.monotonic()
