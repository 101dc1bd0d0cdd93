"""Takes new jobs in, or refuses them with a reason (P4). A refusal changes nothing."""

from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager

import msgspec
from msgspec.structs import replace

from tidepool.broker.core.accounts.datasets import Datasets
from tidepool.broker.core.accounts.storage import Storage
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.campuses import confined
from tidepool.broker.core.jobs.dependencies import Dependencies
from tidepool.broker.core.jobs.exports import Exports
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.mending import Runs
from tidepool.broker.core.jobs.notices import Notices
from tidepool.broker.core.jobs.old_inputs import with_inputs_taken_out
from tidepool.broker.core.jobs.outgrowing import within_offers
from tidepool.broker.core.jobs.parents import UNSUCCESSFUL
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.jobs.task_sets import listed, lowest, set_of, to_bitmap
from tidepool.broker.core.old_brokers import OldBrokers
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.schema import Submission
from tidepool.broker.core.settings import Clock, Settings
from tidepool.model import limits
from tidepool.model.campuses import allows
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.flavours import Flavour, choose_flavour
from tidepool.model.fleet import HostState, Offer
from tidepool.model.ids import JobId, UserName, task_of
from tidepool.model.job import JobRecord, JobState
from tidepool.model.spec import CONTENTS, NO_CONTAINER, SNAPSHOTS, UNLISTED, VM, Bundle, JobSpec, Origin
from tidepool.model.units import format_size
from tidepool.model.views import RerunRequest, SubmitRequest, Submitted

MAX_SUBMISSION_BYTES = 480 << 10  # what one step may write. It holds about 5,000 checkpoints.
MAX_RERUNS = 10_000  # of one submission, whose record lists them


