"""Where a run's time went: each phase's requests, cut into stages by the steps that hosts wrote down."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from drills.record import Begin, Event, Fault, Submit, only
from drills.scenario import Action
from drills.spread.notes import Note, Usage
from drills.spread.repeats import faults_by_node, repeated_work, steps_by_job
from drills.spread.steps import Step, What
from drills.windows import Span, windows

_ENDING = (Action.KILL, Action.POWER_OFF, Action.RECLAIM, Action.SHUT_DOWN)
_MARKS = (0.5, 0.9, 0.99, 1.0)


@dataclass(frozen=True, slots=True)
class Request:
    job: str
    host: str  # on which it was finished
    began: float
    stages: tuple[tuple[str, float], ...]  # each with the time at which it ended

    @property
    def ended(self) -> float:
        return self.stages[-1][1]

    @property
    def seconds(self) -> float:
        return self.ended - self.began

    def shares(self) -> Iterator[tuple[str, float]]:
        """A stage that overlapped the one before it counts only from that one's end."""
        since = self.began
        for name, until in self.stages:
            yield name, max(0.0, min(until, self.ended) - since)
            since = max(since, min(until, self.ended))


def phases(events: list[Event], steps: list[Step]) -> dict[str, list[Request]]:
    submitted = {job: each.sent for each in only(Submit, events) for job in each.jobs}
    by_job, faults = steps_by_job(events, steps), faults_by_node(events, _ENDING)
    (begin,), disturbed = only(Begin, events), windows(events)
    kinds = {job: each.kind for each in only(Submit, events) for job in each.jobs}
    found: defaultdict[str, list[Request]] = defaultdict(list)
    for job, own in by_job.items():
        late = next((f" of {name}" for name in disturbed if name.startswith(f"{kinds[job]} at ")), "")
        found[f"Start{late}"] += itertools.islice(_starts(own, submitted[job]), 1)
        for number, save in enumerate(() if kinds[job] == begin.sentinels else _saves(own)):
            when = " during faults" * any(map(Span(save.began, save.began).overlaps, disturbed.values()))
            found[f"Later saves{when}" if number else f"First saves{late}"].append(save)
        for fault, restore in _restores(own, faults):
            found[f"Restores after {fault.action} of {fault.cause}"].append(restore)
        found["Results"] += _ends(own)
    return {name: each for name, each in sorted(found.items()) if each}


def _last(steps: Iterable[Step], what: What, otherwise: float = 0.0) -> float:
    return max((each.at for each in steps if each.what is what), default=otherwise)


def _starts(own: list[Step], since: float) -> Iterator[Request]:
    """Each time that the job ran after `since`."""
    for runs in (each for each in own if each.what is What.RUNS and each.at > since):
        there = [each for each in own if each.host == runs.host and since <= each.at <= runs.at]
        asked = _last(there, What.ASKED)
        ordered = min((each.at for each in there if each.what is What.RECEIVING), default=asked)
        stages = (
            ("waiting for an order", min(ordered, asked)),
            ("sending", _last(there, What.RECEIVED)),
            ("waiting for an order", asked),
            ("preparing", _last(there, What.PREPARED)),
            ("waiting for the ledger", _last(there, What.GRANTED)),
            ("starting", runs.at),
        )
        yield Request(runs.job, runs.host, since, stages)


def _saves(own: list[Step]) -> Iterator[Request]:
    """From the capture until its runner heard that it was saved."""
    pending: defaultdict[int, list[Step]] = defaultdict(list)
    for step in own:
        if step.what is What.CAPTURING:
            pending[step.number] = []
        pending[step.number].append(step)
        first, *rest = pending[step.number]
        if step.what is What.SAVED and first.what is What.CAPTURING and first.host == step.host:
            orders = [each for each in rest if each.what is What.RECEIVING]
            arrivals = [each for each in rest if each.what is What.RECEIVED]
            stages = [("capturing", _last(rest, What.CAPTURED))]
            for order in orders:
                ends = (each.at for each in arrivals if each.host == order.host and each.at >= order.at)
                stages += [("waiting for an order", order.at), ("sending", next(ends, 0.0))]
            yield Request(step.job, step.host, first.at, (*stages, ("waiting for the ledger", step.at)))


