"""Keeps a running node's certificate fresh. Open connections go on, and new ones use the new certificate.

It reads the expiry off the line above the certificate, so a host's agent need not load `cryptography`.
"""

import asyncio
import logging
import random
import re
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from typing import NoReturn

import msgspec

from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net.brokers import exchange
from tidepool.net.http import client_session
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import (
    SERVER_MARK,
    client_context,
    peer_context,
    server_context,
    vault_context,
    verify_own,
    visitor_context,
)
from tidepool.node.enrolment import EXPIRY_LABEL, LIFETIME, RENEW_PATH, Renewal
from tidepool.node.folder import Folder, Layout

RENEW_WITHIN = LIFETIME * 3 / 4  # so a node may be off, or its clock wrong, for nine months
LOOK_SECONDS = 3600.0
FOLLOW_SECONDS = 1.0
FIRST_RETRY_SECONDS = 1.0
LAST_RETRY_SECONDS = 300.0
_ANSWER_SECONDS = 10.0
_MAX_ANSWER_BYTES = 16 << 10

log = logging.getLogger(__name__)


def expiry_of(certificate: str) -> float | None:
    """In Unix time. None for a certificate from before they expired."""
    match = re.match(rf"{EXPIRY_LABEL}(\S+)\n", certificate)
    return datetime.fromisoformat(match[1]).timestamp() if match else None


class NodeTls:
    """The node's TLS contexts."""

    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._files = folder.credentials
        Layout(folder.path).spares.mend()  # the folder may have been loaded seconds ago
        try:
            verify_own(self._files)
            self._loaded = self._files.certificate.read_text()
            expiry_of(self._loaded)
        except (OSError, ValueError) as error:
            raise TidepoolError(
                Code.UNFIT_MACHINE,
                f"A certificate or the key in {self._files.key.parent} is damaged or unreadable ({error}). "
                "Restore credentials/ from a backup, or revoke the node and join under a new name.",
            ) from None
        self.client = client_context(self._files)
        if folder.identity.role is not Role.HOST:  # so that it need not queue at a broker
            self.client.set_alpn_protocols(SERVER_MARK)
        self.client_of_vault = vault_context(self._files)
        self.client_of_peer = peer_context(self._files)
        self.server = server_context(self._files, members_only=folder.identity.role is not Role.BROKER)

    async def keep_renewed(self, brokers: Callable[[], Sequence[Address]]) -> NoReturn:
        """`brokers` are those that the node has learnt of since it joined."""
        await self.keep_renewed_by(partial(self._ask, brokers))

    async def keep_renewed_by(self, renew: Callable[[str], Awaitable[str]]) -> NoReturn:
        """`renew` is given the present certificate, and returns the next."""
        retry = FIRST_RETRY_SECONDS
        while True:
            try:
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

    async def _load(self) -> str:
        """Returns the certificate. A damaged one raises, and the one in use stays."""
        if (present := await asyncio.to_thread(self._files.certificate.read_text)) != self._loaded:
            verify_own(self._files)
            for context in (self.client, self.client_of_vault, self.client_of_peer, self.server):
                context.load_cert_chain(self._files.certificate, self._files.key)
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

    async def _ask(self, learnt: Callable[[], Sequence[Address]], present: str) -> str:
        """It dials as a visitor, because an expired certificate would end the handshake."""
        brokers = list({*learnt(), *self._folder.brokers})
        body = msgspec.json.encode(Renewal(present))
        failure = TidepoolError(Code.UNAVAILABLE, "It knows of no broker.")
        tls = visitor_context(await asyncio.to_thread(self._files.authority.read_text))
        async with client_session(tls, self._folder.source_ip) as session:
            for broker in random.sample(brokers, len(brokers)):
                ask = partial(exchange, session, broker, tls_name(Role.BROKER), "POST", RENEW_PATH)
                try:
                    answer = await ask(body, _ANSWER_SECONDS, _MAX_ANSWER_BYTES)
                except TidepoolError as error:
                    failure = error
                else:
                    return msgspec.json.decode(answer, type=Renewal).certificate
        raise failure
