"""Which hosts the pool's snapshots depend on, for an administrator who plans to upgrade or retire some."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import chain

from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostInfo, Offer, bound_platform, describe_platform
from tidepool.model.ids import CampusName, HostName, JobId, LabName, task_of
from tidepool.model.job import FINAL_STATES
from tidepool.model.platforms import Platform
from tidepool.model.upkeep import PlatformView

NAMED_JOBS = 20


def platforms_in_use(jobs: Jobs, directory: Directory) -> Iterator[PlatformView]:
    bound: defaultdict[Platform, list[JobId]] = defaultdict(list)
    for (platform, _), ids in _bound_jobs(jobs).items():
        if platform:
            bound[platform] += ids
    offers = _hosts_by_offer(directory)
    for platform, ids in bound.items():
        suitable = (
            line for (offer, _), lines in offers.items() if not offer.lacks(platform) for line in lines
        )
        yield _view(
            describe_platform(platform),
            ids,
            {line.lab for line in suitable if not directory.is_drained(line)},
        )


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
    for (platform, demand), ids in _bound_jobs(jobs).items():
        if not any(_resumes(*each, platform, demand) for each in staying):
            suitable = (
                line for each in leaving if _resumes(*each, platform, demand) for line in offers[each]
            )
            needs = describe_platform(platform) if platform else f"a VM of {demand.flavour}"
            yield _view(needs, ids, set()), {name for line in suitable for name in (line.name, line.lab)}


def _resumes(offer: Offer, campus: CampusName, platform: Platform | None, demand: Demand) -> bool:
    suits = offer.can_run(demand) and demand.needs.within(offer.total) and allows(demand.campuses, campus)
    return suits and not offer.lacks(platform)


def _bound_jobs(jobs: Jobs) -> dict[tuple[Platform | None, Demand], list[JobId]]:
    bound: defaultdict[tuple[Platform | None, Demand], list[JobId]] = defaultdict(list)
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
            bound[platform, family.demand(record.needs)].append(record.id)
    return bound


def _hosts_by_offer(directory: Directory) -> dict[tuple[Offer, CampusName], list[HostInfo]]:
    hosts: defaultdict[tuple[Offer, CampusName], list[HostInfo]] = defaultdict(list)
    for line in filter(None, map(directory.usable, directory.lines)):
        if line.offer:
            hosts[line.offer, line.campus].append(line)
    return hosts


def _view(needs: str, ids: list[JobId], labs: set[LabName]) -> PlatformView:
    return PlatformView(needs, len(ids), tuple(ids[:NAMED_JOBS]), tuple(sorted(labs)))
