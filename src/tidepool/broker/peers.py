"""What the brokers know of each other. It must work when the ledger does not, so they simply ask."""

import asyncio
import logging
from collections import Counter
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct

from tidepool.broker.replication.cold_start import Rest
from tidepool.durable import write_file
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.net.addresses import checked_address
from tidepool.net.http import json_response, require_member
from tidepool.net.identity import Role, tls_name
from tidepool.node.folder import Folder

PATH = "/peers"
RETIRED = "The pool was restored from a backup without you. Stop, and move this folder aside."
REPLICATED_FROM = 3  # two members would stop when either did, which is worse than one
SURVEY_SECONDS = 0.25
ANSWER_SECONDS = 1.0
# Counted in surveys, not seconds, so that a broker that was itself paused condemns nobody.
DEAD_AFTER_REFUSALS = 12
DEAD_AFTER_MISSES = 120

log = logging.getLogger(__name__)


class Roster(Struct, frozen=True):
    """The pool's brokers, as the leader last announced them."""

    version: int = 0
    brokers: dict[str, Address] = {}
    replicated: bool = False  # once true, no broker ever leads from SQLite again


class Standing(Struct, frozen=True):
    """How a broker's member of the replicated ledger is doing."""

    running: bool = False
    voting: bool = False
    generation: int = 0  # of the cluster that it runs in
    rest: Rest | None = None  # set while it is stopped and knows what its disk holds
    without: tuple[str, ...] = ()  # brokers that an administrator has given up
    waiting: str = ""


class Report(Struct, frozen=True):
    wire: int
    address: Address
    roster: Roster
    leading: bool
    standing: Standing


def read_roster(folder: Folder) -> Roster:
    """It is kept outside `data`, so that a wiped broker does not take itself for a new pool."""
    try:
        return msgspec.json.decode((folder.path / "brokers.json").read_bytes(), type=Roster)
    except FileNotFoundError:
        return Roster()


class BrokerPeers:
    def __init__(self, folder: Folder, session: aiohttp.ClientSession) -> None:
        self.roster = read_roster(folder)
        self.standing = Standing()
        self.leading = False
        self.reports: dict[Address, Report] = {}  # of the others that answered when last asked
        self.seats: tuple[Address, ...] = ()  # more to ask, which a disk names and the roster may not
        self._callers: set[Address] = set()  # likewise: a revoked broker may have a ledger to hand over
        self._folder = folder
        self._session = session
        self._refusals: Counter[Address] = Counter()
        self._misses: Counter[Address] = Counter()
        self._objections: dict[Address, str] = {}  # their own reasons for giving no report

    def brokers(self) -> dict[str, Address]:
        """Every current broker. Until it has heard a roster, a broker that joined knows only addresses."""
        known = {address: address for address in self._folder.brokers}
        return self.roster.brokers or {**known, self._folder.name: self._folder.address}

    def others(self) -> list[Address]:
        return sorted({*self.brokers().values(), *self.seats, *self._callers} - {self._folder.address})

    @property
    def enrolled(self) -> bool:
        return self._folder.name in self.brokers()

    @property
    def wrong_address(self) -> str:
        """Says so if node.toml was edited, which leaves the rest of the pool dialling the old address."""
        known = self.brokers().get(self._folder.name, self._folder.address)
        if known == self._folder.address:
            return ""
        return (
            f"The pool knows {self._folder.name} at {known}, but its node.toml says {self._folder.address}. "
            "Put `listen` and `advertise` back, or replace this broker."
        )

    def refuses_connections(self, address: Address) -> bool:
        return self._refusals[address] > 0

    def is_dead(self, address: Address) -> bool:
        return self._refusals[address] >= DEAD_AFTER_REFUSALS or self._misses[address] >= DEAD_AFTER_MISSES

    def given_up(self) -> set[str]:
        """An administrator's word to any one broker holds for all."""
        standings = (self.standing, *(report.standing for report in self.reports.values()))
        return {name for standing in standings for name in standing.without}

    def amend(self, **changes: object) -> None:
        self.standing = msgspec.structs.replace(self.standing, **changes)

    def say(self, waiting: str) -> None:
        """What this broker waits for, in its log and to its clients."""
        if waiting and any(RETIRED in objection for objection in self._objections.values()):
            waiting = RETIRED  # any advice on going on without the others would make a second pool
        if waiting and waiting != self.standing.waiting:
            log.warning("%s", waiting)
        self.amend(waiting=waiting)

    def announce(self, brokers: dict[str, Address]) -> None:
        """For the leader, with what the ledger says."""
        if brokers != self.roster.brokers:
            # Only etcd can carry the ledger off a first broker that has been revoked.
            replicated = len(brokers) >= REPLICATED_FROM or self._folder.name not in brokers
            self._adopt(Roster(self.roster.version + 1, brokers, replicated))

    async def run(self) -> NoReturn:
        if self.wrong_address:
            log.error("%s", self.wrong_address)
        while True:
            await self.survey()
            await asyncio.sleep(SURVEY_SECONDS)

    async def survey(self) -> dict[Address, Report]:
        """Fresh reports of those that answer."""
        others = self.others()
        answers = await asyncio.gather(*(self._ask(address) for address in others))
        self.reports = {address: report for address, report in zip(others, answers, strict=True) if report}
        return self.reports

    async def answer(self, request: web.Request) -> web.Response:
        require_member(request, Role.BROKER)
        caller = _decode(await request.read())
        self._callers.add(checked_address(caller.address))
        self._adopt(caller.roster)
        return json_response(self._report())

    async def _ask(self, address: Address) -> Report | None:
        try:
            async with self._session.post(
                f"https://{address}{PATH}",
                data=msgspec.json.encode(self._report()),
                server_hostname=tls_name(Role.BROKER),
                timeout=aiohttp.ClientTimeout(total=ANSWER_SECONDS),
            ) as response:
                if not response.ok:
                    raise TidepoolError(Code.UNAVAILABLE, (await response.text())[:300])
                report = _decode(await response.read())
        except (OSError, aiohttp.ClientError, TidepoolError) as error:
            self._callers.discard(address)
            self._misses[address] += 1
            objects = isinstance(error, TidepoolError)
            if self._misses[address] == 1 or (objects and address not in self._objections):
                log.warning("No report from the broker at %s: %s", address, str(error) or "it is silent")
            if objects:
                self._objections[address] = str(error)
            if isinstance(getattr(error, "os_error", None), ConnectionRefusedError):
                self._refusals[address] += 1
            if not objects and self.is_dead(address):
                self._objections.pop(address, None)
            return None
        del self._misses[address], self._refusals[address]
        self._objections.pop(address, None)
        self._adopt(report.roster)
        return report

    def _report(self) -> Report:
        return Report(Format.WIRE.version, self._folder.address, self.roster, self.leading, self.standing)

    def _adopt(self, heard: Roster) -> None:
        newest = max(self.roster, heard, key=lambda roster: (roster.version, sorted(roster.brokers)))
        roster = msgspec.structs.replace(newest, replicated=self.roster.replicated or heard.replicated)
        if roster != self.roster:
            write_file(self._folder.path / "brokers.json", msgspec.json.encode(roster), 0o644)
            self.roster = roster


def _decode(content: bytes) -> Report:
    try:
        report = msgspec.json.decode(content, type=Report)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise TidepoolError(Code.INVALID, f"That is not a broker's report: {error}.") from None
    Format.WIRE.require(report.wire)
    return report
