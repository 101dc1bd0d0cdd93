"""The API's requests and answers about tokens, groups and the audit log."""

from enum import StrEnum
from typing import Annotated, TypeAlias

from blake3 import blake3
from msgspec import Meta, Struct

from tidepool.model.ids import TOKEN_ID_CHARACTERS, CampusName, GroupName, LabName, TokenId, UserName
from tidepool.model.limits import MAX_PAGE, MAX_SECONDS
from tidepool.model.views import Request, UserView

THE_POOL = "the pool"  # the actor of what nobody asked for. No user or node can have this name.
BACKUP_KEY_BYTES = 32
MAX_NEW_USERS = 1_000  # in one request

Secret: TypeAlias = Annotated[str, Meta(min_length=22, max_length=200)]
Lifetime: TypeAlias = Annotated[float, Meta(gt=0, le=MAX_SECONDS)]


def admin_token_of(pool_secret: bytes) -> str:
    import hmac  # here, so that a client starts without it

    return hmac.digest(pool_secret, b"admin token", "sha256").hex()


def hash_token(token: str) -> str:
    return blake3(token.encode(errors="backslashreplace")).hexdigest()


def id_of(digest: str) -> TokenId:
    return digest[:TOKEN_ID_CHARACTERS]


class TokenView(Struct, frozen=True):
    """A user's token has a `user`, and a join token a `campus`. Those from 0.4.0 have no date or issuer."""

    id: TokenId
    kind: str  # "user", or the role that it enrols
    user: UserName | None = None
    campus: CampusName | None = None
    lab: LabName | None = None
    issued_at: float | None = None
    issued_by: str | None = None
    expires_at: float | None = None
    state: str = "valid"  # or "expired", "suspended", or "used" for one that has admitted its one server


class Tokens(Struct, frozen=True):
    tokens: tuple[TokenView, ...]


class Me(UserView, frozen=True):
    token: TokenView | None = None  # with which it was asked; None from a broker of 0.4.0
    gets_messages: bool = False  # the pool has a way to send those of `notify`


class NewUser(Request, frozen=True, omit_defaults=True):
    """As `UserRequest`, with a token if `secret` is given."""

    name: UserName
    group: GroupName | None = None
    shares: int | None = None
    quota: int | None = None
    secret: Secret | None = None


class NewUsersRequest(Request, frozen=True):
    """If any one is refused, none is added."""

    users: Annotated[tuple[NewUser, ...], Meta(max_length=MAX_NEW_USERS)]
    expires_in: Lifetime | None = None


class BackupKeyRequest(Request, frozen=True):
    key: Annotated[bytes, Meta(min_length=BACKUP_KEY_BYTES, max_length=BACKUP_KEY_BYTES)]
    replace: bool = False


class GroupRequest(Request, frozen=True):
    name: GroupName
    shares: int


class GroupView(Struct, frozen=True):
    name: GroupName
    shares: int
    users: int


class Groups(Struct, frozen=True):
    groups: tuple[GroupView, ...]


class Act(StrEnum):
    """What the audit log records. Entries carry plain strings, so that a release can add one."""

    USER_ADD = "user.add"
    USER_CHANGE = "user.change"
    GROUP_CHANGE = "group.change"
    TOKEN_ISSUE = "token.issue"
    TOKEN_REVOKE = "token.revoke"
    NODE_JOIN = "node.join"
    NODE_REPLACE = "node.replace"
    NODE_REVOKE = "node.revoke"
    NODE_DRAIN = "node.drain"
    NODE_UNDRAIN = "node.undrain"
    POOL_FLEET = "pool.fleet"
    POOL_IMAGE = "pool.image"
    POOL_CONTAINER = "pool.container"
    POOL_NOTIFY = "pool.notify"
    POOL_BACKUP_KEY = "pool.backup-key"
    POOL_REKEY = "pool.rekey"
    POOL_RECOVER = "pool.recover"
    ORIGIN_ALLOW = "origin.allow"
    ORIGIN_REMOVE = "origin.remove"
    PROVIDER_ADD = "provider.add"
    PROVIDER_REMOVE = "provider.remove"
    DATA_PUT = "data.put"
    DATA_REMOVE = "data.remove"
    DATA_READ = "data.read"  # of what was fetched for another user
    # Of another user's jobs. Any change to one is "job." and the last word of its route.
    JOB_SUBMIT = "job.submit"
    JOB_REMOVE = "job.remove"
    JOB_SPEC = "job.spec"
    JOB_LOGS = "job.logs"
    JOB_INSPECT = "job.inspect"
    JOB_FETCH = "job.fetch"


class AuditEntry(Struct, frozen=True):
    number: int  # rises, with gaps
    at: float
    actor: str  # a user, a node that joins, or THE_POOL
    token: TokenId  # that the actor showed, if any
    action: str
    subject: str  # the user, group, token, node or job
    user: UserName  # whom it concerns, if anyone
    detail: str


class AuditQuery(Request, frozen=True):
    user: str | None = None  # what that user or node did, and what was done to them
    action: str | None = None  # such as job.logs, or job for all of those
    since: float | None = None  # a Unix time
    after: Annotated[int, Meta(ge=0)] | None = None
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE)] = 100


class AuditPage(Struct, frozen=True):
    entries: tuple[AuditEntry, ...]  # newest first
    next: int | None = None  # pass it as `after`; a page may be short and not the last
