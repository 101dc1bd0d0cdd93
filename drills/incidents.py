"""Why jobs of a finished run were stranded, restarted or kept waiting: python -m drills.incidents DIR."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise

import click

from drills import record
from drills.figures import Restart, restarts
from drills.record import Event, only
from drills.scenario import Action

_HOSTS = re.compile(r"[\w-]+-host\d+")
_WAITING = ("restoring", "stranded")
SLOW_SECONDS = 5.0


class Incidents:
    def __init__(self, events: list[Event]) -> None:
        (self._begin,) = only(record.Begin, events)
        self._end = events[-1].at
        self._histories = only(record.History, events)
        self._statuses: defaultdict[str, list[record.Status]] = defaultdict(list)
        for status in only(record.Status, events):
            self._statuses[status.job].append(status)
        self._faults: defaultdict[str, list[record.Fault]] = defaultdict(list)
        for fault in only(record.Fault, events):
            for node in fault.nodes:
                self._faults[node].append(fault)

    def strandings(self) -> Iterator[str]:
        """Each with the last fault on every host that it waited for."""
        for status, seconds in self._spells():
            if status.view["state"] == "stranded":
                reason = status.view["reason"]
                hosts = ", ".join(self._last_fault(host, status.at) for host in _HOSTS.findall(reason))
                when = f"at {self._when(status.at)} for {seconds:.0f} s"
                yield f"{status.job} stranded {when}, by {hosts or reason}"

    def restarts_of_the_living(self) -> Iterator[str]:
        """Jobs that were taken from a host which was only paused, or under no fault."""
        for history in self._histories:
            for old, new in pairwise(each for each in history.instances if not each["on_trial"]):
                host, ended = old["host"], old["ended_at"] or new["started_at"]
                faults = (each for each in self._faults[host] if old["started_at"] <= each.at <= ended)
                if all(fault.action is Action.PAUSE for fault in faults):
                    since = f"ran from {self._when(new['started_at'])} on checkpoint {new['resumed_from']}"
                    left = f"left {self._last_fault(host, ended)} at {self._when(ended)}"
                    yield f"{history.job} {left}: {old['ended']}; its successor {since}"

    def slow_restores(self, restarts: Iterable[Restart]) -> Iterator[str]:
        """Each with its lost trials, the servers that were down meanwhile, and its sampled reasons."""
        for each in sorted(restarts, key=lambda each: each.stopped - each.again):
            if each.again - each.stopped > SLOW_SECONDS:
                statuses = (s for s in self._statuses[each.job] if each.stopped < s.at < each.again)
                causes = [
                    *self._lost_trials(each),
                    *self._servers_down(each),
                    *dict.fromkeys(filter(None, map(_reason, statuses))),
                ]
                took = f"{each.again - each.stopped:.1f} s after {each.fault or 'no fault'}"
                yield f"{each.job} ran again {took} at {self._when(each.stopped)}: {'; '.join(causes)}"

    def waits(self) -> Counter[str]:
        """The seconds that restores spent under each reason that their status gave."""
        waits: Counter[str] = Counter()
        for status, seconds in self._spells():
            if status.view["state"] in _WAITING:
                waits[_reason(status)] += round(seconds)
        return waits

    def _spells(self) -> Iterator[tuple[record.Status, float]]:
        """The first status of each stretch with one state and reason, and how long the stretch lasted."""
        for first, *rest in self._statuses.values():
            for status in rest:
                if any(status.view[key] != first.view[key] for key in ("state", "reason")):
                    yield first, status.at - first.at
                    first = status
            yield first, self._end - first.at

    def _lost_trials(self, restart: Restart) -> Iterator[str]:
        for history in self._histories:
            for each in history.instances if history.job == restart.job else ():
                if each["on_trial"] and restart.stopped < each["started_at"] < restart.again:
                    yield f"a trial that began after {each['started_at'] - restart.stopped:.1f} s was lost"

    def _servers_down(self, restart: Restart) -> Iterator[str]:
        for node in self._begin.nodes:
            faults = self._faults[node.name] if node.role != "host" else []
            before = [fault for fault in faults if fault.at <= restart.stopped][-1:]
            meanwhile = [fault for fault in faults if restart.stopped < fault.at < restart.again]
            if any(fault.begins for fault in before + meanwhile):
                yield f"{node.name} was down"

    def _last_fault(self, host: str, by: float) -> str:
        faults = [fault for fault in self._faults[host] if fault.at <= by]
        if not faults:
            return f"{host} (no fault)"
        last = faults[-1]
        return f"{host} ({last.action} {'from' if last.begins else 'until'} {self._when(last.at)})"

    def _when(self, at: float) -> str:
        return f"{at - self._begin.at:.0f} s"


def _reason(status: record.Status) -> str:
    return re.sub(r"\d+", "N", _HOSTS.sub("HOST", status.view["reason"]))


@click.command()
@click.argument("events", metavar="DIR", type=record.record_named)
def main(events: list[Event]) -> None:
    """Say why jobs of the run that wrote DIR were stranded, restarted or kept waiting."""
    incidents = Incidents(events)
    slow = incidents.slow_restores(restarts(events))
    waited = [f"{seconds} s in all: {reason}" for reason, seconds in incidents.waits().most_common()]
    print(*incidents.strandings(), *incidents.restarts_of_the_living(), *slow, *waited, sep="\n")


if __name__ == "__main__":
    main()
