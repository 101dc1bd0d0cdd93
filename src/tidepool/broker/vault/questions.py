"""What a vault asks of the ledger. The leader answers each from its core, with no I/O."""

from typing import TypeAlias

from msgspec import Struct, field

from tidepool.broker.core import BrokerCore
from tidepool.broker.core.placement.uplinks import Shares, Way
from tidepool.broker.core.recovery.labels import label_for
from tidepool.broker.core.schema import Fetched, Inputs
from tidepool.broker.vault.namespace import Namespace, Section
from tidepool.model.access import Act
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.ids import Address, Digest, HostName, JobId, UserName
from tidepool.model.job import FINAL_STATES, Gap, Output
from tidepool.model.line import FIRST_LENT_EPOCH, placements_of
from tidepool.model.parents import JobResults
from tidepool.model.problem import Problem
from tidepool.model.spec import Bundle

Brokers: TypeAlias = dict[str, Address]


class CollectionVerdict(Struct, frozen=True, omit_defaults=True):
    """By default a namespace is kept whole. Only a merge takes another verdict back."""

    gone: bool = False
    final_output: Output | None = None  # the job is over, so only this and its results are referred to
    results: Bundle | None = None
    gaps: tuple[Gap, ...] = ()
    has_twin: bool = False  # a merge wants it whole after all, and some brokers may have trimmed it


class Grant(Struct, frozen=True):
    """Leave to use a namespace."""

    namespace: Namespace = field(name="shelf")
    bundle: Bundle | None = None  # the one that may be read
    room: int = 0  # left of the user's quota; negative once it is passed
    committed: int = 0  # bytes of stdout and stderr
    disk: int = 0  # the job's limit
    label: bytes = b""  # to keep with a checkpoint, once all of it is stored
    series: int = 0  # that its receipts must be of


class Answer(Struct, frozen=True):
    grant: Grant | None = None
    verdicts: tuple[CollectionVerdict, ...] = field(default=(), name="fates")
    refusal: Problem | None = None
    brokers: Brokers = {}  # as the leader knows them; a write needs a majority of these
    shares: Shares | None = None
    rate: int = 0
    answers: tuple["Answer", ...] = ()  # to `Several`
    results: tuple[JobResults, ...] = ()
    user: UserName = ""
    uploads: tuple[Inputs, ...] = ()  # of that user
    room: int = 0  # for a fetch


class _Question(Struct, frozen=True, tag=True):
    pass


class WriteForJob(_Question, frozen=True):
    host: HostName
    job: JobId
    epoch: int
    enrolment: int = 0  # in the host's certificate
    is_output: bool = False  # which a host that only has a copy may hand in too

    def put_to(self, core: BrokerCore) -> Answer:
        core.members.refuse_if_replaced(self.host, self.enrolment)
        core.trust.require_heard(self.host)
        if (
            (known := core.storage.record(self.job))
            and known.lent
            and self.epoch > max(known.last_epoch, FIRST_LENT_EPOCH - 1)
        ):
            raise TidepoolError(Code.CONFLICT, f"The ledger has yet to hear of epoch {self.epoch}.")
        copied = core.storage.for_carried_output(self.host, self.job, self.epoch) if self.is_output else None
        record = copied or core.storage.for_upload(self.host, self.job)
        if not copied and (self.host, self.epoch) not in ((x.host, x.epoch) for x in placements_of(record)):
            raise TidepoolError(
                Code.CONFLICT, f"Epoch {self.epoch} of job {self.job} is not the running one."
            )
        committed = record.output.stdout.length + record.output.stderr.length
        namespace = Namespace.of_job(record.user, record.id)
        room, series = core.storage.quota_left(record.user), core.storage.series
        return Answer(Grant(namespace, None, room, committed, record.needs.disk, series=series))


class AdmitHost(_Question, frozen=True):
    host: HostName
    enrolment: int

    def put_to(self, core: BrokerCore) -> Answer:
        core.members.refuse_if_revoked(self.host)
        core.members.refuse_if_replaced(self.host, self.enrolment)
        return Answer()


class ReadInputs(_Question, frozen=True):
    host: HostName
    job: JobId
    bundle: Digest = ""
    of: JobId = ""  # in place of a bundle, the job whose results it reads
    enrolment: int = 0

    def put_to(self, core: BrokerCore) -> Answer:
        core.members.refuse_if_replaced(self.host, self.enrolment)
        if self.of:
            record = core.dependencies.record_read_by(core.storage.given_to(self.host, self.job), self.of)
            return Answer(Grant(Namespace.of_job(record.user, record.files_under), record.results))
        user, bundle = core.storage.inputs_for(self.host, self.job, self.bundle)
        return Answer(Grant(inputs_namespace(core, user, bundle.digest), bundle))


