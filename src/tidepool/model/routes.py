"""The JSON API in one table, from which the broker serves it, the client calls it and OpenAPI describes it.

A POST carries its request as a JSON body, and any other method as query parameters. All can be repeated.
"""

from dataclasses import dataclass
from typing import Annotated, Any, Generic, TypeAlias, TypeVar

from msgspec import Meta, Struct

from tidepool.model.access import (
    AuditPage,
    AuditQuery,
    BackupKeyRequest,
    GroupRequest,
    Groups,
    GroupView,
    Lifetime,
    Me,
    NewUsersRequest,
    Secret,
    Tokens,
    TokenView,
)
from tidepool.model.data import AllowedOrigin, DatasetList, DatasetRequest, DatasetView, Origins
from tidepool.model.fleet import CampusPlan
from tidepool.model.ids import JOB_ID_PATTERN, CampusName, HostName, JobId, LabName
from tidepool.model.job import JobState, Stream
from tidepool.model.limits import MAX_PAGE
from tidepool.model.live import FilePart, FileQuery, Folder, FolderQuery, Processes
from tidepool.model.notices import Destinations, NotifyView
from tidepool.model.overview import Overview
from tidepool.model.problem import Problem
from tidepool.model.sign_in import Provider, ProviderName, Providers
from tidepool.model.spec import Bundle, JobSpec
from tidepool.model.upkeep import MONTH_PATTERN, Drains, DrainView, Platforms, Usage
from tidepool.model.views import (
    Affected,
    CheckpointPage,
    EditRequest,
    History,
    HistoryPage,
    HostPage,
    JobPage,
    JobView,
    JoinGrant,
    Member,
    PoolView,
    ReleaseRequest,
    Request,
    RerunRequest,
    Saving,
    SubmitRequest,
    Submitted,
    UserRequest,
    UserView,
)

MAX_BODY_BYTES = 1 << 20
MAX_WAIT_SECONDS = 30
MAX_BATCH = 100
STAMP_HEADER = "Tidepool-Stamp"  # given with a change, to be shown with the next one (rule 15)
STAMP_FORM = r"([0-9]{1,18})/([0-9a-z-]{1,64})/([0-9a-f]{32})(?:/([0-9]{1,18}))?"  # and the last revocation
CHANGE_HEADER = "Tidepool-Change"  # a caller's name for itself, and its number for this change
CHANGE_FORM = r"([0-9A-Za-z_-]{16,64})/([0-9]{1,18})"
POSITION_HEADER = "Tidepool-Position"  # of the ledger: in the answer to such a change, and sent with one
FORGOTTEN = "forgotten"  # in place of a position, if no repeat can learn what became of the change
LINGER_HEADER = "Tidepool-Linger"  # the seconds to which a `wait` may be drawn out, with signs of life
SIZE_HEADER = "Tidepool-Size"  # of the whole of a result, with any part of it
ACT_AS_HEADER = "Tidepool-User"  # lets an administrator see and control that user's jobs

Wait: TypeAlias = Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS)]
Offset: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 62)]
Limit: TypeAlias = Annotated[int, Meta(ge=1, le=MAX_PAGE)]
Month: TypeAlias = Annotated[str, Meta(pattern=MONTH_PATTERN)]


class Nothing(Request, frozen=True):
    pass


class SaveJobs(Request, frozen=True):
    """With `then_hold`, each is held once it is saved or cannot be. One that is not running is held now."""

    then_hold: bool = False


class BatchRequest(Request, frozen=True):
    submissions: Annotated[tuple[SubmitRequest, ...], Meta(max_length=MAX_BATCH)]


class BatchAnswer(Struct, frozen=True):
    """For each submission in order, its id or why it was refused."""

    outcomes: tuple[JobId | Problem, ...]


class JobsQuery(Request, frozen=True):
    state: JobState | None = None
    after: JobId | None = None
    limit: Limit = 100


class TasksQuery(JobsQuery, frozen=True):
    """With `started`, only the jobs that have had an instance."""

    started: bool | None = None


