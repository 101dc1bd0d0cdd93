"""The API's requests and answers about origins, fetches and datasets."""

from typing import Annotated, TypeAlias

from msgspec import Meta, Struct

from tidepool.model.campuses import Campuses
from tidepool.model.ids import GroupName, UserName
from tidepool.model.spec import Bundle
from tidepool.model.views import Request

POOL_PREFIX = "pool:"  # of a dataset's name in `data`
HEAD_HEADER = "Tidepool-Head-Query"  # of a fetch: the query that signs its address for HEAD
MAX_URL_CHARACTERS = 8_000  # a signed address with a session's token takes about 2,000
MAX_PREFIX_CHARACTERS = 500
MAX_ORIGINS = 500
MAX_DATASETS = 1_000  # of one user
PUTS_AT_ONCE, SECONDS_A_PUT = 2_000, 60.0  # likewise, or she could fill the audit log

Url: TypeAlias = Annotated[str, Meta(max_length=MAX_URL_CHARACTERS)]


class AllowedOrigin(Request, frozen=True, omit_defaults=True):
    """The pool may fetch `prefix`, and whatever lies below it."""

    prefix: Url  # http:// or https://
    s3: Url = ""  # the s3:// address that it stands for, if any. Only people read it.


class Origins(Struct, frozen=True):
    origins: tuple[AllowedOrigin, ...]


class FetchRequest(Request, frozen=True):
    url: Url


class FetchView(Struct, frozen=True, omit_defaults=True):
    """Ask again until it has the `bundle`, which is then one of your uploads, fit for `data`."""

    done: int = 0  # bytes, which count once as they arrive and once as they are stored
    total: int = 0
    bundle: Bundle | None = None
    start: str = ""  # changes if it has had to begin again


class DatasetRequest(Request, frozen=True, omit_defaults=True):
    """It replaces your dataset of that name. Jobs that were given the old one keep it."""

    bundle: Bundle  # which you have uploaded as data
    group: GroupName = ""
    campuses: Campuses = ()


class DatasetView(Struct, frozen=True):
    """A job that has its `bundle` in `data` needs no upload."""

    name: str
    owner: UserName
    bundle: Bundle
    group: GroupName  # whose users may read it too
    campuses: Campuses  # to which its readers are bound
    put_at: float
    is_lost: bool = False  # with the brokers' disks


class DatasetList(Struct, frozen=True):
    datasets: tuple[DatasetView, ...]
