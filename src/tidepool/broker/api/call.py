"""One request, as its handler sees it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from operator import not_
from typing import TypeAlias, TypeVar

import msgspec
from blake3 import blake3

from tidepool.broker.api.access import audited
from tidepool.broker.api.dates import LEAST_POSITION_HEADER, Date
from tidepool.broker.api.subjects import subject_of_key, subjects_of
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.callers import ChangeId, ForgottenError, NeedsPositionError
from tidepool.broker.core.schema import Account
from tidepool.broker.departures import Departures
from tidepool.broker.leadership import Leadership
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import TidepoolError
from tidepool.model.ids import UserName
from tidepool.model.job import Stamp
from tidepool.model.problem import Problem
from tidepool.model.routes import FORGOTTEN, POSITION_HEADER, REMOVE, A, Q, Route
from tidepool.net.calls import Reach

LONG_CHANGE_SECONDS = 20.0

T = TypeVar("T")
Use: TypeAlias = Callable[[BrokerCore, UserName], T]


@dataclass(frozen=True, slots=True)
class Call:
    """The token is checked in the same step that uses the core, so a revoked one changes nothing."""

    leadership: Leadership
    vault: Reach[Vault]
    token: str
    needs_admin: bool
    as_user: UserName | None
    subject: str  # the job or the name in the path
    stamp: Stamp | None  # that the client was given earlier
    linger: float = 0.0  # to which a wait is drawn out
    departures: Departures | None = None
    change_id: ChangeId | None = None
    last_revocation: int = 0  # when its stamp was given
    date: Date = field(default_factory=Date)
    brokers_in_touch: Callable[[], Mapping[str, bool]] = dict
    answer_headers: dict[str, str] = field(default_factory=dict)

    async def run(self, use: Use[T]) -> T:
        return await self.leadership.call(lambda core: use(core, self._user(core)))

    async def show(self, read: Callable[[BrokerCore, Account], T]) -> T:
        """As `run`, for an answer of which an administrator sees more."""
        return await self.run(lambda core, user: read(core, core.accounts.rights_of(self.token, user)))

    async def change(self, route: Route[Q, A], request: Q, use: Use[A]) -> A:
        """As `run`, but never after a later change, and at most once if the caller has named it."""

        def carry_out(core: BrokerCore) -> tuple[A | TidepoolError, str]:
            user = self._user(core)
            subjects = subjects_of(route.path, user, self.subject, request)
            if route is REMOVE and (key := core.control.key_of(user, self.subject)):  # which it may free
                subjects.append(subject_of_key(user, key))
            asked = msgspec.json.encode((route.method, route.path, user, self.subject, request))
            fingerprint = blake3(asked).digest(8)

            def step() -> A:
                return audited(core, self.token, user, route, self.subject, lambda: use(core, user))

            try:
                if self.change_id is None:
                    sent_after, connection = self.date
                    answer = core.callers.in_order(sent_after, fingerprint, subjects, step, connection)
                    if (sent_after or 0) < core.callers.soon_forgotten:  # close it before it must be refused
                        self.answer_headers[LEAST_POSITION_HEADER] = "0"
                    return answer, str(core.callers.position)
                outcome = core.callers.once(
                    core.accounts.authenticate(self.token).name,
                    self.change_id,
                    fingerprint,
                    subjects,
                    lambda: msgspec.msgpack.encode(step()),
                )
            except ForgottenError as error:
                return error, FORGOTTEN
            except NeedsPositionError as error:
                if self.change_id is None:
                    self.answer_headers[LEAST_POSITION_HEADER] = str(error.least)
                return error, str(core.callers.position)
            if isinstance(outcome, Problem):
                return outcome.error(), str(core.callers.position)
            return msgspec.msgpack.decode(outcome, type=route.answer), str(core.callers.position)

        def is_under_way(core: BrokerCore) -> bool:
            return core.long_changes.is_under_way(self.subject)

        (answer, position), is_long = await self.leadership.call(
            lambda core: (carry_out(core), is_under_way(core))
        )
        if is_long:  # so that what its caller reads next shows all of it
            await self.leadership.watch(self.subject, is_under_way, not_, LONG_CHANGE_SECONDS)
        if position:
            self.answer_headers[POSITION_HEADER] = position
        if isinstance(answer, TidepoolError):
            raise answer
        return answer

    async def until(self, is_ready: Use[bool]) -> None:
        """For work that the core does a slice of with each commit."""
        commit_loop = self.leadership.commit_loop()
        while not await commit_loop.peek(lambda core: is_ready(core, self._user(core))):
            await commit_loop.committed()

    async def watch(self, read: Use[T], done: Callable[[T], bool], seconds: float) -> T:
        """Read again whenever the job in the path changes, until `done` or for `seconds` at most."""
        if not seconds:
            return await self.run(read)
        return await self.leadership.watch(
            self.subject, lambda core: read(core, self._user(core)), done, max(seconds, self.linger)
        )

    def _user(self, core: BrokerCore) -> UserName:
        if stamp := self.stamp and core.signer.without_count(self.stamp, self.last_revocation):
            core.trust.refuse_other_recovery(stamp)
            core.sites.witness(stamp)
            core.require_running()
        if core.trust.has_recovered:
            core.trust.hear_client(self.token, stamp, self.last_revocation)
        return core.accounts.acting_user(self.token, self.as_user, self.needs_admin)
