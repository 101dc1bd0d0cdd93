"""Turns a simulation's accounts into the figures that are reported, whichever policy it ran."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from math import ceil
from operator import mul
from statistics import fmean
from typing import Any, Protocol

import numpy as np

from drills.scenario import DAY, Scenario
from drills.simulator.accounts import HOUR, Account, Accounts, Part, Restore
from drills.simulator.wires import Wires
from tidepool.model.errors import Code, TidepoolError

LENGTH_CLASSES = ((0, 4), (4, 12), (12, 1000))  # in hours
EVERYDAY_CAUSES = ("churn", "pause", "class-change", "move")
LARGE_OUTAGE_JOBS = 100  # outages that hit so many are also reported by themselves


class Simulation(Protocol):
    accounts: Accounts
    wires: Wires

    @property
    def unfinished(self) -> int: ...

    def run(self, until: float) -> None:
        """Carry on to that time, and bring every account's `kept` up to date."""

    def close(self) -> None:
        """Book what is still going on."""


def play(
    simulation: Simulation, scenario: Scenario, *, drain: bool, each_hour: Callable[[float], object]
) -> dict[str, Any]:
    """Without `drain` the run stops with the submissions, and an unfinished job counts as far as it got."""
    accounts, end = simulation.accounts, scenario.duration + scenario.drain
    advance(simulation, scenario.duration, each_hour)
    accounts.close_window()
    while drain and simulation.unfinished and accounts.now < end:
        advance(simulation, min(_next_hour(accounts.now), end), each_hour)
    simulation.close()
    accounts.close()
    return figures(accounts, scenario, drained=drain)


def advance(simulation: Simulation, until: float, each_hour: Callable[[float], object]) -> None:
    accounts = simulation.accounts
    while (began := accounts.now) < until:
        accounts.now = now = min(_next_hour(began), until)
        simulation.run(now)
        simulation.wires.read_meters(accounts.hour(began), began, now)
        each_hour(now)


