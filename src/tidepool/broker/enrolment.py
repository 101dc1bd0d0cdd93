"""How nodes become members: the first broker by founding the pool, and every other with a join token.

They stay members by renewing their certificates.
"""

import logging
from collections.abc import Callable
from typing import TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from aiohttp import web

from tidepool.broker.api.requests import refuse_if_abandoned
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.accounts.users import ADMIN
from tidepool.broker.leadership import Leadership
from tidepool.broker.peers import BrokerPeers
from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.fleet import HostInfo
from tidepool.model.job import Stamp
from tidepool.model.views import Member, UserRequest
from tidepool.net.addresses import checked_address, checked_listen_address
from tidepool.net.brokers import exchange
from tidepool.net.http import bearer_token, json_response, require_member
from tidepool.net.identity import Identity, Role, tls_name
from tidepool.node.authority import checked_public_key, holder_of, proves_key, public_key_of
from tidepool.node.create import certify, fingerprint
from tidepool.node.enrolment import (
    ENROL_PATH,
    LEVEL_PARAMETER,
    NEIGHBOURS_PATH,
    RENEW_PATH,
    SERVERS_PATH,
    WAKE_COMMAND_PATH,
    Enrolled,
    EnrolRequest,
    Renewal,
    Servers,
)
from tidepool.node.folder import ADMIN_FILE, Folder, PoolKeys
from tidepool.node.hardware import tag_of
from tidepool.node.succession import SUCCESSION_PATH, Succession

T = TypeVar("T")

_STANDING_PATH = "/peers/standing/"
_MAX_REQUEST_BYTES = 4096

log = logging.getLogger(__name__)


def seed_new_pool(core: BrokerCore, folder: Folder) -> None:
    """Puts the administrator and the founding broker into an empty ledger, and leaves any other alone."""
    if core.members.of_role(Role.BROKER):
        return
    key = fingerprint(public_key_of(folder.credentials.key.read_text()))
    campus, inside = folder.identity.campus, folder.inside_address
    core.members.add(Member(folder.name, Role.BROKER, campus, None, key, folder.address, inside=inside))
    core.accounts.set_user(UserRequest(ADMIN, admin=True))
    core.accounts.add_token(ADMIN, folder.pool_keys().admin_token)


def hand_over_rescue_token(folder: Folder, token: str) -> None:
    """To whoever has this broker's folder, and so the pool's keys."""
    path = folder.path / ADMIN_FILE
    if not (path.exists() and token.encode() in path.read_bytes()):
        config = {"brokers": folder.admin_addresses, "token": token, "ca": folder.pool_keys().authority}
        write_file(path, msgspec.toml.encode(config))
        log.warning("%s has a new token for the user admin.", path)


def enrolment_routes(
    leadership: Leadership, folder: Folder, peers: BrokerPeers, session: aiohttp.ClientSession
) -> list[web.RouteDef]:
    keys = folder.pool_keys()
    formers = [each.authority for each in keys.history]

    async def enrol(request: web.Request) -> web.Response:
        secret = bearer_token(request)
        asked = _checked(await _read(request, EnrolRequest))
        owns_key = proves_key(asked.proof, asked.public_key, secret)
        holder, certified = (
            holder_of(asked.certificate, keys.authority) if asked.certificate else (None, None)
        )

        level = request.query.get(LEVEL_PARAMETER, "")[:9]

        def admit(core: BrokerCore) -> tuple[Member, Servers, Stamp]:
            if not core.trust.is_grave and core.members.grant_of(secret).role is Role.BROKER:
                core.old_brokers.require_may_join(int(level) if level.isdecimal() else None)
            key = fingerprint(asked.public_key)
            known = core.members.get(asked.name)
            if known and owns_key and (holder, certified) == (_identity_of(known), asked.public_key):
                core.members.learn_key(known, key)
            if asked.replace:
                has_own_tag = asked.hardware and asked.name.endswith(f"-{tag_of(asked.hardware)}")
                # A tag is short, so two machines can have one. It decides only if nothing else does.
                is_itself = has_own_tag and not (known and known.hardware)
                core.replacements.make_way(secret, asked.name, key, None if is_itself else asked.hardware)
            member = core.members.enrol(
                secret,
                asked.name,
                key,
                asked.address,
                owns_key=owns_key,
                inside=asked.inside,
                hardware=asked.hardware,
            )
            return member, _servers(core, member.name, member.campus), core.stamp()

        refuse_if_abandoned(request)
        member, known, stamp = await leadership.call(admit)
        identity = _identity_of(member)
        certificate = certify(keys, identity, asked.public_key, member.address)
        shared_keys = keys if member.role is Role.BROKER else None
        return json_response(Enrolled(identity, certificate, known.brokers, shared_keys, known.inside, stamp))

    async def renew(request: web.Request) -> web.Response:
        shown = (await _read(request, Renewal)).certificate
        try:
            holder, public_key = holder_of(shown, keys.authority)
        except TidepoolError:
            holder, public_key = holder_of(shown, *formers)
            member = await leadership.call(lambda core: _on_record(core, holder, public_key))
        else:
            certified = Member(
                holder.name, holder.role, holder.campus, holder.lab or None, enrolment=holder.enrolment
            )
            member = await leadership.call(lambda core: core.sites.renewer(certified))
        return json_response(Renewal(next_certificate(keys, member, holder, public_key)))

    async def succession(request: web.Request) -> web.Response:
        signatures = tuple(each.signature for each in keys.history)
        return json_response(Succession((*formers, keys.authority), signatures))

    async def servers(request: web.Request) -> web.Response:
        asker = require_member(request, *Role)
        if not leadership.leading:  # the asker may not know how to reach the broker that does
            return json_response(await _ask_the_leader(session, peers, asker))
        return json_response(await leadership.call(lambda core: _servers(core, asker.name, asker.campus)))

    async def standing(request: web.Request) -> web.Response:
        require_member(request, Role.BROKER)
        name, campus = request.match_info["name"], request.query.get("campus", "")
        return json_response(await leadership.call(lambda core: _servers(core, name, campus)))

    async def neighbours(request: web.Request) -> web.Response:
        host = require_member(request, Role.HOST)
        return json_response(await leadership.call(lambda core: _neighbours(core, host)))

    async def wake_command(request: web.Request) -> web.Response:
        host, lab = require_member(request, Role.HOST), request.match_info["lab"]

        def read(core: BrokerCore) -> str:
            labs = core.members.plan(core.members.require(host.name).campus).labs
            core.members.refuse_if_replaced(host.name, host.enrolment)
            return next((each.wake_command for each in labs if each.name == lab), "")

        return json_response(await leadership.call(read))

    return [
        web.get(WAKE_COMMAND_PATH + "{lab}", wake_command),
        web.post(ENROL_PATH, enrol),
        web.post(RENEW_PATH, renew),
        web.get(SUCCESSION_PATH, succession),
        web.get(SERVERS_PATH, servers),
        web.get(_STANDING_PATH + "{name}", standing),
        web.get(NEIGHBOURS_PATH, neighbours),
    ]


