"""Has a job's likely next runners fetch its software, image and data, so that no restore waits."""

from dataclasses import dataclass
from functools import partial

from tidepool.model.host_messages import (
    STOCKING,
    UNGRANTED_RATE,
    Abort,
    Prepare,
    Rendezvous,
    ShareInputs,
    Stocked,
)
from tidepool.model.spec import Bundle
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.links.inputs import Inputs
from tidepool.site.services.reach import Way
from tidepool.site.state import CampusState


def worth_stocking(job: Job) -> list[Bundle]:
    return [each for each in job.spec.mounted if each.size >= UNGRANTED_RATE]


@dataclass
class _Delivery:
    epoch: int
    runner: Host
    holder: Host
    bundles: list[Bundle]
    flow: Flow
    way: Way
    rendezvous: Rendezvous
    give_up_at: float | None = None  # once it has been ordered


class Prefetch:
    """A job has one delivery at a time, which waits behind every checkpoint for its turn on the links."""

    def __init__(self, state: CampusState, inputs: Inputs) -> None:
        self._state = state
        self._inputs = inputs
        self._deliveries: dict[Job, _Delivery] = {}
        # Until when, and in which epoch. Most failures are a runner's loss, which says nothing of the next.
        self._rests: dict[Job, tuple[float, int]] = {}

    def step(self, job: Job, runner: Host | None) -> None:
        delivery = self._deliveries.get(job)
        if delivery is None:
            if runner and job.spec.mounted and not self._is_resting(job):
                self._begin(job, runner)
        elif not (delivery.runner.in_touch and delivery.holder.in_touch):
            if delivery.give_up_at is not None:  # or a restore there would wait behind it, for a silent host
                self._state.order(delivery.holder, Abort(job.id, STOCKING))
            self.forget(job)
        elif delivery.flow.is_outdated:
            self._state.order(delivery.holder, Abort(job.id, STOCKING))
            self._rest(job, delivery, self._state.tuning.retry_seconds)
        elif delivery.give_up_at is None:
            self._order_if_granted(job, delivery)
        elif self._state.clock.now < delivery.give_up_at:
            self._state.clock.reached(delivery.give_up_at)
        else:
            self._end(job, delivery, arrived=False)

    def heard(self, host: Host, answer: Stocked) -> None:
        job = self._state.jobs.get(answer.job)
        if job and (delivery := self._deliveries.get(job)) and delivery.holder is host:
            self._end(job, delivery, answer.arrived)

    def found_no_way(self, job: Job, token: str) -> None:
        delivery = self._deliveries.get(job)
        if (
            delivery
            and delivery.rendezvous
            and delivery.rendezvous.token == token
            and self._state.reach.failed(delivery.way)
        ):
            self._rest(job, delivery, self._state.tuning.retry_seconds)

    def forget(self, job: Job) -> None:
        self._rests.pop(job, None)
        if delivery := self._deliveries.pop(job, None):
            self._state.links.close(delivery.flow)

    def _rest(self, job: Job, delivery: _Delivery, seconds: float) -> None:
        self.forget(job)
        self._rests[job] = self._state.clock.now + seconds, delivery.epoch

    def _is_resting(self, job: Job) -> bool:
        until, epoch = self._rests.get(job, (0.0, None))
        return epoch == job.record.epoch and self._state.clock.now < until

    def _begin(self, job: Job, runner: Host) -> None:
        """The smallest too, as a campus with no broker could not restore the job without them."""
        if not runner.local:
            return
        for holder in self._next_runners(job):
            could_resume = holder is not runner and job.could_run_on(holder)
            lacking = [each for each in job.spec.mounted if not self._inputs.has(holder, each.digest)]
            is_new = job.stocked.get(holder) != holder.run  # only so many hosts are remembered for a bundle
            if holder.local and could_resume and lacking and is_new and runner.in_touch:
                size = sum(each.size for each in lacking)
                now, granted = self._state.clock.now, partial(self._state.mark, job)
                reach = self._state.reach
                way = reach.way(runner, holder, job.spec.campuses)
                flow = Flow(reach.links(way), size, Priority.SPARE, now, granted)
                flow.is_fixed = True
                self._state.links.request(flow)
                self._deliveries[job] = _Delivery(
                    job.record.epoch, runner, holder, lacking, flow, way, reach.rendezvous(way)
                )
                return

    def _next_runners(self, job: Job) -> list[Host]:
        """The likeliest first. A lost job goes on from its draft if it can."""
        state, saved, draft = self._state, job.record.checkpoint, job.record.draft
        if saved is None:
            return [host for host in job.save.holders[:1] if host.takes_more]
        return [*(state.sources(job, draft) if draft else ()), *state.holders(job, saved)]

    def _order_if_granted(self, job: Job, delivery: _Delivery) -> None:
        state, runner, rate = self._state, delivery.runner, delivery.flow.rate
        if rate:
            unpacking = delivery.flow.size / state.tuning.slowest_disk
            seconds = 2 * delivery.flow.size / rate + unpacking + state.tuning.lease_seconds
            order = Prepare(
                job.id,
                job.ledger,
                job.spec,
                (runner.peer,),
                rate,
                from_vault=False,
                stock_seconds=seconds,
                rendezvous=delivery.rendezvous,
            )
            guest = delivery.holder.peer
            for bundle in job.spec.mounted:
                state.order(
                    runner, ShareInputs(job.id, bundle.digest, guest.name, guest, delivery.rendezvous)
                )
            state.order(delivery.holder, order)
            delivery.give_up_at = state.clock.now + seconds
            state.clock.reached(delivery.give_up_at)

    def _end(self, job: Job, delivery: _Delivery, arrived: bool) -> None:
        self.forget(job)
        if arrived:
            for bundle in delivery.bundles:
                self._inputs.remember(bundle.digest, delivery.holder)
            job.stocked[delivery.holder] = delivery.holder.run
            self._state.mark(job)
        else:
            self._rest(job, delivery, self._state.tuning.longest_backoff_seconds)
