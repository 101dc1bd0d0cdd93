"""Takes in the ledger's word on jobs, and passes it to the hosts that it concerns."""

import logging
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from tidepool.model.host_messages import Ask, Holding, InstanceReport, News, Phase
from tidepool.model.ids import JobId
from tidepool.model.job import EPOCHS_PER_ERA, FINAL_STATES, Cause, JobRecord, JobState
from tidepool.model.line import drafted_seconds, joined, placements_of, trials_of
from tidepool.model.reasons import NO_HOLDERS
from tidepool.model.site_messages import Borrow, JobNews
from tidepool.site import ahead, seals
from tidepool.site.fleet import Host, is_empty
from tidepool.site.job import Below, Job
from tidepool.site.membership import Membership
from tidepool.site.reconcile.reconciler import Reconciler
from tidepool.site.services.admission import Admission
from tidepool.site.services.pacing import Pacer
from tidepool.site.state import CampusState
from tidepool.site.tokens import Tokens

REST_SECONDS = 1.0  # after a refusal that the record does not explain
MOST_BORROWED = 200  # jobs at each round of chores, since the ledger writes each one's record

log = logging.getLogger(__name__)
_OF_HOSTS = (Cause.LOST, Cause.NO_ROOM, Cause.HOST_FAULT, Cause.CANNOT_RESTORE)
_for_hosts = attrgetter("saved", "runner", "trial", "campus")


