"""The pool's state in Prometheus's text format.

Labels name states, campuses, labs and brokers, and never hosts, users or jobs. So the number of series is
set by the fleet's layout, and any user may read them.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from tidepool.broker.core import BrokerCore
from tidepool.broker.leadership import Leadership
from tidepool.model.fleet import HostState
from tidepool.model.job import JobState
from tidepool.model.overview import Exposure
from tidepool.model.views import CampusView, PoolView
from tidepool.net.http import bearer_token

PATH = "/v1/metrics"

_OF_A_CAMPUS: dict[str, tuple[str, Callable[[CampusView], float]]] = {
    "campus_served": ("1 if a site controller serves the campus", lambda c: c.controller is not None),
    "campus_jobs": ("Jobs that the campus looks after", lambda c: c.jobs),
    "slots": ("Slots of ready hosts", lambda c: c.slots),
    "busy_slots": ("Slots of ready hosts that are in use", lambda c: c.busy_slots),
    "waiting_restores": ("Restores that found no slot", lambda c: c.waiting_restores),
}
_OF_DISKS = {
    "damaged_hosts": "Hosts whose disks have damaged a file",
    "daily_written_bytes": "Written to all hosts' disks in the last 24 hours",
    "most_daily_written_bytes": "The most of one host",
}


@dataclass(frozen=True, slots=True)
class Brokers:
    """As the leader sees them."""

    leader: str
    in_touch: Mapping[str, bool]
    lagging_vaults: Sequence[str]
    damage: Mapping[str, tuple[int, float]] = field(default_factory=dict)  # how often, and when last
    ledger_disks: int = 1
    backed_up_at: float = 0.0


@dataclass(frozen=True, slots=True, eq=False)
class Reading:
    pool: PoolView
    exposure: Exposure
    ledger_writes: int
    brokers: Brokers
    disks: Sequence[Mapping[str, int]]  # each of `_OF_DISKS`, by campus

    @classmethod
    def of(cls, core: BrokerCore, brokers: Brokers) -> "Reading":
        disks = core.reports.disks()
        return cls(
            core.reports.pool(), core.surveyor.survey().exposure, core.stamp().sequence, brokers, disks
        )

    def collect(self) -> Iterator[Metric]:
        yield from _of_queue(self.pool)
        yield from _of_checkpoints(self.exposure)
        yield from _of_campuses(self.pool.campuses)
        for (name, meaning), counts in zip(_OF_DISKS.items(), self.disks, strict=True):
            samples = (([campus.name], counts.get(campus.name, 0)) for campus in self.pool.campuses)
            yield _gauges(name, meaning, ["campus"], samples)
        yield from _of_brokers(self.brokers)
        yield CounterMetricFamily("tidepool_ledger_writes", "Writes to the ledger", self.ledger_writes)

    def as_text(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector("tidepool_leader", registry=registry)
        return generate_latest(registry)


def routes(leadership: Leadership, brokers: Callable[[], Brokers]) -> list[web.RouteDef]:
    async def metrics(request: web.Request) -> web.Response:
        token = bearer_token(request)

        def read(core: BrokerCore) -> Reading:
            core.accounts.authenticate(token)
            return Reading.of(core, brokers())

        reading = await leadership.call(read)
        return web.Response(body=reading.as_text(), headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})

    return [web.get(PATH, metrics)]


def _of_queue(pool: PoolView) -> Iterator[Metric]:
    jobs = (([state], pool.jobs.get(state, 0)) for state in JobState)
    yield _gauges("jobs", "Jobs that have not been removed", ["state"], jobs)
    yield _gauge("queue_limit", "Queued jobs beyond which submissions are refused", pool.max_queued)
    yield _gauge("users_waiting", "Users with a job in the queue", pool.users_waiting)
    yield _gauge("ledger_confirmed", "0 while the ledger is in doubt, and takes no jobs", not pool.warning)


def _of_checkpoints(exposure: Exposure) -> Iterator[Metric]:
    jobs = (([protection], count) for protection, count in exposure.jobs.items())
    yield _gauges("started_jobs", "Started jobs, by the labs in touch with a copy", ["protection"], jobs)
    yield _gauge("work_at_risk_seconds", "Work that all jobs have not saved", exposure.at_risk_seconds)
    yield _gauge("most_work_at_risk_seconds", "The most of one job", exposure.most_at_risk_seconds)


def _of_campuses(campuses: Sequence[CampusView]) -> Iterator[Metric]:
    for name, (meaning, read) in _OF_A_CAMPUS.items():
        yield _gauges(name, meaning, ["campus"], (([campus.name], read(campus)) for campus in campuses))
    hosts = (([c.name, state], c.hosts.get(state, 0)) for c in campuses for state in HostState)
    yield _gauges("hosts", "Enrolled hosts", ["campus", "state"], hosts)
    links = (([c.name, link], use) for c in campuses for link, use in c.link_use.items())
    yield _gauges("link_use_ratio", "Share of a link's budget in use", ["campus", "link"], links)
    relayed = (([c.name, lab], lab in c.network.relayed) for c in campuses for lab in c.labs)
    yield _gauges("lab_relayed", "1 if a transfer has lately needed a relay", ["campus", "lab"], relayed)
    slow = (([c.name], len({*c.network.slow, *c.network.flapping})) for c in campuses)
    yield _gauges("slow_hosts", "Hosts that its controller finds slow, or often silent", ["campus"], slow)


def _of_brokers(brokers: Brokers) -> Iterator[Metric]:
    def each(name: str, meaning: str, read: Callable[[str], float]) -> Metric:
        return _gauges(name, meaning, ["broker"], (([broker], read(broker)) for broker in brokers.in_touch))

    yield each("broker_leading", "1 for the leader", lambda broker: broker == brokers.leader)
    yield each("broker_in_touch", "1 if the leader hears from it", lambda broker: brokers.in_touch[broker])
    yield each("vault_lagging", "1 if it may lack files", lambda broker: broker in brokers.lagging_vaults)
    damage = {broker: brokers.damage.get(broker, (0, 0.0)) for broker in brokers.in_touch}
    yield each(
        "ledger_damage", "Times that it found its ledger damaged, since it started", lambda b: damage[b][0]
    )
    yield each("ledger_damage_time_seconds", "When it last did, or 0", lambda broker: damage[broker][1])
    yield _gauge("ledger_disks", "Brokers that take each write to the ledger", brokers.ledger_disks)
    yield _gauge("backup_time_seconds", "When the last backup was taken, or 0", brokers.backed_up_at)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return _gauges(name, meaning, [], [([], value)])


def _gauges(
    name: str, meaning: str, labels: list[str], samples: Iterable[tuple[Sequence[str], float]]
) -> Metric:
    family = GaugeMetricFamily(f"tidepool_{name}", meaning, labels=labels)
    for values, number in samples:
        family.add_metric(values, number)
    return family
