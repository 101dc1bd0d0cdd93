"""What the routes about users, tokens and the audit log do."""

from collections.abc import Callable, Iterator
from itertools import groupby
from typing import Any, TypeVar

from msgspec.structs import asdict, replace

from tidepool.broker.core import BrokerCore
from tidepool.model import routes
from tidepool.model.access import (
    Act,
    BackupKeyRequest,
    Me,
    NewUsersRequest,
    Tokens,
    TokenView,
    hash_token,
    id_of,
)
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import TokenId, UserName
from tidepool.model.levels import Level
from tidepool.model.routes import BatchAnswer, Nothing, Route, TokenRequest
from tidepool.model.sign_in import Provider, Providers
from tidepool.model.views import Submitted, UserRequest, UserView
from tidepool.net.urls import check_private_way

A = TypeVar("A")

_ACTS = {
    routes.SUBMIT: Act.JOB_SUBMIT,
    routes.SUBMIT_BATCH: Act.JOB_SUBMIT,
    routes.REMOVE: Act.JOB_REMOVE,
    routes.SET_DEFAULT_IMAGE: Act.POOL_IMAGE,
    routes.SET_DEFAULT_CONTAINER: Act.POOL_CONTAINER,
}


def audited(
    core: BrokerCore, token: str, user: UserName, route: Route[Any, Any], job: str, step: Callable[[], A]
) -> A:
    """Carries out any change. Those to users, tokens and nodes make their own entries."""
    actor = core.accounts.authenticate(token).name
    act = _ACTS.get(route) or (f"job.{route.path.rpartition('/')[2]}" if "{job}" in route.path else "")
    made: list[str] = []

    def record() -> None:
        subject, detail = (job, f"as {made[0]}" if made else "") if job else ("".join(made), "")
        core.audit.record(act, subject, detail, "" if route.admin else user)

    with core.audit.acting(actor, id_of(hash_token(token))):
        if not (act and (route.admin or actor != user)):
            return step()
        with core.audit.recording(record, only_if_cut=route is routes.SUBMIT_BATCH):
            answer = step()
            if isinstance(answer, Submitted):
                made.append(answer.id)
        for ids in _ranges(answer) if isinstance(answer, BatchAnswer) else ():
            core.audit.record(act, ids, user=user)
        return answer


def _ranges(batch: BatchAnswer) -> Iterator[str]:
    numbers = sorted({int(each) for each in batch.outcomes if isinstance(each, str)})
    for _, run in groupby(enumerate(numbers), lambda each: each[1] - each[0]):
        first, *others = (number for _, number in run)
        yield f"{first}-{others[-1]}" if others else str(first)


def me(core: BrokerCore, user: UserName, token: str) -> Me:
    view = replace(core.reports.user(user), admin=core.accounts.rights_of(token, user).admin)
    asked_with = core.accounts.token_view(hash_token(token))
    return Me(**asdict(view), token=asked_with, gets_messages=core.notices.can_reach(user))


def set_user(core: BrokerCore, _user: UserName, _subject: str, request: UserRequest) -> UserView:
    name = core.accounts.set_user(request).name
    if request.forget_sign_in:
        core.sign_ins.forget(name)
    return core.reports.user(name)


def add_users(core: BrokerCore, _user: UserName, _subject: str, request: NewUsersRequest) -> Nothing:
    core.accounts.add_users(request.users, request.expires_in)
    return Nothing()


def add_token(core: BrokerCore, _user: UserName, name: str, request: TokenRequest) -> UserView:
    core.accounts.add_token(name, request.secret, request.expires_in)
    return core.reports.user(name)


def revoke_user(core: BrokerCore, _user: UserName, name: str, _request: Nothing) -> UserView:
    core.accounts.revoke(name)
    return core.reports.user(name)


def add_provider(core: BrokerCore, _user: UserName, _subject: str, provider: Provider) -> Providers:
    core.old_brokers.require_none("Signing in")
    if provider.trusts_email:
        core.old_brokers.require_none("--trust-email", Level.AFTER_0_6)
    check_private_way(provider.issuer)
    return core.sign_ins.add(provider)


def set_backup_key(core: BrokerCore, _user: UserName, _subject: str, request: BackupKeyRequest) -> Nothing:
    core.old_brokers.require_none("An encrypted backup")
    core.backup_key.set(request)
    return Nothing()


def tokens(core: BrokerCore, _user: UserName, _subject: str, _request: Nothing) -> Tokens:
    return Tokens((*core.accounts.token_views().values(), *core.members.token_views().values()))


def revoke_token(core: BrokerCore, _user: UserName, token: TokenId, _request: Nothing) -> TokenView:
    for views, revoke in (
        (core.accounts.token_views(token), core.accounts.revoke_digest),
        (core.members.token_views(token), core.members.revoke_join_digest),
    ):
        for digest, view in views.items():
            revoke(digest)
            return view
    raise TidepoolError(
        Code.NOT_FOUND, f"No token has the id {token}, or it was revoked. `tidepool token list` shows them."
    )
