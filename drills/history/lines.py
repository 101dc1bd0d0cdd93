"""Holds what was committed against all that instances printed, those that were discarded too."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from drills.history.disruption import KEPT_SECONDS
from drills.history.evidence import Evidence, Outage, grouped, holders_of
from drills.history.testimony import Cancelled, Fate, Hold, MetParked, Notified, Printed
from drills.record import ERASED
from drills.scenario import AMBUSHES, Action

GENTLE = (Action.RECLAIM, Action.SHUT_DOWN)
_CLOCKS_DIFFER_SECONDS = 0.5
_AFTERMATH_SECONDS = 5.0


@dataclass
class Spool:
    """One instance's own lines, each with the time at which it was printed."""

    host: str
    job: str
    kept: list[float] = field(default_factory=list)
    lost: list[float] = field(default_factory=list)
    repeated: list[float] = field(default_factory=list)  # of those, the steps that were done again later

    @property
    def span(self) -> tuple[float, float]:
        return min(self.kept + self.lost), max(self.kept + self.lost)

    def is_credited(self, run: Evidence, at: float) -> bool:
        """Whether the history has the job on that host then, and not as a discarded trial."""
        slack = _CLOCKS_DIFFER_SECONDS
        return any(
            each["started_at"] - slack <= at <= (each["ended_at"] or math.inf) + slack
            for each in run.instances.get(self.job, ())
            if each["host"] == self.host
        )


def spools(run: Evidence) -> list[Spool]:
    """Of the jobs that ended."""
    committed = {job: {f"{line.text} {line.link}" for line in lines} for job, lines in run.lines.items()}
    done = {(job, line.facts.get("step")): line for job, lines in run.lines.items() for line in lines}
    found: dict[int, Spool] = {}
    for each in run.every(Printed):
        for line in each.text.splitlines():
            facts = dict(word.partition("=")[::2] for word in line.split())
            if (job := facts.get("job", "")) in committed:
                spool = found.setdefault(each.file, Spool(each.host, job))
                at, final = float(facts["time"]), done.get((job, facts["step"]))
                (spool.kept if line in committed[job] else spool.lost).append(at)
                if final and float(final.facts["time"]) > at:
                    spool.repeated.append(at)
    return list(found.values())


def only_adopted_instances_commit(run: Evidence) -> Iterator[str]:
    """A line in the output was printed on a host, and at a time, that the history credits."""
    for spool in spools(run):
        if spool.kept and not spool.is_credited(run, max(spool.kept)):
            yield (
                f"job {spool.job} committed what {spool.host} printed at {run.when(max(spool.kept))}, "
                "where its history has at most a discarded trial"
            )


def a_reclaim_or_a_reboot_repeats_no_step(run: Evidence) -> Iterator[str]:
    for spool, fault in gentle_stops(run):
        if spool.repeated:
            yield (
                f"job {spool.job} repeated {len(spool.repeated)} steps, from {run.when(spool.repeated[0])}, "
                f"after the {fault.action} of {spool.host} at {run.when(fault.begins)}"
            )


def gentle_stops(run: Evidence) -> Iterator[tuple[Spool, Outage]]:
    """Each instance that a reclaim or a shutdown met, and whose work nothing else put in danger.

    One that ran beside another of its job may have lost to it. One that failed is tried again.
    """
    harsh = [each for each in run.outages if not _is_gentle(run, each)]
    for job, own in grouped(spools(run), lambda spool: spool.job).items():
        kept = [at for spool in own for at in spool.kept]
        orders = [each.sent for each in run.every(Hold) if each.job == job]
        orders += [each.at for each in run.every(Cancelled) if each.job == job]
        orders += [each["ended_at"] for each in run.instances.get(job, ()) if each.get("exit_code")]
        for spool in own:
            began, stopped = spool.span
            faults = (each for each in run.outages_of(spool.host) if each.action in GENTLE)
            fault = next((e for e in faults if e.overlaps(stopped, stopped + _AFTERMATH_SECONDS)), None)
            rivals = [e for e in own if e is not spool and e.span[0] < stopped and began < e.span[1]]
            is_beaten = any(each.kept or not spool.kept for each in rivals)
            since = min(spool.lost, default=stopped) - _AFTERMATH_SECONDS
            safe_at = _saved_after(run, job, min((at for at in kept if at > stopped), default=math.inf))
            if fault and not (
                is_beaten
                or any(each.overlaps(since, safe_at) for each in harsh)
                or any(since < at < safe_at for at in orders)
            ):
                yield spool, fault


