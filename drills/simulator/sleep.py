"""python -m drills.simulator.sleep: what idle hosts' sleep costs jobs, with and without a `wake_command`.

A sleeping host still counts as lent, so a job that waits for it is losing time. Run it uncompiled.
"""

import json
from math import inf
from pathlib import Path

import click
from msgspec.structs import replace

from drills.scenario import Scenario, read_scenario
from drills.simulator.accounts import HOUR
from drills.simulator.costs import Costs
from drills.simulator.figures import advance, figures
from drills.simulator.pool import Pool
from tidepool.model.host_messages import WATCH_SECONDS, JobOrder, WakeHosts
from tidepool.policy.tuning import Tuning

IDLE_SECONDS = 900.0  # as under GNOME
WAKING_SECONDS = 70.0  # to resume, and then to be found idle
LOOK_SECONDS = 30.0
WARM_UP_HOURS = 4
SHOWN = ("lost_percent", "lost_percent_before_starting", "lost_percent_by_part", "written_gb_a_host_a_day")


class SleepyPool(Pool):
    def __init__(self, scenario: Scenario, seed: int, idle_seconds: float) -> None:
        self.asleep_seconds = 0.0
        self._idle_seconds = idle_seconds
        self._needed_at: dict[str, float] = {}
        self._watches: dict[str, float] = {}
        self._asleep: set[str] = set()
        super().__init__(scenario, seed, Tuning(), Costs(), HOUR)
        self._look()

    def _look(self) -> None:
        now = self.clock.now
        self._asleep = {name for name in self._asleep if self.desktops[name].core is None}
        self.asleep_seconds += LOOK_SECONDS * len(self._asleep)
        for name, desktop in self.desktops.items():
            core = desktop.core
            if not (core and desktop.connected) or core.reason or core.is_working:
                self._needed_at[name] = now
            elif now >= max(
                self._needed_at.setdefault(name, now) + self._idle_seconds, self._watches.get(name, 0)
            ):
                self._asleep.add(name)
                self._faults.put_to_sleep(desktop)
        self.clock.after(LOOK_SECONDS, self._look)

    def _deliver(self, host: str, order: JobOrder) -> None:
        if not isinstance(order, WakeHosts):
            super()._deliver(host, order)
        elif self.desktops[host].connected:
            self._watches[host] = self.clock.now + WATCH_SECONDS
            for sleeper in order.hosts:
                if sleeper.name in self._asleep and self.desktops[host].lab == order.lab:
                    self.clock.after(WAKING_SECONDS, self._faults.wake, self.desktops[sleeper.name])


@click.command()
@click.argument("hosts", type=click.Choice(["awake", "asleep", "woken"]))
@click.option("--seed", default=1)
@click.option("--running", default=100, help="Jobs. The pool has about 900 slots.")
@click.option("--hours", default=24)
def main(hosts: str, seed: int, running: int, hours: int) -> None:
    scenario = read_scenario(Path(__file__).parents[1] / "scenarios/small-target-mixed.toml")
    command = "wake-on-lan" if hosts == "woken" else ""
    campuses = tuple(
        replace(each, labs=tuple(replace(lab, wake_command=command) for lab in each.labs))
        for each in scenario.campuses
    )
    opens = (1 + WARM_UP_HOURS) * HOUR
    load = replace(scenario.load, running=running)
    scenario = replace(scenario, campuses=campuses, load=load, duration=opens + hours * HOUR)
    pool = SleepyPool(scenario, seed, inf if hosts == "awake" else IDLE_SECONDS)
    advance(pool, opens, lambda now: None)
    pool.accounts.open_at(opens)
    pool.asleep_seconds = 0.0
    advance(pool, scenario.duration, lambda now: None)
    pool.accounts.close_window()
    pool.close()
    pool.accounts.close()
    found = figures(pool.accounts, scenario, drained=False)
    asleep = 100 * pool.asleep_seconds / (hours * HOUR * len(pool.desktops))
    click.echo(json.dumps({"asleep_percent": asleep} | {key: found[key] for key in SHOWN}))


if __name__ == "__main__":
    main()
