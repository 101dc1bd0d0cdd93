"""Who is in the running cluster, and the changes to that."""

import asyncio
import re

from msgspec import Struct, field

from tidepool.broker.ledger.etcd import OPEN, RECORDS, barrier, record_steps
from tidepool.broker.ledger.gateway import Gateway, Header, Range, delete, put, unchanged_since
from tidepool.broker.ledger.hedge import Unanswered
from tidepool.broker.ledger.interface import Record, decode_key, split_writes
from tidepool.broker.replication.cold_start import Disk, Found
from tidepool.broker.replication.process import broker_at, peer_url
from tidepool.model.errors import TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.addresses import checked_address

GENERATION = b"cluster/generation"  # absent until the founder has copied every record in
SEATS = b"cluster/seat/"
BEATS_SECONDS = 0.1  # in which etcd sends at least one heartbeat


class Garbled(Unanswered):
    """The answer was nonsense, so the member that gave it is damaged."""


class Member(Struct, frozen=True):
    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    learner: bool = field(name="isLearner", default=False)

    @property
    def broker(self) -> Address:
        return broker_at(self.peer_urls[0])


class _Members(Struct):
    members: list[Member] = []


class Status(Struct, rename="camel"):
    header: Header
    leader: int = 0
    raft_index: int = 0
    raft_applied_index: int = 0
    db_size: int = 0
    db_size_in_use: int = 0
    errors: list[str] = []


class View(Struct, frozen=True):
    disk: Disk
    seat_revisions: dict[Address, int]
    members: list[Member]  # at least as new as `disk`
    format: str | None = None  # once it is open

    @property
    def voters(self) -> list[Address]:
        return [member.broker for member in self.members if not member.learner]

    def member_at(self, broker: Address) -> Member | None:
        return next((member for member in self.members if member.broker == broker), None)


class Cluster:
    """Every method raises `Unanswered` if etcd does not do as asked. Give it a gateway of its own."""

    def __init__(self, gateway: Gateway) -> None:
        self.gateway = gateway

    async def view(self) -> View | None:
        """Needs a quorum. None while the founder is still copying."""
        page = await self.gateway.ask("kv/range", {"key": b"cluster/", "range_end": b"cluster0"}, Range)
        seated = [pair for pair in page.kvs if pair.key.startswith(SEATS)]
        try:
            values = {pair.key: pair.value.decode() for pair in page.kvs}
            if GENERATION not in values:
                return None
            seats = {checked_address(pair.key.removeprefix(SEATS).decode()): pair for pair in seated}
            names = {seat: values[pair.key] for seat, pair in seats.items()}
            disk = Disk(int(values[GENERATION]), page.header.revision, names, OPEN in values)
        except (ValueError, TidepoolError):
            raise Garbled("a member's account of the cluster is damaged") from None
        revisions = {seat: pair.mod_revision for seat, pair in seats.items()}
        return View(disk, revisions, await self.members(), values.get(OPEN))

    async def records_under(self, prefix: str) -> list[Record]:
        """As one member has them. Needs no quorum."""
        found = await self.gateway.snapshot(RECORDS + prefix.encode())
        return [(decode_key(key.removeprefix(RECORDS)), value) for key, value in found.items()]

    async def members(self) -> list[Member]:
        """As one member sees them. Needs no quorum."""
        return (await self.gateway.ask_once("cluster/member/list", {}, _Members)).members

    async def members_or(self, otherwise: list[Member]) -> list[Member]:
        try:
            return await self.members()
        except Unanswered:
            return otherwise

    async def status(self) -> Status:
        return await self.gateway.ask_once("maintenance/status", {}, Status)

    async def found(self, plan: Found, records: list[Record]) -> None:
        still_copying = [unchanged_since(GENERATION, 0)]
        for writes in split_writes(records):
            await self.gateway.transact(still_copying, record_steps(writes))
        seats = [put(SEATS + seat.encode(), name.encode()) for seat, name in plan.seats.items()]
        await self.gateway.transact(still_copying, [*seats, put(GENERATION, str(plan.generation).encode())])
        await barrier(self.gateway)

    async def open(self) -> None:
        await self.gateway.transact([], [put(OPEN, str(Format.LEDGER.version).encode())])

    async def add_learner(self, broker: Address) -> list[Member]:
        request = {"peerURLs": [peer_url(broker)], "isLearner": True}
        return (await self.gateway.ask_once("cluster/member/add", request, _Members)).members

    async def take_seat(self, broker: Address, name: str) -> None:
        await self.gateway.transact([], [put(SEATS + broker.encode(), name.encode())])
        await barrier(self.gateway)

    async def promote(self, member: Member) -> None:
        await self.gateway.ask_once("cluster/member/promote", {"ID": str(member.id)}, _Members)

    async def remove(self, member: Member) -> None:
        await self.gateway.ask_once("cluster/member/remove", {"ID": str(member.id)}, _Members)

    async def has_no_stream_to(self, member: Member) -> bool:
        """Then each heartbeat is posted by itself, and fails. A stream that times out fails only once."""
        before = await self._failed_sends_to(member)
        for _ in range(2):
            await asyncio.sleep(BEATS_SECONDS)
            if before >= (before := await self._failed_sends_to(member)):
                return False
        return True

    async def _failed_sends_to(self, member: Member) -> float:
        line = rf'^etcd_network_peer_sent_failures_total{{To="{member.id:x}"}} (\S+)'
        pages = [await self.gateway.only(each).metrics() for each in self.gateway.endpoints()]
        return sum(float(count) for page in pages for count in re.findall(line, page, re.MULTILINE))

    async def hand_lead_to(self, member: Member) -> None:
        await self.gateway.ask_once("maintenance/transfer-leadership", {"targetID": str(member.id)}, object)

    async def clear_seat(self, seat: Address, view: View) -> None:
        """Does nothing if its broker has taken it again since `view`."""
        key = SEATS + seat.encode()
        await self.gateway.transact([unchanged_since(key, view.seat_revisions[seat])], [delete(key)])
        await barrier(self.gateway)
