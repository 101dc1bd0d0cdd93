"""Counts what one job's start, save, restore and reboot cost the servers, in a small simulated pool.

    python -m drills.bench.operations [--trace]

Reports and orders are a controller's messages from and to hosts, without beats and vitals. A look is one call
of `reconcile`, and a write is one of the job's record to the ledger. Each count is the median job's.
"""

import argparse
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple
from unittest.mock import patch

from drills.scenario import read_scenario
from drills.simulator.costs import Costs
from drills.simulator.pool import Pool
from tidepool.broker.core import BrokerCore
from tidepool.broker.core.schema import Table
from tidepool.model.site_messages import Change
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import CampusCore
from tidepool.site.reconcile.reconciler import Reconciler

SCENARIO = Path(__file__).with_suffix(".toml")
SEEDS = range(1, 6)  # one run has only six restores, whose median goes by where they happen to be put
START_SECONDS = 10.0  # from a job's first event, which is before its first save
SAVES, KILLS, REBOOT = (100.0, 295.0), (299.0, 318.0), (599.0, 660.0)  # when, in the scenario


class Counts(NamedTuple):
    reports: int
    orders: int
    looks: int
    writes: int


class Event(NamedTuple):
    at: float
    kind: str
    what: str


def record_runs() -> dict[str, list[Event]]:
    return {f"{seed} {job}": events for seed in SEEDS for job, events in record_events(seed).items()}


def record_events(seed: int) -> dict[str, list[Event]]:
    events: dict[str, list[Event]] = defaultdict(list)

    def note(job: str, kind: str, what: str = "") -> None:
        events[job].append(Event(pool.clock.now, kind, what))

    def said(_: Any, core: Any, host: Any, message: Any, now: float) -> None:
        if hasattr(message, "job"):
            note(message.job, "reports", f"{type(message).__name__} from {host.name}")

    def sent(mail: Any, *_: Any) -> None:
        for host, order in mail.to_hosts:
            note(order.job, "orders", f"{type(order).__name__} to {host}")
        for item in mail.to_broker:
            if isinstance(item, Change):
                note(item.job, "changes", type(item.action).__name__)

    def written(batches: Any, *_: Any) -> None:
        for key in (key for batch in batches for key in batch.writes if key.startswith(Table.JOB)):
            note(key.removeprefix(Table.JOB.key("")), "writes")

    def spy(owner: type, name: str, then: Callable[..., None]) -> Any:
        real = getattr(owner, name)

        def call(*arguments: Any) -> Any:
            result = real(*arguments)
            then(result, *arguments)
            return result

        return patch.object(owner, name, call)

    pool = Pool(read_scenario(SCENARIO), seed, Tuning(), Costs())
    with ExitStack() as spies:
        spies.enter_context(spy(CampusCore, "host_said", said))
        spies.enter_context(spy(CampusCore, "drain", sent))
        spies.enter_context(spy(BrokerCore, "drain", written))
        spies.enter_context(spy(Reconciler, "reconcile", lambda _, core, job: note(job.id, "looks")))
        pool.run(REBOOT[1])
    return events


def within(events: list[Event], start: float, end: float) -> list[Event]:
    return [each for each in events if start <= each.at < end]


def times(events: list[Event], change: str) -> list[float]:
    return [each.at for each in events if each.what == change]


def operations(events: list[Event]) -> Iterator[tuple[str, list[Event]]]:
    """Those that the job went through. A save is from just after one commit to just after the next."""
    yield "start", within(events, 0.0, events[0].at + START_SECONDS)
    if len(saves := times(within(events, *SAVES), "Save")) > 1:
        yield "save", within(events, saves[0] + 1, saves[1] + 1)
    if times(after_kills := within(events, *KILLS), "Claim"):
        yield "restore", after_kills
    yield "reboot", within(events, *REBOOT)


def count(jobs: dict[str, list[Event]]) -> dict[str, Counts]:
    tallies: dict[str, list[Counter[str]]] = defaultdict(list)
    for name, own in (operation for events in jobs.values() for operation in operations(events)):
        tallies[name].append(Counter(each.kind for each in own))
    return {
        name: Counts(*(round(median(each[kind] for each in own)) for kind in Counts._fields))
        for name, own in tallies.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--trace", action="store_true", help="List the events of one job that was restored.")
    options, jobs = parser.parse_args(), record_runs()
    if options.trace:
        for event in next(each for each in jobs.values() if "restore" in dict(operations(each))):
            print(f"{event.at:7.2f} {event.kind[:-1]} {event.what}")
    for name, counts in count(jobs).items():
        print(f'    "{name}": {counts},')


if __name__ == "__main__":
    main()
