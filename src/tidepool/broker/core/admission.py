"""Takes new jobs in, or refuses them with a reason (P4). A refusal changes nothing."""

from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from tidepool.broker.core.accounts import Accounts
from tidepool.broker.core.directory import Demand, Directory
from tidepool.broker.core.family import to_bitmap
from tidepool.broker.core.jobs import Jobs
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Submission
from tidepool.broker.core.settings import Clock, Settings
from tidepool.broker.core.storage import Storage
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import Offer
from tidepool.model.ids import JobId, UserName, task_of
from tidepool.model.job import JobState
from tidepool.model.units import format_size
from tidepool.model.views import RerunRequest, SubmitRequest, Submitted
from tidepool.policy.fair_share import FairQueue


def why_too_much(demand: Demand, offers: Collection[Offer]) -> str:
    """Names the limit if no host offers enough. A pool that has seen no offer yet rules nothing out."""
    if not offers or any(demand.met_by(offer) for offer in offers):
        return ""
    suited = [offer.total for offer in offers if demand.suited_by(offer)]
    if not suited:
        return _why_unsuited(demand, offers)
    needs = demand.needs
    for what, asked, most, show in (
        ("memory", needs.memory, max(total.memory for total in suited), format_size),
        ("disk", needs.disk, max(total.disk for total in suited), format_size),
        ("cores", needs.cores, max(total.cores for total in suited), str),
    ):
        if asked > most:
            return (
                f"the job asks for {what} = {show(asked)}, and no suitable host offers more than {show(most)}"
            )
    return (
        f"no host offers {format_size(needs.memory)} of memory, {format_size(needs.disk)} of disk "
        f"and {needs.cores} cores together"
    )


def _why_unsuited(demand: Demand, offers: Collection[Offer]) -> str:
    if not any(demand.architecture == offer.architecture for offer in offers):
        return f"no host has the architecture {demand.architecture}"
    if not any(demand.runtime in offer.runtimes for offer in offers):
        return f"no host has the runtime {demand.runtime}"
    for label in demand.labels:
        if not any(label in offer.labels for offer in offers):
            return f"no host has the label {label}"
    return f"no host has {', '.join((demand.architecture, demand.runtime, *demand.labels))} together"


def require_offered(demand: Demand, directory: Directory) -> None:
    if why := why_too_much(demand, directory.offers):
        raise TidepoolError(
            Code.INVALID, f"This pool cannot run it: {why}. `tidepool hosts` shows what is on offer."
        )


class Admission:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        queue: FairQueue[Demand],
        accounts: Accounts,
        directory: Directory,
        storage: Storage,
        clock: Clock,
        settings: Settings,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._queue = queue
        self._accounts = accounts
        self._directory = directory
        self._storage = storage
        self._clock = clock
        self._settings = settings

    def submit(self, user: UserName, request: SubmitRequest) -> Submitted:
        limits.check_spec(request.spec)
        submission = Submission(user, request.spec, self._clock.wall, request.key)
        return self._repeat_of(submission) or self._admit(submission, request.spec.array or 1)

    def rerun(self, user: UserName, job: JobId, request: RerunRequest) -> Submitted:
        """Submits the failed jobs afresh, under a new id with the same task numbers (rule 1)."""
        family, record = self._jobs.owned(user, job)
        spec = family.submission.spec
        asked = Submission(user, spec, self._clock.wall, request.key, rerun_of=job)
        if repeat := self._repeat_of(asked):
            return repeat
        records = [record] if record else family.records.values()
        failed = [each for each in records if each and each.state is JobState.FAILED]
        if not failed:
            raise TidepoolError(
                Code.CONFLICT, f"Nothing in {job} has failed, so there is nothing to run again."
            )
        only = to_bitmap((task_of(each.id) for each in failed), spec.array) if spec.array else None
        return self._admit(replace(asked, only=only), len(failed))

    def _repeat_of(self, submission: Submission) -> Submitted | None:
        if submission.key is None:
            return None
        limits.check_key(submission.key)
        family = self._jobs.portfolios[submission.user].keys.get(submission.key)
        if family is None:
            return None
        if (family.submission.spec, family.submission.rerun_of) != (submission.spec, submission.rerun_of):
            raise TidepoolError(
                Code.CONFLICT,
                f"The key {submission.key!r} belongs to job {family.number}, which is different. "
                "Use another key for a new job.",
            )
        return Submitted(str(family.number), len(family.tasks), repeated=True)

    def _admit(self, submission: Submission, count: int) -> Submitted:
        user, spec = submission.user, submission.spec
        demand = Demand.of(spec, spec.needs)
        self._accounts.get(user)
        require_offered(demand, self._directory)
        if spec.inputs:
            self._storage.require_inputs(user, spec.inputs)
        self._require_queue_room(user, demand, count)
        self._outbox.boundary()
        family = self._jobs.add(submission)
        if spec.inputs:
            self._storage.unpin(user, spec.inputs.digest)
        return Submitted(str(family.number), count)

    def _require_queue_room(self, user: UserName, demand: Demand, count: int) -> None:
        for whose, counts, limit in (
            ("The pool's queue", self._jobs.counts, self._settings.max_queued),
            (
                "Your part of the queue",
                self._jobs.portfolios[user].counts,
                self._settings.max_queued_per_user,
            ),
        ):
            if _waiting(counts) + count > limit:
                raise TidepoolError(
                    Code.OVERLOADED,
                    f"{whose} has no room for {count:,} more: {_waiting(counts):,} jobs are queued or held, "
                    f"and the limit is {limit:,}. Submit fewer jobs, or try again when some have started.",
                )
        kinds = self._queue.kinds(user)
        if len(kinds) >= limits.MAX_KINDS_PER_USER and demand not in kinds:
            raise TidepoolError(
                Code.OVERLOADED,
                f"Your queued jobs ask for {len(kinds):,} different sizes and labels, which is the limit. "
                "Round the sizes up, or try again when some have started.",
            )


def _waiting(counts: Counter[JobState]) -> int:
    return counts[JobState.QUEUED] + counts[JobState.HELD]
