"""Which of a holder's copies it also keeps written out, so that a restore here need not read them.

A standby is only a cache. Its disk counts as free, it is the first thing to go, and the store checks for
itself what it hands to a candidate. One is brought up to date at a time, and only while a slot is free.
"""

from collections.abc import Iterable, Mapping

from tidepool.host.core.capacity import Capacity
from tidepool.host.core.effects import DropStandby, Effect, KeepStandby
from tidepool.host.core.events import StandbyKept
from tidepool.host.core.share import Share
from tidepool.model.fleet import Room
from tidepool.model.host_messages import Phase
from tidepool.model.ids import JobId
from tidepool.model.job import FINAL_STATES

MIN_BYTES = 128 * 2**20  # less is restored within a second anyway
# Each pair is a share to begin at and a share to give up at, apart so that a standby does not come and go.
BEGIN_CHANGE, GIVE_UP_CHANGE = 0.25, 0.5  # of a copy, that its last save wrote
BEGIN_DISK, GIVE_UP_DISK = 0.5, 0.75  # of the idle disk, that all standbys take


class Standbys:
    def __init__(self, shares: Mapping[JobId, Share], capacity: Capacity, effects: list[Effect]) -> None:
        self._shares = shares
        self._capacity = capacity
        self._effects = effects
        self._sizes: dict[JobId, int] = {}  # of those that exist or are being made, oldest first
        self._behind: dict[JobId, None] = {}
        self._updating: JobId | None = None

    def kept(self, share: Share, event: StandbyKept) -> None:
        self._updating = None
        if event.checkpoint and share.job in self._sizes:
            share.copies.ready = event.checkpoint
            share.must_report = True
        else:
            self._drop(share)

    def settle(self, touched: Iterable[Share], takes_jobs: bool) -> list[Share]:
        """Call before any base is evicted. Returns the shares whose standbys had to make way."""
        for share in touched:
            self._review(share)
        if not (self._sizes or self._behind):
            return []
        room, idle_bytes = self._capacity.room(), self._capacity.idle_bytes
        has_slot = takes_jobs and room.slots > 0
        dropped = self._make_way(has_slot, idle_bytes)
        if has_slot and self._updating is None:
            self._update_next(room, idle_bytes)
        return dropped

    def _review(self, share: Share) -> None:
        self._behind.pop(share.job, None)
        if _is_preparing(share):
            return  # the candidate takes it over
        record, copies, exists = share.record, share.copies, share.job in self._sizes
        saved = copies.kept.get(record.saved.checkpoint) if record and record.saved else None
        useless = (
            not (record and copies.kept)
            or record.state in FINAL_STATES
            or (record.saved is not None and record.saved.end is not None)
            or (share.instance is not None and share.instance.has_directory)
            or (saved is not None and saved.added > saved.size * GIVE_UP_CHANGE)
        )
        if useless:
            if exists:
                self._drop(share)
        elif saved and record and record.runner and saved.checkpoint != copies.tried:
            # A copy that an earlier run left shows no change at all, which says nothing of the job.
            worth_it = saved.size >= MIN_BYTES and 0 < saved.added <= saved.size * BEGIN_CHANGE
            if copies.host in record.holders and (exists or worth_it):
                self._behind[share.job] = None

    def _make_way(self, has_slot: bool, idle_bytes: int) -> list[Share]:
        """An update gives the disk up to a job or the owner at once, and half of one is of no use."""
        shares = [self._shares[job] for job in self._sizes if not _is_preparing(self._shares[job])]
        total, dropped = sum(self._sizes[share.job] for share in shares), []
        for share in reversed(shares):
            is_in_the_way = share.job == self._updating and not has_slot
            if is_in_the_way or total > idle_bytes * GIVE_UP_DISK:
                total -= self._sizes[share.job]
                self._drop(share)
                dropped.append(share)
        return dropped

    def _update_next(self, room: Room, idle_bytes: int) -> None:
        for job in self._behind:
            share = self._shares[job]
            assert share.record is not None and share.record.saved is not None
            saved = share.copies.kept[share.record.saved.checkpoint]
            fits = job in self._sizes or sum(self._sizes.values()) + saved.size <= idle_bytes * BEGIN_DISK
            if fits and room.fits(share.record.needs):
                del self._behind[job]
                self._updating, self._sizes[job], share.copies.tried = job, saved.size, saved.checkpoint
                self._effects.append(KeepStandby(job, saved.checkpoint))
                return

    def _drop(self, share: Share) -> None:
        self._sizes.pop(share.job, None)
        self._behind.pop(share.job, None)
        share.must_report |= share.copies.ready is not None
        share.copies.ready = None
        self._effects.append(DropStandby(share.job))


def _is_preparing(share: Share) -> bool:
    return share.instance is not None and share.instance.phase is Phase.PREPARING
