"""Simulates a scenario whose controllers take time to decide, and prints how soon lost jobs compute again.

    python -m drills.bench.busy_controller [SCENARIO.toml] [--slowdown 5] [--seed 1] [--until SECONDS]

The simulator's controllers are instant. Here each is busy for the CPU time that it really takes, times
`--slowdown`, and works in turns as the product's does. So no two runs are quite alike.
"""

import argparse
import gc
import time
from collections import Counter, defaultdict
from functools import partial
from pathlib import Path
from typing import Any, cast
from unittest.mock import patch

import numpy as np

from drills.scenario import read_scenario
from drills.simulator import pool
from drills.simulator.accounts import Restore
from drills.simulator.costs import Costs
from drills.simulator.servers import Servers
from tidepool.model.site_messages import FromCampus, ToCampus
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import Mail
from tidepool.site.server import TURN_SECONDS

SCENARIO = Path(__file__).parents[1] / "scenarios" / "busy-controller.toml"
FRAME_SECONDS = 30e-6  # for each message to a host, and its answer
REPORT_SECONDS = 60


class BusyServers(Servers):
    def __init__(self, slowdown: float, *arguments: Any) -> None:
        self._slowdown = slowdown
        self._free_at: defaultdict[str, float] = defaultdict(float)
        self.spent: defaultdict[str, float] = defaultdict(float)
        self.longest_turn = 0.0
        super().__init__(*arguments)

    def _drain_campus(self, name: str, now: float) -> None:
        if now >= self._free_at[name]:  # or the end of its turn stirs it
            began, stop = time.thread_time(), time.monotonic() + TURN_SECONDS / self._slowdown
            mail = self.campuses[name].drain(now, now, lambda: time.monotonic() > stop)
            self._charge(name, time.thread_time() - began + FRAME_SECONDS * len(mail.to_hosts))
            self.longest_turn = max(self.longest_turn, self._free_at[name] - now)
            self._clock.at(self._free_at[name], self._send, name, mail)

    def _pass_to_campus(self, link: int, message: ToCampus) -> None:
        began = time.thread_time()
        super()._pass_to_campus(link, message)
        self._charge(message.campus, time.thread_time() - began)
        self._clock.at(self._free_at[message.campus], self.stirred.setdefault, message.campus)

    def _charge(self, name: str, seconds: float) -> None:
        self.spent[name] += seconds * self._slowdown
        self._free_at[name] = max(self._free_at[name], self._clock.now) + seconds * self._slowdown

    def _send(self, name: str, mail: Mail) -> None:
        now, campus = self._clock.now, self.campuses[name]
        for host, order in mail.to_hosts:
            self._deliver(host, order)
        if mail.to_broker and name in self._routes:
            link, generation = self._routes[name]
            self._broker.set_time(now, now)
            self._broker.sites.receive(link, FromCampus(name, generation, tuple(mail.to_broker)))
            self._broker_stirred = True
        if (
            campus.state.dirty
            or campus.state.to_hosts
            or campus.state.to_broker
            or campus.state.has_free_slot
        ):
            self.stirred[name] = None
        if (wake_at := campus.next_wake) < self._wake_at[name]:
            self._wake_at[name] = wake_at
            self._clock.at(wake_at, self._wake, name, wake_at)


def describe(restores: list[Restore]) -> None:
    for cause in Counter(each.cause for each in restores):
        own = [each for each in restores if each.cause == cause]
        median, p90, p99 = np.percentile([each.down_seconds for each in own], [50, 90, 99])
        repeated, anew = sum(each.redone_seconds > 0.5 for each in own), sum(each.starts_over for each in own)
        print(
            f"{cause}: {len(own)} jobs were down for {median:.1f}, {p90:.1f} and {p99:.1f} s (50, 90, 99%); "
            f"{repeated} repeated work, {anew} all of it"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path, nargs="?", default=SCENARIO)
    parser.add_argument("--slowdown", type=float, default=5.0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--until", type=int)
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    gc.disable()  # or a controller would be charged for the simulator's objects
    with patch.object(pool, "Servers", partial(BusyServers, options.slowdown)):
        simulation = pool.Pool(scenario, options.seed, Tuning(), Costs())
    servers = cast(BusyServers, simulation._servers)
    first, before = scenario.campuses[0].name, 0.0
    for until in range(REPORT_SECONDS, (options.until or int(scenario.duration)) + 1, REPORT_SECONDS):
        simulation.run(until)
        gc.collect()
        busy, before = (servers.spent[first] - before) / REPORT_SECONDS, servers.spent[first]
        turn, servers.longest_turn = servers.longest_turn, 0.0
        print(f"{until} s: {busy:.0%} busy, the longest turn {turn:.2f} s, {simulation.accounts.saves} saves")
    simulation.close()
    describe(simulation.accounts.restores)


if __name__ == "__main__":
    main()
