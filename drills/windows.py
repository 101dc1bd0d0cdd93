"""The slowest 1% of saves and restores during each fault of a finished run: python -m drills.windows DIR."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import click

from drills.figures import restarts, spread_of
from drills.record import Begin, Event, Fault, Status, Submit, only, record_named
from drills.scenario import Action

AFTERMATH_SECONDS = 30.0
_ONE_HOST = "power_off by churn"
_TOGETHER_SECONDS = 2.0
_CROWD = 100  # jobs of one class that are submitted together, once the pool has filled
_COLUMNS = ("Safe point to commit", "Age when replaced", "Running again", "of a lone silent host")


class Span(NamedTuple):
    since: float
    until: float

    def overlaps(self, other: "Span") -> bool:
        return self.since <= other.until and other.since <= self.until


def windows(events: list[Event]) -> dict[str, Span]:
    """Each fault but churn, with its aftermath. A change of classes has no end, so only that."""
    (begin,) = only(Begin, events)
    faults = [each for each in only(Fault, events) if each.cause != "churn" and each.nodes]
    found: dict[str, Span] = {}
    began: dict[tuple[Action, str], float] = {}
    for fault in (each for each in faults if each.begins):
        key = fault.action, fault.cause
        if fault.at > began.get(key, -math.inf) + _TOGETHER_SECONDS:
            began[key] = fault.at
            ends = (e.at for e in faults if not e.begins and (e.action, e.cause) == key and e.at > fault.at)
            end = fault.at if fault.cause == "class-change" else next(ends, fault.at)
            name = f"{fault.action} of {fault.cause} at {fault.at - begin.at:.0f} s"
            found[name] = Span(fault.at, end + AFTERMATH_SECONDS)
    return dict(sorted((found | _crowds(begin, events)).items(), key=lambda each: each[1]))


def _crowds(begin: Begin, events: list[Event]) -> dict[str, Span]:
    by_kind: defaultdict[str, list[Submit]] = defaultdict(list)
    for submit in only(Submit, events):
        by_kind[submit.kind].append(submit)
    return {
        f"{kind} at {first - begin.at:.0f} s": Span(first, last + max(t.length for t in same[0].tasks))
        for kind, same in by_kind.items()
        if sum(len(each.jobs) for each in same) >= _CROWD
        and (first := same[0].at) > begin.at + 2 * AFTERMATH_SECONDS
        and (last := same[-1].at) < first + 2 * AFTERMATH_SECONDS
    }


def saves(events: list[Event]) -> tuple[list[Span], list[Span]]:
    """Of those that a status showed: from each safe point until its commit, and until the next commit."""
    flights, ages = [], []
    latest: dict[str, tuple[int, Span]] = {}  # and its epoch
    for status in only(Status, events):
        view = status.view
        if view["state"] != "running" or not view["saved_at"]:
            continue
        epoch, earlier = latest.get(status.job, (0, None))
        if earlier and earlier.until == view["saved_at"]:
            continue
        flight = Span(status.at - view["at_risk_seconds"], view["saved_at"])
        latest[status.job] = view["epoch"], flight
        if flight.since <= flight.until:  # or it has been restored since
            flights.append(flight)
        if earlier and epoch == view["epoch"]:
            ages.append(Span(earlier.since, flight.until))
    return flights, ages


def describe_windows(events: list[Event]) -> Iterator[str]:
    again = [(each.fault, Span(each.stopped, each.again)) for each in restarts(events)]
    measures = *saves(events), [span for _, span in again], [s for fault, s in again if fault == _ONE_HOST]
    found = windows(events)

    def row(name: str, counts: Callable[[Span], bool]) -> str:
        cells = (_cell([span.until - span.since for span in each if counts(span)]) for each in measures)
        return _line(name, *cells)

    yield _line("Seconds: median; p99 (of so many)", *_COLUMNS)
    for name, window in found.items():
        yield row(name, window.overlaps)
    yield row("Any of those", lambda span: any(map(span.overlaps, found.values())))
    yield row("Only churn", lambda span: not any(map(span.overlaps, found.values())))


def _cell(seconds: list[float]) -> str:
    if not seconds:
        return "none"
    spread = spread_of(seconds)
    return f"{spread.median:.1f}; {spread.p99:.1f} ({spread.count})"


def _line(name: str, *cells: str) -> str:
    return (f"{name:<38}" + "".join(f"{cell:<23}" for cell in cells)).rstrip()


@click.command(help=__doc__)
@click.argument("events", metavar="DIR", type=record_named)
def main(events: list[Event]) -> None:
    click.echo("\n".join(describe_windows(events)))


if __name__ == "__main__":
    main()