class ListResults(_Question, frozen=True):
    host: HostName
    job: JobId
    parent: JobId
    first_task: int
    limit: int
    enrolment: int = 0

    def put_to(self, core: BrokerCore) -> Answer:
        core.members.refuse_if_replaced(self.host, self.enrolment)
        child = core.storage.given_to(self.host, self.job)
        return Answer(results=core.dependencies.results(child, self.parent, self.first_task, self.limit))


class ReadResults(_Question, frozen=True):
    token: str
    job: JobId
    as_user: UserName | None = None

    def put_to(self, core: BrokerCore) -> Answer:
        record = core.storage.for_owner(core.accounts.acting_user(self.token, self.as_user), self.job)
        core.accounts.note_read(self.token, record.user, Act.JOB_FETCH, self.job)
        return Answer(Grant(Namespace.of_job(record.user, record.files_under), record.results))


class ReadCheckpoint(_Question, frozen=True):
    token: str
    job: JobId
    bundle: Digest
    as_user: UserName | None = None

    def put_to(self, core: BrokerCore) -> Answer:
        user = core.accounts.acting_user(self.token, self.as_user)
        bundle = core.exports.files(user, self.job, self.bundle)
        core.accounts.note_read(self.token, user, Act.JOB_FETCH, self.job)
        return Answer(Grant(inputs_namespace(core, user, bundle.digest), bundle))


class OpenCheckpoint(_Question, frozen=True):
    """Charges the bundle to the quota of the job's owner, and pins it."""

    host: HostName
    job: JobId
    bundle: Bundle
    root: Digest = ""  # of the checkpoint

    def put_to(self, core: BrokerCore) -> Answer:
        record = core.storage.for_export(self.host, self.job)
        number = core.storage.open_export(record, self.bundle, core.exports.kept_files(self.job))
        namespace = Namespace.of_inputs(record.user, self.bundle.digest, number)
        return Answer(Grant(namespace, label=label_for(record, self.root, self.bundle)))


class WriteCheckpoint(_Question, frozen=True):
    """Without a bundle, it only asks whether that host may."""

    host: HostName
    job: JobId
    bundle: Digest = ""
    enrolment: int = 0

    def put_to(self, core: BrokerCore) -> Answer:
        core.members.refuse_if_replaced(self.host, self.enrolment)
        user = core.storage.for_export(self.host, self.job).user
        return _go_on_uploading(core, user, self.bundle) if self.bundle else Answer()


class Authenticate(_Question, frozen=True):
    token: str
    needs_admin: bool = False

    def put_to(self, core: BrokerCore) -> Answer:
        core.accounts.acting_user(self.token, None, self.needs_admin)
        return Answer()


class OpenInputs(_Question, frozen=True):
    """Charges the bundle to the user's quota, and pins it.

    With `wants_bases`, a new upload that may overlap others gets those in place of a grant.
    """

    token: str
    bundle: Bundle
    as_user: UserName | None = None
    excess: int = 0  # as in `Inputs`, like the next two
    base: int = 0
    shared: int = 0
    wants_bases: bool = False

    def put_to(self, core: BrokerCore) -> Answer:
        user = core.accounts.acting_user(self.token, self.as_user)
        if self.wants_bases and (bases := core.storage.possible_bases(user, self.bundle)):
            return Answer(user=user, uploads=tuple(bases))
        number = core.storage.open_inputs(user, self.bundle, self.excess, base=self.base, shared=self.shared)
        return Answer(Grant(Namespace.of_inputs(user, self.bundle.digest, number)))


class WriteInputs(_Question, frozen=True):
    token: str
    bundle: Digest
    as_user: UserName | None = None

    def put_to(self, core: BrokerCore) -> Answer:
        return _go_on_uploading(core, core.accounts.acting_user(self.token, self.as_user), self.bundle)


class FinishInputs(_Question, frozen=True):
    """A majority has every part, so jobs may now refer to the bundle."""

    namespace: Namespace = field(name="shelf")
    fetched: Fetched | None = None

    def put_to(self, core: BrokerCore) -> Answer:
        core.storage.finish_inputs(self.namespace.user, *self.namespace.upload, self.fetched)
        return Answer()


class AdmitFetch(_Question, frozen=True):
    """Gives the user, the room that she has, and her last upload from that `source`, as in `Fetched`."""

    token: str
    as_user: UserName | None
    address: str = ""  # as a prefix. Without one, it only asks who the user is.
    source: str = ""

    def put_to(self, core: BrokerCore) -> Answer:
        user = core.accounts.acting_user(self.token, self.as_user)
        if self.address and not core.origins.allows(self.address):
            raise TidepoolError(Code.FORBIDDEN, "That origin is not allowed.", Subcode.ORIGIN_REFUSED)
        known, room = core.storage.fetched_from(user, self.source), core.storage.quota_left(user)
        if known and not known.is_uncharged:  # the same bytes again would cost nothing
            room = max(room, 0) + known.bundle.size
        return Answer(user=user, uploads=(known,) if known else (), room=room)


