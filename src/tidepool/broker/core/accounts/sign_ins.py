"""The providers that may vouch for users, and what a verified sign-in gives."""

import re
from collections.abc import Callable, Iterable, Iterator

from msgspec import UNSET
from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.claims import Claims, groups_in, require_verified, user_in
from tidepool.broker.core.accounts.datasets import Datasets
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Account, LedgerRows, Subject, Table
from tidepool.broker.core.settings import Clock
from tidepool.broker.signer import Signer
from tidepool.model.access import Act, hash_token
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import USER_PATTERN, GroupName, UserName
from tidepool.model.limits import check_range
from tidepool.model.sign_in import CLOCK_SECONDS, FRESH_SECONDS, MAX_PROVIDERS, Provider, Providers, SignedIn
from tidepool.model.views import UserRequest

_SETTLED_COUNTER = "settled-merges"  # the rows of that table, when groups were last settled


def domain_of(name: UserName, domains: Iterable[str]) -> str | None:
    """Of the provider that may vouch for her."""
    owners = (each for each in domains if f".{name.partition('@')[2]}".endswith(f".{each}"))
    return max(owners, key=len, default=None)


def claims_by_members(one: LedgerRows, other: LedgerRows) -> Iterator[str]:
    """The homes that one's users would have denied to the other's sign-ins, had that ledger known of them."""
    own, claimed = ({name.partition("/")[2] for name in x.raw(Table.GROUP_HOME)} for x in (one, other))
    domains = {*one.raw(Table.PROVIDER), *other.raw(Table.PROVIDER)}
    for name, account in one.rows(Table.USER, Account):
        group, there = account.group.casefold(), other.row(Table.USER, name, Account)
        is_news = group in claimed and group not in own and not (there and there.group == account.group)
        if is_news and (domain := domain_of(name, domains)):
            yield Table.GROUP_HOME.key(f"{domain}/{group}")


