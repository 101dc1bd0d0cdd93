"""The idle connections of hosts whose campus this controller is deputy for, and calling them in."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator

from tidepool.model.ids import CampusName, HostName
from tidepool.model.site_messages import Assign
from tidepool.site.session import Connection

MOST_UNANSWERED = 200  # so that hellos come no faster than they are read, and delay no beat


class WaitingRoom:
    """A host has one place, and keeps it until it says hello or goes."""

    def __init__(self) -> None:
        self._campuses: defaultdict[CampusName, dict[HostName, Connection]] = defaultdict(dict)
        self._places: dict[Connection, tuple[CampusName, HostName]] = {}
        self._uncalled: set[Connection] = set()
        self._queue: deque[Connection] = deque()
        self._unanswered: set[Connection] = set()

    @property
    def is_summoning(self) -> bool:
        return bool(self._queue or self._unanswered)

    def campuses(self) -> list[CampusName]:
        return list(self._campuses)

    def enter(self, connection: Connection, campus: CampusName, host: HostName) -> Connection | None:
        """Returns the host's earlier connection, which has lost its place."""
        earlier = self._campuses[campus].get(host)
        self.leave(earlier)
        self._campuses[campus][host] = connection
        self._places[connection] = campus, host
        self._uncalled.add(connection)
        return earlier

    def leave(self, connection: Connection) -> None:
        if place := self._places.pop(connection, None):
            del self._campuses[place[0]][place[1]]
            self._uncalled.discard(connection)
            self._unanswered.discard(connection)

    def clear(self, campus: CampusName) -> list[Connection]:
        connections = list(self._campuses[campus].values())
        for connection in connections:
            self.leave(connection)
        del self._campuses[campus]
        return connections

    def call(self, campus: CampusName, hosts: Iterable[HostName]) -> None:
        """Those of these hosts that are waiting will be summoned, once each, in this order."""
        waiting = self._campuses.get(campus, {})
        for host in hosts:
            if (connection := waiting.get(host)) in self._uncalled:
                self._uncalled.remove(connection)
                self._queue.append(connection)

    def summon(self) -> list[Connection]:
        summoned = []
        while self._queue and len(self._unanswered) < MOST_UNANSWERED:
            if (connection := self._queue.popleft()) in self._places:
                self._unanswered.add(connection)
                summoned.append(connection)
        return summoned

    def stop_waiting_for_answers(self) -> None:
        """Hosts that are switched off must not hold up the rest."""
        self._unanswered.clear()


def most_needed_first(assign: Assign) -> Iterator[HostName]:
    """A job can save as soon as its runner and its holders are back."""
    for news in assign.jobs:
        if news.record.runner:
            yield news.record.runner.host
        yield from news.record.holders
    yield from (info.name for info in assign.hosts)
