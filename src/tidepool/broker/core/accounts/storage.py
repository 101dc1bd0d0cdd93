"""What the vault asks: who may read or write a file, how much room a user has, and what may be deleted.

Output and results need no mark of their own (rule 14): a final record never changes, and an id is never
reused. For inputs, the mark is the write that drops their record, because an upload's number is never reused.
"""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterable
from heapq import nsmallest

from msgspec.structs import replace

from tidepool.broker.core.accounts import overlaps
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.records import SUBMISSION_COUNTER, Jobs, looked_after_by
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.schema import Fetched, Inputs, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model import limits
from tidepool.model.campuses import allows
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.ids import Digest, HostName, JobId, UserName, submission_of, task_of
from tidepool.model.job import JobRecord
from tidepool.model.line import placements_of
from tidepool.model.spec import Bundle
from tidepool.model.units import format_size

UPLOAD_COUNTER = "upload"
HOUR_COUNTER = "hour"
LOST_JOBS = "lost-job"  # among the skipped numbers, the ids that a restore or a recovery passed over
LOST_UPLOADS = "lost-upload"  # likewise, though 0.6.0 did not note them
KEEP_LOST_HOURS = 24  # of one term, or with jobs running, in case the wrong backup was restored
REVIVED = "revived"  # among the merged numbers, the uploads that this ledger had dropped
SERIES_COUNTER = "series"  # of receipts. It changes when a disk is lost that may have been alone with files.
MAX_INVITATIONS = 64  # for one job
EXPIRIES_PER_TICK = 1_000
HEADROOM_SHARE_OF_QUOTA = 0.25