class SignIns:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        audit: Audit,
        accounts: Accounts,
        groups: Groups,
        datasets: Datasets,
        signer: Signer,
        clock: Clock,
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._accounts = accounts
        self._groups = groups
        self._datasets = datasets
        self._signer = signer
        self._providers = dict(ledger.rows(Table.PROVIDER, Provider))
        self._clock = clock
        self._subjects = dict(ledger.rows(Table.SUBJECT, Subject))
        self._homes: dict[str, set[str]] = {}  # each group's domains
        for domain, _, group in (name.partition("/") for name in ledger.raw(Table.GROUP_HOME)):
            self._homes.setdefault(group, set()).add(domain)
        accounts.on_revoke = self._note_revoked
        unsettled = len(ledger.raw(Table.MERGED)) - outbox.last_issued(_SETTLED_COUNTER)
        if unsettled and not outbox.halt:
            self._settle_homes()  # a merge brings providers and claims that sign-ins here knew nothing of
            self._end_sharing(set(self._homes))
            outbox.skip(_SETTLED_COUNTER, unsettled)

    @property
    def view(self) -> Providers:
        return Providers(tuple(provider for _, provider in sorted(self._providers.items())))

    def provider(self, domain: str) -> Provider:
        if (found := self._providers.get(domain.removeprefix("@").lower())) is None:
            raise TidepoolError(Code.NOT_FOUND, f"This pool has no provider for {domain[:80]!r}.")
        return found

    def add(self, provider: Provider) -> Providers:
        domain = provider.domain.removeprefix("@").lower()
        if not re.match(USER_PATTERN, f"someone@{domain}"):
            raise TidepoolError(Code.INVALID, f"{domain[:80]!r} is not a mail domain, such as north.edu.")
        provider = replace(provider, domain=domain, groups=tuple(map(self._groups.named, provider.groups)))
        provider = replace(provider, trusts_email=provider.trusts_email or UNSET)  # which 0.6.0 can read
        check_range("the number of providers", len({*self._providers, domain}), 1, MAX_PROVIDERS)
        if (old := self._providers.get(domain)) != provider:
            self._settle_homes()  # which an earlier release, a merge or a crash may have left unsettled
            self._outbox.boundary()
            self._providers[domain] = provider
            self._outbox.put(Table.PROVIDER.key(domain), provider)
            self._audit.record(Act.PROVIDER_ADD, domain, provider.issuer)
            self._settle_homes()
            own = {each.casefold() for each in (*provider.groups, *(old.groups if old else ()))}
            self._end_sharing(set(self._namers()), lambda campus, group: campus == domain or group in own)
        return self.view

    def remove(self, domain: str) -> Providers:
        domain = self.provider(domain).domain
        self._settle_homes()
        for account in self._accounts.in_groups({each.name.casefold() for each in self._groups.views()}):
            if account.name not in self._subjects and self._domain_of(account.name) == domain:
                self._outbox.boundary()
                self._store(account.name, Subject())  # she may have signed in under 0.6.0, which kept none
        self._outbox.boundary()
        del self._providers[domain]
        self._outbox.delete(Table.PROVIDER.key(domain))
        self._audit.record(Act.PROVIDER_REMOVE, domain)
        return self.view

    def admit(self, provider: Provider, signed: str, claims: Claims) -> SignedIn:
        """`signed` is what the provider's signature covers. To show it again gives the same token."""
        self._outbox.refuse_if(self._outbox.doubt.copied or self._outbox.doubt.review)
        if self.provider(provider.domain) != provider:
            raise TidepoolError(Code.UNAVAILABLE, "The provider's settings have just changed. Try again.")
        name, token = user_in(provider, claims), self._signer.sign_in_token(signed)
        if self._domain_of(name) != provider.domain:
            raise TidepoolError(Code.FORBIDDEN, f"The provider of {provider.domain} cannot vouch for {name}.")
        if (old := self._accounts.find(name)) and old.admin:
            raise TidepoolError(
                Code.FORBIDDEN,
                f"{name} is an administrator, whose file comes only from `tidepool token user`.",
            )
        subject = self._checked_subject(name, provider, claims)
        if not self._accounts.has_token(token):  # or this repeat might undo a later change of her group
            subject = self._with_unspent(subject, hash_token(signed), float(str(claims["iat"])))
            self._accounts.require_can_add(name, hash_token(token))
            group = self._group_in(provider, claims, name)
            with self._audit.acting(name, ""):
                self._outbox.cut()
                self._accounts.set_user(UserRequest(name, group=group))
                self._accounts.add_token(name, token, provider.lifetime)
            self._store(name, replace(subject, group=group or ""))
            if group and not provider.groups:
                self._set_homes(group.casefold(), {provider.domain})
        expires_at = self._accounts.token_view(hash_token(token)).expires_at
        return SignedIn(name, self._accounts.get(name).group, token, expires_at or 0.0)

    def forget(self, name: UserName) -> None:
        if (known := self._subjects.get(name)) and known.subject:
            self._outbox.boundary()
            self._store(name, replace(known, provider="", subject=""))
            self._audit.record(Act.USER_CHANGE, name, "sign-in forgotten", name)

    def _note_revoked(self, name: UserName) -> None:
        if self._domain_of(name):
            self._store(name, replace(self._subjects.get(name, Subject()), revoked_at=int(self._clock.wall)))

    def _store(self, name: UserName, subject: Subject) -> None:
        self._subjects[name] = subject
        self._outbox.put(Table.SUBJECT.key(name), subject)

    def _domain_of(self, name: UserName) -> str | None:
        return domain_of(name, self._providers)

    def _campus_of(self, name: UserName, group: str) -> str | None:
        """The domain of her provider, even if that has been removed."""
        if (domain := self._domain_of(name)) or name not in self._subjects:
            return domain
        return domain_of(name, self._homes.get(group, ())) or name.partition("@")[2]

    def _checked_subject(self, name: UserName, provider: Provider, claims: Claims) -> Subject:
        """An account belongs to the first who signs in to it, until its domain is given another provider."""
        known = self._subjects.get(name, Subject())
        new = replace(known, provider=f"{provider.issuer} {provider.client_id}", subject=str(claims["sub"]))
        require_verified(provider, claims, is_known=new == known)
        if known.provider == new.provider and new != known:
            raise TidepoolError(
                Code.FORBIDDEN,
                f"Another of the provider's accounts has signed in as {name}. If you are that same person, "
                f"ask an administrator to run `tidepool user {name} --forget-sign-in`.",
            )
        return new

    def _with_unspent(self, subject: Subject, digest: str, issued_at: float) -> Subject:
        if digest in subject.shown or issued_at < subject.revoked_at:
            raise TidepoolError(Code.UNAUTHENTICATED, "That sign-in was revoked. Run `tidepool login` again.")
        stale = self._clock.wall - FRESH_SECONDS - CLOCK_SECONDS
        fresh = {each: at for each, at in subject.shown.items() if at > stale}
        return replace(subject, shown=fresh | {digest: issued_at})

    def _group_in(self, provider: Provider, claims: Claims, user: UserName) -> GroupName | None:
        """None, which changes nothing, for an administrator's choice where the provider has no say."""
        said = groups_in(provider, claims)
        if said is None and not provider.groups and not self._has_a_providers_group(user):
            return None
        named = [self._groups.named(text) for text in said or ()]
        if provider.groups:
            folded = {name.casefold() for name in named}
            return next((each for each in provider.groups if each.casefold() in folded), "")
        known, others = {each.name for each in self._groups.views()}, self._of_others(provider, named)
        own = (name for name in named if name.casefold() not in others)
        return min(own, key=lambda name: name not in known, default="")

    def _has_a_providers_group(self, user: UserName) -> bool:
        """If she has signed in only under 0.6.0, it is not known who chose it."""
        known, account = self._subjects.get(user, Subject()), self._accounts.find(user)
        if account and (known.shown or known.was_put_out):
            return account.group == known.group
        return bool(account and self._accounts.own_tokens(user))

    def _of_others(self, provider: Provider, groups: list[GroupName]) -> set[str]:
        """It may put no user in those, since nobody has said that its own of that name are the same."""
        folded = {name.casefold() for name in groups}
        others = folded.intersection(self._namers())
        others |= {each for each in folded if self._homes.get(each, set()) - {provider.domain}}
        for account in self._accounts.in_groups(folded.difference(others, self._homes)):
            if self._campus_of(account.name, account.group.casefold()) not in (None, provider.domain):
                others.add(account.group.casefold())
        return others

    def _namers(self) -> dict[str, set[str]]:
        """The domains whose providers name each group."""
        namers: dict[str, set[str]] = {}
        for each in self._providers.values():
            for group in each.groups:
                namers.setdefault(group.casefold(), set()).add(each.domain)
        return namers

    def _settle_homes(self) -> None:
        """A group belongs to the providers that name it, and stays with the last that did."""
        for group, domains in self._namers().items():
            self._outbox.boundary()
            self._set_homes(group, domains)

    def _set_homes(self, group: str, domains: set[str]) -> None:
        before, self._homes[group] = self._homes.get(group, set()), domains
        for domain in sorted(before - domains):
            self._outbox.delete(Table.GROUP_HOME.key(f"{domain}/{group}"))
        for domain in sorted(domains - before):
            self._outbox.put(Table.GROUP_HOME.key(f"{domain}/{group}"), True)

    def _end_sharing(self, groups: set[str], concerns: Callable[[str, str], bool] = lambda *_: True) -> None:
        """Outsiders leave those, and so do their datasets, which were meant for a group of the same name."""
        namers = self._namers()

        def is_outsider(user: UserName, group: GroupName) -> bool:
            domain = self._campus_of(user, folded := group.casefold())
            if folded not in groups or not domain or not concerns(domain, folded):
                return False
            return domain not in namers[folded] if folded in namers else bool(self._homes[folded] - {domain})

        def may_share(user: UserName, group: GroupName) -> bool:
            account = self._accounts.find(user)
            return bool(account and (account.admin or account.group == group))

        for account in self._accounts.in_groups(groups):
            if is_outsider(account.name, account.group) and self._has_a_providers_group(account.name):
                self._put_out(account.name)
        self._datasets.unshare(lambda user, group: is_outsider(user, group) and not may_share(user, group))

    def _put_out(self, user: UserName) -> None:
        """If an administrator puts her back, that is then known to be his choice."""
        self._accounts.set_user(UserRequest(user, group=""))
        self._store(user, replace(self._subjects.get(user, Subject()), group="", was_put_out=True))
