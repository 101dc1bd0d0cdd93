"""Keeps a host within what it lends, while displaced jobs have it promise more. See model/sharing.py.

Only those come in when the promises do not fit, so the latest arrivals are always the ones to make way.
"""

from tidepool.host.core.capacity import Capacity
from tidepool.host.core.instance import Instance
from tidepool.model.host_messages import Phase
from tidepool.model.ids import JobId
from tidepool.model.job import Cause, Outcome
from tidepool.model.reasons import HostReason

_CODE = HostReason.SHARED_MEMORY_IS_NEEDED
MAKES_WAY = Outcome(Cause.LOST, detail=_CODE.words, detail_code=_CODE)


class Sharing:
    def __init__(self, capacity: Capacity) -> None:
        self.core_share = 1.0  # of the cores that they asked for, that its running jobs get
        self._capacity = capacity

    def review(self, now: float) -> list[JobId]:
        """Returns the jobs whose instances it has changed."""
        free = self._capacity.room().free
        if free.memory >= 0 and free.cores >= 0 and self.core_share == 1:
            return []
        latest_first = list(self._capacity.instances.values())[::-1]
        lacking = -free.memory - self._capacity.unused_memory
        return _give_back(latest_first, lacking, now) or self._share_cores(latest_first, now)

    def _share_cores(self, latest_first: list[Instance], now: float) -> list[JobId]:
        working = [
            each for each in latest_first if each.run.phase is Phase.RUNNING and not each.stays_stopped
        ]
        lent, wanted = self._capacity.lent.cores, sum(each.allotment.needs.cores for each in working)
        self.core_share = lent / max(wanted, lent)
        changed = []
        for each in working:
            is_extra, allotment = wanted > lent, each.allotment
            wanted -= allotment.needs.cores
            if (self.core_share, is_extra) != (allotment.slowdown.share, allotment.is_extra):
                allotment.slowdown.set_share(self.core_share, now)
                allotment.is_extra = is_extra
                changed.append(each.job)
        return changed


def _give_back(latest_first: list[Instance], lacking: int, now: float) -> list[JobId]:
    """Jobs have grown into the memory that they shared."""
    leaving = []
    for each in latest_first:
        allotment, run = each.allotment, each.run
        if lacking > 0 and allotment.has_slot and allotment.is_guest:
            lacking -= allotment.memory_bytes - allotment.unused_memory
            if allotment.makes_way or each.is_stopping:
                continue
            allotment.makes_way = True
            if run.phase is Phase.RUNNING and not run.is_restoring:
                each.stop_once_saved(MAKES_WAY, now, is_past_most=False)
            else:
                each.abandon(MAKES_WAY, now)  # it has done no work here
            leaving.append(each.job)
    return leaving
