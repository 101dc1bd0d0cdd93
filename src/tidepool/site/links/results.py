"""Grants a job a rate for its results, and for large output. They may have to cross the campus's uplink.

They begin in the band for their size, and drop to the next each time that they outlast it. So one that is
held up elsewhere does not keep a link for long. A booking that its host does not ask for then goes last.
"""

from dataclasses import dataclass
from functools import partial
from math import inf

from tidepool.model.host_messages import Ask, Phase, SetResultRate
from tidepool.model.site_messages import Invite
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.policy.links import Link
from tidepool.site.copies.facts import uploaders_of, with_receipts
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState

COPIES = 2  # that a broker sends to the others


@dataclass
class _Booking:
    flow: Flow
    counted_at: float
    rate: int = 0  # at that time
    granted_bytes: float = 0.0


@dataclass
class _Upload:
    host: Host
    began_at: float
    own: _Booking | None = None
    copies: _Booking | None = None  # room on the uplink, for what its campus's broker sends to the others

    @property
    def flow(self) -> Flow | None:
        return self.own.flow if self.own else None


class Results:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._uploads: dict[Job, _Upload] = {}
        self._asked_at: dict[Job, float] = {}

    def step(self, job: Job, runner: Host | None) -> None:
        instance = job.instance_on(runner) if runner and runner.in_touch else None
        top = job.record.runner  # its host may have another instance, of a line that was never handed in
        if instance is None or instance.ending or (top and instance.ticket != top.ticket):
            self._ask_for_carried_output(job)
        if runner and instance and instance.phase is Phase.FINISHING:
            self._pace(job, runner, Priority.RESTORE, instance.uploading)
        elif runner and instance and instance.phase is Phase.RUNNING and instance.uploading:
            self._pace(job, runner, Priority.SAVE, instance.uploading)
        elif sender := self._sender_of_a_copys_output(job):
            self._pace(job, sender, Priority.RESTORE, sender.holdings[job.id].uploading)
        else:
            self._close(job)

    def _ask_for_carried_output(self, job: Job) -> None:
        """Of a capture that is being saved, when no instance is left to upload it (rule 18)."""
        state, proposal = self._state, job.save.capture.proposal if job.save.capture else None
        if not (proposal and proposal.carries_output) or state.is_alone:
            return
        uploaders = uploaders_of(state, job, proposal)
        if not uploaders or with_receipts(job, proposal, *state.present[job.id]):
            self._asked_at.pop(job, None)
        elif state.clock.reached(self._asked_at.get(job, -inf) + state.tuning.retry_seconds):
            at_work = [each for each in uploaders if each.holdings[job.id].uploading]
            host = state.random.choice(at_work or uploaders)  # since the first may not reach the vault
            self._asked_at[job] = state.clock.now
            state.to_broker.append(Invite(host.name, job.id))
            state.order(host, Ask(job.id, hand_in=proposal.checkpoint))
            state.clock.again_in(state.tuning.retry_seconds)

    def _sender_of_a_copys_output(self, job: Job) -> Host | None:
        present = self._state.present.get(job.id, ())
        return next((host for host in present if host.in_touch and host.holdings[job.id].uploading), None)

    def held_up_by(self, job: Job) -> Link | None:
        """The link that keeps an overdue save waiting for its output, once that is worth saying."""
        upload, state = self._uploads.get(job), self._state
        if not (upload and upload.flow and upload.flow.priority is Priority.SAVE and upload.flow.links):
            return None
        waits_since = max(upload.flow.since, job.save.safe_at + job.pace.interval)
        if not state.clock.reached(waits_since + state.tuning.recheck_seconds):
            return None
        return upload.flow.bottleneck or min(upload.flow.links, key=lambda link: link.budget)

    def forget(self, job: Job) -> None:
        self._asked_at.pop(job, None)
        self._close(job)

    def _close(self, job: Job) -> None:
        if upload := self._uploads.pop(job, None):
            for booking in filter(None, (upload.own, upload.copies)):
                self._state.links.close(booking.flow)

    def _pace(self, job: Job, runner: Host, priority: Priority, size: int) -> None:
        state, tuning, now = self._state, self._state.tuning, self._state.clock.now
        if job in self._uploads and self._uploads[job].host is not runner:
            self._close(job)  # its links are another's
        upload = self._uploads.setdefault(job, _Upload(runner, now))
        uplink, is_near = runner.lab.uplink.outward, state.fleet.has_broker and runner.local
        if upload.own is None:
            if not (size or state.clock.reached(upload.began_at + tuning.unpaced_results_seconds)):
                return
            links = [each.outward for each in runner.links if not (is_near and each.outward is uplink)]
            upload.own = self._book(job, links, size or tuning.usual_results, priority)
            state.links.grant()
        flow = upload.own.flow
        self._count(upload.own, priority, size)
        if (
            is_near
            and priority is Priority.RESTORE
            and state.fleet.plans.campus(runner.lab.campus).links_brokers
        ):
            upload.copies = upload.copies or self._book(job, [uplink], COPIES * flow.size, priority)
            state.links.limit(upload.copies.flow, COPIES * flow.rate)
            self._count(upload.copies, priority, COPIES * size)
        state.order(runner, SetResultRate(job.id, flow.rate))

    def _book(self, job: Job, links: list[Link], size: int, priority: Priority) -> _Booking:
        state, now = self._state, self._state.clock.now
        return _Booking(state.links.request(Flow(links, size, priority, now, partial(state.mark, job))), now)

    def _count(self, booking: _Booking, priority: Priority, size: int) -> None:
        state, flow, now = self._state, booking.flow, self._state.clock.now
        booking.granted_bytes += booking.rate * (now - booking.counted_at)
        booking.counted_at, booking.rate = now, flow.rate
        outgrown = int(booking.granted_bytes * state.tuning.band_ratio) * (booking.granted_bytes >= flow.size)
        if priority < flow.priority or max(size, outgrown) > flow.size:
            state.links.rerank(flow, priority, max(size, outgrown, flow.size))
        if (is_unused := not size and bool(outgrown or flow.is_spent)) != flow.is_spent:
            state.links.set_spent(flow, is_unused)
        if flow.rate:
            state.clock.again_in((1 + flow.size - booking.granted_bytes) / flow.rate)
