"""Everything that is known of one run, arranged for the checks."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Any, Protocol, TypeAlias, TypeVar

from drills.history.testimony import Decay, Heads, Stored, Survey, Testimony, read_testimony
from drills.real.researcher import OVER
from drills.record import Begin, Crash, Event, Fault, History, Json, Output, Status, Submit, read_record
from drills.scenario import ON_VAULTS, Action

E = TypeVar("E")

DEATHS = (Action.KILL, Action.POWER_OFF, Action.WIPE, Action.OLD_DISK)


class Request(Protocol):
    @property
    def sent(self) -> float: ...
    @property
    def at(self) -> float: ...


R = TypeVar("R", bound=Request)


@dataclass(frozen=True)
class Outage:
    begins: float
    ends: float
    action: Action
    cause: str
    nodes: tuple[str, ...]

    def overlaps(self, since: float, until: float) -> bool:
        return self.begins <= until and since <= self.ends


@dataclass(frozen=True, slots=True)
class Line:
    """Of the standard job's committed output."""

    offset: int
    end: int
    text: str  # all but the link
    link: str

    @property
    def facts(self) -> dict[str, str]:
        return dict(fact.partition("=")[::2] for fact in f"kind={self.text}".split())


class Evidence:
    def __init__(self, entries: Iterable[Event | Testimony], outputs: dict[str, bytes]) -> None:
        """`outputs` has the whole stdout of each job that ended, as it was read afterwards."""
        self.entries = sorted(entries, key=lambda entry: entry.at)
        self.outputs = outputs
        self._by_kind: dict[type, list[Any]] = {}
        (self.begin,) = self.every(Begin)
        self.nodes = {node.name: node for node in self.begin.nodes}
        self.statuses = grouped(self.every(Status), lambda status: status.job)
        self.reads = grouped(self.every(Output), lambda part: part.job)
        self.outages = list(_outages(self.every(Fault)))
        self.lines = {job: list(_lines(output)) for job, output in outputs.items()}
        # Trials that were never promoted commit nothing and show nothing (rule 6).
        self.instances: dict[str, list[Json]] = {
            history.job: [each for each in history.instances if not each["on_trial"]]
            for history in self.every(History)
        }

    @classmethod
    def read(cls, folder: Path) -> "Evidence":
        outputs = {file.parent.name: file.read_bytes() for file in folder.glob("jobs/*/stdout")}
        return cls([*read_record(folder), *read_testimony(folder)], outputs)

    def every(self, kind: type[E]) -> list[E]:
        if kind not in self._by_kind:
            self._by_kind[kind] = [entry for entry in self.entries if isinstance(entry, kind)]
        return list(self._by_kind[kind])

    def wipes_of(self, host: str) -> list[Outage]:
        return [each for each in self.outages_of(host) if each.action in (Action.WIPE, Action.OLD_DISK)]

    def damaged_hosts(self, job: str) -> set[str]:
        return {each.host for each in self._decays.get(job, ())}

    def is_damaged(self, host: str, job: str, since: float, until: float) -> bool:
        """Whether the drill flipped bits, between those times, in what that host may have had of the job."""
        times = [each.at for each in self._decays.get(job, ()) if each.host == host]
        times += [each.begins for each in self.outages_of(host) if each.action is Action.FLIP_BITS]
        return any(since < at < until for at in times)

    def saver(self, job: str, number: int) -> tuple[str, int]:
        """The host and the epoch that made that checkpoint."""
        earlier = [each for each in self.instances.get(job, ()) if each["resumed_from"] < number]
        return (earlier[-1]["host"], earlier[-1]["epoch"]) if earlier else ("", 0)

    def last_changed(self, survey: Survey) -> float:
        """A whole disk is read either by a machine that says since when it is unchanged, or after a cut."""
        if survey.job or survey.unchanged_since is not None:
            return survey.unchanged_since or survey.at
        cuts = (each.begins for each in self.outages_of(survey.host) if each.begins < survey.sent)
        return max(cuts, default=survey.sent)

    def exits_during(self, outage: Outage) -> list[Crash]:
        """Of brokers whose vaults that fault hit."""
        if outage.action not in ON_VAULTS:
            return []
        return [c for c in self.every(Crash) if c.node in outage.nodes and outage.overlaps(c.at, c.at)]

    def outages_of(self, node: str) -> list[Outage]:
        return self._outages_by_node.get(node, [])

    @cached_property
    def instances_on(self) -> dict[str, list[Json]]:
        return grouped((each for own in self.instances.values() for each in own), lambda each: each["host"])

    @cached_property
    def saves(self) -> dict[str, dict[int, Status]]:
        """By job and in the order of their numbers, each saved checkpoint as it was first shown."""
        found: dict[str, dict[int, Status]] = {job: {} for job in self.statuses}
        for each in sorted(filter(has_a_save, self.every(Status)), key=lambda s: s.view["saved_checkpoint"]):
            found[each.job].setdefault(each.view["saved_checkpoint"], each)
        return found

    @cached_property
    def naming(self) -> dict[str, dict[str, list[Status]]]:
        """By host and by job, the statuses that name it as a holder."""
        pairs = ((host, each) for each in filter(has_a_save, self.every(Status)) for host in holders_of(each))
        return {
            host: grouped((status for _, status in same), lambda status: status.job)
            for host, same in grouped(pairs, lambda pair: pair[0]).items()
        }

    @cached_property
    def stored(self) -> dict[str, list[Stored]]:
        return grouped(self.every(Stored), lambda each: each.job)

    @cached_property
    def server_outages(self) -> list[Outage]:
        return [each for each in self.outages if any(self.nodes[node].role != "host" for node in each.nodes)]

    @cached_property
    def has_harm(self) -> bool:
        """Whether any fault destroyed or damaged what a host had stored."""
        harms = (Action.WIPE, Action.OLD_DISK, Action.FLIP_BITS)
        return bool(self._decays) or any(each.action in harms for each in self.outages)

    @cached_property
    def sentinels(self) -> list[str]:
        """The jobs by which stalls are timed."""
        return list(self.statuses) if self.begin.sentinels is None else self.jobs_of(self.begin.sentinels)

    def jobs_of(self, kind: str) -> list[str]:
        return [job for each in self.every(Submit) if each.kind == kind for job in each.jobs]

    @cached_property
    def _decays(self) -> dict[str, list[Decay]]:
        return grouped(self.every(Decay), lambda decay: decay.job)

    @cached_property
    def _outages_by_node(self) -> dict[str, list[Outage]]:
        found = defaultdict(list)
        for outage in self.outages:
            for node in outage.nodes:
                found[node].append(outage)
        return found

    def steps(self, job: str) -> dict[int, float]:
        """When the job did each step, by its place in the output."""
        facts = ((line.offset, line.facts) for line in self.lines.get(job, ()))
        return {offset: float(each["time"]) for offset, each in facts if each["kind"] == "step"}

    def printed_by(self, job: str) -> dict[int, list[Line]]:
        """By epoch. Lines that name none are those between an instance's origin and the next one's."""
        lines, instances = self.lines.get(job, []), self.instances.get(job, [])
        found = defaultdict(list)
        if lines and "epoch" not in lines[0].facts and instances:
            edges = [self._first_byte(job, each) for each in instances[1:]]
            for line in lines:
                found[instances[bisect_right(edges, line.offset)]["epoch"]].append(line)
        else:
            for line in lines:
                found[int(line.facts.get("epoch", 0))].append(line)
        return dict(found)

    def _first_byte(self, job: str, instance: Json) -> float:
        """The length of its origin's output. If no status showed that, the job's own clock must say."""
        if not instance["resumed_from"]:
            return 0
        if origin := self.saves.get(job, {}).get(instance["resumed_from"]):
            return heads_of(origin.view)[0][0]
        later = (offset for offset, at in self.steps(job).items() if at >= instance["started_at"])
        return min(later, default=math.inf)

    def when(self, moment: float) -> str:
        return f"{moment - self.begin.at:.2f} s"


