"""What it costs an agent to watch over jobs that do nothing, on a local pool.

python -m drills.bench.watching [--seconds 30]
"""

import tempfile
import time
from pathlib import Path

import click

from tidepool import process_tree
from tidepool.client import Client, JobState
from tidepool.config.fleet_file import CampusEntry, Fleet, LabEntry
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan
from tidepool.model.spec import JobSpec

COUNTS = (0, 1, 20)
SETTLING_SECONDS = 90  # a young job is looked at more often


def cpu_seconds(pid: int) -> float:
    """Of all its threads, those that have ended too."""
    return time.clock_gettime(~pid << 3 | 2)  # as `clock_getcpuclockid` names that clock


def wakeups(pid: int) -> int:
    return sum(int(each["voluntary_ctxt_switches"]) for each in process_tree.thread_statuses(pid))


@click.command(help=__doc__)
@click.option("--seconds", type=click.FloatRange(1), default=30.0, show_default=True)
def main(seconds: float) -> None:
    labs = tuple(LabEntry(f"lab{n}", hosts=1, slots=max(COUNTS), labels=(f"jobs{n}",)) for n in COUNTS)
    with tempfile.TemporaryDirectory(prefix="tidepool-") as name:
        pool = bring_up(Path(name, "pool"), new_plan(Fleet((CampusEntry("campus", labs=labs),))))
        try:
            with Client(pool.client_file) as client:
                jobs = [
                    client.submit(JobSpec(("sleep", "9999"), labels=(f"jobs{n}",), disk=1 << 20))
                    for n in COUNTS
                    for _ in range(n)
                ]
                time.sleep(SETTLING_SECONDS)
                agents = [
                    process.pid for n in COUNTS if (process := pool.process(pool.select([f"lab{n}"])[0]))
                ]
                before = [(cpu_seconds(pid), wakeups(pid)) for pid in agents]
                time.sleep(seconds)
                shares = [
                    (cpu_seconds(pid) - cpu) / seconds for pid, (cpu, _) in zip(agents, before, strict=True)
                ]
                for count, pid, share, (_, woken) in zip(COUNTS, agents, shares, before, strict=True):
                    each = f"; {(share - shares[0]) / count:.3%} more for each" if count else ""
                    rate = (wakeups(pid) - woken) / seconds
                    print(f"{count} jobs: {share:.3%} of a core, {rate:.1f} wakeups a second{each}")
                assert all(client.status(job).state is JobState.RUNNING for job in jobs)
        finally:
            pool.kill(*(node.name for node in pool.nodes))


if __name__ == "__main__":
    main()
