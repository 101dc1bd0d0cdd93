"""The work that each restore or move did again, by the steps that hosts wrote down."""

from collections import defaultdict
from collections.abc import Container, Iterator
from dataclasses import dataclass, field
from math import inf

from drills.record import Event, Fault, Submit, only
from drills.scenario import Action
from drills.spread.steps import HALTS, Step, What

_ABRUPT = (Action.KILL, Action.POWER_OFF)
_STOPPING = (*_ABRUPT, Action.RECLAIM, Action.SHUT_DOWN, Action.PAUSE)


@dataclass(eq=False)
class _Instance:
    host: str
    began: float
    parent: "_Instance | None"  # whose capture it began from
    origin: float  # the seconds of work in that
    last_seen: float
    stopped: float = inf
    faults: list[Fault] = field(default_factory=list)  # on its host since it began

    @property
    def end(self) -> float:
        return min([self.stopped, *(each.at for each in self.faults if each.action in _ABRUPT)])

    def work_by(self, at: float) -> float:
        return self.origin + min(at, self.end) - self.began


def repeated_work(events: list[Event], steps: list[Step]) -> dict[str, list[float]]:
    """By cause: how far short of its job's furthest work each instance began, discarded trials aside."""
    faults = faults_by_node(events, _STOPPING)
    found: defaultdict[str, list[float]] = defaultdict(list)
    for own in steps_by_job(events, steps).values():
        instances = _instances(own, faults)
        for kept in _line(instances):
            since = kept.parent.began if kept.parent else -inf
            if earlier := [each for each in instances if since <= each.began < kept.began]:
                furthest = max(earlier, key=lambda each: each.work_by(kept.began))
                causes = (
                    f"{each.action} of {each.cause}" for each in furthest.faults if each.at < kept.began
                )
                found[next(causes, "a move")].append(furthest.work_by(kept.began) - kept.origin)
    return dict(sorted(found.items()))


def steps_by_job(events: list[Event], steps: list[Step]) -> dict[str, list[Step]]:
    by_job: dict[str, list[Step]] = {job: [] for each in only(Submit, events) for job in each.jobs}
    for step in steps:
        if step.job in by_job:
            by_job[step.job].append(step)
    return by_job


def faults_by_node(events: list[Event], actions: Container[Action]) -> dict[str, list[Fault]]:
    faults: defaultdict[str, list[Fault]] = defaultdict(list)
    for fault in only(Fault, events):
        for node in fault.nodes if fault.begins and fault.action in actions else ():
            faults[node].append(fault)
    return faults


def _instances(own: list[Step], faults: dict[str, list[Fault]]) -> list[_Instance]:
    instances: list[_Instance] = []
    on_host: dict[str, _Instance] = {}
    captures: dict[int, tuple[_Instance, float]] = {}
    for step in own:
        if step.what is What.RUNS:
            parent, origin = captures.get(step.number, (None, 0.0))
            instances.append(new := _Instance(step.host, step.at, parent, origin, step.at))
            new.faults = [each for each in faults[step.host] if each.at > step.at]
            on_host[step.host] = new
        elif there := on_host.get(step.host):
            if step.what in (What.HALTED, What.STOPPED, What.REMOVED) or step.detail == HALTS:
                there.stopped = min(there.stopped, step.at)
            if step.what is What.CAPTURING:
                rival, _ = captures.get(step.number, (there, 0.0))
                if not (rival.began < there.began and rival.end > step.at):  # a trial beside a live runner
                    captures[step.number] = there, there.work_by(step.at)
            if step.what in (What.CAPTURING, What.UPLOADED):
                there.last_seen = step.at
    return instances


def _line(instances: list[_Instance]) -> Iterator[_Instance]:
    """The one that lasted, and those that it descends from."""
    kept = max(instances, key=lambda each: each.last_seen, default=None)
    while kept:
        yield kept
        kept = kept.parent