class Records:
    def __init__(
        self,
        state: CampusState,
        membership: Membership,
        reconciler: Reconciler,
        pacer: Pacer,
        admission: Admission,
    ) -> None:
        self._pacer = pacer
        self._admission = admission
        self._state = state
        self._membership = membership
        self._reconciler = reconciler
        self._authors = Tokens(state.random, state.clock.now, state.fleet.campus, "author")
        self._may_lack_epochs: dict[Job, None] = {}

    def take_all(self, everything: tuple[JobNews, ...]) -> None:
        state = self._state
        ours = {news.record.id for news in everything}
        for job in [job for job in state.jobs.values() if job.id not in ours]:
            self._forget(job)
        state.remarks.clear()
        for news in everything:
            self.take(news)
            if (known := state.jobs.get(news.record.id)) and known.ledger.version == news.record.version:
                known.follow(known.recorded, news.record)  # this leader may lack remarks, or have another's
        for job in state.jobs.values():
            job.changing, self._may_lack_epochs[job] = False, None
            if job.recorded is not job.ledger:  # which a leader of 0.5.1 would not take in
                self._update(job, _furthest(job.ledger, job.recorded) if state.line_key else job.ledger)
            self._reconciler.reconsider_move(job)
            state.invite(job)
            state.mark(job)

    def borrow_epochs(self) -> None:
        """For jobs that came from another controller, whose next change may be an hour away."""
        state, authors = self._state, dict[JobId, int]()
        while self._may_lack_epochs and len(authors) < MOST_BORROWED:
            job, _ = self._may_lack_epochs.popitem()
            is_active = job.is_restore and job.record.state not in (JobState.HELD, *FINAL_STATES)
            if is_active and not job.has_lent_epoch:
                authors[job.id] = job.author
        if authors and state.takes_remarks:
            state.to_broker.append(Borrow(authors))

    def set_alone(self, is_alone: bool) -> None:
        """A change that was in flight may yet be applied. So no candidate of it gets a second epoch."""
        state = self._state
        state.is_alone = is_alone
        for job in state.jobs.values():
            job.changing, job.rest_until = False, 0.0
            self._reconciler.begin_again(job)
            if (runner := state.runner_of(job)) and runner.local:
                self.tell(job, runner)
            state.mark(job)

    def take_own_changes(self) -> None:
        state = self._state
        while state.own_changes:
            job, action = state.own_changes.pop()
            wall = state.clock.now + state.wall_offset
            self._update(job, ahead.changed(job.recorded, action, job.author, wall))
            job.changing = False
            state.mark(job)

    def take(self, news: JobNews) -> None:
        state, record = self._state, news.record
        ours = record.campus == state.fleet.campus and not record.is_settled
        job = state.jobs.get(record.id)
        if job is None:
            if ours and news.spec:
                self._adopt(job := Job(record, news.spec, state.clock.now))
                job.run.reserved = news.reserved
            return
        if news.spec and news.spec.gathered != job.spec.gathered:  # a restore has had them made again
            job.spec = replace(job.spec, gathered=news.spec.gathered, excerpted=news.spec.excerpted)
        if news.dispatched:
            job.run.reserved = news.reserved
        if record.version > job.record.version:
            line = record if job.recorded is job.ledger else _furthest(record, job.recorded)
            before, job.ledger, job.changing = job.ledger, record, False
            state.remarks.pop(job, None)
            self._update(job, line, before)
            for host in list(state.present.get(job.id, ())) if before.trial and not record.trial else ():
                self._take_line(job, host.holdings[job.id])  # it may have been behind that trial
            if not ours:
                self._forget(job)
                return
        elif job.changing and news.answers == job.record.version:
            job.changing = False
            job.rest_until = state.clock.now + REST_SECONDS
            if job.offered is job.recorded:
                self._update(job, job.ledger)
            if news.refusal:
                log.warning("A change to job %s was refused: %s", job.id, news.refusal)
        elif record.version == job.ledger.version and job.recorded is job.ledger:
            job.ledger = replace(job.ledger, lent=record.lent)  # see `Borrow`
            job.follow(job.ledger, replace(job.noted, lent=record.lent))
        state.mark(job)

    def heard(self, job: Job, host: Host, holding: Holding, *, greeting: bool) -> None:
        """Learn from a host's report, and tell it the record if it seems not to know it."""
        self._take_line(job, holding)
        state, record, instance = self._state, job.record, holding.instance
        state.watch(job, host)
        if (
            holding.row
            and instance
            and any(each.ticket == instance.ticket for each in placements_of(job.recorded))
        ):
            job.row = holding.row
        if holding.parked and not instance:
            self._reconciler.keep_slot(job, host)
            if holding.parked.checkpoint.epoch == record.epoch and job.run.ran_at_most == inf:
                job.run.ran_at_most = holding.parked.ran_seconds
        behind = not (host.local or instance)
        if instance and record.runner and instance.ticket == record.runner.ticket:
            behind |= instance.phase is Phase.READY
            behind |= instance.stays_stopped and record.reason_code in NO_HOLDERS
            has_stopped = instance.phase in (Phase.FINISHING, Phase.ENDED) or instance.stays_stopped
            job.run.ran_at_most = instance.ran_seconds if has_stopped else inf
            age = instance.ran_seconds + instance.stopped_seconds
            if instance.epoch and job.run.started_at is None:
                if (
                    instance.proposal or instance.draft
                ):  # one report cannot date it, as it may have been held up
                    state.order(host, Ask(job.id))
                job.run.started_at = state.clock.now - age
                self._pacer.inherit_order(job, instance.due_in)
                saved_since = record.saved is not None and record.saved.checkpoint.epoch == instance.epoch
                job.save.runner_met(state.clock.now if saved_since else job.run.started_at)
            elif instance.epoch:
                job.run.follow_clock(age, state.clock.now)
            if instance.epoch:
                job.run.note_pauses(instance.paused_seconds)
                if job.save.asked:
                    job.save.asked.has_run(instance.epoch, instance.ran_seconds)
                for capture in job.save.captures:
                    capture.took_place_by(job.run.capture_of(capture.proposal).at)
        elif instance:
            behind |= bool(instance.epoch)
        if greeting and not is_empty(holding):
            job.greeted_by += (host,) * (host not in job.greeted_by)
        elif behind and not is_empty(holding):
            self.tell(job, host)

    def _take_line(self, job: Job, holding: Holding) -> None:
        if holding.ahead and seals.is_sealed(holding.ahead, self._state.line_key):
            told = holding.ahead.record
            if told.id == job.id and (line := _furthest(job.recorded, told)) is not job.recorded:
                self._update(job, line)

    def answer_greetings(self, job: Job) -> None:
        """Not at once, or after a failover every save would wait behind news of every job."""
        for host in job.greeted_by:
            self.tell(job, host)
        job.greeted_by = ()

    def tell(self, job: Job, host: Host) -> None:
        state = self._state
        line = None if job.recorded is job.ledger else seals.sealed(job.recorded, state.line_key)
        may_carry = state.is_alone or (job.run.only_drafts and host.cut_off_since < inf)
        state.order(host, News(job.id, job.ledger, state.stamp, ahead=line, is_alone=may_carry))

    def _adopt(self, job: Job) -> None:
        state = self._state
        state.jobs[job.id], job.author = job, int(self._authors.new()[:14], 16)
        self._may_lack_epochs[job] = None
        state.mark(job)
        if job.record.runner:  # which may never be met, and is then awaited by what it has not saved
            saved, started_at = job.record.saved, job.ledger.started_at
            if safe_at := max(saved.captured_at if saved else 0.0, started_at or 0.0):
                job.save.runner_met(min(state.clock.now, safe_at - state.wall_offset))
        state.health.note_failed_restores(job)
        self._watch_named(job)
        for host in list(state.present.get(job.id, ())):
            state.unbook(host, job.id)
            self.heard(job, host, host.holdings[job.id], greeting=True)

    def _update(self, job: Job, recorded: JobRecord, earlier: JobRecord | None = None) -> None:
        """`earlier` is what the ledger had, if that is what has changed."""
        state, old, before = self._state, job.record, job.recorded
        job.follow(recorded, job.ledger if earlier else job.noted)
        record, run, now = job.record, job.run, state.clock.now
        if record.checkpoint != old.checkpoint:
            # A trial has done nothing since its origin's safe point but what it has since its start.
            started_at = (run.started_at or now) if before.trial else -inf
            job.save.committed(now, max(self._safe_point_of(job), started_at))
            job.shedding, job.recalled_at = {}, {}
            run.failed_trials, job.errors = set(), 0
            for host in state.present.get(job.id, ()) if before.trial else ():
                if not host.knows_lines:  # see `Job.cannot_vouch`
                    state.order(host, Ask(job.id))
            state.health.saved(job)
        if old.state is JobState.HELD and record.state is not JobState.HELD:
            job.errors, job.rest_until = 0, 0.0
        if record.state is JobState.HELD or record.state in FINAL_STATES:
            job.to_be_held = None
        if record.failures > old.failures:
            state.health.retried(job)
        if (record.draft, record.skipped) != (old.draft, old.skipped):
            job.save.drafted(record.draft, record.skipped)
        if record.runner != old.runner:
            self._top_changed(job, before)
            self._pacer.runner_changed(job)
            state.health.note_failed_restores(job)
        if record.runner != old.runner or record.state is JobState.HELD:
            run.ended_by_host = record.state is not JobState.HELD and record.reason_code in _OF_HOSTS
        if recorded.runner != before.runner:
            run.failed_trials = set()
        if not recorded.trial:
            job.below = []
        if run.candidate and record.runner and record.runner.ticket == run.candidate.ticket:
            run.candidate = None
        self._watch_named(job)
        for host in state.present.get(job.id, ()):
            holding = host.holdings[job.id]
            has_caught_up = earlier and earlier is not before and _concerns(holding, earlier, job.ledger)
            if has_caught_up or _concerns(holding, before, recorded):
                self.tell(job, host)

    def _safe_point_of(self, job: Job) -> float:
        """Of the saved checkpoint, which need not be the capture in hand: its answer may have been lost."""
        saved, now = job.record.saved, self._state.clock.now
        if saved is None:
            return now
        known = (each for each in (job.save.latest, *job.save.captures) if each)
        times = (each.at for each in known if each.proposal.checkpoint == saved.checkpoint)
        return next(times, min(now, saved.captured_at - self._state.wall_offset))

    def _top_changed(self, job: Job, before: JobRecord) -> None:
        """Another instance is at the top of the job's line: a new one, or one whose trial was dropped."""
        state, run, top, now = self._state, job.run, job.record.runner, self._state.clock.now
        placed, known = (
            placements_of(before),
            Below(run.started_at, run.heard_at, run.ran_at_most, job.save.safe_at),
        )
        if top and top in placed:
            known = job.below.pop() if job.below else Below(None, -inf, inf, job.save.safe_at)
            run.runner_changed(known.started_at)
            run.heard_at, run.ran_at_most = known.heard_at, known.ran_at_most
            job.save.runner_changed(known.safe_at, is_lower=True)
            state.order(state.fleet.hosts[top.host], Ask(job.id))
            return
        job.below = [*job.below, known][: len(trials_of(job.recorded))]
        if not before.trial:
            run.on_trial_since = now
        run.runner_changed(now if top else None)
        job.save.runner_changed(now)

    def _watch_named(self, job: Job) -> None:
        state, record = self._state, job.recorded
        placed = [placement.host for placement in placements_of(record)]
        for host in state.named([*placed, *record.possible_holders]):
            state.watch(job, host)

    def _forget(self, job: Job) -> None:
        state = self._state
        self._reconciler.forget(job)
        self._admission.forget(job)
        if job.record.runner:
            state.health.left_campus(job)
        if job.record.state is not JobState.QUEUED:
            state.health.forget(job)
        del state.jobs[job.id]
        self._may_lack_epochs.pop(job, None)
        for host in job.watched:
            del state.watchers[host][job]
        for host in list(state.present.get(job.id, ())):
            holding = host.holdings[job.id]
            empty = is_empty(holding)
            is_on_third_campus = not host.local and job.record.campus not in (None, host.lab.campus)
            if is_on_third_campus and not (empty or job.record.is_settled):
                state.order(host, Ask(job.id))  # the job's next campus gets the answer, and has no other word
            if not host.local or empty or (job.record.is_settled and host.in_touch):
                self._membership.forget_holding(host, job.id)
            elif job.record.campus != state.fleet.campus and host.in_touch:
                state.forward(host, holding)


