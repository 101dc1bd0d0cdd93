"""How long a stopping agent stays, and when it expects to be back.

It stays while it writes its jobs to its own disk, and while its controller is saving them elsewhere.
"""

from collections.abc import Iterable
from math import inf

from tidepool.host.core.events import Going
from tidepool.host.core.instance import Instance
from tidepool.model.host_messages import Stay
from tidepool.model.ids import JobId

LEAVING_SECONDS = 20.0  # for which it waits for a job's next step
LONGEST_LEAVING_SECONDS = 600.0
LONGEST_STAY_SECONDS = 1200.0  # in an erased lab. systemd forces a reboot after half an hour.
ANSWER_SECONDS = 1.0  # for its controller to ask something of it

_AWAY_SECONDS = {Going.RESTART: 15.0, Going.REBOOT: 180.0}
VERIFY_RATE = 200e6  # bytes a second, of the copies that a starting agent reads


class Departure:
    def __init__(self, going: Going, stored: int, now: float) -> None:
        """`stored` is what its jobs will take of its disk."""
        self.going = going
        self.back_in = _AWAY_SECONDS[going] + stored / VERIFY_RATE if going in _AWAY_SECONDS else 0.0
        self._began = self._stepped_at = now
        self._steps: set[tuple[JobId, type]] = set()
        self._asked_until = -inf
        self._longest = LONGEST_LEAVING_SECONDS

    def step(self, job: JobId, kind: type, now: float) -> None:
        """Saves hold each other up, so each begins the wait anew. A step that is repeated does not."""
        if (job, kind) not in self._steps:
            self._steps.add((job, kind))
            self._stepped_at = now

    def stay(self, order: Stay, now: float) -> None:
        self._asked_until = max(self._asked_until, now + order.seconds)
        if order.is_erased:
            self._longest = LONGEST_STAY_SECONDS

    def is_over(
        self, instances: Iterable[Instance], now: float, *, is_heard: bool, has_drafts: bool, is_writing: bool
    ) -> bool:
        """`is_heard`: by a controller. The other two are about the drafts that it keeps for other hosts."""
        if now >= self._began + self._longest:
            return True
        if is_writing or (is_heard and has_drafts and now < self._began + ANSWER_SECONDS):
            return False
        return not any(self._awaits(each, now, is_heard) for each in instances)

    def _awaits(self, instance: Instance, now: float, is_heard: bool) -> bool:
        has_time = now < self._stepped_at + LEAVING_SECONDS
        if not instance.allotment.has_directory:
            return False
        if instance.is_parking:
            return has_time or instance.save.is_capturing
        is_safe = self.back_in > 0 and instance.is_parked
        return now < self._asked_until or (is_heard and has_time and not is_safe)
