"""Which hosts, and which ways between places, are far slower than the plans say or keep breaking off.

A transfer that crawls shows only that something between its two hosts is slow. If two pairs with no host in
common crawl between the same labs or campuses, it is the way between those. Otherwise it is the end that has
not been quick since, or that has crawled with more peers, or else the target.
"""

from collections import Counter
from dataclasses import dataclass
from math import inf
from typing import TypeAlias

from tidepool.model.ids import HostName
from tidepool.site.clock import Clock
from tidepool.site.fleet import Host, Lab
from tidepool.site.job import Job

MEMORY_SECONDS = 1800.0
FLAPS = 3  # so many lone silences in that time
LEAST_WAIT_SECONDS = 2.0  # a shorter one is not worth a new holder
SHARE_OF_INTERVAL = 0.25  # nor is one that adds so little to the work at risk
QUICK = 4.0  # times the rate of a crawl

_Places: TypeAlias = frozenset[Lab | str]


@dataclass(slots=True)
class _Crawl:
    rate: int
    at: float
    suspects: set[Host | _Places]


class Speeds:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._crawls: dict[tuple[Host, Host], _Crawl] = {}  # by source and target
        self._rates: dict[Host | _Places, int] | None = {}  # None until it is worked out again
        self._returns: dict[Host, list[float]] = {}

    @property
    def has_doubts(self) -> bool:
        return bool(self._crawls) or bool(self._returns)

    def crawled(self, source: Host, target: Host, rate: int) -> None:
        self._crawls[source, target] = _Crawl(
            rate, self._clock.now, {source, target, *_places(source, target)}
        )
        self._rates = None

    def arrived(self, source: Host, target: Host, rate: float) -> None:
        quick = {source, target, *_places(source, target)} if self._crawls else set()
        for crawl in self._crawls.values():
            if rate > QUICK * crawl.rate and not crawl.suspects.isdisjoint(quick):
                crawl.suspects -= quick
                self._rates = None

    def came_back(self, host: Host) -> None:
        """From a silence that was its own."""
        self._returns[host] = [*self._returns.get(host, ()), self._clock.now][-FLAPS:]

    def flaps(self, host: Host) -> bool:
        times = self._returns.get(host, [])
        return len(times) == FLAPS and self._clock.now < times[0] + MEMORY_SECONDS

    def only_flaps(self, host: Host, peer: Host | None) -> bool:
        return self.flaps(host) and self.rate_of(host, peer) == inf

    def rate_of(self, host: Host, peer: Host | None = None) -> float:
        """What the host and the way to it allow, if that is known to be little, leaving the peer aside."""
        if not self._crawls:
            return inf
        rates = self._blamed()
        rate = rates.get(host, inf)
        for places in _places(host, peer) if peer else ():
            rate = min(rate, rates.get(places, inf))
        return rate

    def holds_up(self, job: Job, host: Host, runner: Host | None) -> bool:
        """Whether the job's saves would be much better off with another holder."""
        if not self._crawls:
            return self.flaps(host)
        size = (job.pace.delta_size if host.has_base(job.id) else 0) or job.size
        bearable = 0.0 if job.save.is_rescue else SHARE_OF_INTERVAL * job.pace.interval
        return self.flaps(host) or size / self.rate_of(host, runner) > max(bearable, LEAST_WAIT_SECONDS)

    def slow_hosts(self) -> dict[HostName, int]:
        return {each.name: rate for each, rate in self._blamed().items() if isinstance(each, Host)}

    def flapping_hosts(self) -> tuple[HostName, ...]:
        return tuple(host.name for host in self._returns if self.flaps(host))

    def expire(self) -> None:
        since = self._clock.now - MEMORY_SECONDS
        self._crawls = {
            pair: each for pair, each in self._crawls.items() if each.at > since and each.suspects
        }
        self._returns = {host: times for host, times in self._returns.items() if times[-1] > since}
        self._rates = None

    def _blamed(self) -> dict[Host | _Places, int]:
        if self._rates is None:
            self._rates = {}
            peers = Counter(host for pair in set(map(frozenset, self._crawls)) for host in pair)
            first: dict[_Places, tuple[Host, Host]] = {}
            for pair, crawl in self._crawls.items():
                for places in filter(crawl.suspects.__contains__, _places(*pair)):
                    if set(first.setdefault(places, pair)).isdisjoint(pair):
                        self._rates[places] = crawl.rate
            for (source, target), crawl in self._crawls.items():
                ends = [host for host in (target, source) if host in crawl.suspects]
                if ends and not any(places in self._rates for places in _places(source, target)):
                    self._rates[max(ends, key=peers.__getitem__)] = crawl.rate
        return self._rates


def _places(one: Host, other: Host) -> list[_Places]:
    pairs: list[_Places] = [] if one.lab is other.lab else [frozenset((one.lab, other.lab))]
    if one.lab.campus != other.lab.campus:
        pairs.append(frozenset((one.lab.campus, other.lab.campus)))
    return pairs
