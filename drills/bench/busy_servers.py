"""The simulator's controllers and leader, each kept busy for the CPU time that it really takes."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from math import inf
from typing import Any

import msgspec

from drills.simulator.servers import Servers
from drills.trace import Batch
from tidepool.model.job import JobRecord
from tidepool.model.site_messages import Change, FromCampus, Roster, Tell, ToCampus
from tidepool.site.campus import CampusCore, Mail
from tidepool.site.fleet import Host
from tidepool.site.server import TURN_SECONDS

LEADER = "leader"
# Measured on a real controller, beyond what its core takes.
REPORT_SECONDS, ORDER_SECONDS = 50e-6, 25e-6
COMMIT_SECONDS = 0.01  # for which the leader waits, and takes up nothing new
_HOSTS_EVENTS = ("host_said", "host_joined", "host_silent", "host_died")
_UP, _DOWN = msgspec.msgpack.Decoder(FromCampus), msgspec.msgpack.Decoder(ToCampus)


class BusyServers(Servers):
    """For scenarios in which no server fails."""

    def __init__(self, slowdown: float, leaders_slowdown: float, *arguments: Any) -> None:
        self._slowdowns = defaultdict(lambda: slowdown, {LEADER: leaders_slowdown})
        self._free_at: defaultdict[str, float] = defaultdict(float)
        self._inbox: list[tuple[int, bytes]] = []
        self.spent: defaultdict[str, float] = defaultdict(float)
        self.longest_turn = 0.0
        self.counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self.first_saved: dict[str, float] = {}
        super().__init__(*arguments)
        self._wake_at[LEADER] = inf
        self._committed = partial(self._note_first_save, self._committed)
        for name, campus in self.campuses.items():
            for event in _HOSTS_EVENTS:
                setattr(campus, event, partial(self._hear, name, getattr(campus, event)))
            campus.from_broker = partial(self._timed, name, campus.from_broker)  # type: ignore[method-assign]

    def stir(self, campus: str, host: str) -> tuple[CampusCore, Host]:
        self._charge(campus, REPORT_SECONDS)
        return super().stir(campus, host)

    def submit(self, batch: Batch) -> list[str]:
        with self._working(LEADER):
            return super().submit(batch)

    def _hear(self, name: str, handle: Callable[..., None], host: Host, said: object, *rest: object) -> None:
        self._count("from hosts", [said])
        self._timed(name, handle, host, said, *rest)

    def _timed(self, name: str, handle: Callable[..., None], *arguments: object) -> None:
        with self._working(name):
            handle(*arguments)

    def _drain_campus(self, name: str, now: float) -> None:
        if self._free_at[name] > now:
            self._wake_when(name, self._free_at[name])
            return
        stop = time.thread_time() + TURN_SECONDS / self._slowdowns[name]
        with self._working(name):
            mail = self.campuses[name].drain(now, now, lambda: time.thread_time() > stop)
        self._charge(name, ORDER_SECONDS * len(mail.to_hosts))
        self.longest_turn = max(self.longest_turn, self._free_at[name] - now)
        if mail.to_hosts or mail.to_broker:
            self._clock.at(self._free_at[name], self._send, name, mail)
        self._wake_when(name, max(self._free_at[name], self.campuses[name].next_wake))

    def _wake_when(self, name: str, at: float) -> None:
        if at < self._wake_at[name]:
            self._wake_at[name] = at
            self._clock.at(at, self._wake, name, at)

    def _send(self, name: str, mail: Mail) -> None:
        self._count("to hosts", (order for _, order in mail.to_hosts))
        for host, order in mail.to_hosts:
            self._deliver(host, order)
        if mail.to_broker and name in self._routes:
            self._count("to the leader", mail.to_broker)
            link, generation = self._routes[name]
            with self._working(name):
                frame = msgspec.msgpack.encode(FromCampus(name, generation, tuple(mail.to_broker)))
            self._inbox.append((link, frame))
            self._broker_stirred = True

    def _drain_broker(self, now: float) -> None:
        self._broker_stirred = False
        if self._free_at[LEADER] > now:
            self._wake_when(LEADER, self._free_at[LEADER])
            return
        inbox, self._inbox = self._inbox, []
        with self._working(LEADER):
            self._broker.set_time(now, now)
            for link, frame in inbox:
                self._broker.sites.receive(link, _UP.decode(frame))
            batches = list(self._broker.drain())
            posts = [
                (link, message if isinstance(message, Roster) else msgspec.msgpack.encode(message))
                for batch in batches
                for link, message in batch.messages
                if isinstance(message, Roster | ToCampus)
            ]
        self.longest_turn = max(self.longest_turn, self._free_at[LEADER] - now)
        self.counts["to the ledger"].update(key.split("/")[0] for batch in batches for key in batch.writes)
        self._free_at[LEADER] += COMMIT_SECONDS * sum(bool(batch.writes) for batch in batches)
        if not self._routes:  # hosts greet their controllers at once, which must know of them by then
            self._post(posts)
        elif posts:
            self._clock.at(self._free_at[LEADER], self._post, posts)

    def _post(self, posts: list[tuple[int, Roster | bytes]]) -> None:
        for link, post in posts:
            if isinstance(post, Roster):
                self._take_roster(post)
                continue
            began = time.thread_time()
            message = _DOWN.decode(post)
            self._charge(message.campus, time.thread_time() - began)
            self._count("from the leader", message.items)
            self._pass_to_campus(link, message)

    def _wake(self, name: str, wanted_at: float) -> None:
        super()._wake(name, wanted_at)
        self._broker_stirred |= self.stirred.pop(LEADER, False) is None

    @contextmanager
    def _working(self, name: str) -> Iterator[None]:
        began = time.thread_time()
        yield
        self._charge(name, time.thread_time() - began)

    def _charge(self, name: str, seconds: float) -> None:
        seconds *= self._slowdowns[name]
        self.spent[name] += seconds
        self._free_at[name] = max(self._free_at[name], self._clock.now) + seconds

    def _count(self, way: str, messages: Iterable[object]) -> None:
        self.counts[way].update(map(_kind, messages))

    def _note_first_save(self, committed: Callable[[JobRecord], object], record: JobRecord) -> None:
        if record.saved:
            self.first_saved.setdefault(record.id, self._clock.now)
        committed(record)


def _kind(message: object) -> str:
    if isinstance(message, Tell):
        return f"Tell({_kind(message.order)})"
    return type(message.action if isinstance(message, Change) else message).__name__
