"""Users and their tokens. The API decides who may call this."""

from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.tokens import Tokens
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Account, LedgerRows, Table
from tidepool.broker.signer import Signer
from tidepool.model import limits
from tidepool.model.access import Act, NewUser, TokenView, hash_token, id_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import GroupName, JobId, TokenId, UserName
from tidepool.model.notices import check_mail_address
from tidepool.model.revocations import Revoked
from tidepool.model.units import format_size
from tidepool.model.views import UserRequest

ADMIN = "admin"  # whose token every broker can derive
RESCUE_COUNTER = "rescue"  # rises, past any earlier ledger's, when the pool is left with no administrator
MAX_TOKENS_PER_USER = 64  # so that revoking them all is one write
SIGNED_IN = -1  # in place of the recovery that demoted a token: only a provider has vouched for it
TOKENS_A_STEP = 20  # each has up to three rows


class Accounts:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        audit: Audit,
        issued: Tokens,
        groups: Groups,
        signer: Signer,
        default_quota: int,
        set_shares: Callable[[UserName, int, GroupName], None],
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._issued = issued
        self._groups = groups
        self._signer = signer
        self._default_quota = default_quota
        self._set_shares = set_shares
        self.on_revoke: Callable[[UserName], None] = lambda user: None  # of all that user's tokens
        self._accounts = dict(ledger.rows(Table.USER, Account))
        self._bearers = dict(ledger.rows(Table.TOKEN, UserName))
        self._tokens: dict[UserName, list[str]] = {name: [] for name in self._accounts}
        for digest, user in self._bearers.items():
            self._tokens[user].append(digest)
        self._demoted = dict(ledger.rows(Table.DEMOTED, int))
        for account in self._accounts.values():
            groups.count_user(account.group, +1)
            set_shares(account.name, account.shares, account.group)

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
        self._issued.require_in_force(digest, "Your token", ", or use `tidepool login`")
        return replace(self._accounts[user], admin=False) if digest in self._demoted else self._accounts[user]

    def may_report_revocations(self, token: str) -> bool:
        """An administrator's client is heard, but in a review not before the controllers' revocations."""
        doubt = self._outbox.doubt
        if doubt.copied or not self.belongs_to_an_administrator(token):
            return False
        return not (doubt.review and doubt.review.awaited) or self.may_end_review(token)

    def belongs_to_an_administrator(self, token: str) -> bool:
        """Even if a recovery has taken its rights."""
        return self.is_an_administrators(hash_token(token))

    def is_an_administrators(self, digest: str) -> bool:
        user = self._bearers.get(digest)
        is_vouched_for = self._demoted.get(digest) != SIGNED_IN and not self._issued.has_expired(digest)
        return user is not None and self._accounts[user].admin and is_vouched_for

    def may_end_review(self, token: str) -> bool:
        """Only one that is newer than the lost writes, and so cannot have been revoked in them."""
        digest, review = hash_token(token), self._outbox.doubt.review
        is_new = bool(review and review.has_new_token) and digest not in self._demoted
        return is_new and self._bearers.get(digest) == ADMIN

    def demote_admin_tokens(self) -> None:
        """They keep an ordinary user's rights. ADMIN gets a new one."""
        era = self._outbox.floors.sequence
        self._outbox.boundary()
        self._audit.record(
            Act.POOL_RECOVER, "", "the ledger went back in time, so entries may be missing here"
        )
        for digest, user in self._bearers.items():
            if self._accounts[user].admin and digest not in self._demoted:
                self._outbox.boundary()
                self._demoted[digest] = era
                self._outbox.put(Table.DEMOTED.key(digest), era)
        self.keep_an_admin()

    def suspend_tokens(self) -> None:
        """Until the client of each one that could revoke has been heard."""
        for digest in self._bearers:
            could_revoke = self.is_an_administrators(digest) and digest not in self._demoted
            self._issued.suspend(digest, is_awaited=could_revoke)

    def note_acceptance(self) -> None:
        self._audit.record(
            Act.POOL_RECOVER, "", "the ledger was accepted as it stood, so entries may be missing here"
        )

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
            if self._accounts[account.name].admin and self._demoted.get(hash_token(token)) == SIGNED_IN:
                raise TidepoolError(
                    Code.FORBIDDEN,
                    "A client file from `login` is never an administrator's. Have one made for you, with "
                    f"`tidepool token user {account.name}`.",
                )
            if self._accounts[account.name].admin and not account.admin:
                raise TidepoolError(
                    Code.FORBIDDEN,
                    "This token is from before the pool was restored or recovered, so it is no longer an "
                    "administrator's. Use `admin.toml` in the leading broker's folder, or get a new client "
                    f"file by running `tidepool token user {account.name}` with that.",
                )
            account.require_admin()
        return account.name if as_user is None else self.get(as_user).name

    def rights_of(self, token: str, user: UserName) -> Account:
        """The acting user's account, with no right that the token in hand lacks."""
        account = self.get(user)
        return replace(account, admin=account.admin and self.authenticate(token).admin)

    def note_read(self, token: str, owner: UserName, act: Act, job: JobId) -> None:
        """Call it once the read is allowed. Its answer then waits for the entry to be durable (rule 9)."""
        if (reader := self._bearers[digest := hash_token(token)]) != owner:
            with self._audit.acting(reader, id_of(digest)):
                self._audit.record_read(act, job, owner)

    def get(self, user: UserName) -> Account:
        if user not in self._accounts:
            raise TidepoolError(Code.NOT_FOUND, f"There is no user {user[:80]!r}.")
        return self._accounts[user]

    def find(self, user: UserName) -> Account | None:
        return self._accounts.get(user)

    def in_groups(self, folded: Collection[str]) -> list[Account]:
        return [each for each in self._accounts.values() if each.group.casefold() in folded] if folded else []

    def has_token(self, token: str) -> bool:
        return hash_token(token) in self._bearers

    def own_tokens(self, user: UserName) -> list[str]:
        """The hashes of those that expire and that she got by herself, as by signing in."""
        views = ((digest, self.token_view(digest)) for digest in self._tokens[user])
        return [digest for digest, view in views if view.issued_by == user and view.expires_at]

    def names(self) -> list[UserName]:
        return sorted(self._accounts)

    def count_tokens(self, user: UserName) -> int:
        return sum(not self._issued.has_expired(digest) for digest in self._tokens[user])

    def token_view(self, digest: str) -> TokenView:
        return self._issued.dated(digest, TokenView(id_of(digest), "user", self._bearers[digest]))

    def token_views(self, only: TokenId | None = None) -> dict[str, TokenView]:
        """By their hashes."""
        digests = (digest for user in self.names() for digest in self._tokens[user])
        return {digest: self.token_view(digest) for digest in digests if only in (None, id_of(digest))}

    def set_user(self, request: UserRequest) -> Account:
        """Makes the user, or changes the settings that are given."""
        account = self._as_asked(request)
        old = self._accounts.get(account.name)
        if account == old:
            return account
        is_demoted = old is not None and old.admin and not account.admin
        if is_demoted:
            self._require_another_admin(account.name, self._tokens[account.name])
        self._outbox.boundary()
        if is_demoted:
            self._outbox.log_revocation(Revoked.ADMIN_ROLE, account.name)
        if old and account.admin and not old.admin:
            self._outbox.cut()
            for digest in self.own_tokens(account.name):
                self._demoted[digest] = SIGNED_IN
                self._outbox.put(Table.DEMOTED.key(digest), SIGNED_IN)
        self._accounts[account.name] = account
        self._tokens.setdefault(account.name, [])
        self._groups.count_user(account.group, +1)
        self._groups.count_user(old.group if old else "", -1)
        self._set_shares(account.name, account.shares, account.group)
        self._outbox.put(Table.USER.key(account.name), account)
        changes = _changes(old or self._new(account.name), account)
        self._audit.record(Act.USER_CHANGE if old else Act.USER_ADD, account.name, changes, account.name)
        if is_demoted:
            self.keep_an_admin()
        return account

    def add_users(self, users: Sequence[NewUser], expires_in: float | None) -> None:
        """It may take many writes, and a repeat does only what is left."""
        requests = [UserRequest(each.name, None, each.shares, each.quota, each.group) for each in users]
        names = [self._as_asked(request).name for request in requests]
        secrets = [(name, each.secret) for name, each in zip(names, users, strict=True) if each.secret]
        if len(set(names)) < len(names) or len({secret for _, secret in secrets}) < len(secrets):
            raise TidepoolError(Code.INVALID, "Each user must be named once, and have a secret of their own.")
        for name, secret in secrets:
            self.require_can_add(name, hash_token(secret))
        for request in requests:
            self.set_user(request)
        for name, secret in secrets:
            self.add_token(name, secret, expires_in)

    def _new(self, name: UserName) -> Account:
        return Account(name, False, 1, self._default_quota)

    def _as_asked(self, request: UserRequest) -> Account:
        name = limits.user_name(request.name)
        old = self._accounts.get(name) or self._new(name)
        account = Account(
            name,
            old.admin if request.admin is None else request.admin,
            old.shares if request.shares is None else request.shares,
            old.quota if request.quota is None else request.quota,
            old.group if request.group is None else request.group and self._groups.named(request.group),
            old.mail if request.mail is None else request.mail,
        )
        if account.mail:
            check_mail_address("mail", account.mail)
        limits.check_range("shares", account.shares, 1, limits.MAX_SHARES)
        limits.check_range("quota, in bytes,", account.quota, 0, limits.MAX_SIZE_BYTES)
        return account

    def add_token(self, user: UserName, token: str, expires_in: float | None = None) -> None:
        """`token` must be unguessable, as from `secrets.token_urlsafe(32)`."""
        self.get(user)
        self.require_can_add(user, digest := hash_token(token))
        if digest not in self._bearers:
            self._outbox.boundary()
            if len(self._tokens[user]) >= MAX_TOKENS_PER_USER:
                self._drop_token(next(filter(self._issued.has_expired, self._tokens[user])))
            self._store_token(user, digest, expires_in)

    def require_can_add(self, user: UserName, digest: str) -> None:
        if self._bearers.get(digest, user) != user:
            raise TidepoolError(Code.CONFLICT, "That token belongs to another user. Make a new one.")
        if (
            digest not in self._bearers
            and user in self._tokens
            and self.count_tokens(user) >= MAX_TOKENS_PER_USER
        ):
            raise TidepoolError(
                Code.TOO_LARGE, f"{user} has {MAX_TOKENS_PER_USER} tokens, the limit. Revoke some first."
            )

    def _store_token(self, user: UserName, digest: str, expires_in: float | None = None) -> None:
        self._bearers[digest] = user
        self._tokens[user].append(digest)
        self._outbox.put(Table.TOKEN.key(digest), user)
        self._issued.issue(digest, expires_in, user=user)

    def revoke(self, user: UserName) -> None:
        """Revokes all of the user's tokens. Their jobs carry on."""
        self.get(user)
        self._revoke(user, list(self._tokens[user]), Revoked.USER_TOKENS, user)
        self.on_revoke(user)

    def replace_all_tokens(self, admin_token: str) -> None:
        for digest in list(self._bearers):
            self._outbox.boundary()
            self._drop_token(digest)
        self._issued.reinstate(even_if_unheard=True)
        self.set_user(UserRequest(ADMIN, admin=True))
        self._store_token(ADMIN, hash_token(admin_token))

    def revoke_digest(self, digest: str) -> None:
        if user := self._bearers.get(digest):
            self._revoke(user, [digest], Revoked.TOKEN, digest)

    def _revoke(self, user: UserName, digests: list[str], kind: Revoked, name: str) -> None:
        self._require_another_admin(user, digests)
        self._outbox.boundary()
        if len(digests) > TOKENS_A_STEP:
            self._outbox.cut()
        self._outbox.log_revocation(kind, name)
        for digest in digests:
            self._drop_token(digest)
            self._audit.record(Act.TOKEN_REVOKE, id_of(digest), user=user)
        if self._accounts[user].admin:
            self.keep_an_admin()

    def _drop_token(self, digest: str) -> None:
        self._tokens[self._bearers.pop(digest)].remove(digest)
        self._outbox.delete(Table.TOKEN.key(digest))
        self._issued.forget(digest)
        if self._demoted.pop(digest, None):
            self._outbox.delete(Table.DEMOTED.key(digest))

    def keep_an_admin(self) -> None:
        """A repeated revocation can leave none, as the ledger has lost the one who took over."""
        admins, review = set(map(self._bearers.get, self._admin_tokens())), self._outbox.doubt.review
        if ADMIN in admins or (admins and not review):
            return
        floors, last = self._outbox.floors, self._outbox.last_issued(RESCUE_COUNTER)
        if not (review and review.has_new_token):  # whose holder is repeating revocations of older ones
            self._outbox.skip(RESCUE_COUNTER, max(1, self._outbox.next_position + floors.skip - last))
        if ADMIN in self._accounts and not self._accounts[ADMIN].admin:
            for digest in list(self._tokens[ADMIN]):
                self._drop_token(digest)
        self.set_user(UserRequest(ADMIN, admin=True))
        token = self._signer.rescue_token(self._outbox.last_issued(RESCUE_COUNTER))
        self._store_token(ADMIN, hash_token(token))

    def _admin_tokens(self) -> set[str]:
        """Without those that expire, or time alone could leave the pool with no administrator."""
        digests = (
            each for name, account in self._accounts.items() if account.admin for each in self._tokens[name]
        )
        return {each for each in digests if each not in self._demoted and self._issued.end_of(each) is None}

    def _require_another_admin(self, user: UserName, leaving: list[str]) -> None:
        if (
            self._accounts[user].admin
            and self._admin_tokens().issubset(leaving)
            and not (self._outbox.is_repeating or self._outbox.doubt.review)
        ):
            raise TidepoolError(
                Code.CONFLICT,
                f"{user} is the only administrator with a token that never expires. Give another one such a "
                "token first.",
            )


def fields_changed(detail: str) -> set[str]:
    """From the words of `_changes`, which the audit log has."""
    words = (each.removeprefix("no ").partition(" ")[0] for each in detail.split(", "))
    return {"admin" if each == "administrator" else each for each in words} & {*Account.__struct_fields__}


def _changes(old: Account, new: Account) -> str:
    changes = (
        (old.admin != new.admin, "administrator" if new.admin else "no administrator"),
        (old.group != new.group, f"group {new.group}" if new.group else "no group"),
        (old.mail != new.mail, f"mail to {new.mail}" if new.mail else "no mail address"),
        (old.shares != new.shares, f"shares {new.shares}"),
        (old.quota != new.quota, f"quota {format_size(new.quota)}"),
    )
    return ", ".join(words for has_changed, words in changes if has_changed)
