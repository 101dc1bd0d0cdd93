"""What the ledger holds. A key is `table/name`, and a value is msgpack, except for the format's."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from enum import StrEnum
from typing import Any, TypeVar

import msgspec
from blake3 import blake3
from msgspec import Struct, field
from msgspec.structs import asdict, replace

from tidepool.broker.signer import LastIssued
from tidepool.model.campuses import Campuses, allows
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address, Digest, GroupName, JobId, UserName
from tidepool.model.job import JobRecord, JobState
from tidepool.model.problem import Problem
from tidepool.model.reasons import Reason
from tidepool.model.spec import FILES, RESUME, RESUME_END, SNAPSHOT, Bundle, InputSource, JobSpec, Origin
from tidepool.model.views import EditRequest, ReleaseRequest

T = TypeVar("T")
Chosen = TypeVar("Chosen", "Submission", JobRecord)

MAX_REPORTED_BYTES = 32 << 10  # of a job record or an offer, which hold text from hosts
LEAST_SKIP = 10**6  # of a counter whose next numbers may have been used in lost writes
FORMAT_KEY = "format"
HOLD = "hold"  # among a job's choices
ONLY = "pool"  # the name of the row in a table that has just one


class Table(StrEnum):
    TERM = "term"  # a leader's term: its last sequence
    FLOORS = "floors"  # Floors
    HALT = "halt"  # Halt
    DOUBT = "doubt"  # Doubt
    REVOCATION = "withdrawal"  # its number: Revocation, of the latest few thousand
    OWED = "owed"  # likewise, made by a ledger that gave way to this one, and not yet repeated
    TAB = "tab"  # the usage that is not yet in its own table
    COUNTER = "counter"  # what is counted: the last number issued
    SKIPPED = "skipped"  # counter/first: the last of some numbers that a given-up broker may have issued
    MERGED = "merged"  # a set-aside ledger's name, or the counter/number of what came back from one: True
    TWIN = "twin"  # job id/hash of its output and results in a merged ledger: the job that has those now
    GIVEN_UP = "given-up"  # a broker that a cold start went on without, until the roster says so: True
    UNHEARD = "unheard"  # a host that may have a lost save: True, or since when its notes of ends are needed
    JOINS = "joins"  # True, while every broker logs the joining of hosts
    LEVEL = "level"  # the `Level` that every broker is known to understand
    UNVOUCHED = "unvouched"  # True, if every server has restarted since the last job was taken
    USER = "user"  # user: Account
    TOKEN = "token"  # a token's hash: its user
    ISSUED = "issued"  # the hash of a user's token or a join token: Issued
    GROUP = "group"  # group: its shares, unless they are 1
    AUDIT = "audit"  # its number: a page of the audit log
    DEMOTED = "demoted"  # the hash of an administrator's token with no rights: `Floors.sequence`, or -1
    SUSPENDED = "suspended"  # the hash of a token from before a restore: whether its client is awaited
    CALLER = "caller"  # user/caller: LastChange
    JOIN = "join"  # a join token's hash: JoinGrant
    UNUSED = "unused"  # the hash of a server's join token that has admitted nobody yet: True
    MEMBER = "member"  # member: Member
    BARRED = "barred"  # a name that was revoked while a recovered ledger had no record of it: True
    OFFER = "offer"  # host: Offer
    CARDS = "cards"  # host: Cards
    PLAN = "plan"  # campus: CampusPlan
    DRAIN = "drain"  # lab or host: its campus
    USAGE = "usage"  # month/KIND/NAME/campus: the seconds of a UserUsage, a GroupUsage or a LabUsage
    POSTING = "posting"  # campus: Appointment
    ATTENDANCE = "attendance"  # campus: Attendance
    INPUTS = "inputs"  # user/digest: Inputs
    DATASET = "dataset"  # owner/name: Dataset
    FORMER_DATASET = "former-dataset"  # owner/name/digest: Dataset, replaced or removed, while its files stay
    ORIGINS = "origins"  # Origins
    PROVIDER = "provider"  # its mail domain: Provider
    SUBJECT = "subject"  # user: Subject
    GROUP_HOME = "group-home"  # mail domain/folded group: True, if that provider names it or last had it
    BACKUP_KEY = "backup-key"  # bytes
    KEY_CHANGE = "key-change"  # KeyChange, the last
    SUBMISSION = "submission"  # id: Submission
    JOB = "job"  # id: JobRecord, or nil for a task that was removed from its array
    NOTIFY = "notify"  # Destinations
    NOTICE = "notice"  # id/event/channel: Notice, until it has been sent
    LOST_RESULTS = "lost-results"  # job id: LostResults
    KEPT = "kept"  # job id: Kept
    HISTORY = "history"  # job id: InstanceViews
    VOLUME = "volume"  # its first job's id: Volume, in place of its jobs' submissions, records and histories

    def key(self, name: str) -> str:
        return f"{self._value_}/{name}"


class Floors(Struct, frozen=True):
    """Set by a recovery. Numbers up to these may have been used in writes that the ledger has lost."""

    sequence: int = 0
    generation: int = 0
    epoch: int = 0
    version: int = 0
    skip: int = 0  # a restore's random step in job ids, which tells it from others of the same sequence


class KeyChange(Struct, frozen=True):
    key: str  # `Signer.key_id`
    former_until: LastIssued | None = None


class Halt(Struct, frozen=True):
    shown_sequence: int
    message: str


class Review(Struct, frozen=True):
    """The search for the cancellations and revocations that a recovered ledger has lost."""

    last_revocation: int = field(name="last_withdrawal")  # that the ledger had
    sequence: int | None  # likewise; a controller with no stamp as late as this may have missed some
    heard: tuple[str, ...] = ()  # controllers
    awaited: tuple[str, ...] = ()
    is_covered: bool = False  # one of them had every later revocation
    wants_admin: bool = False  # all such have been away since, so the ledger may have gone on without them
    shown_by_admin: int | None = None  # the last revocation that an administrator's client knows of
    skipped: tuple[int, ...] = ()  # numbers that the ledger knew to be nobody's, though one may follow them
    is_after_halt: bool = False  # and not after a restore
    has_new_token: bool = False  # the user admin has been given one
    lacks_saves: bool = False  # some controller has not listed its jobs' latest saves
    lacks_lists: bool = False  # nor even those that it had written to its disk
    has_old_ledger: bool = False  # it was restored from a broker's own, which knew of every end
    listed: tuple[str, ...] = ()  # the campuses whose controllers had their lists
    saw_lost_write: bool = False  # some controller has the stamp of a write that the ledger lacks
    lists_until: dict[str, float] = {}  # `SiteHello.listed_until`, by campus
    shown_early: dict[str, int] = {}  # as `shown_by_admin`, by the hash of a token that may prove revoked
    # Jobs and datasets' revocations that may be only a rehearsal's withdrawals, and when that began.
    unsure: dict[str, float] = {}


class Attendance(Struct, frozen=True):
    """Who was in touch on one campus."""

    controller: str
    hosts: int


class Doubt(Struct, frozen=True):
    """Why the ledger may not be the latest."""

    unwitnessed: bool = False
    copied: bool = False
    review: Review | None = None
    # While it is unwitnessed:
    restarted: tuple[str, ...] = ()  # controllers that have started from their disks too
    away: tuple[str, ...] = ()  # or have been stopped or paused, though they may have met hosts since
    missing_controllers: tuple[str, ...] = ()
    missing_hosts: int = 0

    def explain(self) -> str:
        accept = "run `tidepool broker recover DIR` on a broker"
        if self.copied:
            return (
                "The ledger was read from a copy of a broker's folder, which may be old. Start any other "
                f"brokers, or put the original back. If the copy is the newest that there is, {accept}."
            )
        if self.review:
            wanted = " and ".join(self.review.awaited)
            why = f"It waits for {wanted} to say which" if wanted else "No controller knows of them all"
            if self.review.is_covered and not wanted:
                return (
                    "The ledger has gone back in time, and may lack cancellations and revocations that were "
                    "made while its controllers were away. Run `tidepool brokers` with each administrator's "
                    "old client file, and then with the new `admin.toml` in the leading broker's folder."
                )
            held = "" if self.review.is_covered else " Unfinished jobs are then held for their owners."
            return (
                f"The ledger has gone back in time, and may lack cancellations and revocations. {why}. "
                f"To go on without that, repeat any lost `revoke` with the new `admin.toml` in the leading "
                f"broker's folder, then {accept}.{held}"
            )
        if self.unwitnessed:
            missing = [*self.missing_controllers]
            missing += [f"{self.missing_hosts} more of its hosts"] * bool(self.missing_hosts)
            return (
                "The ledger has just been read from disk, and takes no job or change to one until other "
                "nodes confirm that it is the latest. A restarted controller needs a host for that. "
                f"It waits for {' and '.join(missing) or 'a controller and a host'}. To go on without them, "
                f"an administrator who knows that the disk is no old snapshot can {accept}."
            )
        return ""


class Account(Struct, frozen=True):
    name: UserName
    admin: bool
    shares: int
    quota: int
    group: GroupName = ""
    mail: str = ""

    def require_admin(self) -> None:
        if not self.admin:
            raise TidepoolError(
                Code.FORBIDDEN, "Only an administrator may do this. Use the administrator's client file."
            )


class Issued(Struct, frozen=True):
    at: float
    by: str
    expires_at: float | None


class Subject(Struct, frozen=True):
    """Who a user is to the provider that signs her in."""

    provider: str = ""  # its issuer and the pool's client id there, as subjects may differ with either
    subject: str = ""
    group: GroupName = ""  # that it last put her in
    shown: dict[str, float] = {}  # the hashes of ID tokens that may still be fresh, and when each was issued
    revoked_at: int = 0  # her tokens, and with them any ID token from before
    was_put_out: bool = False  # of a group, so that `group` holds even if she has not signed in since 0.6.0


# It says only that she has had a provider, so a merge prefers any other.
BLANK_SUBJECT = msgspec.msgpack.encode(Subject())


class LastChange(Struct, frozen=True, array_like=True, gc=False):
    """Of one caller. See `callers`."""

    number: int
    fingerprint: bytes  # of the request
    position: int  # of its write
    answer: bytes
    refusal: Problem | None
    crowded_out: int = 0  # the position of the user's latest change that was forgotten for lack of room


class Appointment(Struct, frozen=True):
    controller: str
    generation: int
    address: Address
    has_been_home: bool  # whether a controller on that campus has ever served it
    deputy: Address | None = field(default=None, name="standby")  # its hosts keep idle connections to it


class Fetched(Struct, frozen=True, array_like=True):
    """Where an upload came from, so that its origin can be asked whether it has changed."""

    source: str  # the hash of its address, without any signature
    etag: str = ""
    modified: str = ""  # as its server gave it
    size: int | None = None


class Inputs(Struct, frozen=True):
    number: int  # of the upload; never reused, so a late deletion cannot hit a later upload
    bundle: Bundle
    whole: bool = False
    is_default_image: bool = False  # which keeps it, and lets any user's job name it
    # Its submission was refused. It is not charged, and gives way to other uploads.
    is_uncharged: bool = field(default=False, name="is_spare")
    is_default_container: bool = False
    excess: int = 0  # bytes of its manifest that are charged too
    base: int = 0  # the number of another upload of the same user, as `overlaps` explains
    shared: int = 0  # bytes that it has in common with that one, and is not charged for
    fetched: Fetched | None = None

    @property
    def charge(self) -> int:
        return self.bundle.size + self.excess - self.shared

    @property
    def can_be_base(self) -> bool:
        return self.whole and not self.is_uncharged

    @property
    def is_default(self) -> bool:
        return self.is_default_image or self.is_default_container


class Dataset(Struct, frozen=True):
    number: int  # from the uploads' counter, by which a merge tells a new one from one that was removed
    owner: UserName
    name: str
    bundle: Bundle
    at: float
    group: GroupName = ""
    campuses: Campuses = ()
    former_group: GroupName = ""  # that had these files. Its users' jobs keep what they were given.

    @property
    def full_name(self) -> str:
        return f"{self.owner}/{self.name}"

    @property
    def key(self) -> str:
        return Table.DATASET.key(self.full_name)

    @property
    def former_key(self) -> str:
        return Table.FORMER_DATASET.key(f"{self.full_name}/{self.bundle.digest}")

    def tightened(self, later: "Dataset") -> "Dataset":
        """By its owner's later word on the name. Other files may be these with new times."""
        shared = tuple(each for each in later.campuses if allows(self.campuses, each))
        campuses = later.campuses if later.bundle == self.bundle else shared
        bound = replace(self, campuses=campuses or self.campuses)
        return bound if self.group == later.group else bound.unshared

    @property
    def unshared(self) -> "Dataset":
        return replace(self, group="", former_group=self.group) if self.group else self

    @property
    def aside(self) -> "Dataset":
        """Under a name that a merge chose. Its owner has shared nothing under that."""
        return replace(self.unshared, name=self._name_beside(self.name))

    def precedes(self, word: "Dataset") -> bool:
        """As a version of that name. Numbers order only those of one ledger."""
        is_version = self.owner == word.owner and self.name in (word.name, self._name_beside(word.name))
        return is_version and (self.number <= word.number or self.at < word.at)

    def _name_beside(self, name: str) -> str:
        return f"{name[:40]}-{self.number}"


