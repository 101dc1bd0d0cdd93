"""Users and their tokens. The ledger holds only a token's hash. The API decides who may call this."""

from collections.abc import Callable

from blake3 import blake3

from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Account, Snapshot, Table
from tidepool.broker.signer import Signer
from tidepool.model import limits
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.views import UserRequest
from tidepool.model.withdrawals import Withdrawn

ADMIN = "admin"  # whose token every broker can derive
RESCUE_COUNTER = "rescue"  # rises, past any earlier ledger's, when the pool is left with no administrator
MAX_TOKENS_PER_USER = 64  # so that revoking them all is one write


def hash_token(token: str) -> str:
    return blake3(token.encode(errors="backslashreplace")).hexdigest()


class Accounts:
    def __init__(
        self,
        snapshot: Snapshot,
        outbox: Outbox,
        signer: Signer,
        default_quota: int,
        set_shares: Callable[[UserName, int], None],
    ) -> None:
        self._outbox = outbox
        self._signer = signer
        self._default_quota = default_quota
        self._set_shares = set_shares
        self._accounts = dict(snapshot.rows(Table.USER, Account))
        self._bearers = dict(snapshot.rows(Table.TOKEN, UserName))
        self._tokens: dict[UserName, list[str]] = {name: [] for name in self._accounts}
        for digest, user in self._bearers.items():
            self._tokens[user].append(digest)
        for account in self._accounts.values():
            set_shares(account.name, account.shares)

    @property
    def rescue_token(self) -> str | None:
        """ADMIN's, if it was given a new one by `keep_an_admin`. Only a broker's operator can learn it."""
        number = self._outbox.last_issued(RESCUE_COUNTER)
        token = self._signer.rescue_token(number)
        return token if number and hash_token(token) in self._bearers else None

    def authenticate(self, token: str) -> Account:
        user = self._bearers.get(hash_token(token))
        doubt = self._outbox.doubt
        self._outbox.refuse_if(doubt.copied or (doubt.review and user != ADMIN))
        if user is None:
            raise TidepoolError(
                Code.UNAUTHENTICATED,
                "This pool does not know your token, or it was revoked. Ask an administrator for a new one.",
            )
        return self._accounts[user]

    def is_witness(self, token: str) -> bool:
        """Whether its client's word on withdrawals counts. In a review, another's may have been revoked.

        But if ADMIN has only a rescue token, the client file that was used last is another's.
        """
        user, doubt = self._bearers.get(hash_token(token)), self._outbox.doubt
        if user is None or doubt.copied or not self._accounts[user].admin:
            return False
        if not doubt.review or user == ADMIN:
            return True
        return doubt.review.is_covered and not doubt.review.awaited and self.rescue_token is not None

    def may_end_review(self, token: str) -> bool:
        """Of a witness. One who is not ADMIN may have been revoked by another, whose client alone knows."""
        user = self._bearers[hash_token(token)]
        return user == ADMIN or self._admins() <= {ADMIN, user}

    def acting_user(self, token: str, as_user: UserName | None, needs_admin: bool = False) -> UserName:
        """The token's user, or the one for whom an administrator acts."""
        account = self.authenticate(token)
        if needs_admin or as_user is not None:
            account.require_admin()
        return account.name if as_user is None else self.get(as_user).name

    def get(self, user: UserName) -> Account:
        if user not in self._accounts:
            raise TidepoolError(Code.NOT_FOUND, f"There is no user {user[:80]!r}.")
        return self._accounts[user]

    def names(self) -> list[UserName]:
        return sorted(self._accounts)

    def count_tokens(self, user: UserName) -> int:
        return len(self._tokens[user])

    def set_user(self, request: UserRequest) -> Account:
        """Makes the user, or changes the settings that are given."""
        limits.check_name("user name", request.name)
        old = self._accounts.get(request.name) or Account(request.name, False, 1, self._default_quota)
        account = Account(
            request.name,
            old.admin if request.admin is None else request.admin,
            old.shares if request.shares is None else request.shares,
            old.quota if request.quota is None else request.quota,
        )
        limits.check_range("shares", account.shares, 1, limits.MAX_SHARES)
        limits.check_range("quota, in bytes,", account.quota, 0, limits.MAX_SIZE_BYTES)
        if not account.admin:
            self._require_another_admin(old)
        self._outbox.boundary()
        if old.admin and not account.admin:
            self._outbox.withdraw(Withdrawn.ADMIN_ROLE, account.name)
        self._accounts[account.name] = account
        self._tokens.setdefault(account.name, [])
        self._set_shares(account.name, account.shares)
        self._outbox.put(Table.USER.key(account.name), account)
        if old.admin and not account.admin:
            self.keep_an_admin()
        return account

    def add_token(self, user: UserName, token: str) -> None:
        """`token` must be unguessable, as from `secrets.token_urlsafe(32)`."""
        self.get(user)
        digest = hash_token(token)
        if self._bearers.get(digest) == user:
            return
        if digest in self._bearers:
            raise TidepoolError(Code.CONFLICT, "That token belongs to another user. Make a new one.")
        if len(self._tokens[user]) >= MAX_TOKENS_PER_USER:
            raise TidepoolError(
                Code.TOO_LARGE, f"{user} has {MAX_TOKENS_PER_USER} tokens, the limit. Revoke them first."
            )
        self._outbox.boundary()
        self._bearers[digest] = user
        self._tokens[user].append(digest)
        self._outbox.put(Table.TOKEN.key(digest), user)

    def revoke(self, user: UserName) -> None:
        """Revokes all of the user's tokens. Their jobs carry on."""
        self._require_another_admin(self.get(user))
        self._outbox.boundary()
        self._outbox.withdraw(Withdrawn.USER_TOKENS, user)
        self._drop_tokens(user)
        if self.get(user).admin:
            self.keep_an_admin()

    def _drop_tokens(self, user: UserName) -> None:
        for digest in self._tokens[user]:
            del self._bearers[digest]
            self._outbox.delete(Table.TOKEN.key(digest))
        self._tokens[user] = []

    def keep_an_admin(self) -> None:
        """A repeated withdrawal can leave none, as the ledger has lost the one who took over.

        A review serves only ADMIN, so no other will do then.
        """
        if ADMIN not in (admins := self._admins()) and (not admins or self._outbox.doubt.review):
            self._outbox.skip(RESCUE_COUNTER, self._outbox.next_position)
            self._tokens.setdefault(ADMIN, [])
            self._drop_tokens(ADMIN)
            self.set_user(UserRequest(ADMIN, admin=True))
            self.add_token(ADMIN, self._signer.rescue_token(self._outbox.last_issued(RESCUE_COUNTER)))

    def _admins(self) -> set[UserName]:
        return {name for name, account in self._accounts.items() if account.admin and self._tokens[name]}

    def _require_another_admin(self, leaving: Account) -> None:
        if leaving.admin and not self._admins() - {leaving.name} and not self._outbox.is_repeating:
            raise TidepoolError(
                Code.CONFLICT, f"{leaving.name} is the only administrator. Give another one a token first."
            )