class KeepFetched(_Question, frozen=True):
    """As if an upload that was fetched earlier had been made again."""

    token: str
    as_user: UserName | None
    bundle: Digest

    def put_to(self, core: BrokerCore) -> Answer:
        user = core.accounts.acting_user(self.token, self.as_user)
        number = core.storage.open_inputs(user, core.storage.whole_upload(user, self.bundle))
        core.storage.finish_inputs(user, self.bundle, number)
        return Answer()


class ReadFetched(_Question, frozen=True):
    token: str
    as_user: UserName | None
    bundle: Digest

    def put_to(self, core: BrokerCore) -> Answer:
        user = core.accounts.acting_user(self.token, self.as_user)
        bundle = core.storage.whole_upload(user, self.bundle)
        core.storage.pin(user, self.bundle)
        core.accounts.note_read(self.token, user, Act.DATA_READ, self.bundle[:12])
        return Answer(Grant(inputs_namespace(core, user, self.bundle), bundle))


class AskVerdicts(_Question, frozen=True, tag="Fates"):
    namespaces: tuple[Namespace, ...] = field(name="shelves")

    def put_to(self, core: BrokerCore) -> Answer:
        return Answer(verdicts=tuple(_verdict(core, namespace) for namespace in self.namespaces))


class ShareUplinks(_Question, frozen=True):
    broker: str
    using: tuple[Way, ...]
    waiting: tuple[Way, ...] = ()  # those of them on which it is holding a transfer back

    def put_to(self, core: BrokerCore) -> Answer:
        return Answer(shares=core.uplinks.share(self.broker, self.using, self.waiting))


class BookCatchUp(_Question, frozen=True):
    broker: str

    def put_to(self, core: BrokerCore) -> Answer:
        return Answer(rate=core.uplinks.book_catch_up(self.broker))


Routine: TypeAlias = WriteForJob | ReadInputs | ReadResults  # every job's, and they change no job


class Several(_Question, frozen=True):
    questions: tuple[Routine, ...]

    def put_to(self, core: BrokerCore) -> Answer:
        return Answer(answers=tuple(_answer_or_refusal(question, core) for question in self.questions))


Question: TypeAlias = (
    Routine
    | Several
    | ListResults
    | ReadCheckpoint
    | OpenCheckpoint
    | WriteCheckpoint
    | Authenticate
    | AdmitHost
    | OpenInputs
    | WriteInputs
    | FinishInputs
    | AdmitFetch
    | KeepFetched
    | ReadFetched
    | AskVerdicts
    | ShareUplinks
    | BookCatchUp
)


def _answer_or_refusal(question: Routine, core: BrokerCore) -> Answer:
    try:
        return question.put_to(core)
    except TidepoolError as error:
        return Answer(refusal=Problem.of(error))


def _go_on_uploading(core: BrokerCore, user: UserName, bundle: Digest) -> Answer:
    namespace = inputs_namespace(core, user, bundle)
    core.storage.pin(user, bundle)  # behind a thin link, it may take longer than one pin lasts
    return Answer(Grant(namespace))


def inputs_namespace(core: BrokerCore, user: str, bundle: Digest) -> Namespace:
    number = core.storage.inputs_number(user, bundle)
    if number is None:
        raise TidepoolError(Code.NOT_FOUND, "No upload of those inputs is open. Submit the job again.")
    return Namespace.of_inputs(user, bundle, number)


def _verdict(core: BrokerCore, namespace: Namespace) -> CollectionVerdict:
    if core.trust.is_unwitnessed:  # it may yet give way to a ledger that used the numbers which it skipped
        return CollectionVerdict()
    if namespace.section is Section.LEDGER:
        return CollectionVerdict(gone=core.has_let_go_of_file(namespace.name))
    if namespace.section is Section.INPUTS:
        gone = core.storage.inputs_dropped(namespace.user, *namespace.upload)
        return CollectionVerdict(gone, has_twin=not gone and core.storage.was_revived(namespace.upload[1]))
    if core.storage.has_twin(namespace.name):
        return CollectionVerdict(has_twin=True)
    record = core.storage.record(namespace.name)
    if record and record.state in FINAL_STATES and record.user == namespace.user:
        return CollectionVerdict(final_output=record.output, results=record.results, gaps=record.gaps)
    return CollectionVerdict(gone=core.storage.was_removed(namespace.name))
