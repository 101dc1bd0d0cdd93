"""What the routes about origins and datasets do."""

from collections.abc import Awaitable

from msgspec.structs import replace

from tidepool.broker.api.call import Call
from tidepool.broker.core import BrokerCore
from tidepool.model import routes
from tidepool.model.data import AllowedOrigin, DatasetRequest, DatasetView, Origins
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.net.urls import bad_address, parse_url


def allow_origin(core: BrokerCore, _user: UserName, _subject: str, origin: AllowedOrigin) -> Origins:
    core.old_brokers.require_none("An origin")
    if "*" in origin.prefix:
        raise bad_address(origin.prefix, "a prefix takes no wildcards, and allows all that lies below it")
    if not origin.s3.isprintable():
        raise TidepoolError(Code.INVALID, "`s3` must be printable.")
    return core.origins.allow(replace(origin, prefix=_prefix_of(origin)))


def remove_origin(core: BrokerCore, _user: UserName, _subject: str, origin: AllowedOrigin) -> Origins:
    return core.origins.remove(_prefix_of(origin))


def put_dataset(call: Call, request: DatasetRequest) -> Awaitable[DatasetView]:
    def use(core: BrokerCore, user: UserName) -> DatasetView:
        core.trust.require_belief()
        core.old_brokers.require_none("A dataset")
        return core.datasets.put(core.accounts.rights_of(call.token, user), call.subject, request)

    return call.change(routes.PUT_DATASET, request, use)


def _prefix_of(origin: AllowedOrigin) -> str:
    if (url := parse_url(origin.prefix)).query or "#" in origin.prefix:
        raise bad_address(origin.prefix, "a prefix is only a host and a path")
    return url.as_prefix
