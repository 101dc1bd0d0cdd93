"""When a host reads its copies again to find rot: one job's at a time, and the longest unread first."""

from collections.abc import Mapping
from math import inf

from tidepool.host.core.share import Share
from tidepool.model.ids import JobId

SCRUB_EVERY_SECONDS = 6 * 3600.0
# A save reads back what it shares (rule 4), but its own pages would wait for the next, which may not come.
SCRUB_GROWING_EVERY_SECONDS = 25 * 60.0
SCRUB_PAUSE_SECONDS = 60.0  # between two jobs' copies, or while the host is busy


class Scrubs:
    def __init__(self, shares: Mapping[JobId, Share]) -> None:
        self.wake_at = inf
        self._shares = shares

    def copy_added(self, share: Share, now: float) -> None:
        self.wake_at = min(self.wake_at, max(_due_at(share), now))

    def advance(self, now: float, *, lending: bool) -> None:
        if now < self.wake_at:
            return
        oldest = min(self._shares.values(), key=_due_at, default=None)
        self.wake_at = _due_at(oldest) if oldest else inf
        if oldest and now >= self.wake_at:
            if lending and not any(share.copies.transfers for share in self._shares.values()):
                oldest.copies.verify(now)
            self.wake_at = now + SCRUB_PAUSE_SECONDS


def _due_at(share: Share) -> float:
    copies = share.copies
    is_growing = copies.added_at > copies.verified_at
    return copies.verified_at + (SCRUB_GROWING_EVERY_SECONDS if is_growing else SCRUB_EVERY_SECONDS)