class Kept(Struct, frozen=True):
    """A job's checkpoint, as far as it has reached the vault. See `exports`."""

    user: UserName
    until: int  # the last hour for which it is kept, as `exports` counts them
    origin: Origin | None = None
    trouble: str = ""  # why it never will


class LostResults(Struct, frozen=True):
    """What a job's record said until a restore found its results in no folder. One may yet turn up."""

    results: Bundle
    state: JobState
    exit_code: int | None
    reason: str
    reason_code: str


class Sweep(Struct, frozen=True):
    """A hold, a cancellation or a release, by the state that it leads to."""

    state: JobState  # held, cancelled or queued
    limits: ReleaseRequest = ReleaseRequest()
    reason: str = ""  # for a hold that is not the owner's
    is_provisional: bool = False  # a hold until hosts have been heard, or the release of only such holds
    by_admin: bool = False  # acting for the owner, which changes only the words
    saves_first: bool = False  # a hold leaves a running job to its controller, to be saved

    @property
    def code(self) -> Reason:
        """Of a hold."""
        if self.is_provisional:
            return Reason.LATER_SAVE_POSSIBLE
        return Reason.LEDGER_RECOVERED if self.reason else Reason.HELD_BY_OWNER

    @property
    def choices(self) -> list[str]:
        """What it sets by hand."""
        if self.reason or self.is_provisional or self.state is JobState.CANCELLED:
            return []
        return [HOLD, *given_in(self.limits)]


