"""Takes back the saves that a recovered ledger has lost, from controllers and from holders.

The output that such a save covers may have been lost too. It is then a gap, which no reader passes unawares.
See journal/trusting-the-ledger.md.
"""

from collections.abc import Collection
from itertools import islice
from math import ceil, inf

from msgspec.structs import replace

from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.family import Family, raised
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.parents import Parent
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import is_oversized
from tidepool.broker.signer import Signer, with_its_platform
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostInfo
from tidepool.model.ids import CampusName, JobId
from tidepool.model.job import (
    EPOCHS_PER_ERA,
    FINAL_STATES,
    SEQUENCES_PER_ERA,
    CommittedSave,
    Gap,
    JobRecord,
    JobState,
    Output,
    ResourceUse,
    Stream,
)
from tidepool.model.platforms import ANYWHERE, Platform
from tidepool.model.reasons import Reason
from tidepool.model.spec import Bundle
from tidepool.model.views import ReleaseRequest

REASON = "a host has given back a later save, which the ledger had lost"
HAS_ENDED = (
    "the pool went back to an earlier ledger, and this job has ended since, "
    "or its controller no longer knows it. "
    "To run it anew, cancel it and run `tidepool rerun`. If a copy of this older checkpoint is left, "
    "`tidepool release` goes on from that, and replaces the later output."
)
SIBLINGS_LOOKED_AT = 100
MAY_HAVE_ENDED = (
    "the pool went back to an earlier ledger, and no controller or host can say whether this job has ended "
    "since. If it had not, run `tidepool release`, and it goes on from its last save."
)
UNWITNESSED_COUNTER = "unwitnessed"  # /CAMPUS: the latest era in which nobody knew all of its jobs' ends
LISTED_COUNTER = "listed"  # the latest era in which the controllers listed every saved job that was not over
LISTED_UNTIL_COUNTER = "listed-until"  # or each that was saved by this millisecond, as /ERA/CAMPUS says


