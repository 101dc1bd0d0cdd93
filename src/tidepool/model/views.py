"""The API's requests and answers. Sizes are bytes, durations seconds, and `*_at` Unix times."""

from enum import StrEnum
from typing import Annotated, TypeAlias

from msgspec import UNSET, Meta, Struct, UnsetType

from tidepool.model.fleet import CampusPlan, HostInfo
from tidepool.model.hardware import Hardware
from tidepool.model.ids import Address, CampusName, GroupName, HostName, JobId, LabName, UserName
from tidepool.model.job import FINAL_STATES, Cause, Gap, JobState, Output, SaveCost
from tidepool.model.network import NetworkReport
from tidepool.model.spec import EXIT, Bundle, Excerpt, InputSource, JobSpec, Resources

# A hash of a request that leaves out its files' times. With the same key and contents, it is a repeat.
Contents: TypeAlias = Annotated[str, Meta(max_length=64)]


class Request(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class SubmitRequest(Request, frozen=True, omit_defaults=True):
    """In a spec, `--data job:17` is `"job_data": ["17"]`, and `-i job:17/x` is
    `"excerpts": [{"job": "17", "path": "x"}]`.
    """

    spec: JobSpec
    key: str | None = None  # the same key from the same user gives the same job
    contents: Contents | None = None
    sources: tuple[InputSource, ...] = ()


class RerunRequest(Request, frozen=True, omit_defaults=True):
    """Any limit that is given replaces the jobs'. With `resume`, they start from their checkpoints.

    The answer is then `conflict` until those are in the vault. For a job that still runs, they are the ones
    that were its latest when you first sent that `key`, or later ones. Without a key, ask for them with
    `to_resume`, and send this within 10 s of their arrival.
    """

    key: str | None = None
    resume: bool = False
    time_limit: float | None = None
    memory: int | None = None
    disk: int | None = None
    excerpts: tuple[Excerpt, ...] = ()  # more inputs
    tasks: tuple[int, ...] = ()  # of an array, only these, since `excerpts` may hold no others' files
    contents: Contents | None = None
    sources: tuple[InputSource, ...] = ()
    row: dict[str, str] = {}  # if it is of one job of a sweep, whose folder may be given in full
    # Its folders have every file that the shared inputs have under their names. Only if a broker asks.
    lacks_nothing: bool | UnsetType = UNSET


class ReleaseRequest(Request, frozen=True):
    """Limits to raise. One that is left out stays as it is."""

    memory: int | None = None
    disk: int | None = None
    cores: int | None = None
    time_limit: float | None = None


class EditRequest(Request, frozen=True, omit_defaults=True):
    """What is left out stays as it is. A `time_limit` or `max_running` of 0 lifts that limit."""

    memory: int | None = None
    disk: int | None = None
    time_limit: float | None = None
    priority: int | None = None
    max_running: int | None = None


class Submitted(Struct, frozen=True):
    id: JobId
    jobs: int
    repeated: bool = False  # the key was known, so nothing new was made


class Affected(Struct, frozen=True):
    """The answer to a change of a job or an array. `jobs` leaves out those that it did not apply to."""

    id: JobId
    jobs: int


class Saving(Struct, frozen=True):
    """How the saves stand that were asked of a job or an array."""

    jobs: int = 0  # to which this request applied
    pending: int = 0
    unserved: int = 0  # of those, on campuses without a controller
    failed: int = 0  # and not saved since
    stopped: int = 0  # for good, with a request unmet, whenever that was made

    @property
    def unsaved(self) -> int:
        return self.pending + self.failed


class HolderView(Struct, frozen=True):
    host: HostName
    lab: LabName
    campus: CampusName
    in_touch: bool = True  # if not, a restore cannot use its copy until it returns


class Losses(Struct, frozen=True):
    """The seconds that a job has lost since it first started."""

    saving: float  # to its checkpoints, up to the saved one
    redone: float  # work that was not saved when an instance ended
    waiting: float  # between instances


class Source(Struct, frozen=True):
    """The checkpoint of an earlier job, from which `rerun --resume` began this one."""

    job: JobId
    checkpoint: int

    def __str__(self) -> str:
        return f"checkpoint {self.checkpoint} of job {self.job}"


class JobView(Struct, frozen=True):
    """One job, or the summary of an array. Only an array has `counts`."""

    id: JobId
    user: UserName
    name: str
    state: JobState
    reason: str
    submitted_at: float
    needs: Resources
    time_limit: float | None = None
    counts: dict[JobState, int] | None = None
    epoch: int = 0
    host: HostName | None = None  # the runner, unless it is lost; once the job is over, the last one
    lab: LabName | None = None
    campus: CampusName | None = None
    saved_checkpoint: int = 0  # 0 if nothing is saved
    saved_at: float | None = None
    holders: tuple[HolderView, ...] = ()
    at_risk_seconds: float = 0.0  # the work that losing the runner would lose, or that a restore will redo
    warning: str = ""  # says so if a running job has nothing saved
    output_bytes: int = 0  # committed, of both streams
    output: Output = Output()
    results: Bundle | None = None
    exit_code: int | None = None
    retries_used: int = 0
    started_at: float | None = None
    ended_at: float | None = None
    reason_code: str = ""  # for programs; see reasons.py. An array has that of its queued jobs.
    partial: Bundle | None = None  # in place of results, if it was cut short: any of these files may be torn
    save_cost: SaveCost | None = None  # of the saved checkpoint
    losses: Losses | None = None
    draft_age_seconds: float | None = None  # of newer work on one host, which a restore would go on from
    gaps: tuple[Gap, ...] = ()  # output that may have been lost with the brokers' disks
    may_lack_end: bool = False  # the ledger has lost writes, and does not know how far its output had got
    checkpoint: str = EXIT  # what a checkpoint of it holds
    # Counted as its limits are, and as of its last save or end unless `processes` is set. An array has
    # the highest peaks of its jobs. A VM has none.
    peak_memory: int | None = None
    peak_disk: int | None = None
    cpu_seconds: float | None = None
    row: dict[str, str] | None = None  # of a sweep's table, by column
    columns: tuple[str, ...] = ()  # in order, if any is a number, which JavaScript would put first
    priority: int = 0
    max_running: int | None = None
    max_memory: int | None = None  # up to which `needs` grows
    max_disk: int | None = None
    lacks_row: bool = False  # it has one, which the vault could not read
    campuses: tuple[CampusName, ...] = ()  # that it is bound to, by its own wish or its parents'
    source: Source | None = None
    seconds_left: float | None = None  # of an array, by how long those of its jobs took that have succeeded
    reruns: tuple[JobId, ...] = ()  # that run it, or some of its jobs, again. Lists leave them out.
    command: tuple[str, ...] | None = None  # with its row filled in. Lists leave it out.
    # Of a running job, from its host, and at most 10 s old. Lists leave them out, as does a wait.
    cores_in_use: float | None = None
    memory_in_use: int | None = None
    processes: int | None = None
    use_unknown: str = ""  # why it runs, and yet has none of those three
    core_share: float | None = None  # of the cores that it asked for, while it shares them

    @property
    def has_held_jobs(self) -> bool:
        return JobState.HELD in (self.counts or (self.state,))

    @property
    def is_over(self) -> bool:
        return self.state in FINAL_STATES


class JobPage(Struct, frozen=True):
    jobs: tuple[JobView, ...]
    next: JobId | None = None  # pass it as `after` for the next page; a page may be short and not the last


class CheckpointView(Struct, frozen=True):
    id: JobId
    number: int = 0  # 0 if it has none
    files: Bundle | None = None  # once they are in the vault
    kept_until: float | None = None
    pending: bool = False  # on its way there
    can_ask: bool = False  # it is only on its holders, and has not been asked for
    reason: str = ""  # why there are no files
    folder: str = ""  # of `files`, that is the job's `/work`. A snapshot has more beside it.


class CheckpointPage(Struct, frozen=True):
    checkpoints: tuple[CheckpointView, ...]
    next: JobId | None = None


class InstanceView(Struct, frozen=True):
    epoch: int
    host: HostName
    lab: LabName
    campus: CampusName
    resumed_from: int  # a checkpoint's number; 0 for the inputs, or the job's `source`
    started_at: float
    on_trial: bool = False  # it was never promoted, so it committed nothing
    ended_at: float | None = None
    ended: str = ""  # how, in words
    cause: Cause | None = None  # if its host reported the end
    exit_code: int | None = None
    saved_checkpoint: int = 0  # the job's latest when this instance ended
    lost_at: float | None = None  # its host has gone, but keeps the job if it returns before a takeover
    stopped_at: float | None = None  # when its host was last heard, if that was before it was ended
    unsaved_seconds: float = 0.0  # the work that it had not saved when it stopped
    ran_seconds: float | None = None  # as counted against the time limit, if a host or controller has said
    from_draft: bool = False  # `resumed_from` was not saved when it started, so it began on trial


class History(Struct, frozen=True):
    id: JobId
    submitted_at: float
    instances: tuple[InstanceView, ...]  # oldest first
    source: Source | None = None


class HistoryPage(Struct, frozen=True):
    histories: tuple[History, ...]
    next: JobId | None = None


class HostPage(Struct, frozen=True):
    hosts: tuple[HostInfo, ...]
    next: HostName | None = None


class CampusView(Struct, frozen=True):
    name: CampusName
    plan: CampusPlan
    controller: str | None  # None while no connected controller serves it
    generation: int
    labs: tuple[LabName, ...]
    hosts: dict[str, int]  # by `HostState`
    slots: int  # of ready hosts
    busy_slots: int
    openings: int
    jobs: int  # that it looks after
    waiting_restores: int
    link_use: dict[str, float]  # by lab or campus name, the share of its budget in use
    network: NetworkReport = NetworkReport()


class PoolView(Struct, frozen=True):
    campuses: tuple[CampusView, ...]
    jobs: dict[JobState, int]
    max_queued: int
    users_waiting: int
    brokers: tuple[Address, ...]
    controllers: tuple[Address, ...]
    warning: str = ""  # why it takes no jobs
    inside_brokers: dict[CampusName, tuple[Address, ...]] = {}  # as each campus reaches its own, behind NAT
    version: str = ""  # of Tidepool on the leader; empty from 0.4.0

    def all_brokers(self, campus: CampusName | None = None) -> tuple[Address, ...]:
        """For a machine on that campus, or by default anywhere."""
        inside = (each for name, its in self.inside_brokers.items() if campus in (None, name) for each in its)
        return tuple(dict.fromkeys((*self.brokers, *inside)))


class UserRequest(Request, frozen=True, omit_defaults=True):
    """Makes the user, or changes the settings that are given."""

    name: UserName
    admin: bool | None = None
    shares: int | None = None
    quota: int | None = None
    group: GroupName | None = None  # empty for none
    mail: str | None = None  # the address for `notify`; likewise
    forget_sign_in: bool = False  # the next of her provider's accounts to have that name becomes hers


class UserView(Struct, frozen=True):
    name: UserName
    admin: bool
    shares: int
    quota: int
    used: int
    tokens: int  # that have not expired
    jobs: dict[JobState, int]
    group: GroupName = ""
    mail: str = ""


class Role(StrEnum):
    BROKER = "broker"
    SITE = "site"
    HOST = "host"


class JoinGrant(Request, frozen=True):
    """What a join token lets its bearer enrol as. Only a host has a lab."""

    role: Role
    campus: CampusName
    lab: LabName | None = None


class Member(Struct, frozen=True):
    name: str
    role: Role
    campus: CampusName
    lab: LabName | None = None
    key: str = ""  # the fingerprint of its public key
    address: Address | None = None  # where a broker or a controller listens
    revoked: bool = False
    inside: Address | None = None  # where its own campus reaches it, if that differs
    enrolment: int = 0  # rises whenever a host's name passes to a new key
    hardware: Hardware | None = None  # of a host, as it was when it joined