class Submission(Struct, frozen=True, omit_defaults=True, gc=False):
    """One job or one array. It stands for all of its jobs that have no record of their own yet."""

    user: UserName
    spec: JobSpec
    at: float
    key: str | None = None
    rerun_of: JobId | None = None
    only: bytes | None = None  # a bitmap of the array's tasks that exist, if not all do
    rest: JobState = JobState.QUEUED  # of the jobs without a record
    rest_hold: Sweep | None = None  # if a recovery or an administrator has stopped them
    limits: ReleaseRequest | None = None  # that those were released with
    sweep: Sweep | None = None  # begun on its records, which may take many batches
    lender: UserName | None = None  # who uploaded its image or container, if that was the pool's default
    lenders: dict[Digest, UserName] = {}  # the owners of the colleagues' datasets that it reads
    origins: dict[int, Origin] = {}  # by task, the checkpoints of `rerun_of` that they resume
    may_lack_ends: bool = False  # its cancelled jobs may have committed output that the ledger has lost
    resumes_nothing: bool = False  # it was asked to resume, and none of its jobs had saved
    contents: str | None = None  # as in its request
    reruns: tuple[int, ...] = ()  # the submissions that run some of its jobs again
    removed_mend: int = 0  # the latest of them that had other inputs, and is gone
    removed_inputs: tuple[str, ...] = ()  # where the inputs of all such reruns landed
    sources: tuple[InputSource, ...] = ()
    edits: EditRequest | None = None  # all that were made to the whole of it; `limits` may raise them
    editing: EditRequest | None = None  # begun on its records, like `sweep`
    chosen_at: dict[str, int] = {}  # the last write that set each by hand: `HOLD`, or a field of a request
    told: tuple[str, ...] = ()  # those of its `notify` that hold now, and have had their message
    # See `dependencies` for the rest.
    is_waiting: bool = False  # for its parents
    held_for: JobId | None = None  # the failed job because of which `rest` is held
    gathered: dict[JobId, Bundle] = {}  # as in `JobSpec`, once it has stopped waiting
    since_epoch: int = (
        0  # an earlier one ran before the ledger was recovered, and may have read other results
    )
    left_out: dict[JobId, frozenset[int]] = {}  # of `gathered`, as a given-up broker had removed those tasks

    @property
    def priority(self) -> int:
        return (
            self.spec.priority if self.edits is None or self.edits.priority is None else self.edits.priority
        )

    @property
    def max_running(self) -> int | None:
        if self.edits and self.edits.max_running is not None:
            return self.edits.max_running or None
        return self.spec.max_running if self.spec.array else None

    def has_read_lost_results(self, record: JobRecord) -> bool:
        """By the time of its last save."""
        if not (record.checkpoint and self.spec.read_jobs):
            return False
        return self.is_waiting or record.checkpoint.epoch < max(self.since_epoch, record.lost_reads_epoch + 1)

    def spec_of(self, task: int) -> JobSpec:
        """As its controller and its host get it."""
        spec = self.spec.without_datasets()
        if spec.priority or spec.max_running or spec.notify or spec.notify_optional:  # unknown to 0.5.1
            spec = replace(spec, priority=0, max_running=None, notify=(), notify_optional=False)
        if spec.checkpoint == FILES:  # or a host of 0.5 would save its files, and refuse its snapshots
            spec = replace(spec, checkpoint=SNAPSHOT)
        if task in self.origins:
            spec = replace(spec, resume=self.origins[task])
        elif spec.excerpts:
            read = {each.job for each in spec.excerpts}
            size = sum(each.size for each in spec.excerpts)
            size += sum(results.size for job, results in self.gathered.items() if job in read)
            name = blake3(msgspec.msgpack.encode((self.user, self.at, self.key, task))).hexdigest()
            spec = replace(spec, excerpted=Bundle(name, min(size, spec.disk)))
        return replace(spec, after=(), gathered=self.gathered) if spec.after or self.gathered else spec

    @property
    def data_disk(self) -> int:
        return (replace(self.spec, gathered=self.gathered) if self.gathered else self.spec).data_disk

    @property
    def features(self) -> tuple[str, ...]:
        ends = [RESUME_END] * any(origin.is_end for origin in self.origins.values())
        return (*self.spec.features, RESUME, *ends) if self.origins else self.spec.features

    @property
    def uploads(self) -> dict[Bundle, UserName]:
        """The bundles that it keeps in the vault, and whose each is."""
        spec = self.spec
        bundles = [*spec.uploads, *(origin.bundle for origin in self.origins.values())]
        lent = spec.root or spec.software
        return {
            each: (each == lent and self.lender) or self.lenders.get(each.digest, self.user)
            for each in bundles
        }


