"""Where a new job's inputs come from, and how fast: a nearby host that has them, or else the vault."""

from collections import OrderedDict, deque

from tidepool.model.host_messages import Prepare, ShareInputs
from tidepool.model.ids import Digest
from tidepool.policy.links import path
from tidepool.policy.rationing import LEAST_RATE
from tidepool.site.desk import Desk
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.transfers import Transfers

HOSTS_REMEMBERED = 64
BUNDLES_REMEMBERED = 1000


class Inputs:
    def __init__(self, desk: Desk, transfers: Transfers) -> None:
        self._desk = desk
        self._transfers = transfers
        self._cached_on: OrderedDict[Digest, deque[Host]] = OrderedDict()
        self._fetchers: dict[Digest, Job] = {}  # one host fetches from the vault, and the rest wait for it
        self._followers: dict[Digest, dict[Job, None]] = {}
        self._sharers: dict[Job, Host | None] = {}

    def prepare(self, job: Job, host: Host) -> Prepare | None:
        """The order to start from the inputs, or None while the job waits its turn on the links."""
        bundle = job.spec.inputs
        if bundle is None or bundle.size < LEAST_RATE or host in self._cached_on.get(bundle.digest, ()):
            return Prepare(job.id, job.record, job.spec)
        if job not in self._sharers:
            sharer = self._nearest(bundle.digest, host)
            if sharer is None and self._fetchers.setdefault(bundle.digest, job) is not job:
                self._followers.setdefault(bundle.digest, {})[job] = None
                return None
            self._sharers[job] = sharer
            links = path(sharer, host) if sharer else [duplex.inward for duplex in host.links]
            self._transfers.reserve(job, links, bundle.size)
        rate, sharer = self._transfers.reserved_rate(job), self._sharers[job]
        if not rate:
            return None
        if sharer:
            self._desk.order(sharer, ShareInputs(job.id, bundle.digest, host.name))
        return Prepare(job.id, job.record, job.spec, (sharer.peer,) if sharer else (), rate)

    def done(self, job: Job, arrived_on: Host | None) -> None:
        """The job's inputs have arrived on that host, or are no longer wanted."""
        if job.spec.inputs is None:
            return
        digest = job.spec.inputs.digest
        self._transfers.release(job)
        self._sharers.pop(job, None)
        if self._fetchers.get(digest) is job:
            del self._fetchers[digest]
            self._desk.stirred.update(self._followers.pop(digest, {}))
        if arrived_on and arrived_on.local:
            hosts = self._cached_on.setdefault(digest, deque(maxlen=HOSTS_REMEMBERED))
            if arrived_on not in hosts:
                hosts.append(arrived_on)
            self._cached_on.move_to_end(digest)
            if len(self._cached_on) > BUNDLES_REMEMBERED:
                self._cached_on.popitem(last=False)

    def _nearest(self, digest: Digest, host: Host) -> Host | None:
        peers = [peer for peer in self._cached_on.get(digest, ()) if peer.in_touch and peer.address]
        return min(
            peers if host.local else [],
            key=lambda peer: (peer.links[0].outward.backlog_seconds // 1, peer.lab is not host.lab),
            default=None,
        )
