"""Has one host that holds a job's saved checkpoint upload it to the vault, if the record wants that."""

from dataclasses import dataclass, field
from functools import partial
from math import inf

from tidepool.model.fleet import HostState
from tidepool.model.host_messages import Export, ExportEnded
from tidepool.model.job import Checkpoint, WantedExport
from tidepool.model.site_messages import Exported, Invite, SetHolders
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.services.health import doubled
from tidepool.site.state import CampusState

MOST_REFUSALS = 4  # after which the trouble is hardly the hosts', and the copy is moved no further


@dataclass
class _Upload:
    host: Host
    flow: Flow
    order: Export | None = None  # once it has a rate
    repeat_at: float = -inf


@dataclass
class _Effort:
    asked: int
    since: float
    upload: _Upload | None = None
    ended: ExportEnded | None = None  # until the ledger has it
    failures: int = 0
    named: set[Host] = field(default_factory=set)  # to the ledger, as having a copy
    rest_until: float = -inf


class Exports:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._efforts: dict[Job, _Effort] = {}

    def step(self, job: Job) -> None:
        wanted, checkpoint = job.record.export, job.record.resumable
        if wanted is None or job.record.saved is None:
            self.forget(job)
        elif checkpoint is None:
            self._say(job, Exported(trouble="It has ended meanwhile.", for_good=True))
        else:
            self._advance(job, wanted, checkpoint)

    def heard(self, job: Job, host: Host, ended: ExportEnded) -> None:
        effort = self._efforts.get(job)
        upload = effort.upload if effort else None
        if not (effort and upload and upload.host is host and upload.order and upload.order.id == ended.id):
            return
        self._stop(effort)
        effort.ended = ended
        if ended.trouble and not ended.for_good and len(job.refused_export) < MOST_REFUSALS:
            job.refused_export.add(host)
        effort.failures += 1  # if it was none, the record will soon want no more
        tuning = self._state.tuning
        rest = doubled(tuning.backoff_seconds, effort.failures, tuning.longest_export_backoff_seconds)
        effort.rest_until = self._state.clock.now + rest

    def forget(self, job: Job) -> None:
        if effort := self._efforts.pop(job, None):
            self._stop(effort)
            job.refused_export.clear()

    def _advance(self, job: Job, wanted: WantedExport, checkpoint: Checkpoint) -> None:
        state = self._state
        effort = self._efforts.setdefault(job, _Effort(wanted.asked, state.clock.now))
        if effort.asked != wanted.asked:
            effort.asked, effort.failures, effort.rest_until = wanted.asked, 0, -inf
            if not (effort.ended and effort.ended.origin):
                effort.ended = None
            if upload := effort.upload:
                state.links.rerank(upload.flow, _priority(wanted), job.size)
        if (upload := effort.upload) and not _can_go_on(upload, wanted):
            self._stop(effort)
        if (ended := effort.ended) and (ended.origin is None or ended.origin.number >= wanted.number):
            is_news = not wanted.trouble or (ended.origin is None and ended.trouble[:500] != wanted.trouble)
            if is_news and (ended.origin or ended.trouble):
                self._say(job, Exported(ended.origin, ended.trouble, ended.for_good))
                return
        effort.ended = None
        if self._names_other_copies(job, effort, checkpoint):
            return
        if effort.upload:
            self._order(job, effort.upload, wanted)
        elif state.clock.now < effort.rest_until:
            state.clock.reached(effort.rest_until)
        elif wanted.trouble and self._able(job, checkpoint):
            self._say(job, Exported())  # so that the next outcome is news
        else:
            self._begin(job, effort, wanted, checkpoint)

    def _names_other_copies(self, job: Job, effort: _Effort, checkpoint: Checkpoint) -> bool:
        """Or the next controller would give an ended job's checkpoint up while its replica is off."""
        state, record = self._state, job.record
        present = state.present.get(job.id, ()) if record.holders and not record.runner else ()
        known = {*state.named(record.possible_holders), *effort.named}
        others = [h for h in present if h.has_copy(job.id, checkpoint) and not (h.is_revoked or h in known)]
        if others:
            effort.named.update(others)
            state.change(job, SetHolders(checkpoint, record.holders, tuple(host.name for host in others)))
        return bool(others)

    def _able(self, job: Job, checkpoint: Checkpoint) -> list[Host]:
        able = [host for host in self._state.holders(job, checkpoint) if host.state.is_lent]
        return [host for host in able if job.may_export(host)] or [h for h in able if h.cut_off_since == inf]

    def _begin(self, job: Job, effort: _Effort, wanted: WantedExport, checkpoint: Checkpoint) -> None:
        state = self._state
        if able := self._able(job, checkpoint):
            runner = state.runner_of(job)  # which an export would slow
            able.sort(key=lambda host: (not host.local, host is runner, host.name))
            host = able[effort.failures % len(able)]
            effort.upload = _Upload(host, self._request(job, host, wanted))  # the grant marks the job
            state.watch(job, host)
        elif state.detector.is_in_grace():
            return
        elif state.lacks_exporter(job) and (
            any(map(job.may_export, job.save.holders))
            or not state.clock.reached(effort.since + state.tuning.recheck_seconds)
        ):
            state.clock.again_in(state.tuning.retry_seconds)  # a copy goes to a host that is lent
        elif awaited := self._awaited(job, checkpoint):
            state.clock.reached(state.clock.now + 10 * self._state.tuning.retry_seconds)
            names = ", ".join(sorted(host.name for host in awaited))
            trouble = f"It waits for one of these hosts to return, or to be lent: {names}."[:500]
            if trouble != wanted.trouble and all(h.has_told_of(job.id) for h in awaited if h.in_touch):
                self._say(job, Exported(trouble=trouble))
        else:
            trouble = f"Every copy of checkpoint {checkpoint.number} is gone (corrupt, wiped or revoked)."
            self._say(job, Exported(trouble=trouble, for_good=True))

    def _awaited(self, job: Job, checkpoint: Checkpoint) -> list[Host]:
        """The hosts that may have the checkpoint, as against those that are known not to."""
        state, record = self._state, job.record
        named = state.named([*record.possible_holders, *([record.runner.host] if record.runner else [])])
        return [
            host
            for host in dict.fromkeys([*named, *state.present.get(job.id, ())])
            if host.state is not HostState.REVOKED
            and (host.has_copy(job.id, checkpoint) or (host in named and not host.has_told_of(job.id)))
        ]

    def _request(self, job: Job, host: Host, wanted: WantedExport) -> Flow:
        state, links = self._state, [duplex.outward for duplex in host.links]
        flow = Flow(links, job.size, _priority(wanted), state.clock.now, partial(state.mark, job))
        return state.links.request(flow)

    def _order(self, job: Job, upload: _Upload, wanted: WantedExport) -> None:
        """The host goes on only while the order is repeated."""
        state, old, rate, checkpoint = self._state, upload.order, upload.flow.rate, job.record.resumable
        assert checkpoint is not None
        if not (rate or old):
            return
        if old is None or state.clock.now >= upload.repeat_at or rate != old.rate:
            name = old.id if old else f"{state.random.getrandbits(48):x}"
            upload.order = Export(job.id, name, old.checkpoint if old else checkpoint, rate)
            upload.repeat_at = state.clock.now + self._state.tuning.retry_seconds
            state.to_broker.append(Invite(upload.host.name, job.id))
            state.order(upload.host, upload.order)
        state.clock.reached(upload.repeat_at)

    def _say(self, job: Job, exported: Exported) -> None:
        if not job.changing:  # or its answer brings the job here again
            self._state.change(job, exported)

    def _stop(self, effort: _Effort) -> None:
        if effort.upload:
            self._state.links.close(effort.upload.flow)
            effort.upload = None


def _priority(wanted: WantedExport) -> Priority:
    """As for results, if someone waits for it."""
    return Priority.RESTORE if wanted.asked else Priority.SPARE


def _can_go_on(upload: _Upload, wanted: WantedExport) -> bool:
    is_there = upload.host.in_touch and upload.host.cut_off_since == inf
    return is_there and (upload.order is None or upload.order.checkpoint.number >= wanted.number)
