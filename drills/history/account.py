"""Puts each step that was done twice down to what cost that very job its work (rules 17 to 19)."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from drills.history.disruption import KEPT_SECONDS, moves
from drills.history.evidence import Evidence, Outage, grouped, holders_of
from drills.history.lines import Spool, spools
from drills.history.testimony import Cancelled, Hold
from drills.record import ERASED
from drills.scenario import Action

_GENTLE = (Action.RECLAIM, Action.SHUT_DOWN)
_AFTERMATH_SECONDS = 5.0


@dataclass(frozen=True)
class Stop:
    """Of an instance whose work nothing put in danger."""

    spool: Spool
    fault: Outage | None  # the reclaim or the shutdown that it met


def each_repeated_step_has_a_cause(run: Evidence) -> Iterator[str]:
    for stop in _unexcused(run):
        spool, fault = stop.spool, stop.fault
        if spool.repeated:
            met = f"the {fault.action} at {run.when(fault.begins)}" if fault else "no fault"
            yield (
                f"job {spool.job} repeated {len(spool.repeated)} steps, from {run.when(spool.repeated[0])}, "
                f"after {met} of {spool.host}"
            )


def met(run: Evidence) -> dict[str, int]:
    actions = [stop.fault.action for stop in _unexcused(run) if stop.fault]
    return {
        "reclaims that had to repeat nothing": actions.count(Action.RECLAIM),
        "reboots that had to repeat nothing": actions.count(Action.SHUT_DOWN),
    }


def _unexcused(run: Evidence) -> Iterator[Stop]:
    """An instance may lose its work to a rival, a move, its user, its own failure or a fault that hid it."""
    moved = {id(each) for each in moves(run)}
    holds = grouped(run.every(Hold), lambda each: each.job)
    cancels = grouped(run.every(Cancelled), lambda each: each.job)
    for job, own in grouped(spools(run), lambda spool: spool.job).items():
        kept = [at for spool in own for at in spool.kept]
        instances = run.instances.get(job, ())
        orders = [each.sent for each in holds.get(job, ())] + [each.at for each in cancels.get(job, ())]
        orders += [each["ended_at"] for each in instances if each["exit_code"]]
        left = [each for each in instances if id(each) in moved]
        for spool in own:
            began, stopped = spool.span
            rivals = [e for e in own if e is not spool and e.span[0] < stopped and began < e.span[1]]
            since = min(spool.lost, default=stopped) - _AFTERMATH_SECONDS
            safe_at = _saved_after(run, job, min((at for at in kept if at > stopped), default=math.inf))
            faults = (each for each in run.outages_of(spool.host) if each.action in _GENTLE)
            fault = next((e for e in faults if e.overlaps(stopped, stopped + _AFTERMATH_SECONDS)), None)
            if not (
                spool.has_failed
                or any(
                    e["host"] == spool.host and e["started_at"] < stopped and began < e["ended_at"]
                    for e in left
                )
                or any(each.kept or not spool.kept for each in rivals)
                or any(since < at < safe_at for at in orders)
                or any(
                    each.overlaps(since, safe_at) and not _is_gentle(run, each)
                    for node in _relied_on(run, spool, own, since, safe_at)
                    for each in run.outages_of(node)
                )
            ):
                yield Stop(spool, fault)


def _relied_on(run: Evidence, spool: Spool, own: list[Spool], since: float, until: float) -> set[str]:
    """The nodes that had its work between those times, or had to act for it to be kept."""
    home = run.nodes[spool.host]
    nodes = {each.host for each in own if each.span[0] < until and spool.span[1] <= each.span[1]}
    statuses = run.statuses[spool.job]
    shown = [each for each in statuses if each.at < since][-1:]
    shown += [each for each in statuses if since <= each.at and (each.view["saved_at"] or 0) <= until]
    nodes.update(host for each in shown for host in holders_of(each))
    nodes.update(node for each in run.server_outages for node in each.nodes if run.nodes[node].role != "host")
    if home.is_erased:  # it hands its capture to a peer, which no record names
        nodes.update(name for name, node in run.nodes.items() if node.campus == home.campus)
    return nodes


def _is_gentle(run: Evidence, fault: Outage) -> bool:
    """A campus keeps its jobs through a short cut."""
    is_campus = fault.action is Action.CUT_OFF and fault.cause == run.nodes[fault.nodes[0]].campus
    is_kept = is_campus and fault.ends - fault.begins < KEPT_SECONDS
    return fault.action in _GENTLE or fault.cause == ERASED or is_kept


def _saved_after(run: Evidence, job: str, moment: float) -> float:
    return min(
        (at for each in run.statuses[job] if (at := each.view["saved_at"] or 0) > moment), default=math.inf
    )
