"""A broker's ledger files, and reading the ledger out of those that will not be run again.

format          the version of all this
ledger.sqlite   a lone broker's ledger, and `ledger.sqlite.spare` its second copy
etcd/           the member's data; with a file `learner` in it until the member may vote, or once it is
                found damaged, `unpromoted` with its id until it votes, and files `generation` and `cluster`
etcd/spare/     the same ledger in SQLite, named after its generation, while the pool has no other broker
salvaged        the furthest ledger read from either, kept until a new generation has it on two disks
set-aside-*     as `salvaged`, but with a write that the running ledger lacks, and kept until it has that;
                or one that the disk could not read when it was to be deleted
"""

import asyncio
import logging
import os
import secrets
import shutil
import socket
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.broker.ledger import spare
from tidepool.broker.ledger.checksum import position, verify
from tidepool.broker.ledger.etcd import record_pages
from tidepool.broker.ledger.gateway import Gateway
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import LedgerDamaged, Record
from tidepool.broker.ledger.sqlite import files_of, unlink
from tidepool.broker.replication.cluster import Cluster, Garbled
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.lineage import has, last_write
from tidepool.broker.replication.process import (
    EtcdUnfit,
    MemberHasNoVote,
    MemberStopped,
    make_credentials,
    running_etcd,
)
from tidepool.broker.room import FULL_BELOW_BYTES, NoRoom, lack_of_room
from tidepool.durable import make_directory, open_versioned_directory, read_file, sync_directory, write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.http import client_session
from tidepool.net.tls import client_context

SQLITE = "ledger/ledger.sqlite"
_SALVAGED = "ledger/salvaged"
READ_ATTEMPTS = 3
READ_SECONDS = 300.0
MEMBER_BYTES = 136 << 20  # etcd sets aside two logs of 64 MB
_LOOPBACK = "127.0.0.1"

log = logging.getLogger(__name__)


class Salvage(msgspec.Struct, frozen=True):
    disk: Disk
    records: list[Record]
    checksum: bytes | None = None  # of `disk`, since the records have their own


class _Unreadable(LedgerDamaged):
    """The disk's trouble may pass."""


