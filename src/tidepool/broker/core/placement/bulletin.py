"""Passes hosts' lines on to the other campuses, which read them only to place restores and copies.

Each line costs every controller a reading. So one goes only if something in it has changed that they act on,
and a room that has merely shrunk a little waits to go with the others, once a second.
"""

from operator import attrgetter

from msgspec.structs import astuple, replace

from tidepool.broker.core.outbox import LinkId, Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.settings import Clock
from tidepool.model import site_messages
from tidepool.model.fleet import HostInfo, HostState, Room
from tidepool.model.ids import CampusName, HostName

ROUND_SECONDS = 1.0

# With the room, all that `Membership.read_directory` takes from another campus's line
_standing = attrgetter(
    *("state", "reason", "reason_code", "back_in", "run", "enrolment", "address", "own_address"),
    *("offer", "ready_for", "cleared_for"),
)


class Bulletin:
    def __init__(self, outbox: Outbox, directory: Directory, clock: Clock) -> None:
        self._outbox = outbox
        self._directory = directory
        self._clock = clock
        self.keep_offers: set[LinkId] = set()  # a controller of 0.6.0 needs the offer in every line
        self._waiting: dict[HostName, Room | None] = {}  # with the room that was last passed on
        self._round_at = 0.0

    def take(self, campus: CampusName, lines: tuple[HostInfo, ...]) -> None:
        """From that campus's controller."""
        urgent, with_new_offers = list[HostInfo](), list[HostInfo]()
        for reported in lines:
            old = self._directory.lines.get(reported.name)
            if not (old and (line := self._directory.report(campus, reported))):
                continue
            if _standing(line) != _standing(old) or _is_news(line, self._waiting.get(line.name, old.room)):
                self._waiting.pop(line.name, None)
                (urgent if line.offer is old.offer else with_new_offers).append(line)
            elif line.room != old.room:
                self._waiting.setdefault(line.name, old.room)
        self._send(with_new_offers, needs_offers=True)
        self._send(urgent)

    def announce(self, line: HostInfo) -> None:
        """A new, replaced or revoked host, to its own campus too."""
        self._waiting.pop(line.name, None)
        for campus in self._outbox.routes:
            self._outbox.send(campus, site_messages.Directory((line,)))

    def hurry(self, line: HostInfo) -> None:
        """Before a report of that host, on which its reader stops counting the slot that it had booked."""
        if line.name in self._waiting:
            del self._waiting[line.name]
            self._send([line])

    def tick(self) -> None:
        if self._waiting and self._clock.now >= self._round_at:
            self._round_at = self._clock.now + ROUND_SECONDS
            self._send([self._directory.lines[name] for name in self._waiting])
            self._waiting.clear()

    def _send(self, lines: list[HostInfo], *, needs_offers: bool = False) -> None:
        brief = lines if needs_offers else [replace(line, offer=None, cards=()) for line in lines]
        for campus, (link, _) in self._outbox.routes.items() if lines else ():
            chosen = brief if link in self.keep_offers else lines
            if others := tuple([line for line in chosen if line.campus != campus]):
                self._outbox.send(campus, site_messages.Directory(others))


def _is_news(line: HostInfo, told: Room | None) -> bool:
    """A waiting restore might now fit (rule 13), or the host has lost half of some room that it had."""
    room = line.room
    if room is None or told is None:
        return room is not told
    free, was_free = room.free, told.free
    has_grown = room.slots > told.slots or free.memory > was_free.memory or free.cores > was_free.cores
    if line.state is HostState.READY and (has_grown or free.disk > 2 * was_free.disk):
        return True
    sizes = zip((room.slots, *astuple(free)), (told.slots, *astuple(was_free)), strict=True)
    return any(now < before and 2 * now <= before for now, before in sizes)
