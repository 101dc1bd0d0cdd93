"""Brings MPI ranks to the same offer, since the host cannot see a message that is on its way between two.

A rank that has made fewer offers than another may have yet to receive what that one has sent.
"""

import time
from contextlib import suppress

from tidepool import process_tree
from tidepool.host.runtime.safe_points import processes
from tidepool.host.runtime.safe_points.filters import LAUNCHERS

PATIENT_STEPS = 10  # of its own, for a rank that has been sent on
LONGEST_SECONDS = 300.0  # of catching up
SOON_STEPS, SOON_SECONDS = 3, 0.5
MAX_MISSES = 2  # in a row, since a slow step may end just then by chance
LEAST_EXTRA_SECONDS, MOST_EXTRA_SECONDS = 2.0, 30.0  # by which the second wait outlasts the first


class Ranks:
    """Those of one start of a job. Once they have shown that they do not offer in step, nobody is sent on."""

    def __init__(self, counts: dict[int, int], first_at: dict[int, float]) -> None:
        self._counts, self._first_at = counts, first_at
        self._sent_on: dict[int, float] = {}  # during this hold, with when, until each is back
        self._began_at: float | None = None
        self._offer_in_step = True
        self._misses = 0
        self._missed: dict[int, tuple[float, float]] = {}  # with when it was sent on, and what is soon
        self._least_wait = 0.0  # after a miss, so that another such step would end well within it

    def note(self, pid: int) -> None:
        """One that was missed, and is back soon after the others were let go, had been waiting for them."""
        if missed := self._missed.pop(rank_of(pid), None):
            (sent_at, soon), now = missed, time.monotonic()
            if now <= soon:
                took, self._missed = now - sent_at, {}  # its fellows may have shared one slow step
                self._least_wait = took + min(max(took, LEAST_EXTRA_SECONDS), MOST_EXTRA_SECONDS)
                self._misses += 1
                self._offer_in_step &= self._misses < MAX_MISSES

    def behind(self, offerers: set[int]) -> set[int]:
        """Those of the held ones that are short of the foremost."""
        if self._began_at and time.monotonic() - self._began_at > LONGEST_SECONDS:
            self._offer_in_step = False
        ranks = {pid: rank for pid in offerers if self._offer_in_step and (rank := rank_of(pid))}
        for rank in ranks.values():
            self._sent_on.pop(rank, None)
        foremost = max((self._counts.get(rank, 0) for rank in ranks.values()), default=0)
        return {pid for pid, rank in ranks.items() if self._counts.get(rank, 0) < foremost}

    def sent_on(self, offerers: set[int]) -> None:
        self._began_at = self._began_at or time.monotonic()
        self._sent_on |= dict.fromkeys(filter(None, map(rank_of, offerers)), time.monotonic())

    def awaited_until(self) -> float:
        """When the last that was sent on should be back."""
        waits = (
            at + max(self._patience(rank, at), self._least_wait) for rank, at in list(self._sent_on.items())
        )
        return max(waits, default=0.0)

    def give_up(self) -> None:
        """One that is not back is in a slow step, or needs a held rank, if their counts differ for good."""
        now = time.monotonic()
        for rank, at in list(self._sent_on.items()):
            usual = max(self._patience(rank, at) * SOON_STEPS / PATIENT_STEPS, SOON_SECONDS)
            self._missed[rank] = at, now + usual

    def came_together(self) -> None:
        self._misses, self._least_wait = 0, 0.0

    def answered(self) -> None:
        self._sent_on, self._began_at = {}, None

    def _patience(self, rank: int, at: float) -> float:
        step = (at - self._first_at.get(rank, at)) / max(self._counts.get(rank, 0) - 1, 1)
        return min(PATIENT_STEPS * step, LONGEST_SECONDS)


def rank_of(pid: int) -> int:
    """That process or its nearest ancestor that a launcher has started, or 0."""
    with suppress(OSError, KeyError):
        while (status := process_tree.read_fields(f"/proc/{pid}/status"))["NSpid"].split()[-1] != "1":
            if LAUNCHERS.fullmatch(processes.name_of(processes.command_of(parent := int(status["PPid"])))):
                return pid
            pid = parent
    return 0
