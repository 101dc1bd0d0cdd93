"""The providers that may vouch for users, and what a verified sign-in gives."""

import re
from collections.abc import Mapping

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.accounts.groups import Groups
from tidepool.broker.core.accounts.users import Accounts
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import LedgerRows, Table
from tidepool.broker.signer import Signer
from tidepool.model.access import Act, hash_token
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import USER_PATTERN, GroupName, UserName
from tidepool.model.limits import check_range, is_group_name, user_name
from tidepool.model.sign_in import MAX_PROVIDERS, Provider, Providers, SignedIn
from tidepool.model.views import UserRequest


class SignIns:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        audit: Audit,
        accounts: Accounts,
        groups: Groups,
        signer: Signer,
    ) -> None:
        self._outbox = outbox
        self._audit = audit
        self._accounts = accounts
        self._groups = groups
        self._signer = signer
        self._providers = dict(ledger.rows(Table.PROVIDER, Provider))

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
        check_range("the number of providers", len({*self._providers, domain}), 1, MAX_PROVIDERS)
        if self._providers.get(domain) != provider:
            self._providers[domain] = provider
            self._outbox.boundary()
            self._outbox.put(Table.PROVIDER.key(domain), provider)
            self._audit.record(Act.PROVIDER_ADD, domain, provider.issuer)
        return self.view

    def remove(self, domain: str) -> Providers:
        del self._providers[domain := self.provider(domain).domain]
        self._outbox.boundary()
        self._outbox.delete(Table.PROVIDER.key(domain))
        self._audit.record(Act.PROVIDER_REMOVE, domain)
        return self.view

    def admit(self, provider: Provider, signed: str, claims: Mapping[str, object]) -> SignedIn:
        """`signed` is what the provider's signature covers. To show it again gives the same token."""
        self._outbox.refuse_if(self._outbox.doubt.copied or self._outbox.doubt.review)
        if self.provider(provider.domain) != provider:
            raise TidepoolError(Code.UNAVAILABLE, "The provider's settings have just changed. Try again.")
        name, token = self._user_in(provider, claims), self._signer.sign_in_token(signed)
        if name in self._accounts.names() and self._accounts.get(name).admin:
            raise TidepoolError(
                Code.FORBIDDEN,
                f"{name} is an administrator, whose file comes only from `tidepool token user`.",
            )
        with self._audit.acting(name, ""):
            account = self._accounts.set_user(UserRequest(name, group=self._group_in(provider, claims)))
            self._accounts.add_token(name, token, provider.lifetime)
        expires_at = self._accounts.token_view(hash_token(token)).expires_at
        return SignedIn(name, account.group, token, expires_at or 0.0)

    def _user_in(self, provider: Provider, claims: Mapping[str, object]) -> UserName:
        said = claims.get(provider.user_claim)
        if not isinstance(said, str):
            raise TidepoolError(
                Code.FORBIDDEN,
                f"The provider gives no `{provider.user_claim}`. Ask an administrator to name another claim.",
            )
        if provider.user_claim == "email" and claims.get("email_verified", True) not in (True, "true"):
            raise TidepoolError(Code.FORBIDDEN, "The provider has not verified your mail address.")
        name = user_name(said if "@" in said else f"{said}@{provider.domain}")
        owners = (each for each in self._providers if f".{name.partition('@')[2]}".endswith(f".{each}"))
        if max(owners, key=len, default=None) != provider.domain:
            raise TidepoolError(Code.FORBIDDEN, f"The provider of {provider.domain} cannot vouch for {name}.")
        return name

    def _group_in(self, provider: Provider, claims: Mapping[str, object]) -> GroupName | None:
        """None, which changes nothing, if the provider says nothing of groups and the pool expects none."""
        said = claims.get(provider.groups_claim)
        if said is None and not provider.groups:
            return None
        texts = (
            each.removeprefix("/")
            for each in (said if isinstance(said, list) else [said])
            if isinstance(each, str)
        )
        named = [self._groups.named(text) for text in texts if is_group_name(text)]
        if provider.groups:
            folded = {name.casefold() for name in named}
            return next((each for each in provider.groups if each.casefold() in folded), "")
        known = {each.name for each in self._groups.views()}
        return min(named, key=lambda name: name not in known, default="")
