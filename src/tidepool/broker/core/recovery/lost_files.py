"""Makes a restored ledger say so where it names files that no vault still has. No broker leads then.

A disk may turn up later, so the next restore can take each loss back. A gap is read as soon as it is whole.
"""

from collections.abc import Collection, Iterator

from msgspec.structs import replace

from tidepool.broker.core.jobs import transitions
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.parents import UNSUCCESSFUL, Parent
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LostResults, Sweep, Table
from tidepool.model.ids import Digest, JobId, UserName, submission_of, task_of
from tidepool.model.job import Gap, Head, JobState, Output, Stream
from tidepool.model.reasons import Reason
from tidepool.model.views import ReleaseRequest

LOST_RESULTS = "it succeeded, but its results were then lost with the brokers' disks. Run `tidepool rerun`."
FOUND_RESULTS = "it succeeded, and its results have been found again, but its rerun stands for it."
LOST_INPUTS = "its inputs were lost with the brokers' disks. Cancel it and submit it again."
LOST_PARENT = "results that it reads were lost with the brokers' disks. Cancel it and submit it again."


class LostFiles:
    def __init__(self, outbox: Outbox, jobs: Jobs) -> None:
        self._outbox = outbox
        self._jobs = jobs

    def lose_output(self, job: JobId, kept: Output) -> None:
        """All after `kept` becomes a gap. Output is read from its end, so a hole would hide `kept` too."""
        family, old = self._jobs.find(job) or (None, None)
        assert family and old
        gaps = list(old.gaps)
        for stream in Stream:
            end = old.output.head(stream)
            edges = (Head(), kept.head(stream), *(gap.after for gap in gaps if gap.stream is stream))
            start = max((edge for edge in edges if edge.length <= end.length), key=lambda edge: edge.length)
            if start.length < end.length:
                gaps.append(Gap(stream, start, end))
        self._outbox.boundary()
        self._jobs.put(family, old, replace(old, version=old.version + 1, gaps=tuple(gaps)))

    def lose_results(self, job: JobId, *, are_some_left: bool) -> None:
        """A success becomes a failure, so that it can be rerun, and the jobs that need it wait for that."""
        family, old = self._jobs.find(job) or (None, None)
        assert family and old and old.results
        new = replace(old, version=old.version + 1, results=old.results if are_some_left else None)
        if old.state is JobState.SUCCEEDED:
            new = replace(new, state=JobState.FAILED, reason=LOST_RESULTS, exit_code=None)
            new = replace(new, reason_code=Reason.LEDGER_RECOVERED)
        self._outbox.boundary()
        self._jobs.put(family, old, new)
        if old.reason != LOST_RESULTS:
            was = LostResults(old.results, old.state, old.exit_code, old.reason, old.reason_code)
            self._outbox.put(Table.LOST_RESULTS.key(job), was)

    def find_results(self, job: JobId, was: LostResults, *, are_whole: bool) -> None:
        family, old = self._jobs.find(job) or (None, None)
        assert family and old
        new = replace(old, version=old.version + 1, results=was.results)
        if are_whole and old.reason == LOST_RESULTS and self._has_been_rerun(family, task_of(job)):
            new = replace(new, reason=FOUND_RESULTS)  # whose own results may have been read
        elif are_whole:
            new = replace(new, state=was.state, exit_code=was.exit_code)
            new = replace(new, reason=was.reason, reason_code=was.reason_code)
        self._outbox.boundary()
        self._jobs.put(family, old, new)
        if are_whole:
            self._outbox.delete(Table.LOST_RESULTS.key(job))

    def _has_been_rerun(self, family: Family, task: int) -> bool:
        reruns = [
            each for each in map(self._jobs.family, family.submission.reruns) if each and each.has(task)
        ]
        return any(
            each.state_of(task) not in UNSUCCESSFUL or self._has_been_rerun(each, task) for each in reruns
        )

    def hold_readers(
        self, uploads: Collection[tuple[UserName, Digest]], failed: Collection[JobId]
    ) -> list[JobId]:
        """Begins a sweep to hold each job that needs those uploads, or has been given those jobs' results."""
        held = list(self._readers(uploads, failed))
        for family, reason in held:
            self._hold(family, reason)
        return [str(family.number) for family, _ in held]

    def release_readers(
        self, lost_uploads: Collection[tuple[UserName, Digest]], found: Collection[JobId]
    ) -> None:
        """Those that `hold_readers` held, and that lack nothing now. `found` have their results again."""
        parents = {int(submission_of(job)) for job in found}
        for family in self._unfinished():
            read = self._read_by(family)
            if not (_reads_any(family, lost_uploads) or any(each.failed for each in read)):
                is_mended = any(parents.intersection(each.numbers) for each in read)
                self._release(family, (LOST_INPUTS, LOST_PARENT) if is_mended else (LOST_INPUTS,))

    def _readers(
        self, uploads: Collection[tuple[UserName, Digest]], failed: Collection[JobId]
    ) -> Iterator[tuple[Family, str]]:
        parents = {int(submission_of(job)) for job in failed}
        for family in self._unfinished():
            if _reads_any(family, uploads):
                yield family, LOST_INPUTS
            elif any(each.failed and parents.intersection(each.numbers) for each in self._read_by(family)):
                yield family, LOST_PARENT

    def _unfinished(self) -> Iterator[Family]:
        numbers = (number for portfolio in self._jobs.portfolios.values() for number in portfolio.numbers)
        return map(self._jobs.numbered, sorted(each for each in numbers if not self._jobs.is_over(str(each))))

    def _read_by(self, family: Family) -> list[Parent]:
        submission = family.submission
        return [] if submission.is_waiting else [Parent(self._jobs, x) for x in submission.spec.read_jobs]

    def _release(self, family: Family, reasons: Collection[str]) -> None:
        for task in list(family.records):
            old = self._jobs.record(family, task)
            if old and old.state is JobState.HELD and old.reason in reasons:
                self._outbox.boundary()
                self._jobs.put(family, old, transitions.released(old, ReleaseRequest()))
        new = family.submission
        if new.rest is JobState.HELD and new.rest_hold and new.rest_hold.reason in reasons:
            self._outbox.boundary()
            self._jobs.amend(family, replace(new, rest=JobState.QUEUED, rest_hold=None))

    def _hold(self, family: Family, reason: str) -> None:
        sweep = Sweep(JobState.HELD, reason=reason)
        new = replace(family.submission, sweep=sweep)
        if family.rest_count and (new.rest is JobState.QUEUED or new.held_for):
            new = replace(new, rest=JobState.HELD, rest_hold=sweep, held_for=None)
        self._outbox.boundary()
        self._jobs.amend(family, new)


def _reads_any(family: Family, uploads: Collection[tuple[UserName, Digest]]) -> bool:
    return any((owner, bundle.digest) in uploads for bundle, owner in family.submission.uploads.items())