async def _ask_the_leader(session: aiohttp.ClientSession, peers: BrokerPeers, asker: Identity) -> Servers:
    """Which refuses if the asker is revoked."""
    for address, report in peers.reports.items():
        if report.leading:
            path = _STANDING_PATH + quote(asker.name, safe="") + f"?campus={quote(asker.campus)}"
            said = await exchange(session, address, tls_name(Role.BROKER), "GET", path, None, 2.0, 1 << 20)
            return msgspec.json.decode(said, type=Servers)
    raise TidepoolError(Code.UNAVAILABLE, "The brokers are choosing a leader. Try again.")


def _on_record(core: BrokerCore, holder: Identity, public_key: bytes) -> Member:
    """Anybody may have a former authority's key, so its certificate proves nothing that the ledger lacks."""
    core.require_running()
    member = core.members.require(holder.name)
    if member.role is Role.BROKER or member.key != fingerprint(public_key):
        raise TidepoolError(
            Code.FORBIDDEN,
            f"The pool's key has changed, and it has no record of this key for {member.name}. Join again.",
        )
    return member


def next_certificate(keys: PoolKeys, member: Member, holder: Identity, public_key: bytes) -> str:
    """A member that a recovery took back has no key on record, so its role and place must match too."""
    if holder != _identity_of(member) or member.key not in ("", fingerprint(public_key)):
        raise TidepoolError(
            Code.FORBIDDEN, f"Another machine has enrolled as {member.name}. Join again under a new name."
        )
    return certify(keys, holder, public_key, member.address)


async def renew_own(folder: Folder, is_enrolled: Callable[[], bool], present: str) -> str:
    """A broker signs for itself, so that a pool can start after all its brokers' certificates expired."""
    if not is_enrolled():
        raise TidepoolError(Code.FORBIDDEN, "This broker has been revoked. Stop it.")
    keys = folder.pool_keys()
    _, public_key = holder_of(present, keys.authority)
    return certify(keys, folder.identity, public_key, folder.address)


def _identity_of(member: Member) -> Identity:
    return Identity(member.role, member.name, member.campus, member.lab or "", member.enrolment)


def _servers(core: BrokerCore, asker: str, campus: str) -> Servers:
    core.members.refuse_if_revoked(asker)
    sites = sorted(core.members.of_role(Role.SITE), key=lambda site: site.campus != campus)
    controllers = tuple(site.address for site in sites if site.address and not site.revoked)
    return Servers(core.members.brokers(), controllers, core.members.inside_addresses().get(campus, {}))


def _neighbours(core: BrokerCore, asker: Identity) -> list[HostInfo]:
    """Its own line, and two hosts in touch from each other lab of its campus and from each other campus."""
    core.members.require(asker.name)
    core.members.refuse_if_replaced(asker.name, asker.enrolment)
    groups: dict[tuple[str, str], list[HostInfo]] = {}
    for host in core.reports.host_lines():
        if host.state.in_touch and (host.name == asker.name or host.lab != asker.lab):
            group = groups.setdefault((host.campus, host.lab if host.campus == asker.campus else ""), [])
            if len(group) < 2:
                group.append(
                    HostInfo(
                        host.name,
                        host.campus,
                        host.lab,
                        host.state,
                        address=host.address,
                        own_address=host.own_address,
                    )
                )
    return [host for group in groups.values() for host in group]


async def _read(request: web.Request, kind: type[T]) -> T:
    body = await request.clone(client_max_size=_MAX_REQUEST_BYTES).read()
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise TidepoolError(Code.INVALID, f"That is not a request to enrol or renew: {error}.") from None


def _checked(asked: EnrolRequest) -> EnrolRequest:
    """Checks all that signing needs, so that a name is never taken by a request that then fails."""
    checked_public_key(asked.public_key)
    if asked.inside is not None:
        checked_listen_address(asked.inside)
    if asked.address is not None:
        checked_address(asked.address)
    return asked
