"""The time, and the next time at which a decision could come out differently."""

from math import inf

from tidepool.model.host_messages import SILENCE_SECONDS


class Clock:
    """Decisions compare times through `reached`, so none can wait for a time and forget to set a timer."""

    def __init__(self, now: float) -> None:
        self.now = now
        self.wall_offset = 0.0  # the wall clock less `now`
        self.stall = (-inf, -inf)  # the latest time in which the controller did not run
        self.deadline = inf  # the earliest time that has been asked about and not yet reached

    def reached(self, at: float) -> bool:
        if self.now >= at:
            return True
        if at < self.deadline:
            self.deadline = at
        return False

    def earliest_for(self, noticed_at: float) -> float:
        """When something may really have happened, if we were asleep until just before we noticed it."""
        began, ended = self.stall
        return began if began < noticed_at <= ended + 2 * SILENCE_SECONDS else noticed_at

    def again_in(self, seconds: float) -> None:
        self.reached(self.now + seconds)


class Stopwatch:
    """Adds up the times for which something was so."""

    def __init__(self) -> None:
        self._seconds, self._since = 0.0, inf

    @property
    def is_running(self) -> bool:
        return self._since < inf

    def run(self, now: float, is_so: bool) -> None:
        if is_so:
            self._since = min(self._since, now)
        elif self.is_running:
            self._seconds, self._since = self._seconds + now - self._since, inf

    def add(self, seconds: float) -> None:
        self._seconds += seconds

    def reaches(self, seconds: float) -> float:
        """When it will have run for so long, if it goes on as it is."""
        return -inf if self._seconds >= seconds else self._since + seconds - self._seconds
