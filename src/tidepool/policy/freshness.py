"""A healthy job is stopped for a move only from a recent safe point, since the work after it is lost."""

RECENT_SECONDS = 20.0


class Freshness:
    """Asks less after each refusal, so that a job whose every save is slow still moves."""

    def __init__(self) -> None:
        self._refusals = 0

    def accepts(self, age: float, sending_seconds: float = 0.0, recent: float = RECENT_SECONDS) -> bool:
        """Of a saved safe point. `sending_seconds` is what any save is known to take."""
        if age <= recent * 2**self._refusals + sending_seconds:
            return True
        self._refusals += 1
        return False
