"""Checkpoints that are kept in the vault, so that their owners can fetch them or resume from them.

A job's record says that an export is wanted, and until it is done the holders keep the checkpoint, even of a
job that is over (rule 5). A host uploads it as it would be uploaded as inputs, so it is charged, collected
and backed up like them. A `Kept` row refers to it until its time is up, and so may the jobs that resume it.
"""

import heapq

from msgspec.structs import replace

from tidepool.broker.core.accounts.storage import HOUR_COUNTER, Storage
from tidepool.broker.core.jobs.family import Family, Volume
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.resumes import Resumes
from tidepool.broker.core.jobs.task_sets import TaskSet, listed, set_of
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Kept, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest, JobId, UserName, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, Saved, WantedExport
from tidepool.model.site_messages import Exported
from tidepool.model.spec import Bundle, Origin
from tidepool.model.views import Affected, CheckpointPage, CheckpointView

# Time is counted in the whole hours that leaders have served, or a wrong wall clock would delete (rule 11).
HOUR_SECONDS = 3600.0
WEEK_HOURS = 7 * 24  # from a job's failure or cancellation, or the giving up of its broker
DAY_HOURS = 24  # for the export of a job that is not over
EXPIRIES_PER_TICK = 1_000
_STOPPED = (JobState.FAILED, JobState.CANCELLED)