def _is_gentle(run: Evidence, fault: Outage) -> bool:
    """A campus keeps its jobs through a short cut."""
    is_campus = fault.action is Action.CUT_OFF and fault.cause == run.nodes[fault.nodes[0]].campus
    is_kept = is_campus and fault.ends - fault.begins < KEPT_SECONDS
    return fault.action in GENTLE or fault.cause == ERASED or is_kept


def _saved_after(run: Evidence, job: str, moment: float) -> float:
    return min(
        (at for each in run.statuses[job] if (at := each.view["saved_at"] or 0) > moment), default=math.inf
    )


def the_end_is_the_committed_lines(run: Evidence) -> Iterator[str]:
    """Its code and result, which a discarded trial would have drawn otherwise."""
    cancelled = {each.job for each in run.every(Cancelled)}
    for fate in run.every(Fate):
        if fate.job not in cancelled:
            lines = run.lines.get(fate.job)
            code = int(lines[-1].facts["code"]) if lines else None
            result = f"{lines[-1].text} {lines[-1].link}\n" if lines else None
            expected = ("failed", code, None) if code else ("succeeded", code, result)
            if (fate.state, fate.exit_code, fate.result) != expected:
                yield f"job {fate.job} is {fate.state} ({fate.exit_code}, {fate.result!r}) after {result!r}"


def only_the_committed_end_is_notified(run: Evidence) -> Iterator[str]:
    """After a failover it may come twice, with one id."""
    notices = grouped(run.every(Notified), lambda notice: notice.job)
    for fate in run.every(Fate):
        own, last = notices.get(fate.job, []), run.statuses[fate.job][-1].view
        if fate.state == "cancelled" and not own:
            continue
        said = {(each.id, each.state, each.reason) for each in own}
        if [each[1:] for each in said] != [(fate.state, last["reason"])]:
            yield f"job {fate.job} is {fate.state} ({last['reason']}), and its owner was told {sorted(said)}"
        elif own[0].at < last["ended_at"] - _CLOCKS_DIFFER_SECONDS:
            yield f"the end of job {fate.job} was told at {run.when(own[0].at)}, before it was committed"


def a_save_outlasts_a_reboot_of_all(run: Evidence) -> Iterator[str]:
    """Its holders are not all in erased labs."""
    for job, saves in run.saves.items():
        for status in saves.values():
            holders = sorted(holders_of(status))
            if len(holders) > 1 and all(run.nodes[host].is_erased for host in holders):
                yield f"job {job} was saved at {run.when(status.at)} only in erased labs, on {holders}"


def met(run: Evidence) -> dict[str, int]:
    stops, every = list(gentle_stops(run)), spools(run)
    cuts = [each for each in run.outages if each.action is Action.CUT_OFF]
    return {
        "reclaims that had to repeat nothing": sum(each.action is Action.RECLAIM for _, each in stops),
        "reboots that had to repeat nothing": sum(each.action is Action.SHUT_DOWN for _, each in stops),
        "jobs taken over while their host was shut down": sum(
            fault.action is Action.SHUT_DOWN and fault.begins < each["ended_at"] < fault.ends
            for instances in run.instances.values()
            for each in instances[:-1]
            for fault in run.outages_of(each["host"])
        ),
        "erased disks": sum(each.cause == ERASED for each in run.outages),
        "instances discarded whole": sum(not each.kept for each in every),
        "restores on a cut-off campus that were adopted": sum(
            bool(spool.kept)
            and spool.host in cut.nodes
            and cut.begins + _AFTERMATH_SECONDS < spool.span[0] < cut.ends
            for spool in every
            for cut in cuts
        ),
        "random ends": len(run.every(Fate)),
        "parked jobs held or cancelled": len(run.every(MetParked)),
        **{
            f"faults on a host that was {cause}": sum(e.cause == cause for e in run.outages)
            for cause in AMBUSHES
        },
    }
