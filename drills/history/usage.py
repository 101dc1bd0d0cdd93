"""A user is charged for the time that their jobs ran, and a server's fault takes back nothing earlier."""

import math
from collections.abc import Iterator

from drills.history.disruption import STALL_SECONDS, on_servers
from drills.history.evidence import Evidence, grouped
from drills.history.lines import spools
from drills.history.sharing import least_speed
from drills.history.testimony import Charged
from drills.record import Submit

_GRAIN_SECONDS = 1.0  # the leader counts once a second, so each end of a span may be that far out
_UNNOTICED_SECONDS = 3.0  # for which a lost instance still seems to run


def usage_is_the_time_that_jobs_ran(run: Evidence) -> Iterator[str]:
    """At most the life of their instances, and at least the time in which those did work that was kept."""
    for report in run.every(Charged):
        for user, submits in grouped(run.every(Submit), lambda submit: submit.user).items():
            jobs = [job for submit in submits for job in submit.jobs]
            if not run.instances.keys() >= set(jobs):
                continue
            lives = [
                (each["ended_at"] or report.at) - each["started_at"]
                for job in jobs
                for each in run.instances[job]
            ]
            work = [seconds for job in jobs for seconds in _watched_work(run, job)]
            least, most = sum(work) - _leeway(work), sum(lives) + _leeway(lives)
            if not least <= (charged := report.slot_seconds.get(user, 0.0)) <= most:
                yield f"{user} was charged {charged:.0f} s, for jobs that ran {least:.0f} to {most:.0f} s"


def a_discarded_trial_is_not_charged(run: Evidence) -> Iterator[str]:
    """At most the time for which the other instances were seen printing, and so none in which they stood."""
    printed = spools(run)
    for report in run.every(Charged) if printed else ():
        for user, submits in grouped(run.every(Submit), lambda submit: submit.user).items():
            jobs = {job for submit in submits for job in submit.jobs}
            if not run.instances.keys() >= jobs:
                continue
            spans = [
                spool.span[1] - spool.span[0]
                for spool in printed
                if spool.job in jobs and spool.is_credited(run, spool.span[0])
            ]
            most = sum(spans) + _UNNOTICED_SECONDS * sum(len(run.instances[job]) for job in jobs)
            if (charged := report.slot_seconds.get(user, 0.0)) > most:
                yield f"{user} was charged {charged:.0f} s, for at most {most:.0f} s outside discarded trials"


def _leeway(spans: list[float]) -> float:
    """Those errors are independent, and this is five standard deviations of their sum."""
    return 5 * _GRAIN_SECONDS * math.sqrt(len(spans) / 6)


def _watched_work(run: Evidence, job: str) -> Iterator[float]:
    """From an instance's first kept step to its last, but for when the pool may not have seen it."""
    printed = run.printed_by(job)
    for instance in run.instances[job]:
        facts = (line.facts for line in printed.get(instance["epoch"], ()))
        if times := [float(each["time"]) for each in facts if "time" in each]:
            since, until = max(times[0], instance["started_at"]), times[-1]
            speed = least_speed(run, instance)
            faults = [*on_servers(run), *run.outages_of(instance["host"])]
            for fault in sorted(faults, key=lambda fault: fault.begins):
                if fault.overlaps(since - STALL_SECONDS, until):
                    yield speed * max(0.0, fault.begins - since)
                    since = max(since, fault.ends + STALL_SECONDS)
            yield speed * max(0.0, until - since)
