"""Which hosts the pool's snapshots depend on, for an administrator who plans to upgrade or retire some."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from itertools import chain
from typing import NamedTuple

from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostInfo, Offer, bound_platform, describe_platform
from tidepool.model.ids import CampusName, HostName, JobId, LabName, task_of
from tidepool.model.job import FINAL_STATES, JobRecord
from tidepool.model.platforms import Platform
from tidepool.model.spec import JobSpec
from tidepool.model.upkeep import PlatformView

NAMED_JOBS = 20


class _Alike(NamedTuple):
    """Jobs that the same hosts could resume."""

    record: JobRecord
    spec: JobSpec
    platform: Platform | None
    ids: list[JobId]

    def resume_on(self, offer: Offer, campus: CampusName) -> bool:
        return allows(self.spec.campuses, campus) and offer.could_run(self.record, self.spec, self.platform)


def platforms_in_use(jobs: Jobs, directory: Directory) -> Iterator[PlatformView]:
    bound: defaultdict[tuple[Platform, frozenset[LabName]], list[JobId]] = defaultdict(list)
    offers = _hosts_by_offer(directory)
    for alike in _bound_jobs(jobs):
        if alike.platform:
            suitable = (line for each, lines in offers.items() if alike.resume_on(*each) for line in lines)
            labs = frozenset(line.lab for line in suitable if not directory.is_drained(line))
            bound[alike.platform, labs] += alike.ids
    for (platform, labs), ids in bound.items():
        yield _view(describe_platform(platform), ids, labs)


def stranded_by_drains(
    jobs: Jobs, directory: Directory
) -> Iterator[tuple[PlatformView, set[HostName | LabName]]]:
    """The jobs that no host could resume unless it is drained, with the hosts and labs that could."""
    offers = _hosts_by_offer(directory)
    staying = dict.fromkeys(  # a host that is off may never return, or not as it was
        offer
        for offer, lines in offers.items()
        if any(each.state.in_touch and not directory.is_drained(each) for each in lines)
    )
    leaving = [offer for offer in offers if offer not in staying]
    for alike in _bound_jobs(jobs):
        if not any(alike.resume_on(*each) for each in staying):
            suitable = (line for each in leaving if alike.resume_on(*each) for line in offers[each])
            needs = describe_platform(alike.platform) if alike.platform else f"a VM of {alike.spec.flavour}"
            lacks = (offer.lacks_limits(alike.record) for offer, _ in staying)
            needs += next((f", with {each}" for each in lacks if each), "")
            yield _view(needs, alike.ids, ()), {name for line in suitable for name in (line.name, line.lab)}


def _bound_jobs(jobs: Jobs) -> Iterable[_Alike]:
    bound: dict[Hashable, _Alike] = {}
    reruns = (
        (family, jobs.record(family, task))
        for family in jobs.families.values()
        for task in family.submission.origins
    )
    queued = ((family, record) for family, record in reruns if record and record.campus is None)
    for family, record in chain(placed_jobs(jobs), queued):
        spec = family.submission.spec_of(task_of(record.id))
        platform, is_saved_vm = bound_platform(record, spec), spec.flavour and (record.saved or spec.resume)
        if (platform or is_saved_vm) and record.state not in FINAL_STATES:
            limits = [each.limits for each in (record.saved, record.draft_proposal) if each]
            kind = platform, family.demand(record.needs), *limits
            bound.setdefault(kind, _Alike(record, spec, platform, [])).ids.append(record.id)
    return bound.values()


def _hosts_by_offer(directory: Directory) -> dict[tuple[Offer, CampusName], list[HostInfo]]:
    hosts: defaultdict[tuple[Offer, CampusName], list[HostInfo]] = defaultdict(list)
    for line in filter(None, map(directory.usable, directory.lines)):
        if line.offer:
            hosts[line.offer, line.campus].append(line)
    return hosts


def _view(needs: str, ids: list[JobId], labs: Iterable[LabName]) -> PlatformView:
    return PlatformView(needs, len(ids), tuple(ids[:NAMED_JOBS]), tuple(sorted(labs)))