class LostSaves:
    def __init__(
        self, outbox: Outbox, jobs: Jobs, histories: Histories, directory: Directory, signer: Signer
    ) -> None:
        self._directory = directory
        self._outbox = outbox
        self._jobs = jobs
        self._histories = histories
        self._signer = signer
        self._made: set[Gap] = set()

    @property
    def _era(self) -> int:
        return self._outbox.floors.epoch // EPOCHS_PER_ERA

    def note_listed(self, job: JobId) -> None:
        family, old = self._jobs.find(job) or (None, None)
        if family and old and self._outbox.doubt.review and self._is_unlisted(old):
            self._outbox.boundary()
            self._jobs.put(family, old, replace(old, version=old.version + 1, listed_in=self._era))

    def note_ended(self, job: JobId, last: CommittedSave) -> None:
        family, old = self._jobs.find(job) or (None, None)
        if not (family and old and self._outbox.doubt.review and old.checkpoint == last.saved.checkpoint):
            return
        if not (old.has_lost_end or old.runner or old.state in FINAL_STATES):
            self._outbox.boundary()
            self._jobs.put(family, old, _as_ended(old))

    def note_seen_to_end(self, job: JobId, epoch: int) -> None:
        """By a host. A controller may have lost its list, or have stopped before that end."""
        family, old = self._jobs.find(job) or (None, None)
        if not (family and old) or old.state in FINAL_STATES or old.has_lost_end:
            return
        if old.ended_epoch < epoch < self._outbox.floors.epoch:
            if old.checkpoint and old.checkpoint.epoch > epoch:
                return
            new = _as_ended(old) if old.saved else replace(old, version=old.version + 1)
            self._outbox.boundary()
            self._jobs.put(family, old, new := replace(new, ended_epoch=epoch))
            self._histories.follow(old, new, HAS_ENDED)

    def hold_unlisted(
        self, until: dict[CampusName, float], *, are_current: bool, saw_lost_write: bool
    ) -> None:
        """Once every controller has listed what the lost ledger left it. A copy of any other is outlived."""
        know_no_more = are_current and not saw_lost_write  # so what they lack is a save, and not an end
        for jobs in list(self._jobs.on_campus.values()):
            for family, old in filter(None, map(self._jobs.find, list(jobs))):
                is_old = old.checkpoint and old.checkpoint.epoch < self._outbox.floors.epoch
                is_too_new = not are_current and old.saved and until.get(old.campus or "", inf) < old.saved.at
                if is_old and self._is_unlisted(old) and not (old.runner or is_too_new or know_no_more):
                    self._outbox.boundary()
                    self._jobs.put(family, old, _as_ended(old))
        # A list from a disk may lack a job that had only just been saved.
        marks = {self._until(campus): ceil(at * 1000) for campus, at in until.items()}
        for counter, value in ({LISTED_COUNTER: self._era} if are_current else marks).items():
            self._outbox.boundary()
            self._outbox.skip(counter, value - self._outbox.last_issued(counter))

    def hold_unwitnessed(self, campus: CampusName) -> None:
        """Its controller's list is lost, and so are some host's notes. Any copy may be an outlived one."""
        if self._is_unwitnessed(campus):
            return
        for family, old in filter(None, map(self._jobs.find, list(self._jobs.on_campus[campus]))):
            goes_on = old.state is not JobState.HELD or old.reason_code == Reason.LATER_SAVE_POSSIBLE
            is_old = old.checkpoint and old.checkpoint.epoch < self._outbox.floors.epoch
            if is_old and goes_on and self._is_unlisted(old) and not old.runner:
                self._outbox.boundary()
                self._jobs.put(family, old, _as_unwitnessed(old))
        counter = f"{UNWITNESSED_COUNTER}/{campus}"
        self._outbox.skip(counter, self._era - self._outbox.last_issued(counter))

    def _is_unwitnessed(self, campus: CampusName) -> bool:
        return self._outbox.last_issued(f"{UNWITNESSED_COUNTER}/{campus}") == self._era

    def _until(self, campus: CampusName) -> str:
        return f"{LISTED_UNTIL_COUNTER}/{self._era}/{campus}"

    def _would_be_listed(self, save: CommittedSave, *campuses: CampusName) -> bool:
        last = self._outbox.last_issued
        until = min(last(self._until(campus)) for campus in campuses)
        return last(LISTED_COUNTER) == self._era or 0 < save.saved.at * 1000 <= until

    def _as_signed(self, job: JobId, save: CommittedSave) -> CommittedSave | None:
        """A holder of 0.4.0 notes no platform, and a MAC of 0.5.0 does not spell it out."""
        if self._signer.made_save(job, save := with_its_platform(save)):
            return save
        offered = {offer.platform for offer in self._directory.offers if offer.platform}
        platforms = [
            Platform(os, each.cpu, n + 1)
            for each in offered
            for os in (each.os, "")
            for n in range(each.format)
        ]
        guesses = (replace(save, saved=replace(save.saved, platform=p)) for p in (ANYWHERE, *platforms))
        return next((each for each in guesses if self._signer.made_save(job, each)), None)

    def _is_unlisted(self, record: JobRecord) -> bool:
        return record.state not in FINAL_STATES and record.listed_in < self._era

    def _raise_limits(self, job: JobId, save: CommittedSave, seen: int) -> None:
        family, old = self._jobs.find(job) or (None, None)
        if not (family and old) or old.state in FINAL_STATES or old.runner:
            return
        if (new := _with_limits(old, save, seen > 0, _set_since(family, old, save, seen))) != old:
            self._outbox.boundary()
            self._jobs.put(family, old, replace(new, version=old.version + 1))

    def take_back(
        self,
        job: JobId,
        save: CommittedSave,
        holders: list[HostInfo],
        campus: CampusName,
        *,
        seen: int = 0,
    ) -> None:
        """An instance that has started from an older one has committed nothing, and is stopped.

        Whoever says it may have `seen` a write that the ledger lacks, at that position.
        """
        if self._outbox.doubt.review:  # a release may have followed the save
            self._raise_limits(job, save, seen)
        family, old = self._jobs.find(job) or (None, None)
        if not (family and old) or (
            not old.saved and _epoch(save) <= old.outlived_epoch and self._is_unlisted(old)
        ):
            return
        submission = family.submission
        names = tuple(each.name for each in holders)
        if names and not (old.holders or old.is_settled) and old.checkpoint == save.saved.checkpoint:
            self._outbox.boundary()  # it came from a label, which names no holders
            self._jobs.put(family, old, replace(old, version=old.version + 1, holders=names))
            return
        if not (old.may_have_lost(save.saved.checkpoint) and (signed := self._as_signed(job, save))):
            return
        save, gaps = signed, gaps_up_to(old, save.output, self._made)
        if any(gap.after.length <= gap.before.length for gap in gaps):
            return
        new = replace(old, saved=save.saved, output=save.output, gaps=gaps, holders=names, salvaged_end=None)
        # Or the work that it saved may be past its old ones.
        new = _with_limits(new, save, is_later=True, kept=_set_since(family, old, save, seen))
        read = submission.spec.read_jobs
        gathered = self._read_in_era_of(save, read) if submission.is_waiting else None
        if gathered is not None:
            submission = replace(submission, is_waiting=False, gathered=gathered)
        has_ended = _epoch(save) <= old.ended_epoch or self._would_be_listed(
            save, campus, old.campus or campus
        )
        if self._is_unlisted(old) and has_ended:
            new = _as_ended(new)
        elif submission.has_read_lost_results(new):
            new = transitions.held(new, transitions.read_lost_results(read), code=Reason.LEDGER_RECOVERED)
        elif self._is_unlisted(old) and self._is_unwitnessed(old.campus or campus) and not old.has_lost_end:
            new = _as_unwitnessed(new)
        elif old.state is JobState.HELD and not old.waits_for_a_copy:
            new = replace(new, version=old.version + 1)
        else:
            new = transitions.closed(
                new, transitions.waiting_state(new), REASON, code=Reason.LEDGER_RECOVERED
            )
        counted = old.saved.ran_seconds if old.saved and old.saved.checkpoint.epoch == _epoch(save) else 0.0
        ran = max(save.ran_seconds, old.ran_seconds + save.saved.ran_seconds - counted)
        campus = old.campus or (holders[0].campus if holders else campus)
        if not allows(submission.spec.campuses, campus):  # the home of a controller that stood in
            campus = submission.spec.campuses[0]
        new = replace(new, campus=campus, former_holders=(), faults=(), ran_seconds=ran)
        if (shared := min(save.shared_seconds, ran)) > new.shared_seconds:  # its time limit leaves them out
            new = replace(new, use=replace(new.use or ResourceUse(), shared_seconds=shared))
        if not is_oversized(new):
            new = self._within_its_arrays_room(family, old, new)
            self._made.update(set(gaps).difference(old.gaps))
            self._outbox.boundary()
            if gathered:  # first, or its controller would hear of a job with no data
                self._jobs.amend(family, replace(family.submission, gathered=gathered))
            self._jobs.put(family, old, new)
            self._histories.follow(old, replace(new, saved=old.saved), REASON)
            if gathered is not None:
                self._stop_waiting(family, gathered, _epoch(save))

    def _within_its_arrays_room(self, family: Family, old: JobRecord, new: JobRecord) -> JobRecord:
        """It takes the turn of one that has nothing saved, and has likely ended since. Or it waits."""
        was_under_way = old.campus is not None and not old.awaits_turn and old.state is not JobState.HELD
        if family.room > 0 or was_under_way or new.state is not JobState.RESTORING:
            return new
        for task in islice(family.progress.placed if family.progress else (), SIBLINGS_LOOKED_AT):
            other = self._jobs.record(family, task)
            if other and other.state is JobState.QUEUED and not (other.saved or other.trial):
                self._outbox.boundary()
                self._jobs.put(family, other, replace(other, version=other.version + 1, campus=None))
                return new
        return replace(new, state=JobState.QUEUED)

    def _read_in_era_of(self, save: CommittedSave, read: Collection[JobId]) -> dict[JobId, Bundle] | None:
        """None unless this ledger has the very results. In another era, a parent may have run again."""
        parents, era = [Parent(self._jobs, name) for name in read], _epoch(save) // EPOCHS_PER_ERA
        if not all(each.has_succeeded() for each in parents):
            return None
        runs = filter(None, (self._jobs.find(job) for each in parents for job in each.runs().values()))
        if any(record.last_epoch // EPOCHS_PER_ERA != era for _, record in runs):
            return None
        return {each.name: each.gathered for each in parents}

    def _stop_waiting(self, family: Family, gathered: dict[JobId, Bundle], epoch: int) -> None:
        """A save proves that its parents had succeeded."""
        for old in [each for each in family.records.values() if isinstance(each, JobRecord)]:
            if old.reason_code == Reason.DEPENDENCY_FAILED:
                self._outbox.boundary()
                self._jobs.put(family, old, transitions.released(old, ReleaseRequest()))
        rest = JobState.QUEUED if family.submission.held_for else family.submission.rest
        family.awaited = ""
        since = epoch // EPOCHS_PER_ERA * EPOCHS_PER_ERA if gathered else 0
        started = replace(family.submission, is_waiting=False, gathered=gathered, since_epoch=since)
        self._jobs.amend(family, replace(started, held_for=None, rest=rest))


def _set_since(family: Family, record: JobRecord, save: CommittedSave, seen: int) -> set[str]:
    """By hand, in a later era than the save's, and than that of the write which its controller has `seen`."""
    chosen = (*family.submission.chosen_at.items(), *record.chosen_at.items())
    era = max(_epoch(save) // EPOCHS_PER_ERA, seen // SEQUENCES_PER_ERA)
    return {name for name, position in chosen if position // SEQUENCES_PER_ERA > era}


def _with_limits(record: JobRecord, save: CommittedSave, is_later: bool, kept: set[str]) -> JobRecord:
    """Earlier releases name none. One that was set after an older save is not lifted by that."""
    if not save.needs:
        return record
    limits = ReleaseRequest(save.needs.memory, save.needs.disk, save.needs.cores, save.time_limit)
    limits = replace(limits, **dict.fromkeys(kept.intersection(limits.__struct_fields__)))
    needs, time_limit = raised(record.needs, record.time_limit, limits)
    is_lifted = is_later and save.time_limit is None and record.checkpoint == save.saved.checkpoint
    is_lifted &= "time_limit" not in kept
    return replace(record, needs=needs, time_limit=None if is_lifted else time_limit)


def _as_ended(record: JobRecord) -> JobRecord:
    """No host's note of that end is news any more, so none undoes a release."""
    held = transitions.held(record, HAS_ENDED, code=Reason.LEDGER_RECOVERED)
    return replace(held, has_lost_end=True, ended_epoch=record.last_epoch // EPOCHS_PER_ERA * EPOCHS_PER_ERA)


def _as_unwitnessed(record: JobRecord) -> JobRecord:
    return transitions.held(record, MAY_HAVE_ENDED, code=Reason.LEDGER_RECOVERED)


def _epoch(save: CommittedSave) -> int:
    return save.saved.checkpoint.epoch


def gaps_up_to(record: JobRecord, output: Output, growing: Collection[Gap] = ()) -> tuple[Gap, ...]:
    """Only gaps of this recovery may be `growing`. An earlier one may be filled, and is read if whole."""
    gaps = list(record.gaps)
    for stream in Stream:
        before, after = record.output.head(stream), output.head(stream)
        if before != after:
            for last in [
                gap for gap in gaps if (gap.stream, gap.after) == (stream, before) and gap in growing
            ]:
                gaps.remove(last)
                before = last.before
            gaps.append(Gap(stream, before, after))
    return tuple(gaps)
