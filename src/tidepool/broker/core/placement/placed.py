from collections.abc import Iterator

from tidepool.broker.core.jobs.family import Family
from tidepool.broker.core.jobs.records import Jobs
from tidepool.model.ids import task_of
from tidepool.model.job import JobRecord


def placed_jobs(jobs: Jobs) -> Iterator[tuple[Family, JobRecord]]:
    """Every job that a campus looks after, which includes all that have a runner or a copy."""
    for families in jobs.on_campus.values():
        for job, family in families.items():
            if record := jobs.record(family, task_of(job)):
                yield family, record