def given_in(request: EditRequest | ReleaseRequest) -> dict[str, Any]:
    return {name: value for name, value in asdict(request).items() if value is not None}


def chosen(row: Chosen, choices: Iterable[str], position: int) -> Chosen:
    return replace(row, chosen_at=row.chosen_at | dict.fromkeys(choices, position))


def is_oversized(row: Struct) -> bool:
    """A write that the ledger cannot take would depose every leader that tried it."""
    return len(msgspec.msgpack.encode(row)) > MAX_REPORTED_BYTES


class LedgerRows:
    """The ledger's pairs, sorted into tables."""

    def __init__(self, pairs: Iterable[tuple[str, bytes]]) -> None:
        self._tables: defaultdict[str, dict[str, bytes]] = defaultdict(dict)
        version = b"unknown"
        for key, value in pairs:
            if key == FORMAT_KEY:
                version = value
            table, _, name = key.partition("/")
            self._tables[table][name] = value
        self.is_empty = not self._tables
        if not self.is_empty:
            Format.LEDGER.require(version.decode(errors="replace"))

    def raw(self, table: Table) -> dict[str, bytes]:
        return self._tables[table]

    def rows(self, table: Table, kind: type[T]) -> Iterator[tuple[str, T]]:
        """In an order that does not depend on the back end: numbers ascend."""
        decode = msgspec.msgpack.Decoder(kind).decode
        rows = self._tables[table]
        for name in sorted(sorted(rows), key=len):
            yield name, decode(rows[name])

    def row(self, table: Table, name: str, kind: type[T]) -> T | None:
        value = self._tables[table].get(name)
        return None if value is None else msgspec.msgpack.decode(value, type=kind)

    def floors(self) -> Floors:
        return self.row(Table.FLOORS, ONLY, Floors) or Floors()