class Storage:
    def __init__(self, data: Path, name: str = "this broker") -> None:
        self.on_damage: Callable[[str], None] = log.error
        self.never_voted = False  # as the last `salvage` found of its member
        self._name = name
        self.directory = data / "ledger"
        self.sqlite = data / SQLITE
        self.etcd = self.directory / "etcd"
        self._learner = self.etcd / "learner"
        self._unpromoted = self.etcd / "unpromoted"
        self._generation = self.etcd / "generation"
        self._cluster = self.etcd / "cluster"
        self._spares = self.etcd / "spare"
        self._salvaged = data / _SALVAGED
        open_versioned_directory(self.directory, Format.LEDGER)
        data.chmod(0o700)  # SQLite makes its files readable by all, and they hold every job's variables

    async def salvage(self, brokers: dict[Address, str]) -> Salvage | None:
        """The furthest ledger on this disk. `brokers` are the seats of one that was in SQLite."""
        self.never_voted = False
        if self._has_sqlite():
            records = await asyncio.to_thread(self._read_sqlite, has_others=len(brokers) > 1)
            disk = Disk(0, 0, brokers, opened=False, sequence=position(records))
            if records:  # a mirror may have been sent nothing yet
                await asyncio.to_thread(self._keep, Salvage(disk, records))
            for file in files_of(self.sqlite):
                unlink(file)
        found = await self._read_member() if self.etcd.exists() and not self._learner.exists() else None
        if found := await asyncio.to_thread(self._or_its_spare, found, brokers):
            await asyncio.to_thread(self._keep, found)
            await self.discard_member()
        return await asyncio.to_thread(self._kept, self._salvaged)

    def can_read_salvage(self) -> bool:
        with suppress(FileNotFoundError, LedgerDamaged):
            read_salvage(self._salvaged)
            return True
        return False

    def spare_of_member(self, generation: int) -> Path:
        return self._spares / f"{generation}.sqlite"

    def discard_spare_of_member(self) -> None:
        shutil.rmtree(self._spares, ignore_errors=True)

    def may_have_more_than(self, cluster_id: int) -> bool:
        """Whether it has a ledger that is yet to be read, other than a member of that very cluster."""
        with suppress(OSError):
            if self._cluster.read_bytes() == b"%d" % cluster_id:
                return False
        return self._has_sqlite() or (self.etcd.exists() and not self._learner.exists())

    def set_aside(self) -> dict[Path, Salvage]:
        return {path: kept for path in set_aside_in(self.directory.parent) if (kept := self._kept(path))}

    def put_aside(self, salvage: Salvage) -> Path:
        _write(path := self.directory / set_aside_name(salvage.records), salvage)
        return path

    def has_set_aside(self) -> bool:
        return bool(set_aside_in(self.directory.parent))

    async def discard_member(self) -> None:
        """Renames it first, so that a crash leaves no half of it to be read."""
        discarded = self.directory / "discarded"
        await asyncio.to_thread(shutil.rmtree, discarded, ignore_errors=True)
        if self.etcd.exists():
            self.etcd.rename(discarded)
            sync_directory(self.directory)
            await asyncio.to_thread(shutil.rmtree, discarded)

    def require_room_for_a_member(self, ledger_bytes: int) -> None:
        """Call it before giving up the old member, whose space counts."""
        held = sum(path.stat().st_blocks * 512 for path in self.etcd.rglob("*"))
        self._require_room(max(FULL_BELOW_BYTES, MEMBER_BYTES + 2 * ledger_bytes - held))

    def condemn_member(self) -> None:
        """So that it is never read again, even if the damage is where a lone reader would not see it."""
        with suppress(OSError):
            write_file(self._learner, b"")

    async def new_member(self, generation: int) -> None:
        await self.discard_member()
        make_directory(self.etcd)
        self.etcd.chmod(0o700)
        write_file(self._learner, b"")
        write_file(self._unpromoted, b"")
        write_file(self._generation, b"%d" % generation)

    def may_vote(self, cluster_id: int, learner_id: int | None = None) -> None:
        if learner_id is not None:
            write_file(self._unpromoted, b"%d" % learner_id)
        write_file(self._cluster, b"%d" % cluster_id)
        self._learner.unlink()
        sync_directory(self.etcd)

    def votes(self) -> None:
        self._unpromoted.unlink(missing_ok=True)
        sync_directory(self.etcd)

    def discard_salvage(self, running: list[Record]) -> None:
        """Given the running ledger's records of its terms."""
        for path, kept in self.set_aside().items():
            if has(running, last_write(kept.records)):
                path.unlink()
        if salvaged := self._salvage_to_give_up():
            self._set_aside_if_lacked(salvaged, running)
        self._salvaged.unlink(missing_ok=True)
        for path in self.directory.glob(f"{self.sqlite.name}*"):
            path.unlink()

    def set_salvage_aside(self, running: list[Record]) -> None:
        """If the running ledger lacks a write of it."""
        if salvaged := self._kept(self._salvaged):
            self._set_aside_if_lacked(salvaged, running)

    def _require_room(self, needed: int) -> None:
        if lack := lack_of_room(self._name, self.directory, needed):
            raise NoRoom(lack)

    def _or_its_spare(self, member: Salvage | None, brokers: dict[Address, str]) -> Salvage | None:
        """Whichever has the later write."""
        for generation in {path.name.partition(".")[0] for path in self._spares.glob("[0-9]*.sqlite*")}:
            with suppress(TidepoolError):
                records = spare.sound_records(self.spare_of_member(int(generation)))
                if position(records) > (position(member.records) if member else 0):
                    if not member:
                        self.on_damage("its member of the ledger was damaged, and was rebuilt from its spare")
                    seats = {address: name for address, name in brokers.items() if name == self._name}
                    disk = member.disk if member else Disk(int(generation), 0, seats, opened=True)
                    member = Salvage(replace(disk, sequence=position(records)), records)
        return member

    def _has_sqlite(self) -> bool:
        return any(file.exists() for file in files_of(self.sqlite))

    def _read_sqlite(self, *, has_others: bool) -> list[Record]:
        try:
            return spare.sound_records(self.sqlite)
        except TidepoolError as error:
            if error.code is not Code.UNFIT_MACHINE or not has_others:
                raise
        self.on_damage("its ledger was damaged in both its files, and counted as an empty disk")
        return []

    def _salvage_to_give_up(self) -> Salvage | None:
        """One that cannot be read may have any write, so it is set aside."""

        def keep_unread() -> None:
            self._salvaged.rename(path := self.directory / f"set-aside-unread-{secrets.token_hex(8)}")
            sync_directory(self.directory)
            log.warning("This disk could not read a ledger, which is kept in %s", path)

        return self._kept(self._salvaged, keep_unread)

    def _kept(self, path: Path, if_unreadable: Callable[[], None] = lambda: None) -> Salvage | None:
        try:
            return read_salvage(path)
        except FileNotFoundError:
            return None
        except LedgerDamaged as damage:
            self.on_damage(f"{path} was damaged, and counts as an empty disk")
            if isinstance(damage, _Unreadable):
                if_unreadable()
            return None

    def _keep(self, found: Salvage) -> None:
        kept = self._salvage_to_give_up()
        if kept and (found.disk.generation, found.disk.revision) < (kept.disk.generation, kept.disk.revision):
            self._set_aside_if_lacked(found, kept.records)
            return
        if kept:
            self._set_aside_if_lacked(kept, found.records)
        _write(self._salvaged, found)

    def _set_aside_if_lacked(self, salvage: Salvage, records: list[Record]) -> None:
        if not has(records, last_write(salvage.records)):
            path = self.put_aside(salvage)
            log.warning("This disk has writes that the pool's ledger lacks. They are kept in %s", path)

    async def _read_member(self) -> Salvage | None:
        for _ in range(READ_ATTEMPTS):
            self._require_room(FULL_BELOW_BYTES)
            try:
                async with asyncio.timeout(READ_SECONDS):
                    return await self._read_member_alone(self.etcd)
            except EtcdUnfit:
                raise
            except MemberHasNoVote:  # one that a write had counted on would know of its promotion
                log.info("This broker's member had no vote when it stopped, so no write depends on its disk")
                self.never_voted = await asyncio.to_thread(self._was_never_promoted)
                return None
            except LedgerDamaged as damage:
                log.warning("The ledger in %s is damaged: %s", self.etcd, damage)
                break
            except (MemberStopped, Unanswered, TimeoutError) as error:
                log.warning("Could not read the ledger in %s: %s", self.etcd, str(error) or "too slow")
                self._require_room(MEMBER_BYTES)  # a full disk must never pass for an empty one
                await self._require_etcd_to_work()  # nor a sound one, for want of a program
        self.on_damage("its member of the ledger was damaged, and counted as an empty disk")
        return None

    def _was_never_promoted(self) -> bool:
        """Of one with no vote. Its broker may have frozen as it was promoted, so its log decides."""
        try:
            removal = _removal_of(int(self._unpromoted.read_bytes()))
            logs = list(self.etcd.glob("member/wal/*.wal"))
            return bool(logs) and not any(removal in each.read_bytes() for each in logs)
        except (OSError, ValueError):
            return False

    async def _require_etcd_to_work(self) -> None:
        shutil.rmtree(empty := self.directory / "empty", ignore_errors=True)
        try:
            async with asyncio.timeout(READ_SECONDS):
                await self._read_member_alone(empty)
        except (MemberStopped, Unanswered, LedgerDamaged, TimeoutError) as error:
            raise EtcdUnfit(f"etcd does not run here even without a ledger ({error or 'too slow'})") from None
        finally:
            shutil.rmtree(empty, ignore_errors=True)

    async def _read_member_alone(self, member: Path) -> Salvage | None:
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
            running_etcd(member, credentials, settings),
        ):
            gateway = Gateway(session, lambda: [clients])
            while True:
                try:
                    view = await Cluster(gateway).view()
                    break
                except Garbled as error:
                    raise LedgerDamaged(str(error)) from None
                except Unanswered:
                    continue
            records = [record async for page in record_pages(gateway) for record in page]
        if view is None:
            return None
        await asyncio.to_thread(verify, records)
        if self._generation.exists() and self._generation.read_bytes() != b"%d" % view.disk.generation:
            raise LedgerDamaged("it is of another generation than it was made for")
        return Salvage(replace(view.disk, sequence=position(records)), records)


