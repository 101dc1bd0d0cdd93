"""What the brokers know of each other. It must work when the ledger does not, so they simply ask."""

import asyncio
import logging
import secrets
import time
from collections import Counter
from collections.abc import Set
from contextlib import suppress
from functools import partial
from typing import NoReturn

import aiohttp
import msgspec
from aiohttp import web
from msgspec import Struct

from tidepool.broker.last_backup import LastBackup
from tidepool.broker.replication.cold_start import Rest
from tidepool.broker.room import lack_of_room
from tidepool.broker.tasks import first_success
from tidepool.model.errors import Code, Subcode, TidepoolError
from tidepool.model.formats import Format
from tidepool.model.ids import Address
from tidepool.model.job import Stamp
from tidepool.model.levels import OWN_LEVEL, Level
from tidepool.model.problem import error_in
from tidepool.net.addresses import checked_address
from tidepool.net.http import json_response, require_member
from tidepool.net.identity import Role, tls_name
from tidepool.net.tls import is_of_unknown_authority
from tidepool.node.checked_file import read_checked, write_checked
from tidepool.node.folder import Folder
from tidepool.node.version import VERSION, too_old

PATH = "/peers"
DIAL_BACK_PATH = "/peers/dial-back"
RETIRED = "The pool was restored from a backup without you. Stop, and move this folder aside."
OTHER_KEY = (
    "Another key than this broker's is in use at {}. If the pool's key is being changed, stop each broker "
    "that lacks the new one, and run `tidepool broker rekey DIR --from FILE` on it."
)
FILLING = "This broker's vault is catching up with the files of {}."
HAS_SALVAGE_FILE = "has-salvage"  # once the broker that a restore salvaged to has filled this vault
REPLICATED_FROM = 3  # two members would stop when either did, which is worse than one
SURVEY_SECONDS = 0.25
ANSWER_SECONDS = 1.0
DIAL_BACK_AFTER_SECONDS = 0.1
MOVE_PLANNED_SECONDS = 30.0
# Counted in surveys, not seconds, so that a broker that was itself paused condemns nobody.
DEAD_AFTER_REFUSALS = 12
DEAD_AFTER_MISSES = 120
OUT_OF_TOUCH_AFTER_MISSES = 24
COPY_SEEN_SECONDS = 5.0
DAMAGE_SHOWN_SECONDS = 24 * 3600.0

log = logging.getLogger(__name__)


class Roster(Struct, frozen=True):
    """The pool's brokers, as the leader last announced them."""

    version: int = 0
    brokers: dict[str, Address] = {}
    replicated: bool = False  # once true, no broker ever leads from SQLite again
    newcomers: tuple[str, ...] = ()  # they have not voted since they joined etcd, or were given up

    @property
    def is_for_etcd(self) -> bool:
        """The ledger is there, or will move there as soon as all these brokers run."""
        return self.replicated or len(self.brokers) >= REPLICATED_FROM


class Standing(Struct, frozen=True):
    """How a broker's member of the replicated ledger is doing."""

    running: bool = False
    voting: bool = False
    generation: int = 0  # of the cluster that it runs in
    rest: Rest | None = None  # set while it is stopped and knows what its disk holds
    without: tuple[str, ...] = ()  # brokers that an administrator has given up
    waiting: str = ""
    too_old_for: int = (
        0  # a generation that must be founded again, for this broker's etcd or its later ledger
    )
    set_aside: tuple[str, ...] = ()  # ledgers on its disk whose jobs the leader should take in


