"""Signing in through a campus's OpenID Connect provider: the pool's settings, and what a client says."""

from typing import Annotated

from blake3 import blake3
from msgspec import UNSET, Meta, Struct, UnsetType

from tidepool.model.access import Lifetime
from tidepool.model.ids import Address, GroupName, UserName
from tidepool.model.views import Request

SIGN_IN_PATH = "/v1/sign-in"  # it takes no token
DISCOVERY_PATH = "/.well-known/openid-configuration"
MAX_PROVIDERS = 32
MAX_SIGN_IN_BYTES = 64 << 10
FRESH_SECONDS = 600  # an older ID token may have been lying about
CLOCK_SECONDS = 60
WEEK = 7 * 86_400.0

_Text = Annotated[str, Meta(min_length=1, max_length=500)]


class Provider(Request, frozen=True):
    domain: _Text  # it may vouch only for users at this mail domain, or below it
    issuer: _Text
    client_id: _Text
    client_secret: Annotated[str, Meta(max_length=500)] = ""  # every client is told it
    scope: _Text = "openid email profile"
    user_claim: _Text = "email"
    groups_claim: _Text = "groups"
    groups: Annotated[tuple[GroupName, ...], Meta(max_length=200)] = ()  # if any, only these count, in order
    lifetime: Lifetime = WEEK  # of a client file
    trusts_email: bool | UnsetType = UNSET  # though it does not say that an address is verified


class ProviderName(Request, frozen=True):
    domain: str


class Providers(Struct, frozen=True):
    providers: tuple[Provider, ...]


class SignInPage(Struct, frozen=True):
    """For anyone who asks. It leaves out the providers' groups."""

    ca: str
    providers: tuple[Provider, ...]
    brokers: tuple[Address, ...]


class SignIn(Request, frozen=True):
    domain: str
    id_token: str
    access_token: Annotated[str, Meta(pattern=r"\A[!-~]*\Z")] = ""  # for the claims that the ID token lacks


class SignedIn(Struct, frozen=True):
    user: UserName
    group: GroupName
    token: str
    expires_at: float


def pool_code(ca: str) -> str:
    """Part of the address for `login`, by which a stranger knows the pool."""
    return blake3(ca.strip().encode()).hexdigest(16)
