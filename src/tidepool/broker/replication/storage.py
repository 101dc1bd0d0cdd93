"""A broker's ledger files, and reading the ledger out of those that will not be run again.

format          the version of all this
ledger.sqlite   a lone broker's ledger
etcd/           the member's data; with a file `learner` in it until the member may vote
salvaged        the furthest ledger read from either, kept until a new generation has it on two disks
"""

import asyncio
import logging
import secrets
import shutil
import socket
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from tidepool.broker.ledger.etcd import record_pages
from tidepool.broker.ledger.gateway import Gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import Record, read_all
from tidepool.broker.ledger.sqlite import SqliteLedger
from tidepool.broker.replication.cluster import Cluster
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.process import MemberStopped, make_credentials, running_etcd
from tidepool.durable import make_directory, open_versioned_directory, sync_directory, write_file
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.http import client_session
from tidepool.net.tls import client_context

READ_ATTEMPTS = 3
READ_SECONDS = 300.0
_LOOPBACK = "127.0.0.1"

log = logging.getLogger(__name__)


class Salvage(msgspec.Struct, frozen=True):
    disk: Disk
    records: list[Record]


class Storage:
    def __init__(self, data: Path) -> None:
        self.directory = data / "ledger"
        self.sqlite = self.directory / "ledger.sqlite"
        self.etcd = self.directory / "etcd"
        self._learner = self.etcd / "learner"
        self._salvaged = self.directory / "salvaged"
        open_versioned_directory(self.directory, Format.LEDGER)
        data.chmod(0o700)  # SQLite makes its files readable by all, and they hold every job's variables

    async def salvage(self, brokers: dict[Address, str]) -> Salvage | None:
        """The furthest ledger on this disk. `brokers` are the seats of one that was in SQLite."""
        if self.sqlite.exists():
            with closing(SqliteLedger(self.sqlite)) as ledger:
                records = await read_all(await ledger.take())
            await asyncio.to_thread(self._keep, Salvage(Disk(0, 0, brokers, opened=False), records))
            self.sqlite.unlink()
        if self.etcd.exists() and not self._learner.exists() and (found := await self._read_member()):
            await asyncio.to_thread(self._keep, found)
            await self.discard_member()
        return await asyncio.to_thread(self._kept)

    async def discard_member(self) -> None:
        """Renames it first, so that a crash leaves no half of it to be read."""
        discarded = self.directory / "discarded"
        await asyncio.to_thread(shutil.rmtree, discarded, ignore_errors=True)
        if self.etcd.exists():
            self.etcd.rename(discarded)
            sync_directory(self.directory)
            await asyncio.to_thread(shutil.rmtree, discarded)

    async def new_member(self) -> None:
        await self.discard_member()
        make_directory(self.etcd)
        self.etcd.chmod(0o700)
        write_file(self._learner, b"")

    def may_vote(self) -> None:
        self._learner.unlink()
        sync_directory(self.etcd)

    def discard_salvage(self) -> None:
        self._salvaged.unlink(missing_ok=True)
        for path in self.directory.glob(f"{self.sqlite.name}*"):
            path.unlink()

    def _kept(self) -> Salvage | None:
        try:
            return msgspec.msgpack.decode(self._salvaged.read_bytes(), type=Salvage)
        except FileNotFoundError:
            return None

    def _keep(self, found: Salvage) -> None:
        kept = self._kept()
        if not kept or (found.disk.generation, found.disk.revision) >= (
            kept.disk.generation,
            kept.disk.revision,
        ):
            write_file(self._salvaged, msgspec.msgpack.encode(found))

    async def _read_member(self) -> Salvage | None:
        for _ in range(READ_ATTEMPTS):
            try:
                async with asyncio.timeout(READ_SECONDS):
                    return await self._read_member_alone()
            except (MemberStopped, Unanswered, TimeoutError) as error:
                log.warning("Could not read the ledger in %s: %s", self.etcd, str(error) or "too slow")
        log.error("The ledger in %s is unreadable, and counts as an empty disk.", self.etcd)
        return None

    async def _read_member_alone(self) -> Salvage | None:
        """Runs it as a cluster of one, with keys that nobody else trusts, so it can reach no old peer."""
        credentials = make_credentials(self.directory / "salvage-keys", secrets.token_bytes(32), _LOOPBACK)
        clients, peers = _free_addresses()
        settings = {
            "FORCE_NEW_CLUSTER": "true",
            "LISTEN_CLIENT_URLS": f"https://{clients}",
            "ADVERTISE_CLIENT_URLS": f"https://{clients}",
            "LISTEN_PEER_URLS": f"https://{peers}",
            "HEARTBEAT_INTERVAL": "10",
            "ELECTION_TIMEOUT": "100",
        }
        async with (
            client_session(client_context(credentials)) as session,
            running_etcd(self.etcd, credentials, settings),
        ):
            gateway = Gateway(session, lambda: [clients])
            while True:
                with suppress(Unanswered):
                    view = await Cluster(gateway).view()
                    break
            records = [record async for page in record_pages(gateway) for record in page]
        return Salvage(view.disk, records) if view else None


def _free_addresses() -> tuple[Address, Address]:
    with socket.create_server((_LOOPBACK, 0)) as first, socket.create_server((_LOOPBACK, 0)) as second:
        return f"{_LOOPBACK}:{first.getsockname()[1]}", f"{_LOOPBACK}:{second.getsockname()[1]}"
