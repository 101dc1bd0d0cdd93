"""How well saves kept up in a finished drill, beside what its links allow: python -m drills.peak DIR..."""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from statistics import median

import click

from drills.figures import figures_of, restarts
from drills.record import Begin, Event, Fault, Status, Submit, only, record_named

_TAKES_EFFECT_SECONDS = 0.3  # a fault is recorded just before it is imposed
_NOTICED_SECONDS = 2.0  # a save that commits sooner may still name a silent holder


class Run:
    def __init__(self, events: list[Event]) -> None:
        (self.begin,) = only(Begin, events)
        self.faults = only(Fault, events)
        self.nodes = {node.name: node for node in self.begin.nodes}
        self.statuses: defaultdict[str, list[Status]] = defaultdict(list)
        for status in only(Status, events):
            self.statuses[status.job].append(status)
        submitted = [each for each in only(Submit, events) if each.id]
        self.kinds = {job: each.kind for each in submitted for job in each.jobs}
        self.sizes = {
            job: t.state for each in submitted for job, t in zip(each.jobs, each.tasks, strict=True)
        }

    def lab_budgets(self, without: frozenset[str] = frozenset()) -> float:
        labs = {node.lab for node in self.begin.nodes if node.lab and node.name not in without}
        return sum(self.begin.budgets[lab] for lab in labs)


def first_saves(run: Run) -> Iterator[str]:
    """The floor has every lab's link at its budget, and the smallest copies first."""
    seconds = []
    for statuses in run.statuses.values():
        saved = next((each.view for each in statuses if each.view["saved_at"]), None)
        seconds.append(saved["saved_at"] - saved["started_at"] if saved else math.inf)
    sizes = sorted(run.sizes.values())
    floors = [2 * sum(sizes[: count + 1]) / run.lab_budgets() for count in range(len(sizes))]
    yield f"First save     {_spread(seconds)}; floor {_spread(floors)}"
    yield f"Never saved    {seconds.count(math.inf)} of {len(seconds)}"


def ages(run: Run) -> Iterator[str]:
    """Of each job's saved checkpoint, from its safe point until the next was committed."""
    greatest, stale = [], []
    for statuses in run.statuses.values():
        saves: dict[float, float] = {}  # when each was committed, and captured
        for each in statuses:
            if each.view["saved_at"] and each.view["state"] == "running":
                saves.setdefault(each.view["saved_at"], each.sent - each.view["at_risk_seconds"])
        if saves:
            end = statuses[-1].view["ended_at"] or statuses[-1].at
            greatest.append(max(later - saves[earlier] for earlier, later in pairwise([*saves, end])))
            stale.append(max(committed - captured for committed, captured in saves.items()))
    yield f"Greatest age   {_spread(greatest)}"
    yield f"  at a commit  {_spread(stale)}"


def repairs(run: Run) -> Iterator[str]:
    """Until two holders in touch were in different labs. The floor is one copy each, over the labs left."""
    for fault in run.faults:
        if not fault.begins or any(run.nodes[name].role != "host" for name in fault.nodes):
            continue
        seconds, size = [], 0
        for job, statuses in run.statuses.items():
            before = [each for each in statuses if each.at < fault.at + _NOTICED_SECONDS][-1:]
            if before and before[0].view["saved_at"] and _labs(before[0], fault) < 2:
                after = (each.at for each in statuses if each.at > before[0].at and _labs(each, fault) >= 2)
                seconds.append(next(after, math.inf) - fault.at)
                size += run.sizes[job]
        if seconds:
            floor = size / run.lab_budgets(frozenset(fault.nodes))
            yield f"Two labs again {_spread(seconds)}, of {len(seconds)}; floor {floor:.1f} s for the last"


def stalls(run: Run) -> Iterator[str]:
    """Until each sentinel's next save or end, from a server's fault or the end of a pause of them all."""
    servers = {name for name, node in run.nodes.items() if node.role != "host"}
    for fault in run.faults:
        is_total = servers <= set(fault.nodes)
        is_broker = any(run.nodes[name].role == "broker" for name in fault.nodes)
        if not is_broker or fault.begins == is_total:
            continue
        seconds = []
        for job, statuses in run.statuses.items():
            states = [each.view["state"] for each in statuses if each.at < fault.at]
            if run.kinds[job] == run.begin.sentinels and states[-1:] == ["running"]:
                felt = fault.at + _TAKES_EFFECT_SECONDS
                times = (each.view[key] for each in statuses for key in ("saved_at", "ended_at"))
                seconds.append(min((at for at in times if at and at > felt), default=math.inf) - fault.at)
        yield f"Next save      {_spread(seconds)}, after {fault.action} of {fault.cause}"


def _labs(status: Status, fault: Fault) -> int:
    holders = status.view["holders"]
    return len(
        {each["lab"] for each in holders if each.get("in_touch", True) and each["host"] not in fault.nodes}
    )


def _spread(seconds: list[float]) -> str:
    return f"median {median(seconds):.1f} s, worst {max(seconds):.1f} s" if seconds else "none"


def describe_peak(events: list[Event]) -> Iterator[str]:
    run, figures = Run(events), figures_of(events)
    yield f"Problems       {len(figures.problems)}"
    yield f"Lost time      {figures.lost_time:.1%}"
    for measure in (first_saves, ages, repairs, stalls):
        yield from measure(run)
    if again := [each.again - each.stopped for each in restarts(events)]:
        yield f"Running again  {_spread(again)}, of {len(again)}"
        yield f"Stranded       {figures.stranded}"
    use = max(figures.peak_link_use.values(), default=None)
    yield "Busiest link   not capped" if use is None else f"Busiest link   {use:.0%}"
    yield f"No idle CPU    {figures.saturated_seconds:.0f} s"


@click.command(help=__doc__)
@click.argument("runs", nargs=-1, required=True, type=record_named)
def main(runs: tuple[list[Event], ...]) -> None:
    for events in runs:
        (begin,) = only(Begin, events)
        click.echo("\n".join([f"{begin.scenario}, seed {begin.seed}", *describe_peak(events)]))


if __name__ == "__main__":
    main()
