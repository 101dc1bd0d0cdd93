"""Carries checkpoints between hosts: at most one transfer of a job to each target, at rationed rates."""

from dataclasses import dataclass, field
from itertools import count
from math import inf
from typing import NamedTuple, TypeAlias

from tidepool.model.host_messages import Abort, Prepare, Transfer, TransferFailed, TransferFault
from tidepool.model.ids import JobId
from tidepool.model.job import Checkpoint
from tidepool.policy.links import Link, path
from tidepool.policy.rationing import Flow, Priority, Rationing
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState

OVERDUE_SECONDS = 1.0
REPEAT_SECONDS = 30.0
# Orders are dropped while the other campus finds a new leader, or its hosts a new controller.
FAILOVER_RETRY_SECONDS = 0.4
FAILOVER_SECONDS = 6.0
SECOND_BID_SECONDS = 15.0
CRAWL_SECONDS = 4 * SECOND_BID_SECONDS  # a shorter transfer would gain little by a second bid


class Shipping(NamedTuple):
    """What is to be sent."""

    checkpoint: Checkpoint
    size: int  # expected on the wire
    since: float  # from when its age is counted
    priority: Priority
    in_memory: bool = False  # the target keeps it as a draft


@dataclass(slots=True, eq=False)
class Shipment:
    id: str
    job: Job
    checkpoint: Checkpoint
    source: Host
    target: Host
    in_memory: bool
    ordered_at: float | None = None
    first_ordered_at: float = inf
    flow: Flow["Cargo"] = field(init=False)


# A checkpoint; a job's inputs or results; the inputs of another campus's job; or another campus's checkpoint.
Cargo: TypeAlias = Shipment | Job | Prepare | None


