"""Simulates how busy a backlog keeps the lent cores, and whether users of large jobs get their shares.

    python -m drills.bench.shares [SCENARIO] [--seed 1] [--hours 36] [--users 60] [--no-churn] [--speed 10]

Each user has jobs of one size, and always has some queued. So many users have each size that equal shares
would give the scenario's mix. Those whose jobs count as over two slots come two hours late, to a full pool.
The jobs ask for their memory but have little state, and time runs faster for them and for the churn.
"""

import gc
from collections import Counter
from pathlib import Path
from random import Random
from statistics import fmean

import click
from msgspec.structs import replace

from drills.scenario import Churn, JobClass, Scenario, read_scenario
from drills.simulator.accounts import HOUR, Account
from drills.simulator.costs import Costs
from drills.simulator.pool import Pool
from drills.trace import Batch, Task
from tidepool.policy.tuning import Tuning

GB, STATE = 2**30, 1 << 16
LATE_SECONDS, SAMPLE_SECONDS, REPORT_HOURS = 2 * HOUR, 600.0, 6


def weight(kind: JobClass) -> int:
    return max(kind.cores, round(kind.memory / (2 * GB)))


def deal_sizes(scenario: Scenario) -> dict[str, JobClass]:
    wanted: Counter[tuple[int, int]] = Counter()
    kinds = {(kind.cores, kind.memory): kind for kind in scenario.jobs}
    for kind in scenario.jobs:
        wanted[kind.cores, kind.memory] += int(1e6 * kind.share * weight(kind))
    dealt: list[tuple[int, int]] = []
    for _ in range(scenario.load.users):
        dealt.append(max(wanted, key=lambda size: wanted[size] / (dealt.count(size) + 0.5)))
    tiny = {
        size: replace(kind, state=(STATE,), working_set=STATE, input_size=0) for size, kind in kinds.items()
    }
    return {f"user{number + 1}": tiny[size] for number, size in enumerate(dealt)}


class Backlogged(Pool):
    def __init__(self, scenario: Scenario, seed: int, late: float) -> None:
        self._late = late
        self.sizes = deal_sizes(scenario)
        self._lengths = Random(f"lengths {seed}")
        self._queued: dict[str, list[Account]] = {user: [] for user in self.sizes}
        self._depth = 2 * sum(lab.hosts * lab.slots for lab in scenario.labs) // len(self.sizes)
        super().__init__(scenario, seed, Tuning(save_cost_seconds=1000.0), Costs())  # so saves are rare
        self.clock.at(late, self._submit)

    def _submit(self) -> None:
        for user, kind in self.sizes.items():
            self._queued[user] = [each for each in self._queued[user] if each.started_at is None]
            is_here = weight(kind) <= 2 or self.clock.now >= self._late
            if is_here and len(self._queued[user]) < self._depth:
                lengths = (self._lengths.uniform(*kind.length) for _ in range(self._depth))
                batch = Batch(user, kind, tuple(Task(length, STATE) for length in lengths))
                for job, task in zip(self._servers.submit(batch), batch.tasks, strict=True):
                    self.accounts_by_job[job] = account = Account(batch, task, self.clock.now)
                    self._queued[user].append(account)

    def sample(self) -> dict[str, float]:
        """Read from the desktops. A size's figure is its users' mean slots, against the mean of all."""
        cores = [each.core for each in self.desktops.values() if each.core and each.connected]
        lent = [core for core in cores if not core.reason]
        instances = (each for core in lent for each in core._capacity.instances.values())
        running = [
            self.accounts_by_job[each.job].batch
            for each in instances
            if each.allotment.has_slot and each.run.epoch
        ]
        slots: Counter[str] = Counter()
        for batch in running:
            slots[batch.user] += weight(batch.kind)
        groups: dict[str, list[int]] = {}
        for user, kind in sorted(self.sizes.items(), key=lambda each: (weight(each[1]), each[1].cores)):
            name = (
                "8 cores"
                if kind.cores == 8
                else f"{kind.memory / GB:.0f} GB"
                if weight(kind) > kind.cores
                else f"{kind.cores} cores"
            )
            groups.setdefault(name, []).append(slots[user])
        return {
            "cores busy": sum(each.kind.cores for each in running) / sum(c.offer.total.cores for c in lent),
            "memory taken": sum(each.kind.memory for each in running)
            / sum(c.offer.total.memory for c in lent),
        } | {name: fmean(each) * len(self.sizes) / max(1, slots.total()) for name, each in groups.items()}


@click.command(help=__doc__)
@click.argument("file", type=Path, default=Path(__file__).parents[1] / "scenarios/small-target.toml")
@click.option("--seed", default=1)
@click.option("--hours", type=click.IntRange(REPORT_HOURS), default=36)
@click.option("--users", type=click.IntRange(1), default=60)
@click.option("--churn/--no-churn", default=True)
@click.option("--speed", type=click.IntRange(1), default=10)
def main(file: Path, seed: int, hours: int, users: int, churn: bool, speed: int) -> None:
    scenario = read_scenario(file)
    stay = scenario.churn.stay / speed if churn and scenario.churn.stay else None
    jobs = tuple(replace(each, length=tuple(x / speed for x in each.length)) for each in scenario.jobs)
    scenario = replace(scenario, jobs=jobs, churn=Churn(stay, scenario.churn.away / speed), faults=())
    scenario = replace(scenario, duration=(hours + 1) * HOUR, load=replace(scenario.load, users=users))
    gc.set_threshold(1_000_000)
    pool, samples = Backlogged(scenario, seed, LATE_SECONDS / speed), []
    for step in range(1, int(hours * HOUR / SAMPLE_SECONDS) + 1):
        now = step * SAMPLE_SECONDS
        pool.accounts.now = now / speed
        pool.run(now / speed)
        samples.append(pool.sample())
        if now % (REPORT_HOURS * HOUR) == 0:
            means = (f"{name} {fmean(each[name] for each in samples):.0%}" for name in samples[0])
            print(f"To {now / HOUR:.0f} h:", ", ".join(means), flush=True)
            samples = []


if __name__ == "__main__":
    main()