class Storage:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        jobs: Jobs,
        accounts: Accounts,
        directory: Directory,
        clock: Clock,
        pin_seconds: float,
    ) -> None:
        self._outbox = outbox
        self._jobs = jobs
        self._accounts = accounts
        self._directory = directory
        self._clock = clock
        self._hour_ends = clock.now + 3600
        self._keeps_lost_until = clock.now + KEEP_LOST_HOURS * 3600
        self._pin_seconds = pin_seconds
        self._inputs: dict[tuple[UserName, Digest], Inputs] = {}
        self._input_bytes: Counter[UserName] = Counter()
        self._pins: OrderedDict[tuple[UserName, Digest], float] = OrderedDict()  # soonest to expire first
        self._claims: Counter[tuple[UserName, Digest]] = Counter()  # finished offers, less submissions
        self._uncharged: defaultdict[UserName, dict[Digest, int]] = defaultdict(dict)  # with their sizes
        self._large: defaultdict[UserName, dict[int, Inputs]] = defaultdict(dict)  # by their numbers
        self._dependents: dict[int, dict[int, Inputs]] = {}  # by their base's number, and their own
        self._fetched: dict[tuple[UserName, str], Inputs] = {}  # the latest of each source
        self._exporting: dict[JobId, set[tuple[UserName, Digest]]] = {}
        self.default_image: Bundle | None = None
        self.image_lender: UserName = ""
        self.default_container: Bundle | None = None
        self.container_lender: UserName = ""
        self._skipped = outbox.skipped
        self._merged = ledger.raw(Table.MERGED)
        self.on_drop: Callable[[UserName, Digest], None] = lambda user, digest: None
        self._twins: defaultdict[JobId, list[JobId]] = defaultdict(list)
        for name, twin in ledger.rows(Table.TWIN, str):
            self._twins[name.partition("/")[0]].append(twin)
        rows = list(ledger.rows(Table.INPUTS, Inputs))
        bases = {inputs.number for _, inputs in rows if inputs.can_be_base}
        for name, inputs in rows:
            user, _, digest = name.partition("/")
            if inputs.base and inputs.base not in bases:  # as a merge, a restore or 0.5 may leave it
                inputs = overlaps.without_base(inputs)
            if inputs.is_default_image:
                self.default_image, self.image_lender = inputs.bundle, user
            if inputs.is_default_container:
                self.default_container, self.container_lender = inputs.bundle, user
            self._enter(user, digest, inputs)
            if not jobs.portfolios[user].inputs[digest]:
                self.pin(user, digest)

    @property
    def series(self) -> int:
        return self._outbox.last_issued(SERIES_COUNTER)

    def used(self, user: UserName) -> int:
        return self._jobs.portfolios[user].stored_bytes + self._input_bytes[user]

    def quota_left(self, user: UserName) -> int:
        """May be negative."""
        return self._accounts.get(user).quota - self.used(user)

    def record(self, job: JobId) -> JobRecord | None:
        found = self._jobs.find(job)
        return found[1] if found else None

    def was_removed(self, job: JobId) -> bool:
        return self._jobs.was_removed(job) and self._is_own(SUBMISSION_COUNTER, int(submission_of(job)))

    def has_twin(self, job: JobId) -> bool:
        """Whose files are kept with that job's, even once it has been removed."""
        return any(map(self.record, self._twins.get(job, ())))

    def may_return(self, job: JobId) -> bool:
        """Whether its copies are kept for a ledger that may have issued its id."""
        number, hours = int(submission_of(job)), self._outbox.last_issued(self._lost_hours)
        is_early = self._clock.now < self._keeps_lost_until and hours < KEEP_LOST_HOURS
        was_given_up = self._skipped.has(SUBMISSION_COUNTER, number)
        return was_given_up or (is_early and self._skipped.has(LOST_JOBS, number))

    def count_lost_hours(self) -> None:
        """An idle ledger stays unchanged, so that it can still give way to a newer one."""
        if self._clock.now < self._hour_ends:
            return
        self._hour_ends = self._clock.now + 3600
        if self._skipped.last(LOST_JOBS) and self._outbox.last_issued(self._lost_hours) < KEEP_LOST_HOURS:
            records = (self.record(job) for jobs in self._jobs.on_campus.values() for job in jobs)
            if any(each and each.runner for each in records):
                self._outbox.boundary()
                self._outbox.issue(self._lost_hours)

    @property
    def _lost_hours(self) -> str:
        """The counter of those since the latest loss."""
        return f"lost-hours/{self._skipped.last(LOST_JOBS)}"

    def _is_own(self, counter: str, number: int) -> bool:
        """Files under a number that it skipped belong to a ledger which may yet come back."""
        return number <= self._outbox.last_issued(counter) and not self._skipped.has(counter, number)

    def for_owner(self, user: UserName, job: JobId) -> JobRecord:
        return self._jobs.owned_job(user, job)[1]

    def for_upload(self, host: HostName, job: JobId) -> JobRecord:
        """Only the runner may upload, and a trial, whose output precedes its adoption (rule 2)."""
        record = self.record(job)
        if not (record and self._directory.usable(host) and host in (p.host for p in placements_of(record))):
            raise TidepoolError(Code.FORBIDDEN, f"{host} is not the runner of job {job[:80]}.")
        return record

    def for_carried_output(self, host: HostName, job: JobId, epoch: int) -> JobRecord | None:
        """A host that the controller has named may upload what a capture of the line carries (rule 18)."""
        record = self.record(job)
        if not (record and host in self._jobs.invited.get(job, ()) and self.may_have(host, job)):
            return None
        return record if any(each.epoch == epoch for each in placements_of(record)) else None

    def may_have(self, name: HostName, job: JobId) -> bool:
        """Rule 16, by the host's enrolment. It is asked of the vault's readers, and of all between campuses.

        A host takes no byte without an order, so this holds whatever controllers choose or hosts say.
        """
        found, host = self._jobs.find(job), self._directory.usable(name)
        return bool(found and host and allows(found[0].submission.spec.campuses, host.campus))

    def given_to(self, host: HostName, job: JobId) -> Family:
        """Of a job whose inputs that host may read."""
        found = self._jobs.find(job)
        if not (found and looked_after_by(found[1]) and self.may_have(host, job)):
            raise TidepoolError(Code.FORBIDDEN, f"{host} has not been given job {job[:80]}.")
        if not self._is_named(host, found[1]):  # its invitation may be on its way, so it asks again
            raise TidepoolError(Code.CONFLICT, f"No controller has yet named {host} for job {job}.")
        return found[0]

    def inputs_for(self, host: HostName, job: JobId, digest: Digest = "") -> tuple[UserName, Bundle]:
        """One of the job's bundles, by default its first, and who uploaded it."""
        submission, task = self.given_to(host, job).submission, task_of(job)
        own = replace(
            submission, origins={task: submission.origins[task]} if task in submission.origins else {}
        )
        for bundle, owner in own.uploads.items():
            if digest in ("", bundle.digest):
                return owner, bundle
        raise TidepoolError(Code.NOT_FOUND, f"Job {job} has no such inputs.")

    def for_export(self, host: HostName, job: JobId) -> JobRecord:
        """A host that the job's controller has named may upload its checkpoint, while that is wanted."""
        record = self.record(job)
        if not (record and record.export and self._directory.usable(host)):
            raise TidepoolError(Code.FORBIDDEN, f"No checkpoint of job {job[:80]} is wanted from {host}.")
        if host not in self._jobs.invited.get(job, ()):
            raise TidepoolError(Code.CONFLICT, f"No controller has yet named {host} for job {job}.")
        return record

    def open_export(self, record: JobRecord, bundle: Bundle, replaces: Bundle | None = None) -> int:
        """As `open_inputs`. One that nobody waits for leaves room for the output of the user's other jobs."""
        is_freed = replaces and self._jobs.portfolios[record.user].inputs[replaces.digest] == 1
        freed = replaces.size if replaces and is_freed else 0
        if self.inputs_number(record.user, bundle.digest) is None:
            is_asked = record.export is not None and record.export.asked > 0
            headroom = 0 if is_asked else int(self._accounts.get(record.user).quota * HEADROOM_SHARE_OF_QUOTA)
            self._require_room(record.user, bundle.size - freed, "The checkpoint's files take", headroom)
        number = self.open_inputs(record.user, bundle, freed=freed)
        self._exporting.setdefault(record.id, set()).add((record.user, bundle.digest))
        return number

    def close_exports(self, job: JobId) -> None:
        """Frees the quota that its broken uploads take. After a change of leader, their pins run out."""
        for user, digest in sorted(self._exporting.pop(job, ())):
            self.unpin(user, digest)
            self.drop_if_unused(user, digest)

    def invite(self, host: HostName, job: JobId) -> None:
        """The job's controller has chosen that host. No write keeps this: it tells each new leader."""
        others = [each for each in self._jobs.invited.get(job, ()) if each != host]
        self._jobs.invited[job] = (*others, host)[-MAX_INVITATIONS:]

    def possible_bases(self, user: UserName, bundle: Bundle) -> list[Inputs]:
        """For a new upload, those of that user's that are nearest to it in size."""
        if bundle.size < overlaps.LEAST_BYTES or (user, bundle.digest) in self._inputs:
            return []
        return nsmallest(
            overlaps.CANDIDATES,
            filter(self._takes_dependents, self._large[user].values()),
            key=lambda each: (abs(each.bundle.size - bundle.size), -each.number),
        )

    def _takes_dependents(self, base: Inputs) -> bool:
        return base.can_be_base and len(self._dependents.get(base.number, ())) < overlaps.MOST_ON_A_BASE

    def fetched_from(self, user: UserName, source: str) -> Inputs | None:
        inputs = self._fetched.get((user, source))
        return inputs if inputs and inputs.whole else None

    def whole_upload(self, user: UserName, digest: Digest) -> Bundle:
        inputs = self._inputs.get((user, digest))
        if not (inputs and inputs.whole):
            raise TidepoolError(Code.NOT_FOUND, "The pool no longer has what it fetched. Submit it again.")
        return inputs.bundle

    def open_inputs(
        self, user: UserName, bundle: Bundle, excess: int = 0, freed: int = 0, base: int = 0, shared: int = 0
    ) -> int:
        """Begins or resumes an upload, pins it for a while, and returns its number."""
        limits.check_bundle(bundle)
        known = self._inputs.get((user, bundle.digest))
        if known and known.bundle != bundle and known.whole:
            raise TidepoolError(
                Code.INVALID, f"That bundle's size is {known.bundle.size}, not {bundle.size}."
            )
        if known and known.is_uncharged:
            self.charge_again(user, [known.bundle])
        if known is None or known.bundle != bundle:
            new = Inputs(0, bundle, excess=excess)
            if base in self._large[user] and self._takes_dependents(self._large[user][base]):
                new = overlaps.on_base(new, base, shared)
            self._require_room(user, new.charge - freed - (known.charge if known else 0))
            self._outbox.boundary()
            self._store(user, bundle.digest, replace(new, number=self._outbox.issue(UPLOAD_COUNTER)))
            self._drop_uncharged_beyond_quota(user)
        self.pin(user, bundle.digest)
        return self._inputs[user, bundle.digest].number

    def finish_inputs(
        self, user: UserName, digest: Digest, number: int, fetched: Fetched | None = None
    ) -> None:
        """A majority of the vaults has every part."""
        inputs = self._inputs.get((user, digest))
        if inputs is None or inputs.number != number:
            raise TidepoolError(Code.CONFLICT, "The upload took too long and was dropped. Upload it again.")
        self.pin(user, digest)
        self._claims[user, digest] += 1
        if not inputs.whole or fetched not in (None, inputs.fetched):
            self._outbox.boundary()
            self._store(user, digest, replace(inputs, whole=True, fetched=fetched or inputs.fetched))

    def take_salvaged(self, user: UserName, bundle: Bundle, number: int) -> None:
        """An upload that was finished in writes which the ledger has lost."""
        if not self.has_inputs(user, bundle):
            self._store(user, bundle.digest, Inputs(number, bundle, whole=True))

    def inputs_number(self, user: UserName, digest: Digest) -> int | None:
        inputs = self._inputs.get((user, digest))
        return inputs.number if inputs else None

    def inputs_dropped(self, user: UserName, digest: Digest, number: int) -> bool:
        """That upload's files may then be deleted. Only a merge brings it back, with its files."""
        return self._is_own(UPLOAD_COUNTER, number) and number != self.inputs_number(user, digest)

    def is_in_use(self, user: UserName, digest: Digest) -> bool:
        return bool(self._inputs[user, digest].is_default or self._jobs.portfolios[user].inputs[digest])

    def unknown_uploads(self) -> set[tuple[UserName, Digest]]:
        """That jobs or datasets name, if those came from a ledger that had lost some rows."""
        portfolios = self._jobs.portfolios.items()
        return {(user, digest) for user, each in portfolios for digest in +each.inputs} - self._inputs.keys()

    def was_revived(self, number: int) -> bool:
        return f"{REVIVED}/{number}" in self._merged

    def lenders_of(self, user: UserName, digest: Digest) -> Collection[UserName]:
        """The others whose upload of those files one of that user's jobs was given."""
        return self._jobs.portfolios[user].borrowed.get(digest, ())

    def has_inputs(self, user: UserName, bundle: Bundle) -> bool:
        inputs = self._inputs.get((user, bundle.digest))
        return inputs is not None and inputs.whole and inputs.bundle.size == bundle.size

    def require_inputs(self, user: UserName, bundle: Bundle) -> None:
        if not self.has_inputs(user, bundle):
            raise TidepoolError(
                Code.INVALID,
                "The vault does not have these inputs. Upload the inputs again.",  # which 0.4.0 looks for
                Subcode.INPUTS_GONE,
            )

    def charge_again(self, user: UserName, bundles: Iterable[Bundle]) -> None:
        """Those of them that are not charged yet."""
        sizes = self._uncharged[user]
        uncharged = {each.digest: sizes[each.digest] for each in bundles if each.digest in sizes}
        self._require_room(user, sum(uncharged.values()))
        for digest in uncharged:
            self._outbox.boundary()
            self._store(user, digest, replace(self._inputs[user, digest], is_uncharged=False))

    def settle_uploads(self, user: UserName, bundles: Iterable[Bundle]) -> None:
        """One submission that uploaded them has been taken or refused. Others may still be on their way."""
        for bundle in dict.fromkeys(bundles):
            key = (user, bundle.digest)
            if key not in self._pins or not self.has_inputs(user, bundle):
                continue
            self._claims[key] -= 1
            if self._claims[key] > 0:
                continue
            del self._claims[key]
            inputs = self._inputs[key]
            if self.is_in_use(*key):
                self.unpin(*key)
            elif not inputs.is_uncharged:  # it stays, for the corrected submission or another that shares it
                self._outbox.boundary()
                self._store(*key, replace(inputs, is_uncharged=True))

    def _drop_uncharged_beyond_quota(self, user: UserName) -> None:
        excess = sum(self._uncharged[user].values()) - self.quota_left(user)
        for digest, size in list(self._uncharged[user].items()):
            if excess <= 0:
                return
            excess -= size
            self._outbox.boundary()
            self.unpin(user, digest)
            self._store(user, digest, None)

    def set_default_image(self, user: UserName, image: Bundle) -> None:
        """Jobs that were given the one before it keep theirs."""
        self._move_mark("is_default_image", self.image_lender, self.default_image, user, image)
        self.default_image, self.image_lender = image, user

    def set_default_container(self, user: UserName, container: Bundle | None) -> None:
        """Likewise."""
        self._move_mark(
            "is_default_container", self.container_lender, self.default_container, user, container
        )
        self.default_container, self.container_lender = container, user

    def _move_mark(
        self, mark: str, lender: UserName, former: Bundle | None, user: UserName, new: Bundle | None
    ) -> None:
        if new:
            self.require_inputs(user, new)
            self.charge_again(user, [new])
            self._outbox.boundary()
            self._store(user, new.digest, replace(self._inputs[user, new.digest], **{mark: True}))
        if former and (former.digest, lender) != (new and new.digest, user):
            self._store(lender, former.digest, replace(self._inputs[lender, former.digest], **{mark: False}))
            self.drop_if_unused(lender, former.digest)

    def unpin(self, user: UserName, digest: Digest) -> None:
        self._claims.pop((user, digest), None)
        self._pins.pop((user, digest), None)

    def refer(self, user: UserName, bundle: Bundle) -> None:
        """Keeps it until `let_go`, as a submission would."""
        self._jobs.portfolios[user].inputs[bundle.digest] += 1
        if bundle.digest in self._uncharged[user]:
            self._store(user, bundle.digest, replace(self._inputs[user, bundle.digest], is_uncharged=False))
        self.unpin(user, bundle.digest)

    def let_go(self, user: UserName, bundle: Bundle) -> None:
        self._jobs.portfolios[user].inputs[bundle.digest] -= 1
        self.drop_if_unused(user, bundle.digest)

    def stop_charging(self, user: UserName, digest: Digest) -> None:
        """A job that used it was removed. If a pin keeps it, the submission that takes it pays."""
        self.drop_if_unused(user, digest)
        inputs = self._inputs.get((user, digest))
        if inputs and inputs.whole and not self.is_in_use(user, digest):
            self._store(user, digest, replace(inputs, is_uncharged=True))

    def drop_if_unused(self, user: UserName, digest: Digest) -> None:
        inputs = self._inputs.get((user, digest))
        if inputs and inputs.is_default:
            return
        if (user, digest) not in self._pins and not self._jobs.portfolios[user].inputs[digest]:
            del self._jobs.portfolios[user].inputs[digest]
            self._store(user, digest, None)

    def expire_pins(self) -> None:
        for _ in range(min(len(self._pins), EXPIRIES_PER_TICK)):
            (user, digest), deadline = next(iter(self._pins.items()))
            if deadline > self._clock.now:
                return
            self._outbox.boundary()
            self.unpin(user, digest)
            self.drop_if_unused(user, digest)

    def _is_named(self, host: HostName, record: JobRecord) -> bool:
        placed = [placement.host for placement in placements_of(record)]
        return host in (*placed, *record.holders, *self._jobs.invited.get(record.id, ()))

    def _require_room(
        self, user: UserName, size: int, what: str = "The inputs take", headroom: int = 0
    ) -> None:
        left = max(0, self.quota_left(user))
        if size > max(0, left - headroom):
            raise TidepoolError(
                Code.OVER_QUOTA,
                f"{what} {format_size(size)}, and {format_size(left)} is left of your quota of "
                f"{format_size(self._accounts.get(user).quota)}. Remove old jobs or ask for a larger quota.",
            )

    def pin(self, user: UserName, digest: Digest) -> None:
        self._pins[user, digest] = self._clock.now + self._pin_seconds
        self._pins.move_to_end((user, digest))

    def _store(self, user: UserName, digest: Digest, inputs: Inputs | None) -> None:
        key = Table.INPUTS.key(f"{user}/{digest}")
        old = self._inputs.get((user, digest))
        if old and old.number in self._dependents and not (inputs and inputs.can_be_base):
            inputs = self._hand_on(user, old, inputs)
        if old:
            self._leave(user, digest, old)
        if inputs is None:
            self._outbox.delete(key)
            self.on_drop(user, digest)
            return
        self._enter(user, digest, inputs)
        self._outbox.put(key, inputs)

    def _hand_on(self, user: UserName, base: Inputs, left: Inputs | None) -> Inputs | None:
        """Others pay for what they shared with a base that is charged no more. `left` is its new row."""
        dependents = self._dependents[base.number].copy()
        heir, *others = overlaps.rebased(base, list(dependents.values()))
        for each in (heir, *others):
            if len(self._dependents.get(each.base, ())) >= 2 * overlaps.MOST_ON_A_BASE:
                each = overlaps.without_base(each)
            self._store(user, each.bundle.digest, each)
        if left and left.number == base.number and heir.can_be_base:
            return overlaps.on_base(left, heir.number, dependents[heir.number].shared)
        return left

    def _leave(self, user: UserName, digest: Digest, old: Inputs) -> None:
        del self._inputs[user, digest]
        self._uncharged[user].pop(digest, None)
        self._large[user].pop(old.number, None)
        if not old.is_uncharged:
            self._input_bytes[user] -= old.charge
        if old.base:
            del self._dependents[old.base][old.number]
            if not self._dependents[old.base]:
                del self._dependents[old.base]
        if old.fetched and self._fetched.get((user, old.fetched.source)) is old:
            del self._fetched[user, old.fetched.source]

    def _enter(self, user: UserName, digest: Digest, inputs: Inputs) -> None:
        self._inputs[user, digest] = inputs
        if inputs.bundle.size >= overlaps.LEAST_BYTES:
            self._large[user][inputs.number] = inputs
        if inputs.base:
            self._dependents.setdefault(inputs.base, {})[inputs.number] = inputs
        if inputs.fetched:
            latest = self._fetched.get(key := (user, inputs.fetched.source), inputs)
            self._fetched[key] = max(inputs, latest, key=lambda each: each.number)
        if inputs.is_uncharged:
            self._uncharged[user][digest] = inputs.charge
        else:
            self._input_bytes[user] += inputs.charge