class ExportRequest(Request, frozen=True):
    """With `to_resume`, only for those of an array's jobs that a rerun would resume."""

    to_resume: bool = False


class CheckpointsQuery(Request, frozen=True):
    after: Annotated[JobId, Meta(pattern=JOB_ID_PATTERN)] | None = None
    limit: Limit = 100


class StatusQuery(Request, frozen=True):
    """Waits up to `wait` seconds for the job to be over, or to be in another state than `state`.

    With `held`, a held job of an array ends the wait too. With any of these, the job's host is not asked
    what it uses.
    """

    wait: Wait = 0
    state: JobState | None = None
    held: bool | None = None


class OutputQuery(Request, frozen=True):
    """Waits up to `wait` seconds for the job to be over, or to commit something past `offset`."""

    stream: Stream = Stream.STDOUT
    offset: Offset = 0
    wait: Wait = 0


class OutputPart(Struct, frozen=True, omit_defaults=True):
    """You have all the output once `final` is true and your offset reaches `length`.

    If `era` changes, the ledger went back in time, so read again from the start.
    """

    data: bytes  # from the offset asked for; ask again for more
    length: int  # of all that is committed
    final: bool  # the job is over, so `length` will not grow
    era: int = 0


class TailQuery(Request, frozen=True):
    stream: Stream = Stream.STDOUT
    offset: Offset = 0


class LiveTail(Struct, frozen=True):
    """Not committed: if the instance is lost, the job may write something else here."""

    epoch: int
    offset: int  # past the one asked for, if only the end is given
    data: bytes
    in_reach: bool = True  # if not, no runner answered, and `data` is empty whatever it has written
    ask_again_in: float = 0.5  # it grows with the number who follow files and output in the pool


class HostsQuery(Request, frozen=True):
    campus: CampusName | None = None
    lab: LabName | None = None
    after: HostName | None = None
    limit: Limit = MAX_PAGE


class UsageQuery(Request, frozen=True):
    """The first and the last month to count, as 2027-01. Either may be left open."""

    first: Month | None = None
    last: Month | None = None


class TokenRequest(Request, frozen=True, omit_defaults=True):
    """The caller makes up the random secret, so that a repeat adds no second one."""

    secret: Secret
    expires_in: Lifetime | None = None


class JoinTokenRequest(Request, frozen=True, omit_defaults=True):
    secret: Secret
    grant: JoinGrant
    expires_in: Lifetime | None = None


class FleetRequest(Request, frozen=True):
    campuses: tuple[CampusPlan, ...]


class ImageRequest(Request, frozen=True):
    image: Bundle  # which you have uploaded


class ContainerRequest(Request, frozen=True):
    container: Bundle | None  # which you have uploaded


class UploadsRequest(Request, frozen=True):
    """A refused submission abandons its own uploads."""

    bundles: Annotated[tuple[Bundle, ...], Meta(max_length=MAX_BATCH)] = ()


class DefaultImage(Struct, frozen=True):
    image: Bundle | None


class DefaultContainer(Struct, frozen=True):
    container: Bundle | None


class Users(Struct, frozen=True):
    users: tuple[UserView, ...]


class Members(Struct, frozen=True):
    members: tuple[Member, ...]


Q = TypeVar("Q", bound=Request)
A = TypeVar("A", bound=Struct)


@dataclass(frozen=True)
class Route(Generic[Q, A]):
    method: str
    path: str  # with at most one parameter, {job} or {name}
    request: type[Q]
    answer: type[A]
    summary: str
    admin: bool = False

    @property
    def has_body(self) -> bool:
        return self.method == "POST"


_JOB = "/v1/jobs/{job}"
_CHECKPOINTS = f"{_JOB}/checkpoints"
_DATASET = "/v1/datasets/{name}"
_TOKENS = "/v1/users/{name}/tokens"

