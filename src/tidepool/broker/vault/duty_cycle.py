"""How long background work rests between turns."""

from typing import NamedTuple


class DutyCycle(NamedTuple):
    """In proportion to the work, so that a large vault or a busy disk slows it.

    There is a longest rest because a pause, or a wait for a link, looks like work too.
    """

    factor: float
    least_seconds: float
    most_seconds: float

    def after(self, worked_seconds: float) -> float:
        return min(max(worked_seconds * self.factor, self.least_seconds), self.most_seconds)
