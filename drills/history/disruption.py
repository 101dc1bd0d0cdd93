"""What faults may cost: a server's death stalls the pool for 5 s at most, and interrupts no job."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

from drills.history.evidence import DEATHS, Evidence, Outage, holders_of
from drills.history.sharing import departures
from drills.history.testimony import Attempt, Fate, Hold
from drills.record import Json, Probe, Submit
from drills.scenario import ON_VAULTS, Action
from tidepool.host.core.stops import MOVING_INTO_MEMORY
from tidepool.model.reasons import GAVE_ITS_SLOT

STALL_SECONDS = 5.0
_TAKES_EFFECT_SECONDS = 0.3  # a fault is recorded just before it is imposed
_IMPOSED_SECONDS = 5.0  # at the latest, on a starved machine. A later grant is a grant to a dead host.
_UNREAD_SECONDS = 60.0  # a runner meets damage to its own copy only when it next reads it
_AFTERMATH_SECONDS = 5.0  # a host that has just returned may not have been heard from yet
_NOTICED_SECONDS = 2.0  # a shorter silence is no reason to give a host up
_RESTORED_SECONDS = 30.0  # for a job that has a slot, and its copy on that campus
KEPT_SECONDS = 300.0  # for which a cut-off campus keeps its jobs
_MOVED_ABOVE_RATE = 1e6  # of rewriting, as the manual says
_CHURN = "churn"  # never stops in a large pool, so it excuses only the jobs that it touches
_PROMISED = (Action.KILL, Action.POWER_OFF, Action.WIPE, Action.PAUSE, *ON_VAULTS)  # the 5 s, that is
_SILENCES = (Action.PAUSE, Action.CUT_OFF)


@dataclass(frozen=True)
class Stall:
    """Counted from the fault, or from its end if it left too few servers to carry on."""

    outage: Outage
    from_its_end: bool
    is_alone: bool  # no other fault but churn was in force, or had just ended
    submission: float
    saves: list[float]  # until each job that ran through it next saved or ended; infinite if it never did


def stalls(run: Evidence) -> Iterator[Stall]:
    first_acks = {each.key: each.at for each in reversed(run.every(Attempt)) if each.id}.values()
    for faults, outage in _blows(run):
        roles = [run.nodes[node].role for node in outage.nodes]
        everyone = [node.role for node in run.nodes.values()]
        is_total = 2 * roles.count("broker") > everyone.count("broker")
        since = outage.ends if is_total else outage.begins
        felt = max(since, outage.begins + _TAKES_EFFECT_SECONDS)
        acks = [at for at in first_acks if at > felt]
        # The drill's own client has many old connections, which the witness's submissions lack.
        probes = [
            each.at for each in run.every(Probe) if abs(each.fault_at - outage.begins) < _TAKES_EFFECT_SECONDS
        ]
        saves = _next_saves(run, outage, felt, () if is_total else outage.nodes)
        others = [each for each in run.outages if each not in faults and each.cause != _CHURN]
        yield Stall(
            outage,
            is_total,
            not any(each.overlaps(since - _AFTERMATH_SECONDS, since + STALL_SECONDS) for each in others),
            max([min(acks, default=math.inf), *probes]) - since,
            [at - since for at in saves],
        )


def _blows(run: Evidence) -> Iterator[tuple[list[Outage], Outage]]:
    """The faults on servers that began together, and their effect.

    A vault's long pause has a second effect, when its broker exits.
    """
    groups: list[list[Outage]] = []
    for fault in on_servers(run):
        first = groups[-1][0] if groups else None
        if first and first.action is fault.action and fault.begins < first.begins + _TAKES_EFFECT_SECONDS:
            groups[-1].append(fault)
        else:
            groups.append([fault])
    for faults in groups:
        nodes = tuple(dict.fromkeys(node for each in faults for node in each.nodes))
        cause, ends = " and ".join(each.cause for each in faults), max(each.ends for each in faults)
        blow = replace(faults[0], nodes=nodes, cause=cause, ends=ends)
        yield faults, blow
        for exit in run.exits_during(blow) if blow.action is Action.PAUSE_VAULT else ():
            yield faults, replace(blow, begins=exit.at, cause=f"{cause}, and its exit")


def on_servers(run: Evidence) -> list[Outage]:
    return list(run.server_outages)


def service_returns_in_time(run: Evidence) -> Iterator[str]:
    """After the death or pause of one machine, which may have both a broker and a controller."""
    for stall in stalls(run):
        outage, slowest = stall.outage, max(stall.saves, default=0.0)
        roles = [run.nodes[node].role for node in outage.nodes]
        is_one_machine = len(roles) == len(set(roles))
        if not (stall.is_alone and is_one_machine and outage.action in _PROMISED) or stall.from_its_end:
            continue
        name = f"the {outage.action} of {' and '.join(outage.nodes)} at {run.when(outage.begins)}"
        if max(stall.submission, slowest) > STALL_SECONDS:
            yield (
                f"after {name}, a submission took {stall.submission:.1f} s "
                f"and the slowest job's save {slowest:.1f} s"
            )
        if run.begin.sentinels and not stall.saves:
            yield f"no sentinel could time {name}"


def no_healthy_job_is_interrupted(run: Evidence) -> Iterator[str]:
    """Each instance that was lost has a fault on its own host that explains it, or was held by its owner.

    Or it moved: to give its slot to a job that was waiting for one, into memory, or off a shared host.
    """
    moved = moves(run)
    fickle = {each.job for each in run.every(Fate)}  # these fail by chance, and are tried again
    for job, instances in run.instances.items():
        for instance in instances[:-1]:
            host, ended = instance["host"], instance["ended_at"]
            if not (
                any(_explains(run, fault, instance) for fault in run.outages_of(host))
                or run.is_damaged(host, job, ended - _UNREAD_SECONDS - _AFTERMATH_SECONDS, ended)
                or (job in fickle and instance["exit_code"])
                or _was_held(run, job, instance)
                or any(instance is each for each in moved)
            ):
                yield (
                    f"job {job} lost epoch {instance['epoch']} at {run.when(ended)} ({instance['ended']}), "
                    f"which no fault on {host} explains"
                )


def moves(run: Evidence) -> list[Json]:
    """The instances that the pool had a reason to end on a healthy host."""
    return [*_exchanges(run), *_moves_into_memory(run), *departures(run)]


def _moves_into_memory(run: Evidence) -> Iterator[Json]:
    """One for each job that the scenario has rewrite its files quickly."""
    for job in {
        job for each in run.every(Submit) if each.rewrite_rate > _MOVED_ABOVE_RATE for job in each.jobs
    }:
        yield from [each for each in run.instances.get(job, ()) if MOVING_INTO_MEMORY in each["ended"]][:1]


def _exchanges(run: Evidence) -> Iterator[Json]:
    """The instances that went on at once on another campus, each for a different job that was displaced."""
    steps = [step for instances in run.instances.values() for step in pairwise(instances)]
    displaced = [
        (lost, restored)
        for lost, restored in sorted(steps, key=lambda step: step[1]["started_at"])
        if any(_explains(run, fault, lost) for fault in run.outages_of(lost["host"]))
    ]
    moves = [step for step in steps if step[0]["ended"] == GAVE_ITS_SLOT]
    for moved, after in sorted(moves, key=lambda step: step[0]["ended_at"]):
        went_on = after["campus"] != moved["campus"] and after["started_at"] <= moved["ended_at"] + 1
        if went_on and (served := next((step for step in displaced if _was_served(run, moved, *step)), None)):
            displaced.remove(served)
            yield moved


def _was_served(run: Evidence, moved: Json, lost: Json, restored: Json) -> bool:
    """It was waiting on that campus, and soon ran there. So the slot did not go to a new job instead."""
    ended, due = moved["ended_at"], moved["ended_at"] + _RESTORED_SECONDS
    hindrances = [*on_servers(run), *run.outages_of(moved["host"])]
    return bool(
        lost["campus"] == moved["campus"] == restored["campus"]
        and (lost.get("stopped_at") or lost["ended_at"]) <= ended
        and restored["started_at"] >= ended - _AFTERMATH_SECONDS
        and (restored["started_at"] <= due or any(each.overlaps(ended, due) for each in hindrances))
    )


def _explains(run: Evidence, fault: Outage, instance: Json) -> bool:
    """A fault that ends instances does, if it came in this one's life. Any other must be recent."""
    ended = instance["ended_at"]
    # A death is recorded before it is imposed, and whatever is granted to that host meanwhile dies too.
    imposed_by = min(fault.ends, fault.begins + _IMPOSED_SECONDS)
    began_before = imposed_by if fault.action in DEATHS else fault.begins
    is_in_its_life = instance["started_at"] < began_before and fault.begins <= ended
    if fault.action in (*DEATHS, Action.RECLAIM, Action.SHUT_DOWN) and is_in_its_life:
        return True
    silence = min(ended, fault.ends) - fault.begins
    is_campus_cut = (fault.action, fault.cause) == (Action.CUT_OFF, run.nodes[instance["host"]].campus)
    if fault.action in _SILENCES and silence < (KEPT_SECONDS if is_campus_cut else _NOTICED_SECONDS):
        return False
    heard_by = fault.ends + _AFTERMATH_SECONDS
    for outage in on_servers(run):  # which may keep the host from being heard, or its loss from the ledger
        if outage.begins < heard_by:
            fails_over = len(outage.nodes) == 1 and outage.action is not Action.CUT_OFF
            served_by = outage.begins + STALL_SECONDS if fails_over else outage.ends
            heard_by = max(heard_by, served_by + _AFTERMATH_SECONDS)
    if "disk" in instance["ended"] and instance["started_at"] < fault.ends and _filled_the_ledger(run, fault):
        # No loss is recorded until the brokers are seen to write again.
        acks = (each.at for each in run.every(Attempt) if each.id and each.at > fault.ends)
        heard_by = max(heard_by, min(acks, default=-math.inf) + _AFTERMATH_SECONDS)
    return bool(fault.begins <= ended <= heard_by)


