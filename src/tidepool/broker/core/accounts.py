"""Users and their tokens. The ledger holds only a token's hash. The API decides who may call this."""

from collections.abc import Callable

from blake3 import blake3
from msgspec.structs import replace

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
        self._demoted = dict(snapshot.rows(Table.DEMOTED, int))
        for account in self._accounts.values():
            set_shares(account.name, account.shares)

    @property
    def rescue_token(self) -> str | None:
        """ADMIN's, if it was given a new one by `_rescue`. Only a broker's operator can learn it."""
        number = self._outbox.last_issued(RESCUE_COUNTER)
        token = self._signer.rescue_token(number)
        return token if number and hash_token(token) in self._bearers else None

    def authenticate(self, token: str) -> Account:
        user = self._bearers.get(digest := hash_token(token))
        doubt = self._outbox.doubt
        self._outbox.refuse_if(doubt.copied or (doubt.review and not self.may_end_review(token)))
        if user is None:
            raise TidepoolError(
                Code.UNAUTHENTICATED,
                "This pool does not know your token, or it was revoked. Ask an administrator for a new one.",
            )
        return replace(self._accounts[user], admin=False) if digest in self._demoted else self._accounts[user]

    def may_report_withdrawals(self, token: str) -> bool:
        """An administrator's client is heard, but in a review not before the controllers' revocations."""
        user, doubt = self._bearers.get(hash_token(token)), self._outbox.doubt
        if user is None or doubt.copied or not self._accounts[user].admin:
            return False
        return not (doubt.review and doubt.review.awaited) or self.may_end_review(token)

    def may_end_review(self, token: str) -> bool:
        """Only one that is newer than the lost writes, and so cannot have been revoked in them."""
        digest, review = hash_token(token), self._outbox.doubt.review
        is_new = bool(review and review.has_new_token) and digest not in self._demoted
        return is_new and self._bearers.get(digest) == ADMIN

    def demote_admin_tokens(self) -> None:
        """They keep an ordinary user's rights. ADMIN gets a new one."""
        era = self._outbox.floors.sequence
        for digest, user in self._bearers.items():
            if self._accounts[user].admin and digest not in self._demoted:
                self._outbox.boundary()
                self._demoted[digest] = era
                self._outbox.put(Table.DEMOTED.key(digest), era)
        self.keep_an_admin()

    def reinstate_admin_tokens(self) -> None:
        """Those that the last recovery demoted."""
        for digest in [each for each, era in self._demoted.items() if era == self._outbox.floors.sequence]:
            self._outbox.boundary()
            del self._demoted[digest]
            self._outbox.delete(Table.DEMOTED.key(digest))

    def acting_user(self, token: str, as_user: UserName | None, needs_admin: bool = False) -> UserName:
        """The token's user, or the one for whom an administrator acts."""
        account = self.authenticate(token)
        if needs_admin or as_user is not None:
            if self._accounts[account.name].admin and not account.admin:
                raise TidepoolError(
                    Code.FORBIDDEN,
                    "This token is from before the pool was restored or recovered, so it is no longer an "
                    "administrator's. Use `admin.toml` in the leading broker's folder, or get a new client "
                    f"file by running `tidepool token user {account.name}` with that.",
                )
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
        self._store_token(user, digest)

    def _store_token(self, user: UserName, digest: str) -> None:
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
            if self._demoted.pop(digest, None):
                self._outbox.delete(Table.DEMOTED.key(digest))
        self._tokens[user] = []

    def keep_an_admin(self) -> None:
        """A repeated withdrawal can leave none, as the ledger has lost the one who took over."""
        admins, review = self._admins(), self._outbox.doubt.review
        if ADMIN in admins or (admins and not review):
            return
        floors, last = self._outbox.floors, self._outbox.last_issued(RESCUE_COUNTER)
        if not (review and review.has_new_token):  # whose holder is repeating revocations of older ones
            self._outbox.skip(RESCUE_COUNTER, max(1, self._outbox.next_position + floors.skip - last))
        if ADMIN in self._accounts and not self._accounts[ADMIN].admin:
            self._drop_tokens(ADMIN)
        self.set_user(UserRequest(ADMIN, admin=True))
        token = self._signer.rescue_token(self._outbox.last_issued(RESCUE_COUNTER))
        self._store_token(ADMIN, hash_token(token))

    def _admins(self) -> set[UserName]:
        admins = (name for name, account in self._accounts.items() if account.admin)
        return {name for name in admins if any(each not in self._demoted for each in self._tokens[name])}

    def _require_another_admin(self, leaving: Account) -> None:
        if (
            leaving.admin
            and not self._admins() - {leaving.name}
            and not (self._outbox.is_repeating or self._outbox.doubt.review)
        ):
            raise TidepoolError(
                Code.CONFLICT, f"{leaving.name} is the only administrator. Give another one a token first."
            )
