"""One job's copies on this host, and their transfers.

A copy is dropped only once a record has outlived it (rule 5). The newest such copy is kept as a delta base
while the saved checkpoint is missing here, and its space counts as free.
"""

from dataclasses import dataclass
from math import inf

from tidepool.host.core.effects import CancelTransfer, DropCopy, Effect, PersistCopy, VerifyCopy
from tidepool.host.core.events import Copy
from tidepool.model.host_messages import Parked, SealedCapture, Transfer
from tidepool.model.ids import HostName, JobId
from tidepool.model.job import FINAL_STATES, Checkpoint, JobRecord


@dataclass(slots=True)
class DiskUse:
    kept: int = 0
    evictable: int = 0
    arriving: int = 0  # set aside for copies on their way


class Copies:
    def __init__(self, host: HostName, job: JobId, effects: list[Effect]) -> None:
        self.kept: dict[Checkpoint, Copy] = {}
        self.transfers: dict[str, Transfer] = {}
        self.verified_at = inf  # of the copy that was verified longest ago, or earlier
        self.added_at = -inf
        self.unchecked: int | None = None  # the disk that an earlier run's take, until they are verified
        self.base: Checkpoint | None = None
        self.unwritten: tuple[Checkpoint, ...] = ()  # as in `Holding`
        self.sealed: dict[Checkpoint, SealedCapture] = {}  # likewise
        self._persisting: set[Checkpoint] = set()
        self.host = host
        self._job = job
        self._effects = effects

    def listed(self, *, in_memory: bool) -> tuple[Checkpoint, ...]:
        return tuple(checkpoint for checkpoint, copy in self.kept.items() if copy.in_memory == in_memory)

    def is_on_disk(self, checkpoint: Checkpoint) -> bool:
        return checkpoint in self.kept and not self.kept[checkpoint].in_memory

    def has_as_ordered(self, order: Transfer) -> bool:
        return order.checkpoint in self.kept if order.in_memory else self.is_on_disk(order.checkpoint)

    def can_send(self, checkpoint: Checkpoint) -> bool:
        """One that is still arriving is passed on as it comes."""
        return checkpoint in self.kept or any(each.checkpoint == checkpoint for each in self._arrivals())

    def persist(self, checkpoint: Checkpoint, may_write: bool) -> bool:
        """False if that is to be reported at once."""
        if checkpoint not in self.kept or self.is_on_disk(checkpoint):
            return False
        if checkpoint in self._persisting:  # it may be on the disk already, where rule 5 keeps it
            return True
        if may_write:
            self._persisting.add(checkpoint)
            self._effects.append(PersistCopy(self._job, checkpoint))
        elif checkpoint not in self.unwritten:
            self.unwritten += (checkpoint,)
            return False
        return True

    def park(self, parked: Parked) -> None:
        """Even if it is on the disk already, since the agent's next run offers only what has a note."""
        if parked.checkpoint in self.kept:
            self._persisting.add(parked.checkpoint)
            self._effects.append(PersistCopy(self._job, parked.checkpoint, parked))

    @property
    def is_persisting(self) -> bool:
        return bool(self._persisting)

    def persisted(self, checkpoint: Checkpoint, *, succeeded: bool) -> bool:
        """Whether that is news. A draft that could not be written stays, as it may be the only one."""
        self._persisting.discard(checkpoint)
        return succeeded or not self.persist(checkpoint, may_write=False)

    def add(self, copy: Copy, now: float) -> None:
        self.kept[copy.checkpoint] = copy
        self.unwritten = tuple(each for each in self.unwritten if each != copy.checkpoint)
        self.verified_at, self.added_at = min(self.verified_at, now), now

    def forget(self, checkpoint: Checkpoint) -> None:
        self.kept.pop(checkpoint, None)
        self.sealed.pop(checkpoint, None)
        self.unwritten = tuple(each for each in self.unwritten if each != checkpoint)
        if checkpoint == self.base:
            self.base = None
        if not self.kept:
            self.verified_at = inf

    def drop(self, checkpoint: Checkpoint) -> None:
        self.forget(checkpoint)
        self._effects.append(DropCopy(self._job, checkpoint))

    def cancel(self, transfer_id: str) -> None:
        if self.transfers.pop(transfer_id, None):
            self._effects.append(CancelTransfer(self._job, transfer_id))

    def cancel_all(self) -> None:
        for transfer_id in list(self.transfers):
            self.cancel(transfer_id)

    def verify(self, now: float) -> None:
        self._effects.extend(VerifyCopy(self._job, checkpoint) for checkpoint in self.kept)
        self.verified_at = now if self.kept else inf

    def prune(self, record: JobRecord) -> None:
        for order in list(self.transfers.values()):
            if record.has_outlived(order.checkpoint):
                self.cancel(order.id)
        outlived = [checkpoint for checkpoint in self.kept if record.has_outlived(checkpoint)]
        for decided in filter(None, (record.checkpoint, *outlived)):
            self.sealed.pop(decided, None)
        is_current = any(each in self.kept for each in [record.checkpoint, *record.drafts])
        wants_base = record.state not in FINAL_STATES and not is_current
        self.base = max(filter(self.is_on_disk, outlived), key=_age, default=None) if wants_base else None
        for checkpoint in outlived:
            if checkpoint != self.base:
                self.drop(checkpoint)
        if record.checkpoint and (saved := self.kept.get(record.checkpoint)) and saved.until_saved:
            self.drop(saved.checkpoint)

    def free_memory(self, line: JobRecord) -> None:
        """By a line that is ahead of the ledger. Memory is no vouch, so rule 5 does not pin it."""
        for checkpoint in filter(line.has_outlived, self.listed(in_memory=True)):
            self.drop(checkpoint)

    def clear(self, *, only_drafts: bool) -> None:
        self.cancel_all()
        for checkpoint in self.listed(in_memory=True) if only_drafts else list(self.kept):
            self.drop(checkpoint)

    def disk(self) -> DiskUse:
        stored = 0
        for copy in self.kept.values():
            stored += copy.added if stored else copy.size
        stored = max(stored, self.unchecked or 0)
        arriving = sum(order.size for order in self._arrivals() if not order.in_memory)
        if self.base and len(self.kept) == 1 and not (self.transfers or self.unchecked):
            return DiskUse(evictable=stored)
        return DiskUse(kept=stored, arriving=arriving)

    def _arrivals(self) -> list[Transfer]:
        return [order for order in self.transfers.values() if order.target.name == self.host]


def _age(checkpoint: Checkpoint) -> tuple[int, int]:
    return checkpoint.number, checkpoint.epoch
