"""What only an administrator may do."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing

import msgspec
from msgspec.structs import replace

from tidepool.client.calls import Caller
from tidepool.client.config import ClientConfig
from tidepool.client.inputs import is_s3
from tidepool.client.transport import Transport
from tidepool.model import routes
from tidepool.model.access import (
    MAX_NEW_USERS,
    AuditEntry,
    AuditQuery,
    BackupKeyRequest,
    GroupRequest,
    GroupView,
    NewUser,
    NewUsersRequest,
    TokenView,
)
from tidepool.model.data import AllowedOrigin
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import CampusPlan
from tidepool.model.ids import Address, GroupName, TokenId, UserName
from tidepool.model.limits import MAX_PAGE, user_name
from tidepool.model.notices import Destinations, NotifyView
from tidepool.model.routes import (
    ContainerRequest,
    FleetRequest,
    ImageRequest,
    JoinTokenRequest,
    Nothing,
    TokenRequest,
    UsageQuery,
)
from tidepool.model.sign_in import Provider, ProviderName, Providers
from tidepool.model.spec import Bundle
from tidepool.model.upkeep import HEALTH_PATH, BrokerHealth, DrainView, PlatformView, Usage
from tidepool.model.views import JoinGrant, Member, UserRequest, UserView
from tidepool.net.urls import parse_url
from tidepool.node.tokens import JoinToken

SECRET_BYTES = 32


class Admin:
    def __init__(self, call: Caller, config: ClientConfig) -> None:
        self._call = call
        self._config = config

    def users(self) -> tuple[UserView, ...]:
        return self._call(routes.USERS, Nothing()).users

    def allow_origin(self, prefix: str) -> AllowedOrigin:
        """An s3:// prefix is at the endpoint of this machine's AWS settings."""
        origin = _origin(prefix)
        allowed = self._call(routes.ALLOW_ORIGIN, origin).origins
        return next(each for each in allowed if each.prefix == parse_url(origin.prefix).as_prefix)

    def remove_origin(self, prefix: str) -> None:
        allowed = self._call(routes.ORIGINS, Nothing()).origins
        named = [each for each in allowed if each.s3 and each.s3.rstrip("/") == prefix.rstrip("/")]
        for origin in named or [_origin(prefix)]:
            self._call(routes.REMOVE_ORIGIN, origin)

    def set_user(
        self,
        name: UserName,
        *,
        quota: int | None = None,
        shares: int | None = None,
        admin: bool | None = None,
        group: GroupName | None = None,
        mail: str | None = None,
        forget_sign_in: bool = False,
    ) -> UserView:
        """Make the user, or change the settings that are given. An empty `group` or `mail` is none."""
        return self._call(
            routes.SET_USER, UserRequest(name, admin, shares, quota, group, mail, forget_sign_in)
        )

    def set_backup_key(self, key: bytes, *, replace: bool = False) -> None:
        """Every broker then encrypts its backups, and none can be restored without that key."""
        self._call(routes.SET_BACKUP_KEY, BackupKeyRequest(key, replace))

    def providers(self) -> Providers:
        return self._call(routes.PROVIDERS, Nothing())

    def add_provider(self, provider: Provider) -> Providers:
        """It may then vouch for the users of its domain, for `tidepool login`."""
        return self._call(routes.ADD_PROVIDER, provider)

    def remove_provider(self, domain: str) -> Providers:
        return self._call(routes.REMOVE_PROVIDER, ProviderName(domain))

    def notify(self) -> NotifyView:
        return self._call(routes.NOTIFY, Nothing())

    def set_notify(self, destinations: Destinations) -> NotifyView:
        """Replace where the messages of `notify` go."""
        return self._call(routes.SET_NOTIFY, destinations)

    def test_notify(self, user: UserName) -> None:
        """Send that user a message now. A failure is raised, with its cause."""
        self._call(routes.TEST_NOTIFY, Nothing(), user, linger=routes.MAX_WAIT_SECONDS)

    def add_users(
        self, users: Sequence[NewUser], *, expires_in: float | None = None
    ) -> dict[UserName, ClientConfig]:
        """Make or change many users at once, and give each a client file as `add_token` does."""
        brokers, users = (
            self._brokers(),
            [replace(each, secret=each.secret or _new_secret()) for each in users],
        )
        self.set_users(users, expires_in=expires_in)
        return {user_name(u.name): ClientConfig(brokers, u.secret or "", self._config.ca) for u in users}

    def set_users(self, users: Sequence[NewUser], *, expires_in: float | None = None) -> None:
        """Likewise, with a token only for those who have a `secret`."""
        for start in range(0, len(users), MAX_NEW_USERS):
            self._call(
                routes.ADD_USERS, NewUsersRequest(tuple(users[start : start + MAX_NEW_USERS]), expires_in)
            )

    def groups(self) -> tuple[GroupView, ...]:
        return self._call(routes.GROUPS, Nothing()).groups

    def set_group(self, name: GroupName, *, shares: int) -> GroupView:
        return self._call(routes.SET_GROUP, GroupRequest(name, shares))

    def add_token(self, user: UserName, *, expires_in: float | None = None) -> ClientConfig:
        """A client file with a new token for that user, and the pool's current brokers."""
        secret = _new_secret()
        self._call(routes.ADD_TOKEN, TokenRequest(secret, expires_in), user)
        return ClientConfig(self._brokers(), secret, self._config.ca)

    def tokens(self) -> tuple[TokenView, ...]:
        """Users' tokens and join tokens, without their secrets."""
        return self._call(routes.TOKENS, Nothing()).tokens

    def revoke_token(self, token: TokenId) -> TokenView:
        return self._call(routes.REVOKE_TOKEN, Nothing(), token)

    def audit(
        self, *, user: str | None = None, action: str | None = None, since: float | None = None
    ) -> Iterator[AuditEntry]:
        """Newest first. The arguments are as in `AuditQuery`."""
        query = AuditQuery(user_name(user) if user and "@" in user else user, action, since, limit=MAX_PAGE)
        while True:
            page = self._call(routes.AUDIT, query)
            yield from page.entries
            if page.next is None:
                return
            query = replace(query, after=page.next)

    def revoke_user(self, user: UserName) -> UserView:
        """Revoke all of the user's tokens. Their jobs stay."""
        return self._call(routes.REVOKE_USER, Nothing(), user)

    def add_join_token(self, grant: JoinGrant, *, expires_in: float | None = None) -> str:
        """A self-contained token with which nodes join as the grant says."""
        secret = _new_secret()
        self._call(routes.ADD_JOIN_TOKEN, JoinTokenRequest(secret, grant, expires_in))
        return JoinToken.make(grant.role, self._brokers(grant.campus), self._config.ca, secret).encode()

    def revoke_join_token(self, token: str) -> None:
        """Nodes that have joined with it stay."""
        self._call(routes.REVOKE_JOIN_TOKEN, TokenRequest(JoinToken.decode(token).secret))

    def members(self) -> tuple[Member, ...]:
        return self._call(routes.MEMBERS, Nothing()).members

    def revoke_member(self, name: str) -> Member:
        """Revoke a host, a controller or a broker."""
        return self._call(routes.REVOKE_MEMBER, Nothing(), name)

    def apply_fleet(self, campuses: Iterable[CampusPlan]) -> None:
        self._call(routes.APPLY_FLEET, FleetRequest(tuple(campuses)))

    def drain(self, name: str) -> DrainView:
        """Move jobs and copies off that lab or host, and give it no more. `drains` shows the progress."""
        return self._call(routes.DRAIN, Nothing(), name)

    def undrain(self, name: str) -> DrainView:
        return self._call(routes.UNDRAIN, Nothing(), name)

    def drains(self) -> tuple[DrainView, ...]:
        return self._call(routes.DRAINS, Nothing()).drains

    def platforms(self) -> tuple[PlatformView, ...]:
        """The unfinished jobs, by the OS release and CPU class that their snapshots need."""
        return self._call(routes.PLATFORMS, Nothing()).platforms

    def usage(self, first: str | None = None, last: str | None = None) -> Usage:
        """From the month `first` to `last`, as 2027-01. Any user may ask, and sees no other user's."""
        return self._call(routes.USAGE, UsageQuery(first, last))

    def broker_health(self, age: float = 0.0, *, verify: bool = False) -> dict[Address, BrokerHealth | None]:
        """Each broker's own word, or None if it is silent. With no leader, the client file names them.

        No vault lags for want of a file that is newer than `age` seconds and on two disks.
        With `verify`, each `is_verifying` until it has read all its files since then.
        """
        query = f"age={int(age)}" + "&verify" * verify
        try:
            brokers = self._call(routes.POOL, Nothing(), patience=0).brokers
        except TidepoolError as error:
            if error.code is not Code.UNAVAILABLE:
                raise
            # The file may not name them all, so a leader that appears meanwhile must not make all seem well.
            found = {address: self._health_of(address, query) for address in self._config.brokers}
            return {address: each and replace(each, ready=False) for address, each in found.items()}
        found = {address: self._health_of(address, query) for address in brokers}
        # On a broker's own machine, only the file's other address for it may work.
        for address in () if all(found.values()) else set(self._config.brokers).difference(brokers):
            if (health := self._health_of(address, query)) and health.address in found:
                found[health.address] = found[health.address] or health
        return found

    def _health_of(self, broker: Address, query: str) -> BrokerHealth | None:
        config = replace(self._config, brokers=(broker,))
        try:
            with closing(Transport(config, patience=0)) as transport:
                answer = transport.request("GET", f"{HEALTH_PATH}?{query}")
                return msgspec.json.decode(answer.body, type=BrokerHealth)
        except TidepoolError:
            return None

    def set_default_image(self, image: Bundle) -> None:
        """For every VM job that names none, from now on. Upload it first."""
        self._call(routes.SET_DEFAULT_IMAGE, ImageRequest(image))

    def set_default_container(self, container: Bundle | None) -> None:
        """For every job that names none and is not a VM, from now on. Upload it first."""
        self._call(routes.SET_DEFAULT_CONTAINER, ContainerRequest(container))

    def _brokers(self, campus: str | None = None) -> tuple[Address, ...]:
        return self._call(routes.POOL, Nothing()).all_brokers(campus) or self._config.brokers


def _new_secret() -> str:
    import secrets  # here, so that other commands start without it

    return secrets.token_urlsafe(SECRET_BYTES)


def _origin(prefix: str) -> AllowedOrigin:
    if not is_s3(prefix):
        return AllowedOrigin(prefix)
    from tidepool.client.s3 import Signer

    return AllowedOrigin(Signer().prefix(prefix), prefix)
