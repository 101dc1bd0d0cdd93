"""Which hosts the pool's snapshots depend on, for an administrator who plans to upgrade or retire some."""

from collections import defaultdict
from collections.abc import Iterator

from tidepool.broker.core.directory import Directory
from tidepool.broker.core.jobs import Jobs
from tidepool.broker.core.placed import placed_jobs
from tidepool.model.fleet import HostInfo, bound_platform, describe_platform
from tidepool.model.ids import HostName, JobId, LabName, task_of
from tidepool.model.job import FINAL_STATES
from tidepool.model.platforms import Platform
from tidepool.model.upkeep import PlatformView

NAMED_JOBS = 20


def platforms_in_use(
    jobs: Jobs, directory: Directory
) -> Iterator[tuple[PlatformView, set[HostName | LabName]]]:
    """Each with the hosts and labs that could resume its jobs, drained or not."""
    bound: defaultdict[Platform, list[JobId]] = defaultdict(list)
    for family, record in placed_jobs(jobs):
        platform = bound_platform(record, family.submission.spec_of(task_of(record.id)))
        if platform and record.state not in FINAL_STATES:
            bound[platform].append(record.id)
    hosts: defaultdict[Platform, list[HostInfo]] = defaultdict(list)
    for line in filter(None, map(directory.usable, directory.lines)):
        if line.offer and line.offer.snapshot_platform:
            hosts[line.offer.snapshot_platform].append(line)
    for platform, ids in bound.items():
        suitable = [line for own, lines in hosts.items() if not own.lacks(platform) for line in lines]
        labs = sorted({line.lab for line in suitable if not directory.is_drained(line)})
        view = PlatformView(describe_platform(platform), len(ids), tuple(ids[:NAMED_JOBS]), tuple(labs))
        yield view, {name for line in suitable for name in (line.name, line.lab)}
