"""What a node and a broker say to each other outside the users' API. See `broker/enrolment.py`."""

from msgspec import Struct

from tidepool.model.ids import Address
from tidepool.model.views import Request
from tidepool.net.identity import Identity
from tidepool.node.folder import PoolKeys

ENROL_PATH = "/v1/enrol"
SERVERS_PATH = "/servers"  # outside /v1, since a follower cannot pass a member's certificate on


class EnrolRequest(Request, frozen=True):
    """Sent with the join token's secret as the bearer token."""

    name: str
    public_key: bytes
    address: Address | None = None  # of a broker or a controller


class Enrolled(Struct, frozen=True):
    identity: Identity
    certificate: str
    brokers: tuple[Address, ...]
    pool_keys: PoolKeys | None = None  # for a broker


class Servers(Struct, frozen=True):
    brokers: tuple[Address, ...]
    controllers: tuple[Address, ...]  # the asker's campus first; only the leader knows any