def _furthest(record: JobRecord, ahead: JobRecord) -> JobRecord:
    """A line that was kept without the ledger would close a trial that was started meanwhile (rule 17)."""
    has_rival = record.trial is not None and record.trial not in placements_of(ahead)
    line = joined(record, ahead)
    is_behind = has_rival and line.trial != record.trial and drafted_seconds(line) < drafted_seconds(record)
    return record if is_behind else line


def _for_runner(record: JobRecord, instance: InstanceReport) -> object:
    return record.needs, record.time_limit, instance.stays_stopped and record.reason_code in NO_HOLDERS


def _is_mere_holder(holding: Holding, old: JobRecord, new: JobRecord) -> bool:
    """It has only the saved checkpoint, which it keeps whoever runs the job."""
    if holding.instance or holding.in_memory or holding.parked or holding.ahead or holding.is_checking:
        return False
    is_same_era = old.last_epoch // EPOCHS_PER_ERA == new.last_epoch // EPOCHS_PER_ERA
    is_same = is_same_era and (old.saved, old.campus) == (new.saved, new.campus)
    return is_same and all(each == old.checkpoint or old.has_outlived(each) for each in holding.copies)


def _concerns(holding: Holding, old: JobRecord, new: JobRecord) -> bool:
    if new.state in FINAL_STATES and (new.is_settled or old.state is not new.state):
        return True
    if holding.instance and _for_runner(old, holding.instance) != _for_runner(new, holding.instance):
        return True
    kept = (*holding.copies, *holding.in_memory)
    if _for_hosts(old) != _for_hosts(new) and not _is_mere_holder(holding, old, new):
        # A recovery can go back to a copy that was only a delta base.
        is_of_use = not all(old.has_outlived(each) and new.has_outlived(each) for each in kept)
        return holding.instance is not None or is_of_use
    has_a_draft = any(each in kept for each in old.drafts + new.drafts) or new.checkpoint in holding.in_memory
    return old.drafts != new.drafts and (holding.instance is not None or has_a_draft)
