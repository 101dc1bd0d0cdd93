"""Simulates a scenario whose servers take time to decide, and prints how soon lost jobs compute again.

    python -m drills.bench.busy_controller [SCENARIO.toml] [--slowdown 5] [--seed 1] [--until SECONDS]

The simulator's servers are instant. Here each is busy for the CPU time that it really takes, times
`--slowdown`, and works in turns as the product's does. So no two runs are quite alike.
"""

import argparse
import gc
from collections import Counter
from functools import partial
from pathlib import Path
from typing import cast
from unittest.mock import patch

import numpy as np

from drills.bench.busy_servers import LEADER, BusyServers
from drills.scenario import read_scenario
from drills.simulator import pool
from drills.simulator.accounts import Restore
from drills.simulator.costs import Costs
from tidepool.policy.tuning import Tuning

SCENARIO = Path(__file__).parents[1] / "scenarios" / "busy-controller.toml"
REPORT_SECONDS = 60
TOO_BUSY = 0.9
LEADER_SLOWDOWN = 2.0  # the scenario has a third of the biggest campus's jobs, and a sixth of the pool's


def spread(seconds: list[float]) -> str:
    return "{:.1f}, {:.1f} and {:.1f} s".format(*np.percentile(seconds or [np.nan], [50, 90, 99]))


def describe(restores: list[Restore]) -> None:
    for cause in Counter(each.cause for each in restores):
        own = [each for each in restores if each.cause == cause]
        repeated = [each.redone_seconds for each in own if each.redone_seconds > 0.5]
        print(
            f"{cause}: {len(own)} jobs down {spread([each.down_seconds for each in own])}; "
            f"{len(repeated)} repeated {sum(repeated):.0f} s, at most {max(repeated, default=0):.0f}; "
            f"{sum(each.starts_over for each in own)} started over"
        )


def list_counts(servers: BusyServers) -> None:
    for way, counts in servers.counts.items():
        print(f"  {way}: " + ", ".join(f"{count} {kind}" for kind, count in counts.most_common()))
        counts.clear()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", type=Path, nargs="?", default=SCENARIO)
    parser.add_argument("--slowdown", type=float, default=5.0)
    parser.add_argument("--leader", type=float, default=LEADER_SLOWDOWN, help="Slows it so much more.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--until", type=int)
    parser.add_argument("--counts", action="store_true", help="List each minute's messages by kind.")
    options = parser.parse_args()
    scenario = read_scenario(options.scenario)
    gc.disable()  # or a server would be charged for the simulator's objects
    make_servers = partial(BusyServers, options.slowdown, options.slowdown * options.leader)
    with patch.object(pool, "Servers", make_servers):
        simulation = pool.Pool(scenario, options.seed, Tuning(), Costs())
    servers, accounts = cast(BusyServers, simulation._servers), simulation.accounts
    shares: dict[str, list[float]] = {scenario.campuses[0].name: [], LEADER: []}
    for until in range(REPORT_SECONDS, (options.until or int(scenario.duration)) + 1, REPORT_SECONDS):
        simulation.run(until)
        gc.collect()
        for name, own in shares.items():
            own.append(servers.spent[name] / REPORT_SECONDS - sum(own))
        busy = ", ".join(f"{name} {own[-1]:.0%}" for name, own in shares.items())
        turn, servers.longest_turn = servers.longest_turn, 0.0
        print(f"{until} s: {busy}, the longest turn {turn:.2f} s, {accounts.saves} saves", flush=True)
        if options.counts:
            list_counts(servers)
    simulation.close()
    print("Three times are for 50, 90 and 99% of the jobs.")
    starts = [job.started_at - job.submitted_at for job in accounts.jobs if job.started_at is not None]
    print(f"starts: {len(starts)} jobs after {spread(starts)}")
    saves = [at - simulation.accounts_by_job[job].submitted_at for job, at in servers.first_saved.items()]
    print(f"first saves: {len(saves)} jobs after {spread(saves)}")
    describe(accounts.restores)
    for name, own in shares.items():
        print(f"{name}: {servers.spent[name]:.0f} s busy, {sum(s > TOO_BUSY for s in own)} minutes over 90%")
    lost = sum(sum(hour.lost.values()) for hour in accounts.hours)
    print(f"lost time: {lost / sum(hour.job_seconds for hour in accounts.hours):.2%}")


if __name__ == "__main__":
    main()
