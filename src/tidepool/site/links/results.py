"""Grants a job a rate for its results, and for large output. They may have to cross the campus's uplink.

An older host does not say how large they are. So they begin in a band for small transfers, and drop to
the next each time that they outlast it.
"""

from dataclasses import dataclass
from functools import partial

from tidepool.model.host_messages import Phase, SetResultRate
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.policy.links import Link
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState


@dataclass
class _Upload:
    counted_at: float
    flow: Flow | None = None
    rate: int = 0  # as its host was last told
    granted_bytes: float = 0.0


class Results:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._uploads: dict[Job, _Upload] = {}

    def step(self, job: Job, runner: Host | None) -> None:
        instance = job.instance_on(runner) if runner and runner.in_touch else None
        if runner and instance and instance.phase is Phase.FINISHING:
            self._pace(job, runner, Priority.RESTORE, instance.uploading)
        elif runner and instance and instance.phase is Phase.RUNNING and instance.uploading:
            self._pace(job, runner, Priority.SAVE, instance.uploading)
        else:
            self.forget(job)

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
        if (upload := self._uploads.pop(job, None)) and upload.flow:
            self._state.links.close(upload.flow)

    def _pace(self, job: Job, runner: Host, priority: Priority, size: int) -> None:
        state, tuning, now = self._state, self._state.tuning, self._state.clock.now
        upload = self._uploads.setdefault(job, _Upload(now))
        if (flow := upload.flow) is None:
            if not (size or state.clock.reached(upload.counted_at + tuning.unpaced_results_seconds)):
                return
            is_near = state.fleet.has_broker and runner.local
            links = [each.outward for each in runner.links if not (is_near and each is runner.lab.uplink)]
            flow = upload.flow = Flow(
                links, size or tuning.usual_results, priority, now, partial(state.mark, job)
            )
            state.links.request(flow)
            state.links.grant()
        upload.granted_bytes += upload.rate * (now - upload.counted_at)
        upload.counted_at, upload.rate = now, flow.rate
        outgrown = int(upload.granted_bytes * tuning.band_ratio) * (upload.granted_bytes >= flow.size)
        if priority < flow.priority or max(size, outgrown) > flow.size:
            state.links.rerank(flow, priority, max(size, outgrown, flow.size))
        if flow.rate:
            state.clock.again_in((1 + flow.size - upload.granted_bytes) / flow.rate)
        state.order(runner, SetResultRate(job.id, flow.rate or tuning.trickle_rate))
