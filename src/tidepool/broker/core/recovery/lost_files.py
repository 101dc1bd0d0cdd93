"""Makes a restored ledger say so where it names files that no vault still has. No broker leads then."""

from collections.abc import Collection

from msgspec.structs import replace

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.parents import Parent
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Sweep
from tidepool.model.ids import Digest, JobId, UserName, submission_of
from tidepool.model.job import Gap, Head, JobState, Output, Stream
from tidepool.model.reasons import Reason

LOST_RESULTS = "it succeeded, but its results were then lost with the brokers' disks. Run `tidepool rerun`."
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
        assert family and old
        new = replace(old, version=old.version + 1, results=old.results if are_some_left else None)
        if old.state is JobState.SUCCEEDED:
            new = replace(new, state=JobState.FAILED, reason=LOST_RESULTS, exit_code=None)
            new = replace(new, reason_code=Reason.LEDGER_RECOVERED)
        self._outbox.boundary()
        self._jobs.put(family, old, new)

    def hold_readers(
        self, uploads: Collection[tuple[UserName, Digest]], failed: Collection[JobId]
    ) -> list[JobId]:
        """Begins a sweep to hold each job that needs those uploads, or has been given those jobs' results."""
        held, parents = [], {int(submission_of(job)) for job in failed}
        numbers = (number for portfolio in self._jobs.portfolios.values() for number in portfolio.numbers)
        for number in sorted(each for each in numbers if not self._jobs.is_over(str(each))):
            submission = (family := self._jobs.numbered(number)).submission
            read = (
                Parent(self._jobs, name) for name in submission.spec.read_jobs if not submission.is_waiting
            )
            if any((owner, bundle.digest) in uploads for bundle, owner in submission.uploads.items()):
                self._hold(family, LOST_INPUTS)
            elif any(each.failed and parents.intersection(each.numbers) for each in read):
                self._hold(family, LOST_PARENT)
            else:
                continue
            held.append(str(number))
        return held

    def _hold(self, family: Family, reason: str) -> None:
        sweep = Sweep(JobState.HELD, reason=reason)
        new = replace(family.submission, sweep=sweep)
        if family.rest_count and (new.rest is JobState.QUEUED or new.held_for):
            new = replace(new, rest=JobState.HELD, rest_hold=sweep, held_for=None)
        self._outbox.boundary()
        self._jobs.amend(family, new)
