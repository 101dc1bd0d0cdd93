"""What faults may cost: a server's death stalls the pool for 5 s at most, and interrupts no job."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace

from drills.history.evidence import Evidence, Outage
from drills.history.testimony import Attempt, Hold
from drills.scenario import Action

STALL_SECONDS = 5.0
_TAKES_EFFECT_SECONDS = 0.3  # a fault is recorded just before it is imposed
_AFTERMATH_SECONDS = 5.0  # a host that has just returned may not have been heard from yet
KEPT_SECONDS = 300.0  # for which a cut-off campus keeps its jobs
_CHURN = "churn"  # never stops in a large pool, so it excuses only the jobs that it touches


@dataclass(frozen=True)
class Stall:
    """Counted from the fault, or from its end if it left too few servers to carry on."""

    outage: Outage
    from_its_end: bool
    is_alone: bool  # no other fault but churn was in force, or had just ended
    submission: float
    first_save: float
    slowest_save: float  # of the jobs that ran through it


def stalls(run: Evidence) -> Iterator[Stall]:
    first_acks = {each.key: each.at for each in reversed(run.every(Attempt)) if each.id}.values()
    for fault, outage in _blows(run):
        roles = [run.nodes[node].role for node in outage.nodes]
        if set(roles) == {"host"}:
            continue
        everyone = [node.role for node in run.nodes.values()]
        is_total = 2 * roles.count("broker") > everyone.count("broker")
        since = outage.ends if is_total else outage.begins
        felt = max(since, outage.begins + _TAKES_EFFECT_SECONDS)
        acks = [at for at in first_acks if at > felt]
        saves = list(_next_saves(run, outage, felt, () if is_total else outage.nodes))
        others = [each for each in run.outages if each is not fault and each.cause != _CHURN]
        yield Stall(
            outage,
            is_total,
            not any(each.overlaps(since - _AFTERMATH_SECONDS, since + STALL_SECONDS) for each in others),
            min(acks, default=math.inf) - since,
            min(saves, default=math.nan) - since,
            max(saves, default=math.nan) - since,
        )


def _blows(run: Evidence) -> Iterator[tuple[Outage, Outage]]:
    """Each fault, and its effect. A vault's long pause has a second, when its broker exits."""
    for fault in run.outages:
        yield fault, fault
        for exit in run.exits_during(fault) if fault.action is Action.PAUSE_VAULT else ():
            yield fault, replace(fault, begins=exit.at, cause=f"{fault.cause}, and its exit")


def service_returns_in_time(run: Evidence) -> Iterator[str]:
    for stall in stalls(run):
        outage = stall.outage
        is_promised = stall.is_alone and len(outage.nodes) == 1 and not stall.from_its_end
        is_promised &= outage.action is not Action.CUT_OFF  # the 5 s is for a death or a pause
        if is_promised and (stall.submission > STALL_SECONDS or stall.slowest_save > STALL_SECONDS):
            yield (
                f"after the {outage.action} of {outage.nodes[0]} at {run.when(outage.begins)}, a submission "
                f"took {stall.submission:.1f} s and the slowest job's save {stall.slowest_save:.1f} s"
            )
        if is_promised and run.begin.sentinels and math.isnan(stall.slowest_save):
            yield f"no sentinel could time the {outage.action} at {run.when(outage.begins)}"


def no_healthy_job_is_interrupted(run: Evidence) -> Iterator[str]:
    """Nor one whose campus has been cut off, for less than its five minutes."""
    holds = {each.job: each.sent for each in run.every(Hold)}
    for job, instances in run.instances.items():
        for instance in instances[:-1]:
            host, ended = run.nodes[instance["host"]], instance["ended_at"]
            was_held = holds.get(job, math.inf) < ended and instance["ended"] == "held by its owner"
            if was_held or host.name in run.decayed(job, ended):
                continue
            life = instance["started_at"] - _AFTERMATH_SECONDS, ended
            faults = [each for each in run.outages_of(host.name) if each.overlaps(*life)]
            cuts = [each for each in faults if (each.action, each.cause) == (Action.CUT_OFF, host.campus)]
            if faults == cuts and all(min(ended, each.ends) < each.begins + KEPT_SECONDS for each in cuts):
                yield (
                    f"job {job} lost epoch {instance['epoch']} at {run.when(ended)} ({instance['ended']}), "
                    f"with no fault on {host.name}{' but a cut of its campus' * bool(cuts)}"
                )


def _next_saves(run: Evidence, outage: Outage, felt: float, left_out: tuple[str, ...]) -> Iterator[float]:
    """For each sentinel that was running on any other host, clear of churn, and that did not end first."""
    window = outage.begins - _AFTERMATH_SECONDS, felt + STALL_SECONDS
    churned = {each.nodes[0] for each in run.outages if each.cause == _CHURN and each.overlaps(*window)}
    for job in run.sentinels:
        statuses = run.statuses.get(job, [])
        before = [each.view for each in statuses if each.at < outage.begins]
        if not before or before[-1]["state"] != "running" or before[-1]["host"] in left_out:
            continue
        if churned & {before[-1]["host"], *(holder["host"] for holder in before[-1]["holders"])}:
            continue
        views = [each.view for each in statuses]
        if times := [view["saved_at"] for view in views if (view["saved_at"] or 0) > felt]:
            yield min(times)
