"""Keeps a running node's certificate fresh. Open connections go on, and new ones use the new certificate.
When the pool's key has changed, it takes the new authority too, and ends the open connections.

It reads the expiry off the line above the certificate, so a host's agent need not load `cryptography`.
"""

import asyncio
import logging
import random
import re
import ssl
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import NoReturn, TypeAlias, TypeVar

import msgspec

from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.brokers import exchange
from tidepool.net.http import client_session
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import (
    SERVER_MARK,
    MemberContext,
    client_context,
    peer_context,
    server_context,
    unverified_context,
    vault_context,
    verify_own,
    visitor_context,
)
from tidepool.node.enrolment import EXPIRY_LABEL, LIFETIME, RENEW_PATH, Renewal
from tidepool.node.folder import Folder, Layout
from tidepool.node.succession import BROKERS_PATH, SUCCESSION_PATH, Succession, read_brokers

T = TypeVar("T")
Learnt: TypeAlias = Callable[[], Sequence[Address]]

RENEW_WITHIN = LIFETIME * 3 / 4  # so a node may be off, or its clock wrong, for nine months
LOOK_SECONDS = 3600.0
FOLLOW_SECONDS = 1.0
FIRST_RETRY_SECONDS = 1.0
LAST_RETRY_SECONDS = 300.0
# Between looks for a new authority. Hosts are many, but their controller will soon take them for lost.
FIRST_PAUSE_SECONDS, PAUSE_GROWTH, LAST_PAUSE_SECONDS = 0.3, 1.2, {Role.SITE: 1.0, Role.HOST: 4.0}
_ANSWER_SECONDS = 10.0
_MAX_ANSWER_BYTES = 1 << 20

log = logging.getLogger(__name__)


def expiry_of(certificate: str) -> float | None:
    """In Unix time. None for a certificate from before they expired."""
    match = re.match(rf"{EXPIRY_LABEL}(\S+)\n", certificate)
    return datetime.fromisoformat(match[1]).timestamp() if match else None


