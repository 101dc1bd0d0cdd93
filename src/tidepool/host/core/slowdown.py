"""The running time that a job loses by sharing cores, and which its time limit does not count."""


class Slowdown:
    def __init__(self, earlier_seconds: float) -> None:
        self.share = 1.0  # of the cores that it asked for
        self._seconds = earlier_seconds  # lost before `_since`, by earlier instances too
        self._since = 0.0

    def seconds(self, now: float) -> float:
        return self._seconds + (1 - self.share) * max(now - self._since, 0.0)

    def set_share(self, share: float, now: float) -> None:
        self._seconds, self._since, self.share = self.seconds(now), now, share

    def put_off(self, deadline: float) -> float:
        """By all that it will have lost by then, if its share stays."""
        return (deadline + self._seconds - (1 - self.share) * self._since) / self.share
