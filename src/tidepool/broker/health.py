"""Whether a broker is ready, and if not, what it waits for."""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

from aiohttp import web

from tidepool.broker import metrics, peers
from tidepool.broker.api.requests import age_of
from tidepool.broker.last_backup import LastBackup, read_last_backup, risks
from tidepool.broker.leadership import Leadership
from tidepool.broker.ledger_service import LedgerService
from tidepool.broker.recovery import Notes
from tidepool.broker.replication.process import NEEDS_ETCD
from tidepool.broker.room import is_lack_of_room
from tidepool.broker.tasks import POLL_SECONDS
from tidepool.broker.vault.process import VaultProcess
from tidepool.broker.vault.service import Vault
from tidepool.model.errors import TidepoolError
from tidepool.model.upkeep import BrokerHealth
from tidepool.net.http import bearer_token, json_response
from tidepool.node.folder import Folder

HEALTH_SECONDS = 1.5
VERIFY_SECONDS = 0.7
BACKUP_POLL_SECONDS = 0.5


class Health:
    def __init__(
        self,
        folder: Folder,
        brokers: peers.BrokerPeers,
        leadership: Leadership,
        ledger: LedgerService,
        vault: VaultProcess,
    ) -> None:
        self._folder = folder
        self._peers = brokers
        self._leadership = leadership
        self._ledger = ledger
        self._vault = vault
        self._has_caught_up = False  # its vault, with every other, since it started

    async def answer(self, request: web.Request) -> web.Response:
        is_verifying = "verify" in request.query and await self._has_yet_to_read(request)
        lagging, vault_warnings = await self._vault_health(age_of(request))
        leading, standing = self._leadership.leading, self._peers.standing
        led = self.is_led()
        in_place = standing.voting if self._peers.roster.is_for_etcd else self._has_sqlite_ledger()
        problem = (
            self._leadership.halted or self._peers.wrong_address or self.excuse() or self._vault.disk_trouble
        )
        doubt, is_trusted = self._leadership.doubt, not leading or self._leadership.commit_loop().is_trusted
        role = "leading" if leading else "following" if led else "looking for a leader"
        others = [] if self._has_caught_up else self._peers.yet_to_fill()
        filling = peers.FILLING.format(" and ".join(others)) if others else ""
        ready = led and in_place and is_trusted and not (problem or filling)
        state = problem or doubt or (led and filling) or role
        if self._ledger.is_in_sqlite and leading:
            lagging = tuple(sorted({*lagging, *self._mirrors_behind()}))
        warnings = (*self._peers.warnings(), *vault_warnings, *self._leadership.chores.warnings())
        warnings += tuple(filter(None, [self._leadership.suspension]))
        if obstacle := self._why_the_move_waits():
            warnings += (f"The ledger stays on {self._folder.name} alone {obstacle}.",)
        elif self._ledger.is_in_sqlite and leading and (behind := self._mirrors_behind()):
            warnings += (f"New writes are on {self._folder.name} alone until {behind[0]} has caught up.",)
        elif leading and len(self._ledger.voters()) == 1 and (absent := self._peers.newcomers()):
            warnings += (f"New writes are on {self._folder.name} alone until {min(absent)} has caught up.",)
        if ready and doubt:  # which can last as long as most desktops are off
            warnings += ("The pool takes no jobs yet. The leader's state in `tidepool brokers` says why.",)
        name, address = self._folder.name, self._folder.address
        at_risk = risks(self._last_backup(), list(self._peers.brokers()), time.time()) if led else ()
        return json_response(
            BrokerHealth(name, leading, ready, state, lagging, warnings, address, is_verifying, at_risk)
        )

    def is_led(self) -> bool:
        return self._leadership.leading or any(report.leading for report in self._peers.reports.values())

    def excuse(self) -> str:
        """If the ledger waits while another broker's disk is full, that is most likely why."""
        waiting = self._peers.standing.waiting
        others = (report.standing.waiting for report in self._peers.reports.values())
        waiting = waiting and next(filter(is_lack_of_room, others), waiting)
        return self._peers.full_disk or waiting or self._ledger.why_not_leading

    def for_metrics(self) -> metrics.Brokers:
        heard = {self._folder.address, *self._peers.reports}
        in_touch = {name: address in heard for name, address in self._peers.brokers().items()}
        found = {address: (each.damage, each.damaged_at) for address, each in self._peers.reports.items()}
        found[self._folder.address] = len(self._peers.damage), self._peers.damaged_at
        damage = {name: found.get(address, (0, 0.0)) for name, address in self._peers.brokers().items()}
        return metrics.Brokers(
            self._folder.name, in_touch, self._lagging(), damage, self._ledger_disks(), self._last_backup().at
        )

    async def follow_backups(self) -> NoReturn:
        while True:
            self._peers.last_backup = await asyncio.to_thread(read_last_backup, self._folder.data)
            await asyncio.sleep(BACKUP_POLL_SECONDS)

    async def follow_vault(self) -> NoReturn:
        notes = Notes(self._folder)
        while True:
            with suppress(TidepoolError):
                self._peers.vault_run, self._peers.filled = await self._vault.reach(
                    Vault.fills, self._peers.keep_mirrors(), self._peers.yet_to_fill()
                )
            if self.is_led() and self._peers.roster.brokers and not self._peers.yet_to_fill():
                self._has_caught_up = True
            if self._ledger.is_in_sqlite and self._peers.others():
                with suppress(OSError):
                    if self._peers.has_filled(await asyncio.to_thread(notes.awaits_files_of)):
                        notes.await_no_files()
            await asyncio.sleep(POLL_SECONDS)

    async def _has_yet_to_read(self, request: web.Request) -> bool:
        token, age = bearer_token(request), age_of(request)
        if not self._peers.others():  # nobody counts on its copies
            return False
        with suppress(TidepoolError, TimeoutError):
            async with asyncio.timeout(VERIFY_SECONDS):
                return not self.is_led() or await self._vault.reach(Vault.has_yet_to_read, token, age)
        return True

    async def _vault_health(self, age: int) -> tuple[tuple[str, ...], list[str]]:
        with suppress(TidepoolError, TimeoutError):
            async with asyncio.timeout(HEALTH_SECONDS):
                lagging, warnings = await self._vault.reach(Vault.health, age, sorted(self._peers.brokers()))
                return tuple(sorted(lagging)), warnings
        return tuple(sorted(self._peers.brokers())), []

    def _last_backup(self) -> LastBackup:
        others = (each.last_backup for each in self._peers.reports.values())
        return max((self._peers.last_backup, *others), key=lambda each: each.at)

    def _ledger_disks(self) -> int:
        """The brokers that take each new write, as the leader sees them."""
        if self._ledger.is_in_sqlite:
            return len(self._peers.brokers()) - len(self._mirrors_behind())
        current = self._peers.brokers().values()
        return 1 + sum(each.standing.voting for at, each in self._peers.reports.items() if at in current)

    def _has_sqlite_ledger(self) -> bool:
        """Its own, or a mirror that misses no write."""
        return bool(self._peers.roster.brokers) and (
            self._ledger.is_in_sqlite or self._ledger.mirror.is_level
        )

    def _mirrors_behind(self) -> list[str]:
        level = self._ledger.lone.mirrors.level() if self._ledger.lone.mirrors else set()
        return sorted(self._peers.brokers().keys() - level - {self._folder.name})

    def _why_the_move_waits(self) -> str:
        if not (self._ledger.is_in_sqlite and self._leadership.leading and self._peers.roster.is_for_etcd):
            return ""
        if self._ledger.lacks_etcd:
            return f"until it has etcd. {NEEDS_ETCD.rstrip('.')}"
        heard = {self._folder.address, *self._peers.reports}
        if absent := sorted(name for name, address in self._peers.brokers().items() if address not in heard):
            return f"until {' and '.join(absent)} can be reached"
        obstacle = self._ledger.ports.obstacle()
        return obstacle and f"while {obstacle}"

    def _lagging(self) -> tuple[str, ...]:
        """The brokers whose vaults are not known to have all that this one's has."""
        return tuple(sorted(self._peers.brokers().keys() - self._vault.level - {self._folder.name}))
