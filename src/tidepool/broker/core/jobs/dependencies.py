"""Keeps a submission out of the queue until its parents have succeeded. See journal/workflows.md.

All that is stored is in the child's own records, and a review only brings those in line with its parents'.
So no write spans jobs (rule 1), and a new leader just reviews every child.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec.structs import replace

from tidepool.broker.core.jobs import long_changes, transitions
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.parents import Parent, ParentIndex
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.sums import Sums
from tidepool.broker.core.jobs.task_sets import set_of
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Submission
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, UserName, submission_of, task_of
from tidepool.model.job import FINAL_STATES, JobRecord, JobState
from tidepool.model.limits import MAX_GATHERED, MAX_PAGE
from tidepool.model.parents import JobResults, summed
from tidepool.model.reasons import Reason
from tidepool.model.spec import Bundle, JobSpec

REVIEWS_AT_ONCE = 1_000
PARENTS_IN_A_REVIEW = 100  # that of a child with more counts as several


class Dependencies:
    def __init__(self, outbox: Outbox, jobs: Jobs) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._needs: dict[int, tuple[JobId, ...]] = {}  # by child: the parents that it still needs
        self._children: defaultdict[JobId, dict[int, None]] = defaultdict(dict)
        self._parents: dict[JobId, Parent] = {}
        self._index = ParentIndex()
        self._sums = Sums(jobs)
        self._changed_parents: dict[JobId, None] = {}
        self._to_review: dict[int, None] = {}
        jobs.on_change = self._note_change
        for family in list(jobs.families.values()):
            self._note_change(family, ())

    def require_parents(self, user: UserName, spec: JobSpec) -> None:
        """Only earlier submissions can be named, so only a rerun could close a cycle."""
        read, paths = set(spec.read_jobs), defaultdict[JobId | None, list[str]](list)
        for each in spec.excerpts:
            paths[each.job].append(each.path)
        for name in spec.parents:
            if self._jobs.is_packed_job_of(user, name):
                continue
            family, record = self._jobs.owned(user, name)
            if name in read and not record and len(family.tasks) > MAX_GATHERED:
                raise TidepoolError(
                    Code.TOO_LARGE,
                    f"A job can read an array of at most {MAX_GATHERED:,} jobs, and {name} has more.",
                )
            for path in () if record else paths.get(name, ()):
                if (top := path.partition("/")[0]) not in ("", ".") and "{" not in top:
                    if not top.startswith(f"{name}."):
                        raise TidepoolError(
                            Code.INVALID,
                            f"{name} is an array. Name one of its jobs, as in job:{name}.0/{path[:80]}.",
                        )
                    self._jobs.owned(user, top)

    def require_no_cycle(self, rerun: Submission, of: Family) -> None:
        """A rerun stands for the jobs that it runs again, so it cannot wait for what waits for those."""
        unseen = [(name, name) for name in rerun.spec.parents]  # each with the parent that leads to it
        names, numbers, new = set(rerun.spec.parents), set[int](), Family.of(0, rerun)
        while unseen:
            name, first = unseen.pop()
            parent = self._parents.get(name) or Parent(self._jobs, name)
            if parent.has_succeeded():
                continue
            if of.number in parent.numbers and not parent.has_settled_all_of(new):
                raise TidepoolError(
                    Code.CONFLICT,
                    f"The rerun would wait for ever: it needs {first}, which cannot succeed before the rerun "
                    "has. To use a failed job's file, fetch it and give it as an input.",
                )
            for number in sorted(set(parent.numbers) - numbers):
                numbers.add(number)
                unseen += [(each, first) for each in self._needs.get(number, ()) if each not in names]
                names.update(self._needs.get(number, ()))

    def require_whole(self, spec: JobSpec, rerun_of: Family | None) -> None:
        """What is left of an array must not pass for all of it. A rerun may read what its first run did."""
        first = rerun_of.submission if rerun_of else None
        accepted = _read_whole(first.spec) if first and first.gathered else set()
        for name in sorted(_read_whole(spec) - accepted):
            if "." in name or not self._jobs.numbered(int(name)).removed:
                continue
            parent = Parent(self._jobs, name)
            runs = parent.runs()
            if gone := [f"{name}.{task}" for task in parent.tasks if task not in runs]:
                named = ", ".join(gone[:5]) + (f" and {len(gone) - 5:,} more" if gone[5:] else "")
                raise TidepoolError(
                    Code.CONFLICT,
                    f"The job would read only part of {name}, since you have removed {named}. Submit the "
                    f"array again, or name each job to read, as in job:{next(iter(runs.values()))}.",
                )

    def is_ready_to_rerun(self, user: UserName, job: JobId) -> bool:
        """Ask after each commit until it is, and `require_unchanged` has little left to do."""
        family = self._jobs.families.get(submission_of(job))
        if family is None and self._jobs.is_packed_job_of(user, job):
            family = self._jobs.numbered(int(job))
        read = family.submission.gathered if family and family.submission.user == user else ()
        parents = (Parent(self._jobs, name) for name in read if name in self._jobs.families)
        return self._sums.are_ready([each for each in parents if each.has_succeeded()])

    def require_unchanged(self, gathered: dict[JobId, Bundle], spec: JobSpec) -> None:
        """A rerun sees what the first run saw, or is refused."""
        for name in spec.read_jobs:
            parent = Parent(self._jobs, name)
            if name in gathered and not (parent.has_succeeded() and self._sums.of(parent) == gathered[name]):
                raise TidepoolError(
                    Code.CONFLICT, f"Results of {name}, which it read, have been removed. Submit a new job."
                )

    def require_same_data(self, first: Submission, resumed: Sequence[JobRecord]) -> None:
        """A checkpoint has a job's inputs, but not its `data`."""
        for record in filter(first.has_read_lost_results, resumed) if first.spec.job_data else ():
            raise TidepoolError(
                Code.CONFLICT,
                f"{record.id} has read results that the pool lost when it went back to an earlier ledger. "
                "Run it again without --resume.",
            )

    def would_read_the_same(self, child: Submission) -> bool:
        """Of one that another ledger has let start."""
        for name, gathered in child.gathered.items():
            parent = Parent(self._jobs, name)
            read = list(_read_by(child, parent))
            if summed(read) != gathered or not all(parent.has_results_of(each.job) for each in read):
                return False
        return True

    def would_read_only_part(self, child: Submission) -> bool:
        """Of one that another ledger has admitted."""
        arrays = (Parent(self._jobs, name) for name in _read_whole(child.spec))
        return any(
            set(each.tasks).difference(each.runs(), child.left_out.get(each.name, ()))
            for each in arrays
            if each.is_array
        )

    def require_removable(self, family: Family, only: JobRecord | None) -> None:
        """What failed can go, unless it is all that leads from a parent's name to its reruns."""
        for name in self._index.of(family.number, [task_of(only.id)] if only else None):
            parent = self._parents[name]
            tasks = [task_of(only.id)] if only else parent.tasks_in(family)
            is_link = family.number == parent.numbers[0] or bool(tasks and family.submission.reruns)
            if (only.id == name if only else is_link) or any(
                parent.has_results_of(family.job_id(task))
                for task in (tasks if only else family.recorded_among(set_of(tasks)))
            ):
                child = next(iter(self._children[name]))
                raise TidepoolError(
                    Code.CONFLICT,
                    f"{child} still needs {only.id if only else family.number}. Let it end, or cancel it.",
                )

    def refresh(self, numbers: Sequence[int], tasks: Sequence[int] | None = None) -> None:
        """Those jobs of those submissions, or all of them, have gained a rerun or been removed."""
        for name in dict.fromkeys(name for number in numbers for name in self._index.of(number, tasks)):
            self._unwatch(name)
            self._watch(name)

    def results(self, child: Family, name: JobId, first_task: int, limit: int) -> tuple[JobResults, ...]:
        if name not in child.submission.gathered or child.number not in self._needs:
            raise TidepoolError(Code.FORBIDDEN, f"Job {child.number} does not read {name[:80]}.")
        results = _read_by(child.submission, self._parents[name], first_task)
        return tuple(islice(results, min(limit, MAX_PAGE)))

    def record_read_by(self, child: Family, job: JobId) -> JobRecord:
        if found := self._jobs.find(job):
            for name in self._index.of(int(submission_of(job)), [task_of(job)]):
                if name in child.submission.gathered and self._parents[name].has_results_of(job):
                    return found[1]
        raise TidepoolError(Code.FORBIDDEN, f"Job {child.number} does not read {job[:80]}.")

    def review(self) -> None:
        for name in (*self._changed_parents, *self._sums.go_on()):
            self._to_review.update(self._children.get(name, ()))
        self._changed_parents.clear()
        left = REVIEWS_AT_ONCE
        for number in list(islice(self._to_review, REVIEWS_AT_ONCE)):
            if left <= 0:
                return
            is_done, left = True, left - 1 - len(self._needs.get(number, ())) // PARENTS_IN_A_REVIEW
            if number in self._needs and (child := self._jobs.numbered(number)).submission.is_waiting:
                is_done = self._review(child, [self._parents[name] for name in self._needs[number]])
            del self._to_review[number]
            if not is_done:  # the others come first
                self._to_review[number] = None
                return

    def _review(self, child: Family, parents: list[Parent]) -> bool:
        """False if more than a slice of its records had to change (rule 21)."""
        if not self._hold_for(child, next((parent.failed for parent in parents if parent.failed), None)):
            return False
        child.awaited = next((parent.name for parent in parents if not parent.has_succeeded()), "")
        read = [] if child.awaited else [self._parents[name] for name in child.submission.spec.read_jobs]
        if not child.awaited and self._sums.are_ready(read):
            gathered = {parent.name: self._sums.of(parent) for parent in read}
            since = self._outbox.floors.epoch if gathered else 0
            self._outbox.boundary()
            self._jobs.amend(
                child, replace(child.submission, is_waiting=False, gathered=gathered, since_epoch=since)
            )
        return True

    def _hold_for(self, child: Family, failed: JobId | None) -> bool:
        """With None, it lets go of what it has held. Its owner's holds stay."""
        submission = child.submission
        if submission.held_for != failed and (submission.held_for or submission.rest is JobState.QUEUED):
            self._outbox.boundary()
            rest = JobState.HELD if failed else JobState.QUEUED
            self._jobs.amend(child, replace(submission, rest=rest, held_for=failed))
        reason, left = transitions.dependency_failed(failed) if failed else "", long_changes.SLICE_RECORDS
        for old in [each for each in child.records.values() if isinstance(each, JobRecord)]:
            is_held = old.reason_code == Reason.DEPENDENCY_FAILED
            if failed and (old.state is JobState.QUEUED or (is_held and old.reason != reason)):
                new = transitions.held(old, reason, code=Reason.DEPENDENCY_FAILED)
            elif is_held and not failed:
                new = transitions.closed(old, JobState.QUEUED, "")
            else:
                continue
            self._outbox.boundary()
            self._jobs.put(child, old, new)
            if not (left := left - 1):
                return False
        return True

    def _note_change(self, family: Family, ended: Sequence[int]) -> None:
        for name in self._index.of(family.number, ended) if ended else ():
            parent = self._parents[name]
            failed = parent.failed
            parent.note_ends(ended if parent.is_array else parent.tasks)
            if parent.failed != failed or parent.has_succeeded():
                self._changed_parents[name] = None
        submission = family.submission
        if submission.is_waiting or submission.gathered or family.number in self._needs:
            needs = submission.spec.parents if submission.is_waiting else tuple(submission.gathered)
            self._set_needs(family.number, () if FINAL_STATES.issuperset(family.counts) else needs)
            self._to_review[family.number] = None

    def _set_needs(self, child: int, needs: tuple[JobId, ...]) -> None:
        if needs == self._needs.get(child, ()):
            return
        for name in set(self._needs.pop(child, ())).difference(needs):
            del self._children[name][child]
            if not self._children[name]:
                del self._children[name]
                self._unwatch(name)
        for name in needs:
            self._needs[child], self._children[name][child] = needs, None
            if name not in self._parents:
                self._watch(name)

    def _watch(self, name: JobId) -> None:
        parent = self._parents[name] = Parent(self._jobs, name)
        self._changed_parents[name] = None
        self._index.add(parent)

    def _unwatch(self, name: JobId) -> None:
        self._index.remove(self._parents.pop(name))


def _read_by(child: Submission, parent: Parent, first_task: int = 0) -> Iterator[JobResults]:
    left_out = child.left_out.get(parent.name, ())
    return (each for each in parent.results(first_task) if task_of(each.job) not in left_out)


def _read_whole(spec: JobSpec) -> set[JobId]:
    """Without the arrays of which it names single jobs, since it fails if one of those is missing."""
    unnamed = (each.job for each in spec.excerpts if each.job and not each.path.startswith(f"{each.job}."))
    return {*spec.job_data, *unnamed}
