"""Holds what was committed against all that instances printed, those that were discarded too."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field

from drills.history.evidence import Evidence, grouped, holders_of
from drills.history.testimony import Cancelled, Fate, MetParked, Notified, Printed
from drills.record import ERASED
from drills.scenario import AMBUSHES, Action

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
    has_failed: bool = False  # its last step drew a failure, which no history shows of a trial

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
                    spool.has_failed |= final is run.lines[job][-1] and facts.get("code", "0") != "0"
    return list(found.values())


def only_adopted_instances_commit(run: Evidence) -> Iterator[str]:
    """A line in the output was printed on a host, and at a time, that the history credits."""
    for spool in spools(run):
        if spool.kept and not spool.is_credited(run, max(spool.kept)):
            yield (
                f"job {spool.job} committed what {spool.host} printed at {run.when(max(spool.kept))}, "
                "where its history has at most a discarded trial"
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
    every = spools(run)
    cuts = [each for each in run.outages if each.action is Action.CUT_OFF]
    return {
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
