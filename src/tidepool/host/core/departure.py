"""How long a stopping agent stays, and when it expects to be back.

It stays while it has work that nobody else has, and that its own disk will not bring back (rule 19).
"""

from collections.abc import Iterable
from math import inf

from tidepool.host.core.events import Going
from tidepool.host.core.instance import Instance
from tidepool.host.core.share import Share
from tidepool.model.host_messages import Stay
from tidepool.model.ids import JobId

LEAVING_SECONDS = 20.0  # for which it waits for a job's next step
ASKING_SECONDS = 2.0  # in which a controller can ask it to stay for another host's draft
UNANSWERED_SECONDS = 6.0  # in which another controller would take over, and hear that it is to be back
LONGEST_LEAVING_SECONDS = 600.0
LONGEST_STAY_SECONDS = 1200.0  # in an erased lab. systemd forces a reboot after half an hour.

_AWAY_SECONDS = {Going.RESTART: 15.0, Going.REBOOT: 180.0}
VERIFY_RATE = 200e6  # bytes a second, of the copies that a starting agent reads


class Departure:
    def __init__(self, going: Going, stored: int, now: float, *, is_erased: bool = False) -> None:
        """`stored` is what its jobs will take of its disk. `is_erased`: by each boot."""
        self.going = going
        self.back_in = _AWAY_SECONDS[going] + stored / VERIFY_RATE if going in _AWAY_SECONDS else 0.0
        self._began = self._stepped_at = now
        self._steps: set[tuple[JobId, type]] = set()
        self._asked_until = -inf
        self.keeps_disk = not (is_erased and going is Going.REBOOT)

    @property
    def resumes_here(self) -> bool:
        """Whether the pool will wait for what is on its disk."""
        return self.back_in > 0 and self.keeps_disk

    @property
    def works_until(self) -> float:
        """With no disk to go to, jobs work on until a controller says that another host can take them."""
        return -inf if self.keeps_disk else self._began + LONGEST_LEAVING_SECONDS

    def step(self, job: JobId, kind: type, now: float) -> None:
        """Saves hold each other up, so each begins the wait anew. A step that is repeated does not."""
        if (job, kind) not in self._steps:
            self._steps.add((job, kind))
            self._stepped_at = now

    def stay(self, order: Stay, now: float) -> None:
        self._asked_until = max(self._asked_until, now + order.seconds)
        self.keeps_disk = not order.is_erased

    def gives_up_at(self, instance: Instance) -> float:
        """On a job that offers no capture."""
        return max(max(self._stepped_at, instance.works_until) + LEAVING_SECONDS, self._asked_until)

    def is_over(self, shares: Iterable[Share], now: float, *, is_heard: bool, has_vault: bool = True) -> bool:
        """`is_heard`: by a controller."""
        longest = LONGEST_LEAVING_SECONDS if self.keeps_disk else LONGEST_STAY_SECONDS
        is_late = now >= self._began + longest
        return is_late or not any(self._awaits(each, now, is_heard, has_vault) for each in shares)

    def _awaits(self, share: Share, now: float, is_heard: bool, has_vault: bool) -> bool:
        instance, copies = share.instance, share.copies
        if copies.is_persisting or share.has_only_work(counts_disk=self.keeps_disk):
            return True
        if instance and instance.awaits_capture and now < self.gives_up_at(instance):
            return True
        if any(not (self.resumes_here and copies.is_on_disk(each)) for each in share.unsaved_on_their_way):
            return True
        has_directory = instance is not None and instance.allotment.has_directory
        if now < self._asked_until and (has_directory or share.has_unsaved_copy):
            return True
        if (
            is_heard
            and now < self._began + ASKING_SECONDS
            and share.has_unsaved_copy
            and not self.resumes_here
        ):
            return True
        is_unanswered = self._asked_until == -inf and now < self._began + UNANSWERED_SECONDS
        if is_heard and is_unanswered and self.resumes_here and instance and share.parked:
            return True
        # Otherwise the controller is given a while to ask for what is here.
        if instance and instance.is_being_captured and is_heard and has_vault and not self.resumes_here:
            return True  # it is parked, and cannot be sent before its output
        if instance and has_directory:
            is_safe = self.resumes_here and share.parked is not None and not instance.end.outcome
        else:
            is_safe = self.resumes_here or not share.has_lost_jobs_work
        return is_heard and now < self._stepped_at + LEAVING_SECONDS and not is_safe
