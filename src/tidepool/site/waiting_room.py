"""The idle connections of hosts whose campus this controller is deputy for, and calling them in.

The hosts of jobs that have a capture in hand go first, the longest waiting before the rest. Each of those
jobs needs only three of them to be saved. See journal/failover-at-scale.md.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import count

from tidepool.model.host_messages import InHand
from tidepool.model.ids import CampusName, HostName, JobId
from tidepool.model.job import Checkpoint, JobRecord
from tidepool.model.site_messages import Assign
from tidepool.site.session import Connection

MOST_UNANSWERED = 32  # so that hellos come no faster than they are read, and hold up no beat and no save
KEPT_CAPTURES = 16  # of one host
UNTOLD_ANSWERS = 16  # the latest may have died with the controller, and their runners wait for them


@dataclass(slots=True)
class _Place:
    campus: CampusName
    host: HostName
    is_called: bool = False
    is_summoned: bool = False
    captures: dict[JobId, tuple[int, Checkpoint]] = field(default_factory=dict)  # each with its turn


class WaitingRoom:
    """A host has one place, and keeps it until it says hello or goes."""

    def __init__(self) -> None:
        self._campuses: defaultdict[CampusName, dict[HostName, Connection]] = defaultdict(dict)
        self._places: dict[Connection, _Place] = {}
        self._turns = count()
        self._urgent: deque[Connection] = deque()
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
        self._places[connection] = _Place(campus, host)
        return earlier

    def leave(self, connection: Connection) -> None:
        if place := self._places.pop(connection, None):
            del self._campuses[place.campus][place.host]
            self._unanswered.discard(connection)

    def clear(self, campus: CampusName) -> list[Connection]:
        connections = list(self._campuses[campus].values())
        for connection in connections:
            self.leave(connection)
        del self._campuses[campus]
        return connections

    def note(self, connection: Connection, capture: InHand) -> CampusName | None:
        """Returns the host's campus, if it is waiting."""
        if (place := self._places.get(connection)) is None:
            return None
        known = place.captures.pop(capture.job, None)
        is_repeat = known and known[1] == capture.checkpoint
        place.captures[capture.job] = (
            known if known and is_repeat else (next(self._turns), capture.checkpoint)
        )
        if len(place.captures) > KEPT_CAPTURES:
            del place.captures[next(iter(place.captures))]
        return place.campus

    def call(self, campus: CampusName, hosts: Iterable[HostName]) -> None:
        """Those of these hosts that are waiting will be summoned, once each, in this order."""
        for connection in self._waiting(campus, hosts):
            if not (place := self._places[connection]).is_called:
                place.is_called = True
                self._queue.append(connection)

    def call_all(self, campus: CampusName, assign: Assign) -> None:
        if not (waiting := self._campuses.get(campus)):
            return
        records = {news.record.id: news.record for news in assign.jobs}
        told = (each for connection in waiting.values() for each in self._places[connection].captures.items())
        answered: deque[JobRecord] = deque(maxlen=UNTOLD_ANSWERS)
        in_hand: deque[JobRecord] = deque()
        for job, (_, checkpoint) in sorted(told, key=lambda each: each[1][0]):
            if record := records.get(job):
                (in_hand if _awaits_answer(record, checkpoint) else answered).append(record)
        self._urgent += self._waiting(campus, (each.runner.host for each in answered if each.runner))
        for record in in_hand:
            self.hurry(campus, record)
        self.call(campus, (host for record in records.values() for host in _hosts_of(record)))
        self.call(campus, (info.name for info in assign.hosts))

    def hurry(self, campus: CampusName, record: JobRecord) -> None:
        """Its hosts go before all that have only been called."""
        self._urgent += self._waiting(campus, _hosts_of(record))

    def summon(self) -> list[Connection]:
        summoned = []
        while (queue := self._urgent or self._queue) and len(self._unanswered) < MOST_UNANSWERED:
            if (place := self._places.get(connection := queue.popleft())) and not place.is_summoned:
                place.is_summoned = True
                self._unanswered.add(connection)
                summoned.append(connection)
        return summoned

    def stop_waiting_for_answers(self) -> None:
        """Hosts that are switched off must not hold up the rest."""
        self._unanswered.clear()

    def _waiting(self, campus: CampusName, hosts: Iterable[HostName]) -> Iterator[Connection]:
        waiting = self._campuses.get(campus, {})
        return (waiting[host] for host in hosts if host in waiting)


def _awaits_answer(record: JobRecord, checkpoint: Checkpoint) -> bool:
    is_answered = checkpoint == record.checkpoint or checkpoint in record.drafts
    return not (is_answered or record.has_outlived(checkpoint))


def _hosts_of(record: JobRecord) -> tuple[HostName, ...]:
    """A job can save as soon as its runner and its holders are back."""
    return (record.runner.host, *record.holders) if record.runner else record.holders
