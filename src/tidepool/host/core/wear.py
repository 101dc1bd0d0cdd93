"""The owner's limit on the bytes written to the disk in any 24 hours.

The last tenth is a reserve. Once the rest is used the host takes nothing new, and each runner saves once more
and leaves. Once that is used too, whatever still writes is stopped. No copy is ever dropped for it.
"""

from math import inf

from msgspec import Struct

from tidepool.host.core.share import Share
from tidepool.model.host_messages import Due, Phase
from tidepool.model.ids import Ticket
from tidepool.model.job import Cause, Outcome

WORN = "it has written as much as its owner allows in a day"
RESERVE_FRACTION = 10
NEWS_FRACTION = 20
_LEAST_SCALE_BYTES = 20 * 2**30  # with no limit, a change of under 1 GiB is never news
_HOUR_SECONDS = 3600
_HOURS_KEPT = 25  # a day touches this many


class Diary(Struct):
    """What was written in each recent hour. Its times are Unix times, because it outlasts a reboot."""

    hours: dict[int, int] = {}

    def add(self, size: int, now: float) -> None:
        this_hour, hours = int(now // _HOUR_SECONDS), dict[int, int]()
        for hour, written in [*self.hours.items(), (this_hour, size)]:
            if hour > this_hour - _HOURS_KEPT:
                kept_as = min(hour, this_hour)  # or a clock that was once ahead would count it for ever
                hours[kept_as] = hours.get(kept_as, 0) + written
        self.hours = hours

    @property
    def total(self) -> int:
        """As of the latest `add`."""
        return sum(self.hours.values())


class Wear:
    def __init__(self, limit: int | None) -> None:
        self._limit = limit
        self.written = 0
        self._last_saves: dict[Ticket, int] = {}  # the checkpoint after which each runner leaves
        self.left: int | None = None  # before the reserve
        self.count(0)

    @property
    def reason(self) -> str:
        return WORN if self.left == 0 else ""

    @property
    def is_spent(self) -> bool:
        return not self.affords(1)

    def count(self, written: int) -> None:
        self.written = written
        if self._limit is not None:
            self.left = max(self._limit - self._limit // RESERVE_FRACTION - written, 0)
        if self.left:
            self._last_saves.clear()

    def affords(self, size: int) -> bool:
        return self.written + size <= (inf if self._limit is None else self._limit)

    def is_news(self, told: int) -> bool:
        """Given the bytes written that were last reported."""
        return abs(self.written - told) * NEWS_FRACTION > (self._limit or max(told, _LEAST_SCALE_BYTES))

    def wind_down(self, share: Share, now: float) -> None:
        if self.is_spent:
            share.refuse_arrivals()
        if self.reason:
            self._see_off(share, now)

    def _see_off(self, share: Share, now: float) -> None:
        """A job that has ended only reads, so its upload goes on."""
        instance, record = share.instance, share.own_record
        if not (instance and record) or instance.run.phase in (Phase.FINISHING, Phase.ENDED):
            return
        saved = record.checkpoint.number if record.checkpoint else 0
        last = self._last_saves.setdefault(instance.ticket, instance.save.number + 1)
        if self.is_spent or not instance.run.may_capture or saved >= last:
            instance.abandon(Outcome(Cause.LOST, detail=WORN), now)
        else:
            instance.want(Due(share.job, instance.run.epoch, last, after=0.0, interval=inf), now)
