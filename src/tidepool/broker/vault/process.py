"""The vault runs in a child of the broker, so that hosts' traffic and its disk work leave the core's loop.

    hosts, other vaults ==> the broker's port --(marked connections)--> the vault's process
    users ================> the broker's process --(calls)------------> the vault's process
                            the broker's core <--(questions)----------- any vault's process

The two live and die together.
"""

import asyncio
import socket
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NamedTuple, NoReturn

from aiohttp import web

from tidepool.broker.api.errors import errors_as_json
from tidepool.broker.signer import Signer
from tidepool.broker.tasks import first_of
from tidepool.broker.vault.condition import LOOK_SECONDS
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.leader_client import LocalCore
from tidepool.broker.vault.peers import Lines
from tidepool.broker.vault.routes import routes
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Address
from tidepool.net import handover, ping
from tidepool.net.calls import Here, There, answer_calls
from tidepool.net.http import client_session, serve_entrance
from tidepool.net.tls import VAULT_MARK
from tidepool.node.folder import Folder
from tidepool.node.one_core import keep_on_one_core
from tidepool.node.renewal import NodeTls
from tidepool.node.running import end_child, run_in_child

BEAT_SECONDS = 0.1
# Counted in beats, not seconds, so that a pause of both processes condemns neither.
DOUBTED_AFTER_BEATS = 10
DEAD_AFTER_BEATS = 150
LONGEST_SLEEP_BEATS = 3  # on a busy machine every sleep is late, and that time counts


class _Lines(NamedTuple):
    connections: socket.socket
    calls: socket.socket
    questions: socket.socket


class VaultProcess:
    """The broker's end. Making it forks, so it must be made before any loop or thread."""

    def __init__(self, folder: Folder) -> None:
        disk = Disk(folder.data / "vault")
        pairs = handover.line_for_connections(), socket.socketpair(), socket.socketpair()
        self._lines, theirs = (_Lines(*ends) for ends in zip(*pairs, strict=True))
        self._pid = run_in_child(lambda: _serve(folder, disk, theirs), without=self._lines)
        for line in theirs:
            line.close()
        self.reach = There[Vault](self._lines.calls)
        self.handover = handover.Sender(VAULT_MARK, self._lines.connections)
        self.level: frozenset[str] = frozenset()  # the brokers known to have all that this vault has
        self.disk_trouble = ""

    async def run(self, local_core: LocalCore, brokers: Callable[[], Mapping[str, Address]]) -> NoReturn:
        await first_of(self.reach.run(), answer_calls(local_core, self._lines.questions), self._beat(brokers))
        raise TidepoolError(Code.UNAVAILABLE, "The vault's process has stopped. Start this broker again.")

    async def watch_disk(self, others_can_serve: Callable[[], bool]) -> NoReturn:
        while True:
            with suppress(TidepoolError):
                self.disk_trouble = await self.reach(Vault.disk_trouble, others_can_serve())
            await asyncio.sleep(LOOK_SECONDS)

    def end(self) -> None:
        """Once this returns, nothing writes to the vault's disk. All that it acknowledged is synced."""
        end_child(self._pid)

    async def _beat(self, brokers: Callable[[], Mapping[str, Address]]) -> None:
        """Returns if the vault is stuck. A leader reads all output through it, so it must give way."""
        while True:
            beat = asyncio.create_task(self.reach(Vault.learn_brokers, brokers()))
            try:
                beats = 0.0
                while beats < DEAD_AFTER_BEATS:
                    began = time.monotonic()
                    await asyncio.sleep(BEAT_SECONDS)
                    if beat.done():
                        break
                    beats += min((time.monotonic() - began) / BEAT_SECONDS, LONGEST_SLEEP_BEATS)
                    if beats > DOUBTED_AFTER_BEATS:
                        self.level = frozenset()
                else:
                    return
                self.level = frozenset() if beat.exception() else beat.result()
            finally:
                beat.cancel()


async def _serve(folder: Folder, disk: Disk, lines: _Lines) -> None:
    tls, local_core = NodeTls(folder), There[LocalCore](lines.questions)
    to_vaults, to_cores = (
        client_session(each, folder.source_ip) for each in (tls.client_of_vault, tls.client)
    )
    async with to_vaults, to_cores:
        signer = Signer(folder.pool_keys().secret)
        vault = Vault(disk, folder.name, signer, local_core, Lines(to_vaults, to_cores))
        app = web.Application(middlewares=[errors_as_json])
        app.add_routes(routes(Here(vault), vault.leader_client.answer, vault.peers.brokers))
        entrance = ping.Diverter(handover.Receiver(lines.connections), signer.ping_secret)
        async with serve_entrance(app, entrance, tls.server):
            await first_of(
                local_core.run(),
                answer_calls(vault, lines.calls),
                vault.run(),
                tls.follow_renewals(),
                keep_on_one_core(),
            )
