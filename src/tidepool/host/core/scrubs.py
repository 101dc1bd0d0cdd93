"""When a host reads its copies again to find rot: one job's at a time, and the longest unread first."""

from collections.abc import Mapping
from math import inf

from tidepool.host.core.share import Share
from tidepool.model.ids import JobId

SCRUB_EVERY_SECONDS = 6 * 3600.0
SCRUB_PAUSE_SECONDS = 60.0  # between two jobs' copies, or while the host is busy


class Scrubs:
    def __init__(self, shares: Mapping[JobId, Share]) -> None:
        self.wake_at = inf
        self._shares = shares

    def copy_added(self, now: float) -> None:
        self.wake_at = min(self.wake_at, now + SCRUB_EVERY_SECONDS)

    def advance(self, now: float, *, lending: bool) -> None:
        if now < self.wake_at:
            return
        held = [share.copies for share in self._shares.values()]
        oldest = min(held, key=lambda copies: copies.verified_at, default=None)
        self.wake_at = oldest.verified_at + SCRUB_EVERY_SECONDS if oldest else inf
        if oldest and now >= self.wake_at:
            if lending and not any(copies.transfers for copies in held):
                oldest.verify(now)
            self.wake_at = now + SCRUB_PAUSE_SECONDS
