"""What a node and a broker say to each other outside the users' API. See `broker/enrolment.py`."""

from datetime import timedelta

from msgspec import Struct

from tidepool.model.hardware import Hardware
from tidepool.model.ids import Address
from tidepool.model.job import Stamp
from tidepool.model.views import Request
from tidepool.net.identity import Identity
from tidepool.node.folder import PoolKeys

ENROL_PATH = "/v1/enrol"
LEVEL_PARAMETER = "level"  # in the query, as 0.6.0 refuses a body with a field that it does not know
RENEW_PATH = "/v1/renew"
SERVERS_PATH = "/servers"  # outside /v1, since a follower cannot pass a member's certificate on
NEIGHBOURS_PATH = "/neighbours"  # a few hosts of other labs, for `doctor` to dial; only the leader knows any
WAKE_COMMAND_PATH = "/wake-command/"  # and a lab of the asker's campus; likewise

LIFETIME = timedelta(days=365)  # of a member's certificate
EXPIRY_LABEL = "Valid until "  # begins a line above the certificate, where PEM allows any text


class EnrolRequest(Request, frozen=True, omit_defaults=True):
    """Sent with the join token's secret as the bearer token."""

    name: str
    public_key: bytes
    address: Address | None = None  # of a broker or a controller
    proof: bytes = b""  # the token's secret, signed with that key; it lets a used token repeat its join
    certificate: str = ""  # that it has, for a recovered ledger which has no record of its key
    inside: Address | None = None  # see `Member`
    replace: bool = False  # the host that has this name, unless it is in touch
    hardware: Hardware | None = None  # and unless it had other hardware


class Enrolled(Struct, frozen=True):
    identity: Identity
    certificate: str
    brokers: tuple[Address, ...]
    pool_keys: PoolKeys | None = None  # for a broker
    inside: dict[Address, Address] = {}  # see `Welcome`
    stamp: Stamp | None = None  # for a host to show to a ledger that has lost this enrolment


class Renewal(Struct, frozen=True):
    """A member's certificate, expired or not, and in the answer its next one.

    It needs no token, since the answer is for the same key and is of no use without it.
    """

    certificate: str


class Servers(Struct, frozen=True):
    brokers: tuple[Address, ...] = ()
    controllers: tuple[Address, ...] = ()  # the asker's campus first
    inside: dict[Address, Address] = {}  # see `Welcome`
