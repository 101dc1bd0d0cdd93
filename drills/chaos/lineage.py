"""Holds a job to the ledger's records of those that it waits for or reads, and of their reruns."""

from collections.abc import Callable, Iterator, Mapping, Sequence

import msgspec

from drills.chaos.stage import Stage
from tidepool.broker.core import Batch
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.schema import Submission, Table
from tidepool.model.ids import JobId, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.parents import JobResults
from tidepool.model.spec import JobSpec

PROMISE = "dependencies"
CAMPUSES = "rule 16"


class Lineage:
    def __init__(
        self, world: Stage, records: Mapping[JobId, JobRecord], require: Callable[[object, str, str], None]
    ) -> None:
        self._world, self._records, self._require = world, records, require
        self._parents: dict[JobId, tuple[JobId, ...]] = {}  # by submission, like the next
        self._submissions: dict[JobId, Submission] = {}
        self._jobs: dict[JobId, list[JobId]] = {}
        self._reruns: dict[JobId, list[JobId]] = {}
        self.came_too_late: set[JobId] = set()  # for a parent's rerun that had succeeded, and been removed
        self._seen: dict[tuple[JobId, JobId], Sequence[JobResults]] = {}

    def written(self, batch: Batch) -> None:
        reruns: list[JobId] = []
        for key, value in batch.writes.items():
            table, _, number = key.partition("/")
            if table != Table.SUBMISSION or not value:
                continue
            old = self._submissions.get(number)
            self._submissions[number] = new = msgspec.msgpack.decode(value, type=Submission)
            if old is None or old.at != new.at:  # a ledger that has gone back gives a number out again
                family = Family.of(int(number), new)
                self._parents[number] = new.spec.parents
                self._jobs[number] = list(map(family.job_id, family.tasks))
                if new.spec.parents and self._has_lost_a_success(number):
                    self.came_too_late.add(number)
                if new.rerun_of:
                    reruns.append(number)
        for number in sorted(reruns, key=int):
            for job in self._jobs[number]:
                for run in self._earlier_runs(job):
                    self._reruns.setdefault(run, []).append(job)

    def _earlier_runs(self, job: JobId) -> set[JobId]:
        """Of that task. The new one stands for each of them that fails."""
        number = submission_of(job)
        task, run, found = job.removeprefix(number), number, set[JobId]()
        while earlier := self._submissions[run].rerun_of:
            run = submission_of(earlier)
            found.update(self.runs_of(run + task))
        return {each for each in found if int(submission_of(each)) < int(number)}

    def spec_of(self, job: JobId) -> JobSpec:
        return self._submissions[submission_of(job)].spec_of(task_of(job))

    def admits(self, job: JobId, campus: str) -> bool:
        """Worked out afresh, so that a job which has not inherited its parents' campuses shows."""
        if (submission := self._submissions.get(submission_of(job))) is None:
            return True
        spec = submission.spec
        is_barred = bool(spec.campuses) and campus not in spec.campuses
        return not is_barred and all(self.admits(parent, campus) for parent in spec.read_jobs)

    def receiving(self, job: JobId, campus: str, who: str) -> None:
        """A host or a relay is about to get the job's inputs, software or checkpoint."""
        self._require(self.admits(job, campus), CAMPUSES, f"{who}, on {campus}, is given some of {job}")
        if (submission := self._submissions.get(submission_of(job))) and submission.spec.campuses:
            self._world.note(f"a restricted job's bytes went to a {'relay' if 'relay' in who else 'host'}")

    def runs_of(self, job: JobId) -> Iterator[JobId]:
        yield job
        yield from self._reruns.get(job, ())

    def awaited_by(self, child: JobId) -> list[JobId]:
        """Its owner lets it go on without one of an array's jobs by removing that."""
        lacking = [
            (parent, job)
            for parent in self._parents.get(submission_of(child), ())
            for job in self._jobs.get(parent, [parent])
            if not self._has_succeeded(job)
        ]
        was_removed = self._world.ledger.reread().storage.was_removed if lacking else bool
        return [
            job for parent, job in lacking if job == parent or not all(map(was_removed, self.runs_of(job)))
        ]

    def _has_lost_a_success(self, child: JobId) -> bool:
        was_removed = self._world.ledger.reread().storage.was_removed
        jobs = (
            job for parent in self._parents[submission_of(child)] for job in self._jobs.get(parent, [parent])
        )
        return any(each.id != job and was_removed(each.id) for job in jobs for each in self._successes(job))

    def starting(self, job: JobId) -> None:
        awaited = self.awaited_by(job)
        self._require(not awaited, PROMISE, f"{job} started before {awaited} had succeeded")
        if self._parents.get(submission_of(job)):
            self._world.note("a job started after its parents", job)

    def reading(self, child: JobId, parent: JobId, listing: Sequence[JobResults]) -> None:
        made = list(filter(None, map(self._successes, self._jobs.get(parent, [parent]))))
        is_right = len(made) == len(listing) and all(
            (given.job, given.bundle) in [(each.id, each.results) for each in records]
            for given, records in zip(listing, made, strict=True)
        )
        self._require(is_right, PROMISE, f"{child} was not given the committed results of {parent}")
        is_same = self._seen.setdefault((submission_of(child), parent), listing) == listing
        self._require(is_same, PROMISE, f"{child} was given two sets of the results of {parent}")
        if any(submission_of(each.job) != submission_of(parent) for each in listing):
            self._world.note("a job read a rerun's results", child)

    def _has_succeeded(self, job: JobId) -> bool:
        """A rerun counts only once the runs before it are over, as one of them may yet succeed."""
        if not (successes := self._successes(job)):
            return False
        first = min(int(submission_of(each.id)) for each in successes)
        earlier = (self._records.get(run) for run in self.runs_of(job) if int(submission_of(run)) < first)
        return all(record.state in FINAL_STATES for record in earlier if record)

    def _successes(self, job: JobId) -> list[JobRecord]:
        records = filter(None, map(self._records.get, self.runs_of(job)))
        return [record for record in records if record.state is JobState.SUCCEEDED]
