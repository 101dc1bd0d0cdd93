"""Where a job's inputs and software come from, and how fast: a nearby host that has them, or else the vault.

One host of a campus fetches them from the vault, and each host that has them serves one other at a time.
So the hosts that have them double with each round, and the bytes cross the uplink once.

Which hosts have them is only a belief, as a host may trim its cache. So a host may use the vault only if the
uplink is booked, and an attempt that fails ends the belief that it rested on.
"""

from functools import partial
from itertools import islice, product

from tidepool.model.host_messages import (
    CRAWL_FACTOR,
    UNGRANTED_RATE,
    Prepare,
    Rendezvous,
    ShareInputs,
    TransferFailed,
)
from tidepool.model.ids import Digest, RunId
from tidepool.model.lru import LruCache
from tidepool.model.spec import Bundle
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.services.reach import Way
from tidepool.site.state import CampusState

HOSTS_REMEMBERED = 64
BUNDLES_REMEMBERED = 1000
MOST_SLOW_SHARERS = 3


class Inputs:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._flows: dict[Job, Flow] = {}
        self._cached_on = LruCache[Digest, dict[Host, RunId]](BUNDLES_REMEMBERED)  # lost at a restart
        self._relied_on: dict[Job, list[Host]] = {}
        self._fetchers: dict[Digest, Job] = {}
        self._followers: dict[Digest, dict[Job, None]] = {}
        self._sharers: dict[Job, Host | None] = {}
        self._ways: dict[Job, tuple[Way, Rendezvous]] = {}  # from those
        self._lacking: dict[Job, list[Bundle]] = {}  # largest first: that one decides where all come from

    def prepare(self, job: Job, host: Host) -> Prepare | None:
        """The order to make a candidate, or None while the job waits its turn on the links."""
        lone_rate = max(1, int(host.lab.link.outward.budget / max(1, host.lab.slots)))
        # While it waited, another job may have brought them to this very host.
        lacking = self._lacking[job] if job in self._sharers else self._lacked_by(host, job)
        if not lacking:
            self._relied_on[job] = [host]
            return Prepare(job.id, job.ledger, job.spec, from_vault=False, lone_rate=lone_rate)
        self._lacking[job], bundle = lacking, lacking[0]
        if job not in self._sharers:
            sharer = self._nearest(job, bundle.digest, host)
            if sharer is None and not self._may_use_vault(job, bundle.digest, host):
                self._followers.setdefault(bundle.digest, {})[job] = None
                self._state.clock.reached(self._state.clock.now + self._state.tuning.retry_seconds)
                return None
            self._followers.get(bundle.digest, {}).pop(job, None)
            self._sharers[job] = sharer
            links, reach = [], self._state.reach
            if sharer:
                links = reach.links(way := reach.way(sharer, host, job.spec.campuses))
                self._ways[job] = way, reach.rendezvous(way)
            if sharer and all(self.has(sharer, each.digest) for each in lacking):
                self._relied_on[job] = [host, sharer]
            else:
                links += [link for link in self._state.fleet.path_from_vault(host) if link not in links]
            state, size = self._state, sum(each.size for each in lacking)
            flow = Flow(links, size, Priority.RESTORE, state.clock.now, partial(state.mark, job))
            flow.is_fixed = True
            self._flows[job] = state.links.request(flow)
        rate, sharer = self._flows[job].rate, self._sharers[job]
        if not rate:
            return None
        rendezvous = self._ways[job][1] if sharer else None
        if sharer:
            for each in lacking:
                self._state.order(sharer, ShareInputs(job.id, each.digest, host.name, host.peer, rendezvous))
        nearby = (sharer.peer,) if sharer else ()
        return Prepare(
            job.id,
            job.ledger,
            job.spec,
            nearby,
            rate,
            from_vault=job not in self._relied_on,
            lone_rate=lone_rate,
            rendezvous=rendezvous,
        )

    def found_no_way(self, job: Job, token: str) -> None:
        way, rendezvous = self._ways.get(job, (None, None))
        if way and rendezvous and rendezvous.token == token and self._state.reach.failed(way):
            self._relied_on.pop(job, None)  # the sharer may well have them

    def is_too_slow(self, job: Job, report: TransferFailed) -> bool:
        """Whether the sharer is best given up. If several crawl, the slow end is likely the guest's."""
        state, (way, rendezvous) = self._state, self._ways.get(job, (None, None))
        if not (way and rendezvous and rendezvous.token == report.id and report.is_measured):
            return False
        from_vault = min(link.budget for link in state.fleet.path_from_vault(way.target))
        return (
            job.run.slow_sharers < MOST_SLOW_SHARERS
            and self._flows[job].size > report.allowed * state.tuning.recheck_seconds
            and from_vault > CRAWL_FACTOR * report.allowed
        )

    def give_up_sharer(self, job: Job) -> None:
        job.run.slow_sharers += 1
        self._relied_on[job] = [self._ways[job][0].source]  # so it is forgotten when this attempt ends

    def is_outdated(self, job: Job) -> bool:
        """Whether they come at a rate that new budgets have overtaken."""
        return job in self._flows and self._flows[job].is_outdated

    def done(self, job: Job, arrived_on: Host | None) -> None:
        """The job's inputs have arrived on that host, or are no longer wanted."""
        relied_on = self._relied_on.pop(job, [])
        way, _ = self._ways.pop(job, (None, None))
        if way and way.relay and arrived_on and relied_on:
            self._state.reach.worked(way)
        if arrived_on is None:
            for bundle, host in product(job.spec.bundles(), relied_on):
                self._hosts_with(bundle.digest).pop(host, None)
        if arrived_on and arrived_on.local:
            for bundle in job.spec.mounted:
                self.remember(bundle.digest, arrived_on)
        if not (lacking := self._lacking.pop(job, None)):
            return
        digest = lacking[0].digest
        if flow := self._flows.pop(job, None):
            self._state.links.close(flow)
        self._sharers.pop(job, None)
        if self._fetchers.get(digest) is job:
            del self._fetchers[digest]
        self._wake_followers(job, digest)
        if arrived_on and arrived_on.local:
            for bundle in lacking:
                self.remember(bundle.digest, arrived_on)

    def _lacked_by(self, host: Host, job: Job) -> list[Bundle]:
        """Those that are large enough to schedule."""
        fleet, tuning = self._state.fleet, self._state.tuning
        part = host.lab.link.inward.budget / min(job.spec.array or 1, max(1, host.lab.slots))
        if not fleet.has_broker:
            part = min(part, fleet.uplink.inward.budget / (job.spec.array or 1))
        least = min(UNGRANTED_RATE, max(part * tuning.crowding_seconds, tuning.least_shared_bytes))
        is_resumed = job.origin is not None
        # With no broker the smallest must come from a peer too.
        large = (each for each in job.spec.bundles(is_resumed) if each.size >= least or self._state.is_alone)
        lacking = (each for each in large if not self.has(host, each.digest))
        return sorted(lacking, key=lambda bundle: -bundle.size)

    def has(self, host: Host, digest: Digest) -> bool:
        return self._hosts_with(digest).get(host) == host.run

    def remember(self, digest: Digest, host: Host) -> None:
        hosts = self._hosts_with(digest)
        hosts[host] = host.run
        if len(hosts) > HOSTS_REMEMBERED:
            del hosts[next(iter(hosts))]
        self._cached_on.put(digest, hosts)

    def _hosts_with(self, digest: Digest) -> dict[Host, RunId]:
        return self._cached_on.get(digest) or {}

    def _wake_followers(self, finished: Job, digest: Digest) -> None:
        followers = self._followers.pop(digest, {})
        followers.pop(finished, None)
        for job in list(islice(followers, 2)):  # one for the sharer that is free again, and one for the new
            del followers[job]
            self._state.mark(job)
        if followers:
            self._followers[digest] = followers

    def _peers(self, job: Job, digest: Digest, host: Host) -> list[Host]:
        known = self._hosts_with(digest) if host.local else {}
        return [peer for peer, run in known.items() if peer.run == run and self._beats_vault(job, peer, host)]

    def _beats_vault(self, job: Job, peer: Host, host: Host) -> bool:
        """Not by way of a relay, if the campus has a vault that is as near."""
        return peer.in_touch and not (self._state.fleet.has_broker and self._relay(job, peer, host))

    def _relay(self, job: Job, peer: Host, host: Host) -> bool:
        return self._state.reach.way(peer, host, job.spec.campuses).relay is not None

    def _may_use_vault(self, job: Job, digest: Digest, host: Host) -> bool:
        if self._peers(job, digest, host):
            return False
        fetcher = self._fetchers.setdefault(digest, job)
        first = fetcher.run.candidate
        return fetcher is job or (
            first is not None and host.local and not self._beats_vault(job, first.host, host)
        )

    def _nearest(self, job: Job, digest: Digest, host: Host) -> Host | None:
        busy = set(self._sharers.values())
        idle = (peer for peer in self._peers(job, digest, host) if peer not in busy)
        return min(
            idle, key=lambda peer: (self._relay(job, peer, host), peer.lab is not host.lab), default=None
        )