def _restores(own: list[Step], faults: dict[str, list[Fault]]) -> Iterator[tuple[Fault, Request]]:
    """From each fault on the host of the job's latest instance, until the job ran again."""
    runs = [each for each in own if each.what is What.RUNS]
    for ran, following in itertools.pairwise(runs):
        if fault := next((each for each in faults[ran.host] if ran.at < each.at < following.at), None):
            yield fault, next(_starts(own, fault.at))


def _ends(own: list[Step]) -> Iterator[Request]:
    exits = [each for each in own if each.what is What.STOPPED and each.detail == "exited"]
    if exits:
        last = exits[-1]
        there = [each for each in own if each.host == last.host and each.at >= last.at]
        stages = (
            ("sending", _last(there, What.UPLOADED)),
            ("waiting for the ledger", _last(there, What.REMOVED)),
        )
        if all(until for _, until in stages):
            yield Request(last.job, last.host, last.at, stages)


def describe_phases(events: list[Event], steps: list[Step], notes: dict[str, list[Note]]) -> Iterator[str]:
    (begin,) = only(Begin, events)
    labs = {node.name: node.lab for node in begin.nodes}
    readings = [[note for note in own if isinstance(note, Usage)] for own in notes.values()]
    of_hosts = [own for own in readings if own and not any(each.servers for each in own)]
    for name, requests in phases(events, steps).items():
        requests.sort(key=lambda each: each.seconds)
        cut, first = math.ceil(0.9 * len(requests)), min(each.began for each in requests)
        ends = _marks([each.ended - first for each in requests])
        places = Counter(labs[each.host] for each in requests[cut:]).most_common(3)
        yield f"{name}: {len(requests)}, from {first - begin.at:.0f} s"
        yield f"  finished by (50, 90, 99, 100%)  {_numbers(ends)}"
        yield f"  each took                       {_numbers(_marks([each.seconds for each in requests]))}"
        yield f"  the quickest 90%                {_shares(requests[:cut])}"
        yield f"  the slowest 10%                 {_shares(requests[cut:])}"
        yield f"  which ended in                  {', '.join(f'{lab} ({count})' for lab, count in places)}"
        yield f"  hosts' machines, up to the 90%  {_machines(of_hosts, Span(first, first + ends[1]))}"
    for cause, seconds in repeated_work(events, steps).items():
        yield f"Work repeated after {cause}: {len(seconds)}, {sum(each > 1 for each in seconds)} by over 1 s"
        yield f"  (50, 90, 99, 100%)              {_numbers(_marks(seconds))}"


def _marks(values: list[float]) -> list[float]:
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in _MARKS]


def _numbers(seconds: list[float]) -> str:
    return ", ".join(f"{each:.2f}" for each in seconds) + " s"


def _shares(requests: list[Request]) -> str:
    totals: defaultdict[str, float] = defaultdict(float)
    for name, seconds in itertools.chain.from_iterable(each.shares() for each in requests):
        totals[name] += seconds
    return ", ".join(
        f"{name} {seconds / (sum(totals.values()) or 1):.0%}" for name, seconds in totals.items()
    )


def _machines(readings: list[list[Usage]], span: Span) -> str:
    """Between the readings around that span."""
    pairs = [
        (
            next((each for each in reversed(own) if each.at <= span.since), own[0]),
            next((each for each in own if each.at >= span.until), own[-1]),
        )
        for own in readings
    ]
    if not (pairs := [(a, b) for a, b in pairs if b.total > a.total]):
        return "not measured"
    busy = [1 - (b.idle - a.idle) / (b.total - a.total) for a, b in pairs]
    disks = [(b.disk_busy - a.disk_busy) / (b.at - a.at) for a, b in pairs]
    stolen = sum(b.stolen - a.stolen for a, b in pairs) / sum(b.total - a.total for a, b in pairs)
    sent, written = sum(b.sent - a.sent for a, b in pairs), sum(b.written - a.written for a, b in pairs)
    return (
        f"CPU {sum(busy) / len(busy):.0%} (busiest {max(busy):.0%}, stolen {stolen:.0%}), "
        f"disk {sum(disks) / len(disks):.0%} (busiest {max(disks):.0%}); "
        f"{sent / 1e9:.1f} GB sent, {written / 1e9:.1f} GB written"
    )