class Exports:
    def __init__(
        self, ledger: LedgerRows, outbox: Outbox, jobs: Jobs, storage: Storage, clock: Clock
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._storage = storage
        self._clock = clock
        self._resumes = Resumes(clock)
        self._hour_began = clock.now
        self._kept = dict(ledger.rows(Table.KEPT, Kept))
        self._deadlines = sorted((kept.until, job) for job, kept in self._kept.items())
        for kept in self._kept.values():
            if kept.origin:
                storage.refer(kept.user, kept.origin.bundle)
        jobs.before_end = self._before_end

    @property
    def _hour(self) -> int:
        return self._outbox.last_issued(HOUR_COUNTER)

    def ask(self, user: UserName, job: JobId, *, to_resume: bool = False) -> Affected:
        """Has the saved checkpoints brought to the vault, ahead of those that nobody waits for."""
        family, only = self._jobs.owned(user, job)
        count, records = 0, []
        tasks = _tasks_with_a_past(family, only)
        tasks = [
            task for task in tasks if not isinstance(family.records.get(task), Volume)
        ]  # those need nothing
        if to_resume and not only:
            states = _states_to_resume(family)
            tasks = [task for task in tasks if family.state_of(task) in states]
        for task in tasks:
            record = self._jobs.record(family, task)
            if record is None or (checkpoint := record.resumable) is None:
                continue
            records.append(record)
            is_over, wanted = record.state in FINAL_STATES, record.export
            self._outbox.boundary()
            if not (wanted or is_over) and self._exported(record, exactly=True):
                kept = self._kept[record.id]
                self._store(record.id, replace(kept, until=max(kept.until, self._hour + DAY_HOURS)))
            elif wanted or not is_over:
                count += 1
                asked = WantedExport(checkpoint.number, wanted.asked + 1 if wanted else 1)
                self._jobs.put(family, record, replace(record, version=record.version + 1, export=asked))
        if to_resume:
            self._resumes.begin(job, None, records)
        return Affected(job, count)

    def to_resume(self, family: Family, only: JobRecord | None) -> TaskSet:
        """Of an array, the jobs that failed or were cancelled. If there are none, those that are not over."""
        if only:
            return 0 if only.state is JobState.SUCCEEDED else 1 << task_of(only.id)
        return family.tasks_in(_states_to_resume(family))

    def to_resume_from(self, family: Family, task: int) -> Bundle | None:
        record = self._jobs.record(family, task)
        return origin.bundle if record and (origin := self._origin(family, record)) else None

    def origins(self, subject: JobId, key: str | None, family: Family, tasks: TaskSet) -> dict[int, Origin]:
        """What those tasks resume from. It refuses while one is on its way, or if saved work is lost."""
        with_a_past = listed(tasks & set_of(_tasks_with_a_past(family, None)))
        records = list(filter(None, (self._jobs.record(family, task) for task in with_a_past)))
        if (least := self._resumes.least(subject, key)) is None:
            self._resumes.begin(subject, key, records)
        origins, why = {}, "No checkpoint is kept."
        is_array = bool(family.submission.spec.array) and subject == str(family.number)
        for record in records:
            view, latest = self._view(family, record), record.checkpoint.number if record.checkpoint else 0
            is_old = record.resumable and view.number < (least or {}).get(record.id, latest)
            if view.pending or view.can_ask or is_old:
                raise TidepoolError(
                    Code.CONFLICT,
                    f"Checkpoint {latest} of {view.id} is not in the vault yet. "
                    + (view.reason or f"POST /v1/jobs/{subject}/checkpoints, and wait for it."),
                )
            if origin := self._origin(family, record):
                origins[task_of(record.id)] = origin
            elif not is_array:
                why = view.reason
            elif view.number or latest > 1:
                raise TidepoolError(
                    Code.CONFLICT,
                    f"{view.id} would lose its saved work. {view.reason} Resume the other jobs singly, or "
                    f"remove {view.id} first.",
                )
        if not (origins or is_array):
            raise TidepoolError(Code.CONFLICT, f"There is nothing to resume from. {why}")
        return origins

    def kept_files(self, job: JobId) -> Bundle | None:
        kept = self._kept.get(job)
        return kept.origin.bundle if kept and kept.origin else None

    def lacks_files(self, job: JobId) -> bool:
        """Whether its checkpoint would still be kept, had it reached the vault."""
        return job in self._kept and not self._kept[job].origin

    def of_stopped_jobs(self) -> list[JobId]:
        """Those that the vault still waits for."""
        records = (self._storage.record(job) for job, kept in self._kept.items() if not kept.origin)
        return [each.id for each in records if each and each.export and each.state in _STOPPED]

    def resumed(self, subject: JobId) -> None:
        self._resumes.end(subject)

    def page(self, user: UserName, job: JobId, after: JobId | None, limit: int) -> CheckpointPage:
        """Of an array, it leaves out the jobs that succeeded or never saved anything."""
        family, only = self._jobs.owned(user, job)
        if only:
            return CheckpointPage((self._view(family, only),))
        tasks = [task for task in _tasks_with_a_past(family, None) if not after or task > task_of(after)]
        records = filter(None, (self._jobs.record(family, task) for task in tasks[:limit]))
        views = tuple(view for record in records if (view := self._view(family, record)).number)
        return CheckpointPage(views, family.job_id(tasks[limit - 1]) if len(tasks) > limit else None)

    def files(self, user: UserName, job: JobId, digest: Digest) -> Bundle:
        """That bundle, if it is a checkpoint that the job has in the vault."""
        family, kept = self._jobs.owned_job(user, job)[0], self._kept.get(job)
        for origin in (kept.origin if kept else None, family.submission.origins.get(task_of(job))):
            if origin and origin.bundle.digest == digest:
                return origin.bundle
        raise TidepoolError(Code.NOT_FOUND, f"The vault no longer has that checkpoint of {job}. Fetch again.")

    def take(self, record: JobRecord, exported: Exported) -> JobRecord:
        """The record after a controller's word. What cannot be believed leaves the export wanted."""
        wanted, origin, is_over = record.export, exported.origin, record.state in FINAL_STATES
        assert wanted is not None and record.saved is not None
        is_believed = origin is not None and self._storage.has_inputs(record.user, origin.bundle)
        if origin and not (is_believed and wanted.number <= origin.number <= record.saved.checkpoint.number):
            return replace(record, version=record.version + 1, export=replace(wanted, trouble=_DROPPED))
        trouble = exported.trouble[:500]
        if origin is None and not exported.for_good:
            return replace(record, version=record.version + 1, export=replace(wanted, trouble=trouble))
        known = self._kept.get(record.id)
        until = known.until if known and is_over else self._hour + DAY_HOURS
        if origin:
            end = record.saved.end if origin.number == record.saved.checkpoint.number else None
            origin, before = (
                replace(origin, is_end=end is not None, own_code=end.own_code if end else None),
                known.origin.number if known and known.origin else 0,
            )
            self._resumes.arrived((record.id, record.id.partition(".")[0]), record.id, before, origin.number)
        self._outbox.boundary()
        self._store(record.id, Kept(record.user, until, origin, trouble))
        self._storage.close_exports(record.id)
        return replace(record, version=record.version + 1, export=None)

    def take_salvaged(
        self, family: Family, record: JobRecord, saved: Saved, bundle: Bundle, upload: int
    ) -> None:
        """The saved checkpoint's files, which may be its only copy, as the job may have stopped since."""
        self._outbox.boundary()
        self._storage.take_salvaged(record.user, bundle, upload)
        end = saved.end
        origin = Origin(
            bundle, saved.checkpoint.number, end is not None, saved.platform, end.own_code if end else None
        )
        self._store(record.id, Kept(record.user, self._hour + WEEK_HOURS, origin))
        if record.export:
            self._jobs.put(family, record, replace(record, version=record.version + 1, export=None))

    def forget(self, family: Family, only: JobRecord | None) -> None:
        """Before a removal, so that the campus hears that the copies may go."""
        jobs = [only.id] if only else map(family.job_id, family.records)
        if kept := [job for job in jobs if job in self._kept]:
            for job in kept:
                self._drop(job)
            self._outbox.cut()  # the record that the campus is shown is in the ledger, if only for a moment

    def expire(self) -> None:
        while self._clock.now >= self._hour_began + HOUR_SECONDS:
            self._hour_began += HOUR_SECONDS
            if self._kept:
                self._outbox.issue(HOUR_COUNTER)
        for _ in range(EXPIRIES_PER_TICK):
            if not self._deadlines or self._deadlines[0][0] >= self._hour:
                return
            until, job = heapq.heappop(self._deadlines)
            if job in self._kept and self._kept[job].until == until:
                self._drop(job)

    def _before_end(self, record: JobRecord) -> JobRecord:
        """The record that is written when a job ends. The rest goes into the same write."""
        checkpoint = record.resumable if record.state in _STOPPED else None
        if checkpoint is None:
            if record.id in self._kept:
                self._store(record.id, None)
            self._storage.close_exports(record.id)
            return replace(record, export=None) if record.export else record
        origin = self._exported(record, exactly=True)
        self._store(record.id, Kept(record.user, self._hour + WEEK_HOURS, origin))
        asked = record.export.asked if record.export else 0
        return replace(record, export=None if origin else WantedExport(checkpoint.number, asked))

    def _exported(self, record: JobRecord, *, exactly: bool) -> Origin | None:
        kept, checkpoint = self._kept.get(record.id), record.resumable
        origin = kept.origin if kept and checkpoint else None
        if not (origin and checkpoint and self._storage.has_inputs(record.user, origin.bundle)):
            return None
        return origin if origin.number == checkpoint.number or not exactly else None

    def _origin(self, family: Family, record: JobRecord) -> Origin | None:
        """What the vault has for that job to be resumed from."""
        if record.resumable:
            # A running job may save faster than a checkpoint can be exported.
            is_still = record.state in FINAL_STATES or record.state is JobState.HELD
            return self._exported(record, exactly=is_still)
        has_gone_on = record.checkpoint and record.checkpoint.number > 1  # any origin is older than that
        return None if has_gone_on else family.submission.origins.get(task_of(record.id))

    def _view(self, family: Family, record: JobRecord) -> CheckpointView:
        job, checkpoint, kept = record.id, record.resumable, self._kept.get(record.id)
        if record.state is JobState.SUCCEEDED:
            return CheckpointView(job, reason=f"{job} succeeded, so it has results and no checkpoint.")
        origin = self._origin(family, record)
        if checkpoint is None:
            if origin:
                return CheckpointView(job, origin.number, origin.bundle, folder=_work_folder(origin))
            if record.checkpoint and record.checkpoint.number > 1:
                return CheckpointView(
                    job, reason=f"{job} has saved its end, in place of its last safe point."
                )
            what = "no safe point, only its end" if record.saved else "nothing"
            return CheckpointView(job, reason=f"{job} has saved {what}.")
        if record.export:
            is_served = record.campus in self._outbox.routes
            why = record.export.trouble if is_served else f"No site controller serves {record.campus}."
            return CheckpointView(job, checkpoint.number, pending=True, reason=why)
        is_over = record.state in FINAL_STATES
        if origin and kept:
            until = self._clock.wall + (kept.until - self._hour) * HOUR_SECONDS
            return CheckpointView(
                job, origin.number, origin.bundle, kept_until=until, folder=_work_folder(origin)
            )
        lapsed = f"The checkpoint of {job} is no longer kept." if is_over else ""
        reason = (kept and kept.trouble) or lapsed
        return CheckpointView(job, checkpoint.number, reason=reason, can_ask=not reason)

    def _drop(self, job: JobId) -> None:
        self._outbox.boundary()
        if (found := self._jobs.find(job)) and found[1].export and found[1].state in FINAL_STATES:
            family, record = found
            self._jobs.put(family, record, replace(record, version=record.version + 1, export=None))
        self._store(job, None)
        self._storage.close_exports(job)

    def _store(self, job: JobId, kept: Kept | None) -> None:
        old = self._kept.pop(job, None)
        if kept is None:
            self._outbox.delete(Table.KEPT.key(job))
        else:
            self._kept[job] = kept
            self._outbox.put(Table.KEPT.key(job), kept)
            heapq.heappush(self._deadlines, (kept.until, job))
            if kept.origin:
                self._storage.refer(kept.user, kept.origin.bundle)
        if old and old.origin:
            self._storage.let_go(old.user, old.origin.bundle)


_DROPPED = "The vault dropped the upload, and it will be made again."


def _work_folder(origin: Origin) -> str:
    return "work" if origin.platform else ""


def _states_to_resume(family: Family) -> set[JobState]:
    return set(_STOPPED).intersection(family.counts) or set(JobState) - FINAL_STATES


def _tasks_with_a_past(family: Family, only: JobRecord | None) -> list[int]:
    return [task_of(only.id)] if only else family.with_a_past()
