"""What users' tokens and join tokens have in common: an id, an issuer and perhaps an end.

The ledger holds only a token's hash. One from 0.4.0 has no row here, and never expires.
"""

from datetime import UTC, datetime

from msgspec.structs import replace

from tidepool.broker.core.accounts.audit import Audit
from tidepool.broker.core.outbox import Outbox
from tidepool.broker.core.schema import Issued, LedgerRows, Table
from tidepool.broker.core.settings import Clock
from tidepool.model.access import Act, TokenView, id_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import UserName


class Tokens:
    def __init__(self, ledger: LedgerRows, outbox: Outbox, audit: Audit, clock: Clock) -> None:
        self._outbox = outbox
        self._audit = audit
        self._clock = clock
        self._issued = dict(ledger.rows(Table.ISSUED, Issued))
        self._suspended = dict(ledger.rows(Table.SUSPENDED, bool))
        self._awaited = {digest for digest, is_awaited in self._suspended.items() if is_awaited}

    def issue(self, digest: str, expires_in: float | None, detail: str = "", user: UserName = "") -> None:
        now = self._clock.wall
        end = None if expires_in is None else now + expires_in
        self._issued[digest] = Issued(now, self._audit.actor, end)
        self._outbox.put(Table.ISSUED.key(digest), self._issued[digest])
        lifetime = "never expires" if end is None else f"expires {_date(end)}"
        self._audit.record(Act.TOKEN_ISSUE, id_of(digest), ", ".join(filter(None, (detail, lifetime))), user)

    def forget(self, digest: str) -> None:
        if self._issued.pop(digest, None):
            self._outbox.delete(Table.ISSUED.key(digest))
        if self._outbox.is_repeating:  # so whatever it had revoked is known too
            self.note_heard(digest)

    def suspend(self, digest: str, *, is_awaited: bool = False) -> None:
        """It may have been revoked in lost writes, of which only administrators' clients know."""
        if digest not in self._suspended or is_awaited:
            self._outbox.boundary()
            self._store_suspended(digest, is_awaited)

    @property
    def awaits_a_client(self) -> bool:
        return bool(self._awaited)

    def note_heard(self, digest: str) -> None:
        if digest in self._awaited:
            self._store_suspended(digest, False)

    def reinstate(self, *, even_if_unheard: bool = False) -> None:
        if not self._suspended or (self._awaited and not even_if_unheard):
            return
        for digest in self._suspended:
            self._outbox.boundary()
            self._outbox.delete(Table.SUSPENDED.key(digest))
        self._suspended.clear()
        self._awaited.clear()

    def _store_suspended(self, digest: str, is_awaited: bool) -> None:
        self._suspended[digest] = is_awaited
        (self._awaited.add if is_awaited else self._awaited.discard)(digest)
        self._outbox.put(Table.SUSPENDED.key(digest), is_awaited)

    def explain_suspension(self) -> str:
        if len(self._suspended) <= len(self._awaited) <= 1:
            return ""
        return (
            "The pool was restored, and older tokens are suspended, since a revocation may be lost. An "
            "administrator can run `tidepool brokers` with each administrator's old client file (tokens "
            f"{', '.join(sorted(map(id_of, self._awaited))[:10])}), or repeat any recent `revoke` and run "
            "`tidepool broker recover DIR` on the broker."
        )

    def end_of(self, digest: str) -> float | None:
        return issued.expires_at if (issued := self._issued.get(digest)) else None

    def has_expired(self, digest: str) -> bool:
        """Nothing is deleted for it, so a leader whose clock is fast does no lasting harm."""
        return (end := self.end_of(digest)) is not None and self._clock.wall >= end

    def require_in_force(self, digest: str, what: str, other_way: str = "") -> None:
        if self.has_expired(digest):
            raise TidepoolError(
                Code.UNAUTHENTICATED,
                f"{what} expired on {_date(self.end_of(digest) or 0)}. Ask an administrator for a new one"
                f"{other_way}.",
            )
        if digest in self._suspended and self._awaited != {digest}:  # whose own word would prove nothing
            raise TidepoolError(Code.UNAVAILABLE, self.explain_suspension())

    def dated(self, digest: str, view: TokenView) -> TokenView:
        if (issued := self._issued.get(digest)) is None:
            return view
        state = "suspended" if digest in self._suspended and view.state == "valid" else view.state
        state = "expired" if self.has_expired(digest) else state
        return replace(
            view, issued_at=issued.at, issued_by=issued.by, expires_at=issued.expires_at, state=state
        )


def _date(wall: float) -> str:
    return f"{datetime.fromtimestamp(wall, UTC):%Y-%m-%d %H:%M} UTC"
