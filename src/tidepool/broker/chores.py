"""The core's own periodic work. A bug in one chore must not end every broker in turn.

The core may be half changed, so it is rebuilt from the ledger. That chore then rests, and all else goes on.
"""

import logging
import time
from collections import Counter

from tidepool.broker.ledger.interface import TermLost

FIRST_REST_SECONDS = 2.0
LONGEST_REST_SECONDS = 600.0
SHOWN_SECONDS = 24 * 3600.0

log = logging.getLogger(__name__)


class ChoreFailed(TermLost):
    def __init__(self, chore: str) -> None:
        super().__init__("the core hit a fault, so it is being rebuilt from the ledger")
        self.chore = chore


class Chores:
    def __init__(self) -> None:
        self._failures: Counter[str] = Counter()
        self._rests_until: dict[str, float] = {}

    def note(self, failure: ChoreFailed) -> None:
        chore, now = failure.chore, time.monotonic()
        log.error("Unexpected error in %s", chore, exc_info=failure.__cause__)
        rest = min(LONGEST_REST_SECONDS, FIRST_REST_SECONDS * 2 ** min(self._failures[chore], 16))
        self._failures[chore] += 1
        self._rests_until[chore] = now + rest

    def is_resting(self, chore: str) -> bool:
        return chore in self._rests_until and time.monotonic() < self._rests_until[chore]

    def warnings(self) -> list[str]:
        return [
            f"A bug has stopped {chore} {self._failures[chore]:,} times. Please report this broker's log."
            for chore, until in self._rests_until.items()
            if time.monotonic() < until + SHOWN_SECONDS
        ]
