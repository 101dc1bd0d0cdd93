"""Lends the host while its owner allows that and the machine is idle, and takes it back when not."""

import asyncio
import logging
import time
from collections.abc import Callable
from datetime import datetime

from tidepool.config.node_file import HostSettings
from tidepool.config.timetable import Timetable
from tidepool.host.core import events
from tidepool.host.core.idleness import UNMEASURED, Idleness, Look
from tidepool.host.lending.idle_command import IdleCommand
from tidepool.host.lending.senses import Senses
from tidepool.host.tasks import Tell
from tidepool.tasks import in_thread

log = logging.getLogger(__name__)

LOOK_SECONDS = 0.5
WAITS_BETWEEN_LOOKS = 6  # while there is nothing to give back, or a glance shows that nobody has come


class Lender:
    def __init__(self, settings: HostSettings, tell: Tell) -> None:
        self._settings = settings
        self._tell = tell
        self._allowed = False
        self._not_idle = "" if settings.always else UNMEASURED
        self._told: events.Lending | None = None

    @property
    def is_lent(self) -> bool:
        return self._allowed and not self._not_idle

    def allow(self, allowed: bool) -> None:
        """The owner's own wish, which outranks idleness."""
        self._allowed = allowed
        self._announce()

    async def keep_watch(self, senses: Senses, has_jobs: Callable[[], bool]) -> None:
        if self._settings.always:
            return
        idleness, hours = Idleness(self._settings.busy_cores), Timetable(self._settings.hours)
        command = IdleCommand(self._settings.idle_command) if self._settings.idle_command else None

        def look() -> Look:
            time.tzset()  # or a change of the machine's zone is never seen
            said = command.latest() if command else False
            return Look(
                datetime.now() in hours, senses.on_battery(), senses.in_use(), senses.other_cores(), said
            )

        while True:
            last = await in_thread(look)
            self._not_idle = idleness.judge(last, time.monotonic())
            self._announce()
            is_light = last.other_cores is not None and last.other_cores <= self._settings.busy_cores
            for _ in range(WAITS_BETWEEN_LOOKS):
                await asyncio.sleep(LOOK_SECONDS)
                if self._not_idle == UNMEASURED:
                    break
                if has_jobs() and not (is_light and senses.is_calm() and datetime.now() in hours):
                    break

    def _announce(self) -> None:
        lending = self.is_lent
        reason = self._not_idle if self._allowed else ""
        serving, saves = lending or self._settings.serve_in_use, self._settings.on_reclaim == "save"
        event = events.Lending(lending, reason, serving, saves)
        if event != self._told:
            self._told = event
            self._tell(event)
            log.info("Lent" if lending else f"Not lent: {reason or 'reclaimed'}")
