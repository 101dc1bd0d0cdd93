"""How an instance's parts ask to be woken."""

from math import inf


class Alarm:
    def __init__(self) -> None:
        self.at = inf

    def clear(self) -> None:
        self.at = inf

    def has_come(self, moment: float, now: float) -> bool:
        """A moment that is still ahead sets the alarm, so whoever waits for it is asked again in time."""
        if now < moment:
            self.at = min(self.at, moment)
        return now >= moment
