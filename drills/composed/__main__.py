"""Runs composed jobs while their hosts are killed and paused, and compares each with its run outside.

python -m drills.composed [--seeds 0-299]

It fails unless each job is saved again and again, never goes back, and ends with the same output and files.
"""

import random
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import click

from drills.composed import answers
from drills.composed.recipes import Recipe, compose
from drills.stuck import processes_under
from drills.unchanged.losses import Fate, judge
from tidepool.client import Client, JobView
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool

FAULTS_A_JOB = 3
PAUSE_SECONDS = (0.2, 4.0, 0, 0, 0, 0)  # 0 is a kill
LEAST_SAVES = 2  # the first safe point is always taken
PATIENCE_SECONDS = 240.0  # without any job's end


@click.command(help=__doc__)
@click.option("--seeds", default="0-23", help="The first and the last. Each is one job.")
@click.option("--steps", default=180, help="Of each job, at 20 a second.")
@click.option("--at-once", default=8)
def main(seeds: str, steps: int, at_once: int) -> None:
    first, last = map(int, seeds.split("-"))
    with tempfile.TemporaryDirectory(prefix="tidepool-") as folder:
        problems = run(Path(folder), range(first, last + 1), steps, at_once)
    for seed, problem in problems.items():
        print(f"\nSeed {seed}: {problem}\n{compose(seed, steps).script}")
    sys.exit(f"{len(problems)} of {last + 1 - first} jobs were wrong." if problems else 0)


def run(folder: Path, seeds: range, steps: int, at_once: int) -> dict[int, str]:
    recipes = {seed: compose(seed, steps) for seed in seeds}
    fleet = regular_fleet(campuses=1, labs=4, hosts_per_lab=at_once // 4 + 1)
    pool = bring_up(folder / "pool", new_plan(fleet))
    try:
        with Client(pool.client_file) as client, ThreadPoolExecutor(at_once) as threads:
            emptied = {seed: set[str]() for seed in recipes}
            references = {
                seed: threads.submit(answers.outside, recipe, folder / f"outside-{seed}", emptied[seed])
                for seed, recipe in recipes.items()
            }
            problems, restores = {}, 0
            for seed, view in _under_faults(pool, client, recipes, at_once).items():
                restores += (fate := judge(client, view)).restores
                expected = references[seed].result()
                problems[seed] = _unsound(emptied[seed], view, fate) or answers.difference(
                    expected,
                    answers.inside(recipes[seed], client, view.id, folder / view.id),
                )
            print(f"They were restored from {restores} snapshots.")
        for node in pool.nodes:
            if "Unexpected error" in (pool.folder(node) / "node.log").read_text():
                raise RuntimeError(f"{node.name} logged an unexpected error.")
    finally:
        pool.kill(*(node.name for node in pool.nodes))
    return {seed: problem for seed, problem in problems.items() if problem}


def _under_faults(
    pool: LocalPool, client: Client, recipes: dict[int, Recipe], at_once: int
) -> dict[int, JobView]:
    chance, waiting = random.Random(min(recipes)), list(recipes)
    jobs: dict[int, str] = {}
    views: dict[int, JobView] = {}
    faults: dict[int, int] = dict.fromkeys(recipes, 0)
    ended_at, strikers = time.monotonic(), ThreadPoolExecutor(at_once)
    strikes: dict[str, Future[None]] = {}
    while (waiting or jobs) and time.monotonic() - ended_at < PATIENCE_SECONDS:
        while waiting and len(jobs) < at_once:
            seed = waiting.pop(0)
            jobs[seed] = client.submit(recipes[seed].job.spec(), inputs=[answers.PROGRAM])
        time.sleep(chance.uniform(0, 10 / at_once))
        for seed in list(jobs):
            views[seed] = client.status(jobs[seed])
            if views[seed].is_over:
                del jobs[seed]
                ended_at = time.monotonic()
        running = [seed for seed in jobs if views[seed].saved_checkpoint and faults[seed] < FAULTS_A_JOB]
        if running and (host := views[seed := chance.choice(running)].host):
            if strike := strikes.get(host):
                strike.result()
            faults[seed] += 1
            strikes[host] = strikers.submit(_strike, pool, host, chance.choice(PAUSE_SECONDS))
    for strike in strikes.values():
        strike.result()
    strikers.shutdown()
    for seed in jobs:
        for node in pool.select([host] if (host := views[seed].host) else []):
            print(f"Seed {seed} has not ended: {views[seed]}", (pool.folder(node) / "node.log").read_text())
            if process := pool.process(node):
                print(processes_under(process.pid))
    print(f"{len(views)} jobs, {sum(faults.values())} faults.")
    return views


def _strike(pool: LocalPool, host: str, pause: float) -> None:
    if pause:
        pool.pause(host)
        time.sleep(pause)
        pool.resume(host)
    else:
        pool.kill(host)
        pool.start(host)


def _unsound(emptied: set[str], view: JobView, fate: Fate) -> str:
    """A job whose own exit with 85 empties its log is failed, but must leave what it does outside."""
    due = [f"a new start emptied {name!r}" for name in emptied]
    if problems := [each for each in fate.problems if not any(words in each for words in due)]:
        return "; ".join(problems)
    return f"it was saved only {view.saved_checkpoint} times" if view.saved_checkpoint < LEAST_SAVES else ""


if __name__ == "__main__":
    main()