Check: TypeAlias = Callable[[Evidence], Iterator[str]]


def has_a_save(status: Status) -> bool:
    return bool(status.view["saved_checkpoint"]) and status.view["state"] not in OVER


def holders_of(status: Status) -> set[str]:
    return {holder["host"] for holder in status.view["holders"]}


def heads_of(view: Json) -> Heads:
    stdout, stderr = view["output"]
    return tuple(stdout), tuple(stderr)


def grouped(items: Iterable[E], key: Callable[[E], str]) -> dict[str, list[E]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return dict(groups)


def regressions(requests: list[R], value: Callable[[R], int]) -> Iterator[tuple[R, R]]:
    """Each request that got a lower value than one that was answered before it was sent, after that one."""
    answered = sorted(requests, key=lambda request: request.at, reverse=True)
    highest: R | None = None
    for request in sorted(requests, key=lambda request: request.sent):
        while answered and answered[-1].at < request.sent:
            earlier = answered.pop()
            if highest is None or value(earlier) > value(highest):
                highest = earlier
        if highest is not None and value(request) < value(highest):
            yield highest, request


def _outages(faults: list[Fault]) -> Iterator[Outage]:
    """A relay's death is none, so it excuses nothing."""
    endings = [fault for fault in faults if not fault.begins]
    for fault in faults:
        if fault.begins and fault.nodes and fault.action is not Action.KILL_RELAY:
            same = (end for end in endings if (end.action, end.nodes) == (fault.action, fault.nodes))
            if ending := next(same, None):
                endings.remove(ending)
            yield Outage(fault.at, ending.at if ending else math.inf, fault.action, fault.cause, fault.nodes)


def _lines(output: bytes) -> Iterator[Line]:
    offset = 0
    for line in output.splitlines(keepends=True):
        text, _, link = line.decode(errors="replace").removesuffix("\n").rpartition(" ")
        yield Line(offset, offset + len(line), text, link)
        offset += len(line)