def _next_hour(now: float) -> float:
    return (now // HOUR + 1) * HOUR


def figures(accounts: Accounts, scenario: Scenario, *, drained: bool) -> dict[str, Any]:
    jobs = [job for job in accounts.jobs if drained or job.eligible_at is not None]
    if not any(job.started_at is not None for job in jobs):
        raise TidepoolError(
            Code.INVALID,
            "No job ran. An array is submitted once half of it fits in --running, so raise that,"
            " and check that a slot has the memory and disk for a job.",
        )
    weights = [job.task.length if drained else job.seen_until - (job.eligible_at or 0.0) for job in jobs]
    shares = [lost_share(job, drained) for job in jobs]
    finished = [
        (job.task.length / HOUR, share)
        for job, share in zip(jobs, shares, strict=True)
        # A slice begins with the rests of jobs, some of them minutes long, and a backlog starts those late.
        if drained or (job.finished_at and job.is_whole and job.task.length >= min(job.batch.kind.length))
    ]
    job_seconds = sum(hour.job_seconds for hour in accounts.hours)
    window = accounts.hours[: ceil(accounts.seconds / HOUR)] if drained else accounts.hours
    kept_hours = sum(job.kept_in_books for job in accounts.jobs) / HOUR
    host_days = sum(lab.hosts for lab in scenario.labs) * accounts.seconds / DAY
    return {
        "jobs": sum(job.is_whole for job in jobs),
        "unfinished": sum(job.finished_at is None and job.seen_until == accounts.now for job in jobs),
        "lost_percent": 100 * sum(map(mul, weights, shares)) / sum(weights),
        "lost_percent_p99_by_hours": {
            f"{low}-{high}": percentile((100 * share for hours, share in finished if low <= hours < high), 99)
            for low, high in LENGTH_CLASSES
        },
        "lost_percent_by_part": {
            part.value: 100 * sum(hour.lost[part] for hour in accounts.hours) / job_seconds for part in Part
        },
        "lost_percent_before_starting": 100 * sum(map(_queued_seconds, jobs)) / job_seconds,
        "lost_percent_p95": _p95(jobs, shares),
        "lost_percent_by_cause": _by_cause(accounts, job_seconds),
        "started_over": {
            "with_a_save": sum(each.lost_a_save for each in accounts.restores),
            "in_all": sum(each.starts_over for each in accounts.restores),
        },
        "by_gb": _groups(jobs, weights, shares, lambda job: f"{fmean(job.batch.kind.state) / 1e9:.2g}"),
        "by_cores": _groups(jobs, weights, shares, lambda job: str(job.batch.kind.cores)),
        "by_change": _groups(jobs, weights, shares, lambda job: job.batch.kind.name.partition("-")[0]),
        "by_campus": _groups(jobs, weights, shares, lambda job: job.campus),
        "by_cpu_class": _groups(jobs, weights, shares, lambda job: job.cpu_class),
        "age_seconds": _ages(accounts),
        "goodput_percent": 100 * accounts.kept_in_window / accounts.lent_in_window,
        "uplink_mb_per_kept_hour": sum(hour.uplink_bytes for hour in accounts.hours)
        / 1e6
        / max(kept_hours, 1e-9),
        "written_gb_a_host_a_day": {
            "mean": accounts.written / 1e9 / host_days,
            "worst": accounts.most_written_a_day / 1e9,
        },
        "written_gb_by_purpose": {
            why: size / 1e9 / host_days for why, size in sorted(accounts.writes.items())
        },
        "kept_hours": kept_hours,
        "saves": accounts.saves,
        "drafts": accounts.drafts,
        "failed_transfers": dict(accounts.refusals),
        "saves_by_class": {kind.name: saves_of(jobs, kind.name) for kind in scenario.jobs},
        "restores": {
            cause: restores_after(accounts, cause) for cause in sorted({r.cause for r in accounts.restores})
        },
        "balance": balance(accounts, scenario),
        "worst_link_use": {
            kind: max(hour.worst_use[kind] for hour in accounts.hours) for kind in ("labs", "uplinks")
        },
        "mean_link_use": {
            "labs": fmean(fmean(hour.lab_use) for hour in window),
            "uplinks": fmean(fmean(hour.uplink_use) for hour in window),
        },
        "hours": [
            {
                "lost_percent": {
                    part.value: 100 * lost / hour.job_seconds for part, lost in hour.lost.items()
                },
                "lab_use": hour.lab_use,
                "uplink_use": hour.uplink_use,
                "worst_link_use": hour.worst_use,
            }
            for hour in window
            if hour.job_seconds
        ],
    }


def _queued_seconds(job: Account) -> float:
    started_at = job.seen_until if job.started_at is None else job.started_at
    return 0.0 if job.eligible_at is None else max(0.0, started_at - job.eligible_at)


def _groups(
    jobs: list[Account], weights: list[float], shares: list[float], group_of: Callable[[Account], str]
) -> dict[str, dict[str, float | None]]:
    members: defaultdict[str, list[int]] = defaultdict(list)
    for index, job in enumerate(jobs):
        members[group_of(job)].append(index)
    found = {}
    for group, own in sorted(members.items()):
        seconds = sum(weights[each] for each in own)
        found[group] = {
            "percent_of_hours": 100 * seconds / sum(weights),
            "lost_percent": 100 * sum(weights[each] * shares[each] for each in own) / seconds,
            "lost_percent_p95": _p95([jobs[each] for each in own], [shares[each] for each in own]),
        }
    return found


def _p95(jobs: list[Account], shares: list[float]) -> float | None:
    """A job of which the books saw only a little says nothing of the worst."""
    return percentile(
        (
            100 * share
            for job, share in zip(jobs, shares, strict=True)
            if (job.finished_at and job.is_whole) or job.seen_until - (job.eligible_at or 0.0) >= HOUR
        ),
        95,
    )


def _by_cause(accounts: Accounts, job_seconds: float) -> dict[str, float]:
    """Time down and work redone, by the outage that stopped the job."""
    lost: defaultdict[str, float] = defaultdict(float)
    for each in accounts.restores:
        cause = f"{each.cause}, saves gone" if each.lost_a_save else each.cause
        lost[cause] += 100 * (each.down_seconds + each.redone_seconds) / job_seconds
    return dict(sorted(lost.items()))


def _ages(accounts: Accounts) -> dict[str, dict[str, float]]:
    """In seconds of work. The baselines take no samples."""
    if not sum(map(len, accounts.ages)):
        return {}
    return {
        name: {"mean": float(ages.mean()), "p99": float(np.percentile(ages, 99)), "worst": float(ages.max())}
        for name, ages in zip(("saved", "saved or drafted"), np.concatenate(accounts.ages).T, strict=True)
    }


def lost_share(job: Account, drained: bool) -> float:
    if job.eligible_at is None or (drained and job.finished_at is None):
        return 1.0
    return 1 - job.kept_in_books / (job.seen_until - job.eligible_at)


def saves_of(jobs: list[Account], kind: str) -> dict[str, float]:
    jobs = [job for job in jobs if job.batch.kind.name == kind]
    if not (saves := sum(job.saves for job in jobs)):
        return {}
    return {
        "interval_seconds": sum(job.kept_in_books for job in jobs) / saves,
        "seconds_to_commit": sum(job.saving_seconds for job in jobs) / saves,
    }


def restores_after(accounts: Accounts, cause: str) -> dict[str, Any]:
    restores = [restore for restore in accounts.restores if restore.cause == cause]
    if cause in EVERYDAY_CAUSES:
        return _waits(restores)
    exposures = [(at, seconds) for why, at, seconds in accounts.exposures if why == cause]
    jobs_hit = Counter(restore.outage_at for restore in restores)
    found = _outages(restores, [seconds for _, seconds in exposures])
    if large := {at for at, jobs in jobs_hit.items() if jobs >= LARGE_OUTAGE_JOBS}:
        found["large_outages"] = _outages(
            [restore for restore in restores if restore.outage_at in large],
            [seconds for at, seconds in exposures if at in large],
        )
    return found


def _waits(restores: list[Restore]) -> dict[str, Any]:
    in_reach = [restore.down_seconds for restore in restores if not restore.stranded]
    return {
        "count": len(restores),
        "stranded": sum(restore.stranded for restore in restores),
        "down_seconds_p50": percentile((restore.down_seconds for restore in restores), 50),
        "down_seconds_p99": percentile((restore.down_seconds for restore in restores), 99),
        "with_a_copy_down_seconds_p50": percentile(in_reach, 50),
        "with_a_copy_down_seconds_p99": percentile(in_reach, 99),
        "within_5_minutes": sum(
            each.is_over and not each.lost_a_save and each.down_seconds <= 300 for each in restores
        ),
        "redone_seconds_p50": percentile((restore.redone_seconds for restore in restores), 50),
        "redone_seconds_p99": percentile((restore.redone_seconds for restore in restores), 99),
    }


def _outages(restores: list[Restore], exposed_seconds: list[float]) -> dict[str, Any]:
    jobs_hit = Counter(restore.outage_at for restore in restores).values()
    return _waits(restores) | {
        "outages": len(jobs_hit),
        "jobs_hit_least": min(jobs_hit),
        "jobs_hit_p50": percentile(jobs_hit, 50),
        "two_labs_seconds_p95": percentile(exposed_seconds, 95),
        "two_labs_seconds_max": percentile(exposed_seconds, 100),
    }


def balance(accounts: Accounts, scenario: Scenario) -> dict[str, dict[str, float]]:
    """For each campus, over the hours after the first: its busy share, and its widest gap from the pool's."""
    hours = [hour for hour in accounts.hours[1 : int(accounts.seconds // HOUR)] if all(hour.lent.values())]
    found = {}
    for campus in scenario.campuses if hours else ():
        own = [100 * hour.busy[campus.name] / hour.lent[campus.name] for hour in hours]
        pool = [100 * sum(hour.busy.values()) / sum(hour.lent.values()) for hour in hours]
        found[campus.name] = {
            "least_busy_percent": min(own),
            "mean_busy_percent": sum(own) / len(own),
            "widest_gap_points": max(abs(a - b) for a, b in zip(own, pool, strict=True)),
        }
    return found


def percentile(values: Iterable[float], rank: float) -> float | None:
    ordered = sorted(values)
    return ordered[max(0, ceil(rank / 100 * len(ordered)) - 1)] if ordered else None