def read_salvage(path: Path) -> Salvage:
    if not (content := read_file(path)) and path.stat().st_size:
        raise _Unreadable("the disk cannot read it")
    with suppress(ValueError):
        kept = msgspec.msgpack.decode(content, type=Salvage)
        verify(kept.records)
        if kept.checksum in (None, _checksum_of(kept.disk)):
            return kept
    raise LedgerDamaged("it does not match its checksum")


def set_aside_name(records: list[Record]) -> str:
    term, sequence = last_write(records)
    return f"set-aside-{sequence}-{term.partition('/')[2]}"


def set_aside_in(data: Path) -> set[Path]:
    return {path for path in data.glob("ledger/set-aside-*") if not os.path.isdir(path)}


def needs_etcd(data: Path) -> bool:
    """To be read."""
    return (data / "ledger/etcd/member").exists() and not (data / "ledger/etcd/learner").exists()


def seated_in(data: Path) -> set[str]:
    """The brokers that a cold start on this disk waits for. One that was just revoked may be among them."""
    with suppress(FileNotFoundError, ValueError):
        return set(msgspec.msgpack.decode(read_file(data / _SALVAGED), type=Salvage).disk.seats.values())
    return set()


def _removal_of(member_id: int) -> bytes:
    """As raft logs it, in protobuf: a change of type 1, and the member's random id."""
    groups = [member_id >> shift & 0x7F for shift in range(0, member_id.bit_length(), 7)]
    return b"\x10\x01\x18" + bytes([*(each | 0x80 for each in groups[:-1]), groups[-1]])


def _write(path: Path, salvage: Salvage) -> None:
    write_file(path, msgspec.msgpack.encode(replace(salvage, checksum=_checksum_of(salvage.disk))))


def _checksum_of(disk: Disk) -> bytes:
    return blake3(msgspec.msgpack.encode(disk)).digest(16)


def _free_addresses() -> tuple[Address, Address]:
    with socket.create_server((_LOOPBACK, 0)) as first, socket.create_server((_LOOPBACK, 0)) as second:
        return f"{_LOOPBACK}:{first.getsockname()[1]}", f"{_LOOPBACK}:{second.getsockname()[1]}"
