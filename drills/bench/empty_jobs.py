"""The CPU that a local pool spends on a job that does nothing, by kind of node, with all that each starts.

python -m drills.bench.empty_jobs [--jobs 200] [--slots 4]
"""

import tempfile
import time
from collections import Counter
from pathlib import Path

import click

from tidepool import process_tree
from tidepool.client import Client, JobState
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan
from tidepool.local.pool import LocalPool
from tidepool.model.spec import JobSpec

TICKS = 100


def cpu_seconds(pool: LocalPool) -> dict[str, float]:
    spent: Counter[str] = Counter()
    for node in pool.ps():
        for pid in process_tree.tree(node.pid) if node.pid else ():
            ticks = list(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
            spent[node.role] += sum(ticks[:2])
            spent[f"{node.role}'s children"] += sum(ticks[2:])
    return {name: ticks / TICKS for name, ticks in spent.items()}


@click.command(help=__doc__)
@click.option("--jobs", default=200, show_default=True)
@click.option("--slots", default=4, show_default=True)
def main(jobs: int, slots: int) -> None:
    labs = (LabEntry("lab", hosts=1, slots=slots),)
    with tempfile.TemporaryDirectory(prefix="tidepool-") as name:
        pool = bring_up(Path(name, "pool"), new_plan(Fleet((CampusEntry("campus", labs=labs),))))
        try:
            with Client(pool.client_file) as client:
                for count in (slots, jobs):  # the first ones load the libraries
                    before, began = cpu_seconds(pool), time.monotonic()
                    ended = client.wait(client.submit(JobSpec(("true",), disk=1 << 20, array=count)))
                    assert ended.state is JobState.SUCCEEDED, ended
                    seconds = time.monotonic() - began
                    time.sleep(1)
            costs = {name: 1e3 * (spent - before[name]) / jobs for name, spent in cpu_seconds(pool).items()}
            parts = ", ".join(f"{name} {cost:.1f}" for name, cost in costs.items() if cost)
            print(f"{sum(costs.values()):.0f} ms a job: {parts}. {jobs / seconds:.1f} jobs a second.")
        finally:
            pool.kill(*(node.name for node in pool.nodes))


if __name__ == "__main__":
    main()
