"""An owner's change to the limits and the turn of a job or an array that is not over.

The submission keeps what was submitted, and beside it the edits, which cover its jobs that have no record.
An array's records may take many batches. The first write says what is under way, so any leader finishes it.
"""

from collections import Counter
from collections.abc import Iterable
from functools import cache, partial

from msgspec.structs import asdict, replace

from tidepool.broker.core.jobs.admission import require_offered
from tidepool.broker.core.jobs.family import Family, edited
from tidepool.broker.core.jobs.history import Histories
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.old_brokers import OldBrokers
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import chosen, given_in
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import FINAL_STATES, JobRecord, JobState, ResourceUse
from tidepool.model.spec import RESIZING, VM, Resources
from tidepool.model.units import format_duration, format_size
from tidepool.model.views import Affected, EditRequest


class Editor:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        histories: Histories,
        directory: Directory,
        old_brokers: OldBrokers,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._histories = histories
        self._directory = directory
        self._old_brokers = old_brokers

    def edit(self, user: UserName, job: JobId, request: EditRequest) -> Affected:
        family, record = self._jobs.to_change(user, job)
        is_task = record is not None and family.is_array
        counts = {record.state: 1} if record else family.counts
        count = sum(number for state, number in counts.items() if state not in FINAL_STATES)
        if request == EditRequest():
            raise _invalid("Name what to change: memory, disk, time_limit, priority or max_running.")
        if record and request.max_running is not None:
            whole = f" Edit {family.number}." if is_task else ""
            raise _invalid(f"max_running is for a whole array, and {job} is one job.{whole}")
        if not count:
            raise TidepoolError(Code.CONFLICT, f"{job} is over. `tidepool rerun` takes other limits.")
        if record and _has_ended(record) and request.time_limit is not None:
            raise _conflict(f"{job} has ended, and only its results are still on their way")
        self._old_brokers.require_none("An edit")
        if replace(request, priority=None, max_running=None) == EditRequest():
            self._check(family, (), request)
        else:
            self._check(family, [record] if record else self._jobs.examples(family), request)
        answer = Affected(job, count)
        self._outbox.boundary()
        given, position = given_in(request), self._outbox.next_position
        if record and is_task:
            new = chosen(_as_edited(record, request), given, position)
            self._put(
                family, record, new if request.priority is None else replace(new, priority=request.priority)
            )
            return answer
        old = chosen(family.submission, given, position)
        released = old.limits and replace(old.limits, **dict.fromkeys(given.keys() & asdict(old.limits)))
        edits = replace(old.edits or EditRequest(), **given)
        self._jobs.amend(family, replace(old, edits=edits, editing=request, limits=released))
        if self._outbox.answer_early:
            self._outbox.answer_early(answer)
        self._edit_records(family, request)
        return answer

    def resume_edits(self) -> None:
        for family in self._jobs.families.values():
            if family.submission.editing:
                self._edit_records(family, family.submission.editing)

    def _edit_records(self, family: Family, request: EditRequest) -> None:
        def change(record: JobRecord) -> None:
            if record.state not in FINAL_STATES:
                new = _as_edited(record, request)
                self._put(family, record, new if request.priority is None else replace(new, priority=None))

        def end() -> None:
            self._outbox.boundary()
            self._jobs.amend(family, replace(family.submission, editing=None))

        self._jobs.long_changes.begin(family, change, end)

    def _put(self, family: Family, old: JobRecord, new: JobRecord) -> None:
        if new != old:
            self._outbox.boundary()
            self._jobs.put(family, old, replace(new, version=old.version + 1))

    def _check(self, family: Family, records: Iterable[JobRecord], request: EditRequest) -> None:
        spec = family.submission.spec
        limits.check_turns(request.priority or 0, request.max_running or None)
        limits.check_needs(*edited(spec.needs, None, request))
        if spec.runtime == VM and request.memory not in (None, spec.memory):
            raise _invalid("A VM keeps the memory that it boots with. Submit it again with another size.")
        if request.disk is not None:
            origins = (origin.bundle for origin in family.submission.origins.values())
            given = [each.size for each in (spec.inputs, spec.software, *origins, *spec.excerpts) if each]
            if (size := max(given, default=0)) > request.disk:
                raise _invalid(f"Its files take {format_size(size)}, so it needs at least that much disk.")
        sizes: set[Resources] = set()
        in_line: Counter[Resources] = Counter()  # as they are now
        edit, is_waiting = cache(partial(edited, edit=request)), family.submission.is_waiting
        for record in records:
            needs, time_limit = edit(record.needs, record.time_limit)
            if (record.runner or record.trial) and (needs, time_limit) != (record.needs, record.time_limit):
                self._require_heeded(record)
            if needs != record.needs:
                sizes.add(needs)
                if record.state is JobState.QUEUED or (is_waiting and record.state is JobState.HELD):
                    in_line[record.needs] += 1
                if record.use:
                    _check_size(record, record.use, needs)
            if time_limit and time_limit != record.time_limit and time_limit <= (ran := self._ran(record)):
                raise _conflict(f"{record.id} has already run for {format_duration(round(ran))}")
        for needs in sizes:
            require_offered(family.demand(needs), self._directory)
        joining = {family.demand(edited(needs, None, request)[0]) for needs in in_line}
        leaving = Counter({family.demand(needs): count for needs, count in in_line.items()})
        self._jobs.require_kinds(family.submission.user, joining, leaving)

    def _require_heeded(self, record: JobRecord) -> None:
        for placement in filter(None, (record.runner, record.trial)):
            offer = self._directory.lines[placement.host].offer
            if offer and RESIZING not in offer.features:
                raise _conflict(
                    f"{record.id} runs on {placement.host}, whose release cannot change a running job's "
                    "limits. Hold it, edit it and release it"
                )

    def _ran(self, record: JobRecord) -> float:
        return self._histories.seconds_run(record) - record.shared_seconds


def _check_size(record: JobRecord, use: ResourceUse, needs: Resources) -> None:
    for what, old, new, peak in (
        ("memory", record.needs.memory, needs.memory, use.peak_memory),
        ("disk", record.needs.disk, needs.disk, use.peak_disk),
    ):
        if new < old and new < peak:
            raise _conflict(f"{record.id} has already used {format_size(peak)} of {what}")


def _as_edited(record: JobRecord, request: EditRequest) -> JobRecord:
    needs, time_limit = edited(record.needs, record.time_limit, request)
    return replace(record, needs=needs, time_limit=record.time_limit if _has_ended(record) else time_limit)


def _has_ended(record: JobRecord) -> bool:
    return record.saved is not None and record.saved.end is not None


def _invalid(message: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, message)


def _conflict(why: str) -> TidepoolError:
    return TidepoolError(Code.CONFLICT, f"Nothing was changed: {why}.")