def _filled_the_ledger(run: Evidence, fault: Outage) -> bool:
    """Whether it filled a disk while most of the brokers' were full too."""
    brokers = [node.name for node in run.nodes.values() if node.role == "broker"]
    fills = [e for e in run.outages if e.action is Action.FILL_DISK and e.overlaps(fault.begins, fault.ends)]
    full = {node for each in fills for node in each.nodes}.intersection(brokers)
    return fault.action is Action.FILL_DISK and 2 * len(full) > len(brokers)


def _was_held(run: Evidence, job: str, instance: Json) -> bool:
    """A request that timed out may arrive after the release. Then only `status` shows its hold."""
    holds = [each for each in run.every(Hold) if each.job == job and each.sent < instance["ended_at"]]
    views = [each.view for each in run.statuses.get(job, ()) if each.view["epoch"] == instance["epoch"]]
    is_shown = any(view["state"] == "held" for view in views)
    return any(is_shown or instance["ended_at"] < each.acknowledged for each in holds)


def _next_saves(run: Evidence, outage: Outage, felt: float, left_out: tuple[str, ...]) -> Iterator[float]:
    """For each sentinel that was running on any other host, clear of churn and of its owner's hold."""
    window = outage.begins - _AFTERMATH_SECONDS, felt + STALL_SECONDS
    churned = {each.nodes[0] for each in run.outages if each.cause == _CHURN and each.overlaps(*window)}
    held = {each.job for each in run.every(Hold) if each.sent < window[1] and window[0] < each.at}
    for job in run.sentinels:
        statuses = run.statuses.get(job, [])
        before = [each for each in statuses if each.at < outage.begins]
        if not before or before[-1].view["state"] != "running" or before[-1].view["host"] in left_out:
            continue
        if job in held or churned & {before[-1].view["host"], *holders_of(before[-1])}:
            continue
        saves = (at for each in statuses if (at := each.view["saved_at"]) and at > felt)
        ends = (at for each in statuses if (at := each.view["ended_at"]))
        if (first := min([*saves, *ends], default=math.inf)) > felt:
            yield first