class SkippedNumbers:
    """Those that a broker which was given up may have issued, and that have not come back from it."""

    def __init__(self, ledger: LedgerRows) -> None:
        self._merged = ledger.raw(Table.MERGED)
        self._ranges: defaultdict[str, list[range]] = defaultdict(list)
        for name, last in ledger.rows(Table.SKIPPED, int):
            counter, _, first = name.partition("/")
            self._ranges[counter].append(range(int(first), last + 1))

    def add(self, counter: str, after: int, last: int) -> dict[str, bytes]:
        """Returns the row that says so."""
        if last <= after:
            return {}
        self._ranges[counter].append(range(after + 1, last + 1))
        return {Table.SKIPPED.key(f"{counter}/{after + 1}"): msgspec.msgpack.encode(last)}

    def widen(self, counter: str, after: int, last: int) -> dict[str, bytes]:
        """As `add`, if a broker was given up. Its numbers may have jumped too, into any later skip."""
        return self.add(counter, after, last) if self._ranges[counter] else {}

    def last(self, counter: str) -> int:
        return max((each[-1] for each in self._ranges[counter]), default=0)

    def has(self, counter: str, number: int) -> bool:
        is_in_range = any(number in each for each in self._ranges[counter])
        return is_in_range and f"{counter}/{number}" not in self._merged