def why_too_much(demand: Demand, offers: Collection[Offer]) -> str:
    """Names the limit if no host offers enough. A pool that has seen no offer yet rules nothing out."""
    # A host that was last seen before 0.5.0 must be upgraded to join, so what it lacked says nothing.
    offers = [each if each.version else replace(each, features=demand.features) for each in offers]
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
    if needs.disk + demand.data_disk > (most := max(total.disk for total in suited)):
        return (
            f"its data takes {format_size(demand.data_disk)} of a host's disk, packed and unpacked, besides "
            f"disk = {format_size(needs.disk)}, and no suitable host offers more than {format_size(most)}"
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
    if demand.flavour and not any(demand.flavour in offer.flavours for offer in offers):
        return f"no host has virtual machines of the flavour {demand.flavour}"
    for feature in demand.features:
        if not any(feature in offer.features for offer in offers):
            if feature == SNAPSHOTS:
                return 'no host can take snapshots. Run `tidepool doctor` on one, or set checkpoint = "exit"'
            if feature == UNLISTED:
                return "you cannot list a folder above its files, and no host has /dev/fuse to watch it with"
            return f"no host, with its site controller, is of a release that knows `{feature}`"
    for label in demand.labels:
        if not any(label in offer.labels for offer in offers):
            return f"no host has the label {label}"
    wanted = (demand.architecture, demand.runtime, *demand.labels, *demand.features)
    return f"no host has {', '.join(wanted)} together"


def require_offered(demand: Demand, directory: Directory) -> None:
    if why := why_too_much(demand, directory.offers_on(demand.campuses)):
        where = f" on {' or '.join(demand.campuses)}" if demand.campuses else ""
        raise TidepoolError(
            Code.INVALID, f"This pool cannot run it{where}: {why}. `tidepool hosts` shows what is on offer."
        )


class Admission:
    def __init__(
        self,
        outbox: Outbox,
        jobs: Jobs,
        accounts: Accounts,
        directory: Directory,
        storage: Storage,
        datasets: Datasets,
        exports: Exports,
        dependencies: Dependencies,
        notices: Notices,
        old_brokers: OldBrokers,
        clock: Clock,
        settings: Settings,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._accounts = accounts
        self._directory = directory
        self._storage = storage
        self._datasets = datasets
        self._exports = exports
        self._dependencies = dependencies
        self._notices = notices
        self._old_brokers = old_brokers
        self._clock = clock
        self._settings = settings

    def submit(self, user: UserName, request: SubmitRequest) -> Submitted:
        submission = Submission(user, request.spec, self._clock.wall, request.key, contents=request.contents)
        submission = replace(submission, sources=request.sources)
        with self._settling(user, request.spec.uploads):
            limits.check_spec(request.spec)
            return self._repeat_of(submission) or self._admit(submission, request.spec.array or 1)

    def rerun(self, user: UserName, job: JobId, request: RerunRequest) -> Submitted:
        """Submits the failed jobs afresh, under a new id with the same task numbers (rule 1)."""
        with self._settling(user, [each.bundle for each in request.excerpts if each.bundle]):
            first = self._with_key(user, request.key)
            if first and _is_rerun_by(first.submission, job, request):  # `job` may have been removed since
                return Submitted(str(first.number), len(first.tasks), repeated=True)
            family, record = self._jobs.to_change(user, job)
            if first:
                raise _key_is_taken(first)
            return (self._resume if request.resume else self._start_over)(job, family, record, request)

    @contextmanager
    def _settling(self, user: UserName, uploads: list[Bundle]) -> Iterator[None]:
        try:
            yield
        except TidepoolError as error:
            if error.code is not Code.UNAVAILABLE:
                self._storage.settle_uploads(user, uploads)
            raise
        self._storage.settle_uploads(user, uploads)

    def _start_over(
        self, job: JobId, family: Family, only: JobRecord | None, request: RerunRequest
    ) -> Submitted:
        failed = family.tasks_in(UNSUCCESSFUL)
        if named := [task_of(only.id)] if only else request.tasks:
            failed &= set_of(filter(family.has, named))
        if not failed:
            advice = " `tidepool release` gives a held job other limits." * (JobState.HELD in family.counts)
            raise TidepoolError(
                Code.CONFLICT, f"Nothing in {job} has failed, so there is nothing to run again.{advice}"
            )
        runs = Runs(self._jobs, family)
        failed, last, listed_in = runs.still_failing(failed, request.excerpts)
        old, rest = with_inputs_taken_out(last.submission, request)
        limits.check_spec(spec := _as_asked(runs.with_latest_limits(old.spec, failed), rest))
        chosen = to_bitmap(failed, spec.array) if spec.array else None
        new = Submission(old.user, spec, self._clock.wall, request.key, job, chosen, lender=old.lender)
        new = replace(new, contents=request.contents, sources=old.sources)
        return self._admit(new, failed.bit_count(), listed_in, runs.last_runs(failed))

    def _resume(self, job: JobId, family: Family, only: JobRecord | None, request: RerunRequest) -> Submitted:
        old = family.submission
        if request.excerpts or request.tasks:
            raise TidepoolError(
                Code.INVALID, "A job that resumes has its checkpoint's files, and takes no inputs."
            )
        tasks = self._exports.to_resume(family, only)
        runs = Runs(self._jobs, family)
        tasks = tasks if only else runs.unfinished(tasks)
        if not tasks:
            raise TidepoolError(Code.CONFLICT, f"{job} has succeeded, so there is nothing to resume.")
        runs.require_unmended(tasks)
        recorded = family.recorded_among(tasks)
        untouched = listed(tasks ^ set_of(recorded))[:1]  # they are all alike
        if not old.spec.job_data:  # so only their limits matter
            recorded = family.unlike_among(tasks)
        records = list(filter(None, (self._jobs.record(family, task) for task in (*recorded, *untouched))))
        self._dependencies.require_same_data(old, records)
        furthest, origins = runs.furthest(tasks, self._exports), dict[int, Origin]()
        for run, own in furthest.items():
            subject = job if run is family else run.job_id(lowest(own)) if only else str(run.number)
            origins |= self._exports.origins(subject, request.key, run, own)
        spec = _as_released(old.spec, records)
        if old.reruns and spec.runtime != VM:
            spec = runs.with_latest_limits(spec, tasks)
        spec = _as_asked(spec, request)
        limits.check_spec(spec)
        if spec.runtime == VM and spec.memory != old.spec.memory:
            raise TidepoolError(Code.INVALID, "A VM resumes only with the memory that it booted with.")
        size = max((each.bundle.size for each in origins.values()), default=0)
        if spec.runtime != VM and size > spec.disk:
            raise TidepoolError(Code.INVALID, f"The checkpoint takes {format_size(size)}. Ask for more disk.")
        chosen = to_bitmap(tasks, spec.array) if spec.array else None
        new = Submission(
            old.user, spec, self._clock.wall, request.key, job, chosen, lender=old.lender, origins=origins
        )
        new = replace(new, resumes_nothing=not origins, sources=old.sources)
        if len(msgspec.msgpack.encode(new)) > MAX_SUBMISSION_BYTES:
            raise TidepoolError(
                Code.TOO_LARGE,
                f"{len(origins):,} checkpoints are more than one array can resume. Resume its jobs singly, "
                f"as in `tidepool rerun {family.job_id(lowest(tasks))} --resume`.",
            )
        admitted = self._admit(new, tasks.bit_count(), family, runs.last_runs(tasks))
        self._exports.resumed(job)
        return admitted

    def _with_key(self, user: UserName, key: str | None) -> Family | None:
        if key is None:
            return None
        limits.check_key(key)
        number = self._jobs.portfolios[user].keys.get(key)
        return None if number is None else self._jobs.numbered(number)

    def _repeat_of(self, submission: Submission) -> Submitted | None:
        family = self._with_key(submission.user, submission.key)
        if family is None:
            return None
        first = family.submission
        if submission.spec.max_memory != first.spec.max_memory:  # which the first may have had lowered
            demand = Demand.of(first, first.spec.needs)
            lowered = within_offers(submission.spec, demand, self._directory.offers_on(demand.campuses))
            submission = replace(submission, spec=lowered)
        if not _is_repeated_by(first, submission):
            raise _key_is_taken(family)
        return Submitted(str(family.number), len(family.tasks), repeated=True)

    def _admit(
        self,
        submission: Submission,
        count: int,
        rerun_of: Family | None = None,
        last_runs: Sequence[Family] = (),
    ) -> Submitted:
        self._outbox.refuse_if(self._outbox.doubt.explain())
        limits.check_sources(submission.sources)
        if rerun_of:
            self._dependencies.require_unchanged(rerun_of.submission.gathered, submission.spec)
            submission = replace(submission, lenders=rerun_of.submission.lenders)
        submission = self._bound(confined(submission, self._datasets.lent_to, self._jobs, self._directory))
        user, spec = submission.user, submission.spec
        demand = Demand.of(submission, spec.needs)
        spec = within_offers(spec, demand, self._directory.offers_on(demand.campuses))
        self._accounts.get(user)
        self._old_brokers.require_readable(spec)
        if spec.notify and not rerun_of:  # whose owner could not leave it out
            self._notices.require_deliverable(user, is_optional=spec.notify_optional)
        if rerun_of:
            limits.check_range("the number of its reruns", len(rerun_of.submission.reruns) + 1, 1, MAX_RERUNS)
            if not rerun_of.submission.is_waiting:  # they have succeeded, and may since have been removed
                spec = replace(spec, after=())
            earlier = rerun_of.submission
            spec = replace(spec, priority=earlier.priority, max_running=earlier.max_running)
        self._dependencies.require_parents(user, spec)
        self._dependencies.require_whole(spec, rerun_of)
        submission = replace(submission, spec=spec, is_waiting=bool(spec.parents))
        if rerun_of:
            self._dependencies.require_no_cycle(submission, rerun_of)
        require_offered(demand, self._directory)
        for bundle, owner in submission.uploads.items():
            self._storage.require_inputs(owner, bundle)
        self._require_queue_room(user, demand, count)
        users_jobs = self._jobs.portfolios[user].counts.total()
        self._jobs.footprint.require_room(submission, count, users_jobs, self._jobs.counts.total())
        self._storage.charge_again(
            user, (each for each, owner in submission.uploads.items() if owner == user)
        )
        self._outbox.boundary()
        if rerun_of is None:
            return Submitted(str(self._jobs.add(submission).number), count)
        others = (run for run in last_runs if len(run.submission.reruns) < MAX_RERUNS)
        earlier_runs = list({run.number: run for run in (rerun_of, *others)}.values())
        family = self._jobs.add_rerun(submission, earlier_runs)
        self._dependencies.refresh([run.number for run in earlier_runs], family.tasks)
        return Submitted(str(family.number), count)

    def _bound(self, submission: Submission) -> Submission:
        """A VM gets its flavour and its image for good, so that any host that suits it can resume it."""
        spec, lender = submission.spec, submission.lender
        if submission.origins:
            return submission  # as its checkpoints were made
        if spec.flavour:
            submission = replace(submission, spec=(spec := replace(spec, flavour=None)))
        if spec.container == NO_CONTAINER:
            submission = replace(submission, spec=(spec := replace(spec, container=None)))
        elif spec.runtime != VM and not submission.rerun_of:
            return self._in_container(submission)
        if spec.runtime != VM:
            return submission
        flavour, image = (
            self._flavour_for(Demand.of(submission, spec.needs)),
            spec.software or self._storage.default_image,
        )
        if image is None:
            raise TidepoolError(
                Code.INVALID,
                "This pool has no default image. Make one with `tidepool image build DIR`, and name it "
                "with --image DIR. An administrator can make it the default: `tidepool image default DIR`.",
            )
        if image == self._storage.default_image:
            lender = self._storage.image_lender
        return replace(submission, spec=replace(spec, flavour=flavour, software=image), lender=lender)

    def _in_container(self, submission: Submission) -> Submission:
        spec, default = submission.spec, self._storage.default_container
        if spec.container and not spec.root:
            raise TidepoolError(
                Code.INVALID, "`container` must be an uploaded image. The pool pulls none itself."
            )
        if default is None or spec.root not in (None, default):
            return submission
        return replace(
            submission, spec=replace(spec, container=default), lender=self._storage.container_lender
        )

    def _flavour_for(self, demand: Demand) -> Flavour:
        require_offered(demand, self._directory)
        hosts: Counter[Flavour] = Counter()
        for offer, count in self._directory.offers_on(demand.campuses).items():
            if demand.met_by(offer):
                hosts.update(dict.fromkeys(offer.flavours, count))
        if not hosts:
            raise TidepoolError(Code.INVALID, "No host has offered virtual machines yet. Hosts need QEMU.")
        return choose_flavour(hosts, lambda flavour: self._spans_labs(demand, flavour))

    def _spans_labs(self, demand: Demand, flavour: Flavour) -> bool:
        labs = (
            (line.campus, line.lab)
            for line in self._directory.lines.values()
            if line.offer and flavour in line.offer.flavours and demand.met_by(line.offer)
            if line.state is not HostState.REVOKED and allows(demand.campuses, line.campus)
        )
        first = next(labs, None)
        return any(lab != first for lab in labs)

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
        self._jobs.require_kinds(user, {demand})


def _as_released(spec: JobSpec, records: list[JobRecord]) -> JobSpec:
    """With the largest limits that those jobs had come to have. A VM keeps the size that it booted with."""
    times = [record.time_limit or 0 for record in records]
    time_limit = max(times) if all(times) else None
    spec = replace(spec, disk=max(record.needs.disk for record in records), time_limit=time_limit)
    if spec.runtime == VM:
        return spec
    needs = [record.needs for record in records]
    return replace(spec, memory=max(each.memory for each in needs), cores=max(each.cores for each in needs))


def _as_asked(spec: JobSpec, request: RerunRequest) -> JobSpec:
    added = [replace(each, replaces=True) for each in request.excerpts]
    names = {each.lands_as for each in added} - {CONTENTS}
    again = set(added)
    kept = (each for each in spec.excerpts if each.lands_as not in names and each not in again)
    spec = replace(spec, excerpts=(*kept, *added))
    given = {"time_limit": request.time_limit, "memory": request.memory, "disk": request.disk}
    spec = replace(spec, **{name: value for name, value in given.items() if value is not None})
    most_memory = spec.max_memory and max(spec.max_memory, spec.memory)
    return replace(spec, max_memory=most_memory, max_disk=spec.max_disk and max(spec.max_disk, spec.disk))


def _key_is_taken(family: Family) -> TidepoolError:
    return TidepoolError(
        Code.CONFLICT,
        f"The key {family.submission.key!r} belongs to job {family.number}, which is different. "
        "Use another key for a new job.",
    )


def _is_rerun_by(first: Submission, job: JobId, request: RerunRequest) -> bool:
    if request.contents and request.contents == first.contents:
        request = replace(request, excerpts=())
    request = replace(request, excerpts=tuple(e for e in request.excerpts if e not in first.spec.excerpts))
    has_its_limits = first.spec == _as_asked(first.spec, request)
    has_resumed = bool(first.origins) or first.resumes_nothing
    return first.rerun_of == job and has_resumed == request.resume and has_its_limits


def _is_repeated_by(first: Submission, again: Submission) -> bool:
    """Apart from what the broker filled in, and from the times of its files."""
    named = ((each.dataset, again.spec.data.get(name)) for name, each in first.spec.data.items())
    if any(one and other and other.dataset and one != other.dataset for one, other in named):
        return False
    if again.contents and (first.contents, first.rerun_of) == (again.contents, None):
        return True
    spec = replace(again.spec, flavour=first.spec.flavour)
    may_be_narrowed = spec.read_jobs or any(each.dataset != "" for each in again.spec.data.values())
    if may_be_narrowed and all(allows(spec.campuses, each) for each in first.spec.campuses):
        spec = replace(spec, campuses=first.spec.campuses or spec.campuses)
    if first.lender and spec.runtime == VM:
        spec = replace(spec, software=spec.software or first.spec.software)
    elif first.lender:
        spec = replace(spec, container=spec.container or first.spec.container)
    if spec.container == NO_CONTAINER:
        spec = replace(spec, container=None)
    is_same = first.spec.without_datasets() == spec.without_datasets()
    return is_same and first.rerun_of == again.rerun_of and not first.origins


def _waiting(counts: Counter[JobState]) -> int:
    return counts[JobState.QUEUED] + counts[JobState.HELD]
