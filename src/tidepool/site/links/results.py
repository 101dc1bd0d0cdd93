"""Grants a finished job a rate for its results, which may have to cross the campus's uplink."""

from tidepool.model.host_messages import UNGRANTED_RATE, Drain, Phase
from tidepool.policy.rationing import Flow, Priority
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.links.transfers import Cargo, Transfers
from tidepool.site.state import CampusState

GRACE_SECONDS = 0.3  # most results are small, and have arrived by then
WAITING_SHARE = 0.06  # of a link, beyond what is granted: about half of what is kept for headers
GUESSED_SIZE = 64 << 20


class Results:
    def __init__(self, state: CampusState, transfers: Transfers) -> None:
        self._state = state
        self._transfers = transfers
        self._asked_at: dict[Job, float] = {}
        self._flows: dict[Job, Flow[Cargo]] = {}

    def tend(self, job: Job, runner: Host | None) -> None:
        instance = job.instance_on(runner) if runner and runner.in_touch else None
        if runner and instance and instance.phase is Phase.FINISHING:
            self._pace(job, runner)
        else:
            self.forget(job)

    def forget(self, job: Job) -> None:
        if self._asked_at.pop(job, None) is not None and (flow := self._flows.pop(job, None)):
            self._transfers.rationing.close(flow)

    def _pace(self, job: Job, runner: Host) -> None:
        state = self._state
        if flow := self._flows.get(job):
            state.order(runner, Drain(job.id, flow.rate or self._trickle(flow)))
        elif state.clock.now < (at := self._asked_at.setdefault(job, state.clock.now + GRACE_SECONDS)):
            state.clock.reached(at)
        else:
            links = [duplex.outward for duplex in runner.links]
            self._flows[job] = flow = Flow[Cargo](job, links, GUESSED_SIZE, Priority.RESTORE, state.clock.now)
            flow.top_rate /= 2  # results may be gigabytes, and saves must go on beside them
            flow.is_endless = True  # those over a quota wait for a save of their own job
            self._transfers.rationing.request(flow)
            for each in self._waiting():
                state.mark(each)

    def _waiting(self) -> list[Job]:
        return [job for job, flow in self._flows.items() if not flow.rate]

    def _trickle(self, flow: Flow[Cargo]) -> int:
        """A host's own rate, until it is told one, is too much for a thin link that is full."""
        share = WAITING_SHARE * min(link.budget for link in flow.links) / len(self._waiting())
        return int(max(1, min(UNGRANTED_RATE, share)))