class Report(Struct, frozen=True):
    wire: int
    address: Address
    roster: Roster
    leading: bool
    standing: Standing
    run: str = ""  # new with each start of its process
    is_copy: bool = False  # it has found another process at its own address
    damage: int = 0  # times that it has found its ledger's files damaged, since it started
    damaged_at: float = 0.0  # the last of them
    disk_trouble: str = ""  # what keeps its vault from storing files
    restored_at: float = 0.0  # of its `PoolKeys`
    filled: tuple[str, ...] = ()  # runs of the vaults that its own has filled
    last_led: tuple[int, Stamp] | None = None  # the generation, and its last write there
    plans_move: bool = False  # of the ledger to etcd, though the pool has fewer than three brokers
    ports_reached: tuple[Address, ...] = ()  # see `replication.ports`
    logs_joins: bool = False  # of hosts, as every broker has since 0.5.1
    version: str = ""  # of Tidepool. 0.5.1 does not say.
    level: int = 0  # of the ledger that it understands. 0.6.0 does not say.
    disk_size: int = 0
    inside: Address | None = None  # see `Member`
    last_backup: LastBackup = LastBackup()


def read_roster(folder: Folder) -> Roster:
    """It is kept outside `data`, so that a wiped broker does not take itself for a new pool."""
    try:
        return read_checked(folder.path / "brokers.json", Roster)
    except FileNotFoundError:
        return Roster()
    except ValueError:
        log.error("brokers.json is damaged, and will be learnt again from the ledger or the other brokers.")
        return Roster(replicated=(folder.data / "ledger" / "keys").exists())  # those are etcd's


