"""Passes hosts' lines on to the other campuses, which read them only to place restores and copies.

Each line costs every controller a reading. So one goes only if something in it has changed that they act on,
and a room that has changed only a little waits to go with the others, in the next round.
"""

from itertools import groupby
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from tidepool.broker.core.outbox import LinkId, Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.settings import Clock
from tidepool.model import site_messages
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.ids import CampusName, HostName

ROUND_SECONDS, HURRIED_ROUND_SECONDS = 5.0, 1.0

# With the room, all that `Membership.read_directory` takes from another campus's line
_standing = attrgetter(
    *("state", "reason", "reason_code", "back_in", "run", "enrolment", "address", "own_address"),
    *("offer", "ready_for", "cleared_for"),
)
_campus = attrgetter("campus")


class Bulletin:
    def __init__(self, outbox: Outbox, directory: Directory, dispatcher: Dispatcher, clock: Clock) -> None:
        self._outbox = outbox
        self._directory = directory
        self._dispatcher = dispatcher
        self._clock = clock
        self.keep_offers: set[LinkId] = set()  # a controller of 0.6.0 needs the offer in every line
        self._waiting: dict[HostName, Room | None] = {}  # with the room that was last passed on
        self._round_at = -inf

    def take(self, campus: CampusName, lines: tuple[HostInfo, ...]) -> None:
        """From that campus's controller."""
        urgent, with_new_offers = list[HostInfo](), list[HostInfo]()
        for reported in lines:
            old = self._directory.lines.get(reported.name)
            if not (old and (line := self._directory.report(campus, reported))):
                continue
            if _standing(line) != _standing(old) or self._is_news(
                line, self._waiting.get(line.name, old.room)
            ):
                self._waiting.pop(line.name, None)
                (urgent if line.offer is old.offer else with_new_offers).append(line)
            elif line.room != old.room:
                self._waiting.setdefault(line.name, old.room)
        if with_new_offers:
            self._send(campus, with_new_offers, needs_offers=True)
        if urgent:
            self._send(campus, urgent)

    def announce(self, line: HostInfo) -> None:
        """A new, replaced or revoked host, to its own campus too."""
        self._waiting.pop(line.name, None)
        for campus in self._outbox.routes:
            self._outbox.send(campus, site_messages.Directory((line,)))

    def hurry(self, line: HostInfo) -> None:
        """Before a report of that host, on which its reader stops counting the slot that it had booked."""
        if line.name in self._waiting:
            del self._waiting[line.name]
            self._send(line.campus, [line])

    def tick(self) -> None:
        rest = HURRIED_ROUND_SECONDS if self._dispatcher.wants_slots else ROUND_SECONDS
        if self._waiting and self._clock.now >= self._round_at + rest:
            self._round_at = self._clock.now
            lines = sorted(map(self._directory.lines.__getitem__, self._waiting), key=_campus)
            for campus, own in groupby(lines, _campus):
                self._send(campus, list(own))
            self._waiting.clear()

    def _send(self, home: CampusName, lines: list[HostInfo], *, needs_offers: bool = False) -> None:
        whole = brief = site_messages.Directory(tuple(lines))
        if not needs_offers:
            brief = site_messages.Directory(tuple([replace(line, offer=None, cards=()) for line in lines]))
        for campus, (link, _) in self._outbox.routes.items():
            if campus != home:
                self._outbox.send(campus, brief if link in self.keep_offers else whole)

    def _is_news(self, line: HostInfo, told: Room | None) -> bool:
        """A waiting restore might now fit (rule 13), or the host has lost half of some room that it had."""
        room = line.room
        if room is None or told is None:
            return room is not told
        free, had = room.free, told.free
        if line.state is HostState.READY and (self._dispatcher.wants_slots or told.slots <= 0):
            has_grown = room.slots > told.slots or free.memory > had.memory or free.cores > had.cores
            if room.slots > 0 and (has_grown or free.disk > 2 * had.disk):
                return True
        return (
            2 * room.slots <= told.slots > 0
            or 2 * free.memory <= had.memory > 0
            or 2 * free.cores <= had.cores > 0
            or 2 * free.disk <= had.disk > 0
        )