class NodeTls:
    """The node's TLS contexts."""

    def __init__(self, folder: Folder, *, admits_visitors: bool = False) -> None:
        self._folder = folder
        self._admits_visitors = admits_visitors or folder.identity.role is Role.BROKER
        self._files = folder.credentials
        Layout(folder.path).spares.mend()  # the folder may have been loaded seconds ago
        try:
            verify_own(self._files)
            self._loaded = self._files.certificate.read_text()
            self._authority = self._files.authority.read_text()
            expiry_of(self._loaded)
        except (OSError, ValueError) as error:
            raise TidepoolError(
                Code.UNFIT_MACHINE,
                f"A certificate or the key in {self._files.key.parent} is damaged or unreadable ({error}). "
                "Restore credentials/ from a backup, or revoke the node and join under a new name.",
            ) from None
        self._contexts = self._new_contexts()
        self.client, self.client_of_vault, self.client_of_peer, self.server = self._contexts
        self.on_new_authority: Callable[[], None] = lambda: None
        self._met_stranger, self._changing = asyncio.Event(), asyncio.Lock()
        self.client.on_stranger = self.client_of_vault.on_stranger = self._met_stranger.set

    async def keep_renewed(self, brokers: Learnt, controllers: Learnt = tuple) -> NoReturn:
        """Given the servers that the node has learnt of since it joined."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_authorities(brokers, controllers))
            await self.keep_renewed_by(lambda present: self._ask(brokers, self._authority, present))

    async def keep_renewed_by(self, renew: Callable[[str], Awaitable[str]]) -> NoReturn:
        """`renew` is given the present certificate, and returns the next."""
        retry = FIRST_RETRY_SECONDS
        while True:
            try:
                async with self._changing:
                    await self._renew_if_due(renew)
            except (TidepoolError, OSError, ValueError) as error:
                log.warning("Cannot renew this node's certificate yet: %s", error)
                await asyncio.sleep(random.uniform(retry / 2, retry))
                retry = min(2 * retry, LAST_RETRY_SECONDS)
            else:
                retry = FIRST_RETRY_SECONDS
                await asyncio.sleep(LOOK_SECONDS)

    async def follow_renewals(self) -> NoReturn:
        """For a node's second process."""
        while True:
            await asyncio.sleep(FOLLOW_SECONDS)
            with suppress(OSError, ValueError):  # out of descriptors for a while, or the file is damaged
                await self._load()

    def _new_contexts(self) -> tuple[MemberContext, MemberContext, MemberContext, MemberContext]:
        files, role = self._files, self._folder.identity.role
        client, server = client_context(files), server_context(files, members_only=not self._admits_visitors)
        if role is not Role.HOST:  # so that it need not queue at a broker
            client.set_alpn_protocols(SERVER_MARK)
        return client, vault_context(files), peer_context(files), server

    async def _follow_authorities(self, brokers: Learnt, controllers: Learnt) -> NoReturn:
        pause, complaint = FIRST_PAUSE_SECONDS, ""
        while True:
            await self._met_stranger.wait()
            try:
                async with self._changing:
                    await self._take_next_authority(brokers, controllers)
            except (TidepoolError, OSError, ValueError) as error:
                if complaint != (complaint := str(error)):
                    log.warning("A server was not verified. If the pool's key has changed: %s", error)
                pause = min(pause * PAUSE_GROWTH, LAST_PAUSE_SECONDS[self._folder.identity.role])
            else:
                pause = FIRST_PAUSE_SECONDS
            self._met_stranger.clear()
            await asyncio.sleep(random.uniform(pause / 2, pause))

    async def _take_next_authority(self, brokers: Learnt, controllers: Learnt) -> None:
        """Only with a certificate from it, which takes a leader. So half a change strands no node."""

        def follow(answer: bytes) -> str:
            return msgspec.json.decode(answer, type=Succession).after(self._authority)

        look = partial(self._ask_any, tls=unverified_context(), method="GET", body=None)
        try:
            heir = await look(self._all(brokers), path=SUCCESSION_PATH, read=follow)
        except TidepoolError:
            if not controllers():
                raise
            # The brokers may have moved too. These are only places to look, so they need no proof.
            named = await look(controllers(), path=BROKERS_PATH, read=read_brokers)
            brokers = partial(tuple, named)
            heir = await look(named, path=SUCCESSION_PATH, read=follow)
        renewed = await self._ask(brokers, heir, self._loaded)
        files = {self._files.authority: heir.encode(), self._files.certificate: renewed.encode()}
        await asyncio.to_thread(Layout(self._folder.path).change_together, files)
        await self._load()

    async def _load(self) -> str:
        """Returns the certificate. A damaged one raises, and the one in use stays."""
        if (present := await asyncio.to_thread(self._files.certificate.read_text)) != self._loaded:
            verify_own(self._files)
            if (authority := self._files.authority.read_text()) != self._authority:
                for context, heir in zip(self._contexts, self._new_contexts(), strict=True):
                    context.give_way_to(heir)
                self._authority = authority
                self.on_new_authority()
                log.info("The pool's key has changed. This node now trusts only the new one.")
            for context in self._contexts:
                context.present.load_cert_chain(self._files.certificate, self._files.key)
            self._loaded = present
        return present

    async def _renew_if_due(self, renew: Callable[[str], Awaitable[str]]) -> None:
        present = await self._load()
        until = expiry_of(present) or time.time()
        if until - time.time() > RENEW_WITHIN.total_seconds():
            return
        renewed = await renew(present)
        if (expiry_of(renewed) or 0) <= until:
            raise TidepoolError(Code.INVALID, "The new one would expire sooner. Check the brokers' clocks.")
        await asyncio.to_thread(write_file, self._files.certificate, renewed.encode(), 0o644)
        await self._load()
        log.info("Renewed this node's certificate. %s", renewed.partition("\n")[0])

    async def _ask(self, brokers: Learnt, authority: str, present: str) -> str:
        """It dials as a visitor, because an expired certificate would end the handshake."""
        tls, body = visitor_context(authority), msgspec.json.encode(Renewal(present))
        read = msgspec.json.Decoder(Renewal).decode
        return (await self._ask_any(self._all(brokers), tls, "POST", RENEW_PATH, body, read)).certificate

    def _all(self, brokers: Learnt) -> list[Address]:
        return list({*brokers(), *self._folder.brokers})

    async def _ask_any(
        self,
        brokers: Sequence[Address],
        tls: ssl.SSLContext,
        method: str,
        path: str,
        body: bytes | None,
        read: Callable[[bytes], T],
    ) -> T:
        failure = TidepoolError(Code.UNAVAILABLE, "It knows of no broker.")
        async with client_session(tls, self._folder.source_ip) as session:
            for broker in random.sample(brokers, len(brokers)):
                ask = partial(exchange, session, broker, tls_name(Role.BROKER), method, path)
                try:
                    return read(await ask(body, _ANSWER_SECONDS, _MAX_ANSWER_BYTES))
                except TidepoolError as error:
                    failure = error
                except msgspec.DecodeError:
                    failure = TidepoolError(Code.UNAVAILABLE, f"The server at {broker} is not a broker.")
        raise failure
