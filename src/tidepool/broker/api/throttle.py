"""Keeps one user's requests from crowding out the others'."""

from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from tidepool.model.errors import Code, TidepoolError

REQUESTS_A_SECOND = 10_000
OPEN_REQUESTS = 2_000


class Throttle:
    def __init__(self, rate: int = REQUESTS_A_SECOND, open_requests: int = OPEN_REQUESTS) -> None:
        self._rate = rate
        self._most_open = open_requests
        self._second = 0
        self._begun: Counter[str] = Counter()  # in this second
        self._open: Counter[str] = Counter()

    @contextmanager
    def admit(self, token: str, now: float) -> Iterator[None]:
        if int(now) != self._second:
            self._second = int(now)
            self._begun.clear()
        if self._begun[token] >= self._rate:
            raise _refusal(f"{self._rate:,} requests a second")
        if self._open[token] >= self._most_open:
            raise _refusal(f"{self._most_open:,} requests at once")
        self._begun[token] += 1
        self._open[token] += 1
        try:
            yield
        finally:
            self._open[token] -= 1
            if not self._open[token]:
                del self._open[token]


def _refusal(limit: str) -> TidepoolError:
    return TidepoolError(
        Code.OVERLOADED, f"One token may make {limit}. Try again shortly, or submit the jobs as one array."
    )