class Transfers:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self.rationing: Rationing[Cargo] = Rationing()
        self._shipments: dict[JobId, dict[Host, Shipment]] = {}
        self._needs: dict[JobId, int] = {}  # the size to order, after a push that outgrew its order
        self._busy: dict[JobId, tuple[int, float]] = {}  # refusals by another campus, and when to ask again
        self._bid_again: set[JobId] = set()
        self._reserved: dict[Job, Flow[Cargo]] = {}
        self._id_prefix = f"{state.random.getrandbits(48):x}"
        self._numbers = count()

    def of(self, job: Job) -> dict[Host, Shipment]:
        return self._shipments.get(job.id) or {}

    def ship(self, job: Job, shipping: Shipping, sources: list[Host], target: Host) -> bool:
        """See that a transfer to the target is under way. False if none of the sources can reach it."""
        priority = shipping.priority
        state = self._state
        if under_way := self.of(job).get(target):
            is_promoted = under_way.flow.rank[0] > priority
            if is_promoted and under_way.ordered_at is not None and priority is Priority.RESTORE:
                self.rationing.promote(under_way.flow)
            if under_way.ordered_at is not None or not is_promoted:
                return True
            self.cancel(under_way)
        sources = [source for source in sources if source.address or target.address]
        if not sources:
            return False
        if job.id in self._busy and state.clock.now < self._busy[job.id][1]:
            state.wake(job, self._busy[job.id][1])
            return True
        source = sources[0] if len(sources) == 1 else min(sources, key=lambda s: self._cost(job, s, target))
        size = max(shipping.size, self._needs.get(job.id, 0))
        name = f"{self._id_prefix}-{next(self._numbers)}"
        shipment = Shipment(name, job, shipping.checkpoint, source, target, shipping.in_memory)
        shipment.flow = Flow(shipment, path(source, target), size, priority, shipping.since)
        if not (source.local and target.local):
            shipment.flow.fixed = True
            shipment.flow.top_rate /= 2 ** min(self._busy.get(job.id, (0, 0.0))[0], 3)
        self.rationing.request(shipment.flow)
        self._shipments.setdefault(job.id, {})[target] = shipment
        state.wake(job, max(shipment.flow.overdue_at, state.clock.now + OVERDUE_SECONDS))
        state.watch(job, source)
        state.watch(job, target)
        return True

    def tidy(self, job: Job) -> None:
        """Close the job's transfers that have arrived or never will, and nudge those that are slow."""
        for shipment in list(self.of(job).values()):
            source, target = shipment.source, shipment.target
            if target.can_send(job.id, shipment.checkpoint):
                self._forgive(job)
                self._state.health.transfer_arrived(job, target)
                self._close(shipment, tell=not (source.local and target.local))
            elif not (source.in_touch and target.in_touch) or job.record.has_outlived(shipment.checkpoint):
                self.cancel(shipment)
            elif self._is_worth_a_second_bid(shipment):
                self._bid_again.add(job.id)
                del self._busy[job.id]
                self.cancel(shipment)
            else:
                self._hasten(shipment)
                if shipment.ordered_at is not None:
                    self._nudge(shipment, shipment.ordered_at)

    def cancel(self, shipment: Shipment) -> None:
        self._close(shipment, tell=True)

    def cancel_with(self, job: Job, host: Host) -> None:
        for shipment in list(self.of(job).values()):
            if host in (shipment.source, shipment.target):
                self.cancel(shipment)

    def forget(self, job: Job) -> None:
        for shipment in list(self.of(job).values()):
            self.cancel(shipment)
        self._shipments.pop(job.id, None)
        self._forgive(job)

    def failed(self, job: Job, failure: TransferFailed) -> None:
        if failure.needs:  # the source's plain word of the break may have closed the shipment already
            self._needs[job.id] = min(failure.needs, _limit(job))
        shipment = next((s for s in self.of(job).values() if s.id == failure.id), None)
        if shipment is None:
            return
        self.cancel(shipment)
        now, fault = self._state.clock.now, failure.fault
        if fault is TransferFault.BUSY:
            refusals = self._busy.get(job.id, (0, 0.0))[0] + 1
            self._busy[job.id] = (refusals, now + self._state.random.uniform(0.1, 0.5) * min(refusals, 10))
            return
        self._state.health.transfer_failed(job, shipment.source, shipment.target, fault)

    def reserve(self, job: Job, links: list[Link], size: int) -> None:
        """Ask for a rate at which the job's host may fetch something itself. The grant marks the job."""
        flow: Flow[Cargo] = Flow(job, links, size, Priority.RESTORE, self._state.clock.now)
        flow.fixed = True
        self._reserved[job] = flow
        self.rationing.request(flow)

    def reserved_rate(self, job: Job) -> int:
        return self._reserved[job].rate

    def release(self, job: Job) -> None:
        if flow := self._reserved.pop(job, None):
            self.rationing.close(flow)

    def checkpoints_rate(self, link: Link) -> int:
        flows = self.rationing.moving(link)
        return sum(flow.rate for flow in flows if not isinstance(flow.cargo, (Job, Prepare)))

    def grant(self) -> None:
        for flow in self.rationing.grant():
            cargo = flow.cargo
            if isinstance(cargo, Job):
                self._state.mark(cargo)
            elif isinstance(cargo, Shipment) and cargo.ordered_at is None:
                self._order(cargo)
            elif isinstance(cargo, Shipment):
                self._state.order(cargo.source, _as_order(cargo))  # the sender alone keeps the pace

    def _forgive(self, job: Job) -> None:
        self._needs.pop(job.id, None)
        self._busy.pop(job.id, None)
        self._bid_again.discard(job.id)

    def _is_worth_a_second_bid(self, shipment: Shipment) -> bool:
        """Refusals lowered its rate, which cannot change, though the other campus may have room by now."""
        flow, job = shipment.flow, shipment.job.id
        is_lowered = flow.fixed and job in self._busy and job not in self._bid_again
        is_due = self._state.clock.now >= shipment.first_ordered_at + SECOND_BID_SECONDS
        return is_lowered and is_due and flow.size > flow.rate * CRAWL_SECONDS

    def _cost(self, job: Job, source: Host, target: Host) -> tuple[bool, float]:
        seconds = max((link.owed_bytes + job.size) / link.budget for link in path(source, target))
        runs_it = job.record.runner is not None and job.record.runner.host == source.name
        return self._state.health.avoids(job, source), seconds * (2 if runs_it else 1)

    def _order(self, shipment: Shipment) -> None:
        state, order = self._state, _as_order(shipment)
        state.order(shipment.target, order)
        state.order(shipment.source, order)
        shipment.ordered_at = state.clock.now
        shipment.first_ordered_at = min(shipment.first_ordered_at, state.clock.now)
        state.wake(shipment.job, self._nudge_at(shipment, state.clock.now))

    def _hasten(self, shipment: Shipment) -> None:
        flow, now = shipment.flow, self._state.clock.now
        if now >= flow.overdue_at and flow.rank[0] is not Priority.SPARE:
            flow.overdue_at = now + REPEAT_SECONDS / 3
            self.rationing.hasten(flow)
        self._state.wake(shipment.job, max(flow.overdue_at, now + OVERDUE_SECONDS))

    def _nudge_at(self, shipment: Shipment, ordered_at: float) -> float:
        flow = shipment.flow
        if flow.fixed:
            is_young = ordered_at < shipment.first_ordered_at + FAILOVER_SECONDS
            return ordered_at + (
                FAILOVER_RETRY_SECONDS
                if is_young or self._state.detector.is_in_grace()
                else self._state.tuning.retry_seconds
            )
        throttled = flow.top_rate < min(link.budget for link in flow.links)
        return ordered_at + (OVERDUE_SECONDS if throttled else REPEAT_SECONDS)

    def _nudge(self, shipment: Shipment, ordered_at: float) -> None:
        if self._state.clock.now < (at := self._nudge_at(shipment, ordered_at)):
            self._state.wake(shipment.job, at)
            return
        if not shipment.flow.fixed:
            self.rationing.unthrottle(shipment.flow)
        self._order(shipment)

    def _close(self, shipment: Shipment, *, tell: bool) -> None:
        del self._shipments[shipment.job.id][shipment.target]
        self.rationing.close(shipment.flow)
        shipment.flow.cargo = None  # or the two would wait for the garbage collector
        if tell and shipment.ordered_at is not None:
            for end in (shipment.source, shipment.target):
                self._state.order(end, Abort(shipment.job.id, shipment.id))


def _as_order(shipment: Shipment) -> Transfer:
    job, flow, source, target = shipment.job, shipment.flow, shipment.source.peer, shipment.target.peer
    return Transfer(
        job.id,
        shipment.id,
        shipment.checkpoint,
        source,
        target,
        flow.size,
        flow.rate,
        _limit(job),
        shipment.in_memory,
    )


def _limit(job: Job) -> int:
    return 2 * (job.record.needs.disk + job.spec.extra_disk)