SUBMIT = Route("POST", "/v1/jobs", SubmitRequest, Submitted, "Submit a job or an array")
SUBMIT_BATCH = Route("POST", "/v1/batches", BatchRequest, BatchAnswer, "Submit several, each on its merits")
ABANDON_UPLOADS = Route(
    "POST", "/v1/uploads/abandon", UploadsRequest, Nothing, "Stop paying for uploads that no job will name"
)
JOBS = Route("GET", "/v1/jobs", JobsQuery, JobPage, "List your jobs and arrays, newest first")
STATUS = Route("GET", _JOB, StatusQuery, JobView, "Show a job, or sum up an array")
SPEC = Route("GET", f"{_JOB}/spec", Nothing, JobSpec, "Show what was submitted")
TASKS = Route("GET", f"{_JOB}/tasks", TasksQuery, JobPage, "List an array's jobs")
HISTORY = Route("GET", f"{_JOB}/history", Nothing, History, "List a job's instances")
HISTORIES = Route("GET", f"{_JOB}/histories", JobsQuery, HistoryPage, "List an array's jobs' instances")
OUTPUT = Route("GET", f"{_JOB}/output", OutputQuery, OutputPart, "Read committed output")
TAIL = Route("GET", f"{_JOB}/tail", TailQuery, LiveTail, "Read the running instance's latest output")
PROCESSES = Route("GET", f"{_JOB}/processes", Nothing, Processes, "List a running job's processes")
FOLDER = Route("GET", f"{_JOB}/folder", FolderQuery, Folder, "List a running job's files as they are now")
FILE = Route("GET", f"{_JOB}/file", FileQuery, FilePart, "Read a running job's file as it is now")
CANCEL = Route("POST", f"{_JOB}/cancel", Nothing, Affected, "End a job or an array")
HOLD = Route("POST", f"{_JOB}/hold", Nothing, Affected, "Stop a job or an array without saving it")
SAVE = Route("POST", f"{_JOB}/save", SaveJobs, Saving, "Have what is running saved now, and perhaps held")
SAVING = Route("GET", f"{_JOB}/save", Nothing, Saving, "Show whether that is done")
RELEASE = Route("POST", f"{_JOB}/release", ReleaseRequest, Affected, "Resume what is held")
EDIT = Route("POST", f"{_JOB}/edit", EditRequest, Affected, "Change the limits or turn of what is not over")
RERUN = Route("POST", f"{_JOB}/rerun", RerunRequest, Submitted, "Run what failed again, or resume it")
EXPORT = Route("POST", _CHECKPOINTS, ExportRequest, Affected, "Bring saved checkpoints to the vault")
CHECKPOINTS = Route("GET", _CHECKPOINTS, CheckpointsQuery, CheckpointPage, "Show whether they are there")
REMOVE = Route("DELETE", _JOB, Nothing, Affected, "Forget what is over, with its output and results")
HOSTS = Route("GET", "/v1/hosts", HostsQuery, HostPage, "List the hosts")
POOL = Route("GET", "/v1/pool", Nothing, PoolView, "Show the campuses, links and queue")
OVERVIEW = Route("GET", "/v1/overview", Nothing, Overview, "Show each host's state, the risks and shares")
ME = Route("GET", "/v1/me", Nothing, Me, "Show your quota, usage and token")
USAGE = Route("GET", "/v1/usage", UsageQuery, Usage, "Show the time that was used and lent")
DEFAULT_IMAGE = Route("GET", "/v1/image", Nothing, DefaultImage, "Show the image for VMs that name none")
SET_DEFAULT_IMAGE = Route("POST", "/v1/image", ImageRequest, Nothing, "Set that image", admin=True)
DEFAULT_CONTAINER = Route(
    "GET", "/v1/container", Nothing, DefaultContainer, "Show the container for jobs that name none"
)
SET_DEFAULT_CONTAINER = Route(
    "POST", "/v1/container", ContainerRequest, Nothing, "Set that container", admin=True
)
DATASETS = Route("GET", "/v1/datasets", Nothing, DatasetList, "List your datasets and your group's")
DATASET = Route("GET", _DATASET, Nothing, DatasetView, "Show one, with its bundle for a job's data")
PUT_DATASET = Route("POST", _DATASET, DatasetRequest, DatasetView, "Keep an upload under a name")
REMOVE_DATASET = Route("DELETE", _DATASET, Nothing, DatasetView, "Stop keeping it")
ORIGINS = Route("GET", "/v1/origins", Nothing, Origins, "List the addresses that the pool may fetch")
ALLOW_ORIGIN = Route("POST", "/v1/origins", AllowedOrigin, Origins, "Add one", admin=True)
REMOVE_ORIGIN = Route("POST", "/v1/origins/remove", AllowedOrigin, Origins, "Remove one", admin=True)
SET_BACKUP_KEY = Route("POST", "/v1/backup-key", BackupKeyRequest, Nothing, "Encrypt backups", admin=True)
PROVIDERS = Route("GET", "/v1/providers", Nothing, Providers, "List the providers of sign-ins", admin=True)
ADD_PROVIDER = Route("POST", "/v1/providers", Provider, Providers, "Add or replace one", admin=True)
REMOVE_PROVIDER = Route("POST", "/v1/providers/remove", ProviderName, Providers, "Remove one", admin=True)
NOTIFY = Route("GET", "/v1/notify", Nothing, NotifyView, "Show where messages go", admin=True)
SET_NOTIFY = Route("POST", "/v1/notify", Destinations, NotifyView, "Set where messages go", admin=True)
TEST_NOTIFY = Route("POST", "/v1/notify/{name}", Nothing, Nothing, "Send a user a test message", admin=True)
USERS = Route("GET", "/v1/users", Nothing, Users, "List the users", admin=True)
SET_USER = Route("POST", "/v1/users", UserRequest, UserView, "Make or change a user", admin=True)
ADD_USERS = Route("POST", "/v1/users/batch", NewUsersRequest, Nothing, "Add many, with tokens", admin=True)
GROUPS = Route("GET", "/v1/groups", Nothing, Groups, "List the groups", admin=True)
SET_GROUP = Route("POST", "/v1/groups", GroupRequest, GroupView, "Set a group's shares", admin=True)
TOKENS = Route("GET", "/v1/tokens", Nothing, Tokens, "List users' tokens and join tokens", admin=True)
REVOKE_TOKEN = Route("DELETE", "/v1/tokens/{name}", Nothing, TokenView, "Revoke one by its id", admin=True)
AUDIT = Route("GET", "/v1/audit", AuditQuery, AuditPage, "Show who did what, newest first", admin=True)
ADD_TOKEN = Route("POST", _TOKENS, TokenRequest, UserView, "Give a user a token", admin=True)
REVOKE_USER = Route("DELETE", _TOKENS, Nothing, UserView, "Revoke all of a user's tokens", admin=True)
ADD_JOIN_TOKEN = Route("POST", "/v1/join-tokens", JoinTokenRequest, Nothing, "Let nodes join", admin=True)
REVOKE_JOIN_TOKEN = Route(
    "POST", "/v1/join-tokens/revoke", TokenRequest, Nothing, "Let no more nodes join with it", admin=True
)
MEMBERS = Route("GET", "/v1/members", Nothing, Members, "List the enrolled nodes", admin=True)
REVOKE_MEMBER = Route("DELETE", "/v1/members/{name}", Nothing, Member, "Revoke a node", admin=True)
APPLY_FLEET = Route("POST", "/v1/fleet", FleetRequest, Nothing, "Set campuses' links and hours", admin=True)
DRAINS = Route(
    "GET", "/v1/drains", Nothing, Drains, "Show what is left on drained labs and hosts", admin=True
)
PLATFORMS = Route("GET", "/v1/platforms", Nothing, Platforms, "Show where snapshots can resume", admin=True)
DRAIN = Route("POST", "/v1/drains/{name}", Nothing, DrainView, "Empty a lab or a host", admin=True)
UNDRAIN = Route("DELETE", "/v1/drains/{name}", Nothing, DrainView, "Use it again", admin=True)

ROUTES: dict[str, Route[Any, Any]] = {
    name.lower(): route for name, route in list(globals().items()) if isinstance(route, Route)
}