class BrokerPeers:
    def __init__(
        self, folder: Folder, session: aiohttp.ClientSession, restored_at: float = 0.0, salvaged_to: str = ""
    ) -> None:
        self._salvaged_to = salvaged_to
        self._restored_at = restored_at
        self.roster = read_roster(folder)
        self.standing = Standing()
        self.leading = False
        self.disk_size = 0
        self.last_backup = LastBackup()  # of those taken here
        self.inside: Address | None = None
        self.disk_trouble = ""
        self.vault_run = ""
        self.last_led: tuple[int, Stamp] | None = None
        self.filled: tuple[str, ...] = ()
        self.ports_reached: tuple[Address, ...] = ()
        self._plans_move_until = 0.0
        self._filled_by: set[Address] = set()
        self.reports: dict[Address, Report] = {}  # of the others that answered when last asked
        self._levels: dict[tuple[str, Address], int] = {}  # as last heard, though they may be off now
        self.seats: tuple[Address, ...] = ()  # more to ask, which a disk names and the roster may not
        self._callers: set[Address] = set()  # likewise: a revoked broker may have a ledger to hand over
        self._folder = folder
        self._session = session
        self._refusals: Counter[Address] = Counter()
        self._misses: Counter[Address] = Counter()
        self._objections: dict[Address, TidepoolError] = {}  # their own reasons for giving no report
        self._strangers: set[Address] = set()  # when last asked, their certificates were of another authority
        self._run = secrets.token_hex(8)
        self._has_rival: bool | None = None  # until it has looked
        self._copies: dict[tuple[str, str], float] = {}  # by name and place, when each last called
        self.damage: list[tuple[float, str]] = []  # when, and what became of it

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
            "Put `listen` and `advertise` back, or replace this broker. If this folder is a copy, delete it."
        )

    @property
    def is_at_its_address(self) -> bool:
        return not self.wrong_address and self._has_rival is False

    @property
    def full_disk(self) -> str:
        return lack_of_room(self._folder.name, self._folder.data)

    async def rival(self) -> str:
        """Says so if another process answers at this broker's address, as the original of a copy does.

        A NAT may not lead back to its own public address, so the other brokers are asked to dial it too.
        """
        ways = [partial(self._run_at, self._folder.address)]
        ways += [partial(self._ask_to_dial_back, other) for other in self.reports]
        try:
            self._has_rival = await first_success(ways, DIAL_BACK_AFTER_SECONDS) != self._run
        except TidepoolError:
            self._has_rival = False
        if not self._has_rival:
            return ""
        return (
            f"Another {self._folder.name} answers at {self._folder.address}, so this folder is a copy. Stop "
            "this broker and delete it. A new broker joins under a name of its own."
        )

    @property
    def damaged_at(self) -> float:
        return self.damage[-1][0] if self.damage else 0.0

    def note_damage(self, what: str) -> None:
        self.damage.append((time.time(), what))
        log.error("%s", self.warnings()[-1])

    def warnings(self) -> tuple[str, ...]:
        """For the administrator. None of these keeps the pool from working."""
        copies = [
            f"A copy of {name}'s folder is running at {place}. It has no vote. Stop it and delete it."
            for (name, place), seen in sorted(self._copies.items())
            if time.monotonic() < seen + COPY_SEEN_SECONDS
        ]
        damage = [
            f"{self._folder.name} at {time.strftime('%Y-%m-%d %H:%M UTC', time.gmtime(at))}: {what}. "
            "Check its disk."
            for at, what in self.damage[-1:]
            if time.time() < at + DAMAGE_SHOWN_SECONDS
        ]
        # It is still heard, since it may have a vote, and files that no other has.
        old = [
            too_old(name)
            for name, at in self.brokers().items()
            if (each := self.reports.get(at)) and not each.logs_joins
        ]
        return (*copies, *old, *damage)

    def levels(self) -> dict[str, int]:
        """By name, of the brokers that this one has heard."""
        heard = {name: self._levels.get((name, address)) for name, address in self.brokers().items()}
        return {name: each for name, each in heard.items() if each is not None} | {
            self._folder.name: OWN_LEVEL
        }

    def all_answer(self) -> bool:
        return set(self.brokers().values()) <= {self._folder.address, *self.reports}

    def yet_to_fill(self) -> list[str]:
        """The brokers that may have files which this one's disk has lacked since it started."""

        def can_give(address: Address) -> bool:
            report = self.reports.get(address)
            return not (report.disk_trouble if report else self.is_out_of_touch(address))

        done = {self._folder.address, *self._filled_by}
        return sorted(name for name, at in self.brokers().items() if at not in done and can_give(at))

    def has_filled(self, name: str) -> bool:
        return self.brokers().get(name) in self._filled_by

    def keep_mirrors(self) -> set[str]:
        """The others that answer, and can store what this one sends."""
        reports = ((name, self.reports.get(address)) for name, address in self.brokers().items())
        return {name for name, each in reports if each and not each.disk_trouble}

    def others_can_serve(self) -> bool:
        """Whether a majority without this broker votes, and has sound disks."""
        reports = (self.reports.get(each) for each in self.brokers().values() if each != self._folder.address)
        sound = sum(bool(each and each.standing.voting and not each.disk_trouble) for each in reports)
        return 2 * sound > len(self.brokers())

    def refuses_connections(self, address: Address) -> bool:
        return self._refusals[address] > 0

    def is_dead(self, address: Address) -> bool:
        return self._refusals[address] >= DEAD_AFTER_REFUSALS or self._misses[address] >= DEAD_AFTER_MISSES

    def is_out_of_touch(self, address: Address) -> bool:
        """Sooner than `is_dead`, for one that an administrator says is gone."""
        return self.is_dead(address) or self._misses[address] >= OUT_OF_TOUCH_AFTER_MISSES

    def given_up(self) -> set[str]:
        """An administrator's word to any one broker holds for all."""
        standings = (self.standing, *(report.standing for report in self.reports.values()))
        return {name for standing in standings for name in standing.without}

    def amend(self, **changes: object) -> None:
        self.standing = msgspec.structs.replace(self.standing, **changes)

    def say(self, waiting: str) -> None:
        """What this broker waits for, in its log and to its clients."""
        if waiting and any(each.subcode == Subcode.BROKER_RETIRED for each in self._objections.values()):
            waiting = RETIRED  # any advice on going on without the others would make a second pool
        elif waiting and (strangers := self._strangers.intersection(self.others())):
            waiting = OTHER_KEY.format(" and ".join(sorted(strangers)))  # likewise
        if waiting and waiting != self.standing.waiting:
            log.warning("%s", waiting)
        self.amend(waiting=waiting)

    def announce(self, brokers: dict[str, Address], given_up: Set[str] = frozenset()) -> None:
        """For the leader, with what the ledger says."""
        roster, newcomers = self.roster, self.newcomers() | given_up
        if roster.replicated and roster.brokers:
            newcomers |= brokers.keys() - roster.brokers.keys()
        if (brokers, kept := tuple(sorted(newcomers & brokers.keys()))) != (roster.brokers, roster.newcomers):
            # Only etcd can carry the ledger off a first broker that has been revoked.
            self._adopt(Roster(roster.version + 1, brokers, self._folder.name not in brokers, kept))

    def newcomers(self) -> set[str]:
        voting = {self._folder.address, *(at for at, each in self.reports.items() if each.standing.voting)}
        return {name for name in self.roster.newcomers if self.roster.brokers.get(name) not in voting}

    def is_still_joining(self) -> bool:
        """Whether it has never voted, beside a broker that has."""
        newcomers = set(self.roster.newcomers)
        is_new = self._folder.name in newcomers and not self.standing.voting
        return is_new and bool(self.roster.brokers.keys() - newcomers)

    def partner_to_give_up(self, members: Set[Address]) -> str | None:
        """Of two members, each has every acknowledged write. The first by name goes on alone, as the first of
        two does from SQLite. The other never does, since neither can tell a death from a partition.
        """
        names = sorted(self.roster.brokers)
        if len(names) == 2 and names[0] == self._folder.name and members == set(self.roster.brokers.values()):
            return names[1] if self.is_dead(self.roster.brokers[names[1]]) else None
        return None

    def plan_move(self) -> None:
        self._plans_move_until = time.monotonic() + MOVE_PLANNED_SECONDS

    def is_move_planned(self) -> bool:
        is_asked = any(report.plans_move for report in self.reports.values())
        return self.roster.is_for_etcd or is_asked or time.monotonic() < self._plans_move_until

    def replicate(self) -> None:
        """Begins the ledger's move to etcd, from which there is no way back."""
        self._adopt(msgspec.structs.replace(self.roster, replicated=True))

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
        name = require_member(request, Role.BROKER).name
        caller = self._of_this_pool(_decode(await request.read()))
        address = checked_address(caller.address)
        self._adopt(caller.roster)
        if caller.is_copy or self.roster.brokers.get(name, address) != address:
            if caller.run != self._run:
                self._note_copy(name, str(request.remote) if caller.is_copy else address)
        else:
            self._callers.add(address)
        return json_response(self._report())

    async def dial_back(self, request: web.Request) -> web.Response:
        """Tells the caller which process answers at the address that it is enrolled with."""
        if not (address := self.roster.brokers.get(require_member(request, Role.BROKER).name)):
            raise TidepoolError(Code.FORBIDDEN, "That broker is not a current one of this pool.")
        return web.Response(text=await self._run_at(address))

    async def _run_at(self, address: Address) -> str:
        try:
            return (await self._fetch_report(address)).run
        except (OSError, aiohttp.ClientError):
            raise TidepoolError(Code.UNAVAILABLE, f"No broker answers at {address}.") from None

    async def _ask_to_dial_back(self, other: Address) -> str:
        try:
            return (await self._post(other, DIAL_BACK_PATH)).decode()
        except (OSError, aiohttp.ClientError):
            raise TidepoolError(Code.UNAVAILABLE, f"No broker answers at {other}.") from None

    async def _fetch_report(self, address: Address) -> Report:
        answer = await self._post(address, PATH, msgspec.json.encode(self._report()))
        return self._of_this_pool(_decode(answer))

    async def _post(self, address: Address, path: str, body: bytes = b"") -> bytes:
        async with self._session.post(
            f"https://{address}{path}",
            data=body,
            server_hostname=tls_name(Role.BROKER),
            timeout=aiohttp.ClientTimeout(total=ANSWER_SECONDS),
        ) as response:
            if not response.ok:
                raise error_in(response.status, await response.read())
            return await response.read()

    def _of_this_pool(self, report: Report) -> Report:
        """Brokers from before and after a restore share their keys, and must share nothing else."""
        if report.restored_at < self._restored_at:
            raise TidepoolError(Code.FORBIDDEN, RETIRED, Subcode.BROKER_RETIRED)
        if report.restored_at > self._restored_at:
            raise TidepoolError(Code.FORBIDDEN, f"{self._folder.name} is from before the pool was restored.")
        return report

    def _note_copy(self, name: str, place: str) -> None:
        if (name, place) not in self._copies:
            log.error("A copy of %s's folder is running at %s. It has no vote.", name, place)
        self._copies[name, place] = time.monotonic()
        self._callers.discard(place)

    async def _ask(self, address: Address) -> Report | None:
        try:
            report = await self._fetch_report(address)
            self._adopt(report.roster)
        except (OSError, aiohttp.ClientError, TidepoolError) as error:
            self._callers.discard(address)
            is_stranger = is_of_unknown_authority(getattr(error, "certificate_error", None))
            self._strangers = self._strangers | {address} if is_stranger else self._strangers - {address}
            self._misses[address] += 1
            objects = isinstance(error, TidepoolError)
            if self._misses[address] == 1 or (objects and address not in self._objections):
                log.warning("No report from the broker at %s: %s", address, str(error) or "it is silent")
            if isinstance(error, TidepoolError):
                self._objections[address] = error
            if isinstance(getattr(error, "os_error", None), ConnectionRefusedError):
                self._refusals[address] += 1
            if not objects and self.is_dead(address):
                self._objections.pop(address, None)
            return None
        del self._misses[address], self._refusals[address]
        for broker in (each for each in report.roster.brokers.items() if each[1] == address):
            self._levels[broker] = report.level or (Level.V0_6 if report.version else Level.V0_5)
        self._objections.pop(address, None)
        self._strangers.discard(address)
        if self.vault_run in report.filled:
            self._filled_by.add(address)
            if self.roster.brokers.get(self._salvaged_to) == address:
                with suppress(OSError):  # and tried again at the next report
                    (self._folder.data / HAS_SALVAGE_FILE).touch()
                    self._salvaged_to = ""
        return report

    def _report(self) -> Report:
        return Report(
            Format.WIRE.version,
            self._folder.address,
            self.roster,
            self.leading,
            self.standing,
            self._run,
            is_copy=bool(self._has_rival),
            damage=len(self.damage),
            damaged_at=self.damaged_at,
            disk_trouble=self.disk_trouble,
            restored_at=self._restored_at,
            filled=self.filled,
            last_led=self.last_led,
            plans_move=time.monotonic() < self._plans_move_until,
            ports_reached=self.ports_reached,
            logs_joins=True,
            version=VERSION,
            level=OWN_LEVEL,
            disk_size=self.disk_size,
            inside=self.inside,
            last_backup=self.last_backup,
        )

    def _adopt(self, heard: Roster) -> None:
        newest = max(self.roster, heard, key=lambda roster: (roster.version, sorted(roster.brokers)))
        roster = msgspec.structs.replace(newest, replicated=self.roster.replicated or heard.replicated)
        if roster != self.roster:
            try:
                write_checked(self._folder.path / "brokers.json", roster, 0o644)
            except OSError as error:
                why = self.full_disk or f"{self._folder.name} cannot write brokers.json: {error.strerror}."
                raise TidepoolError(Code.UNAVAILABLE, why) from None
            self.roster = roster


def _decode(content: bytes) -> Report:
    try:
        report = msgspec.json.decode(content, type=Report)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise TidepoolError(Code.INVALID, f"That is not a broker's report: {error}.") from None
    Format.WIRE.require(report.wire)
    return report
