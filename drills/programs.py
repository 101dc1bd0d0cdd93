"""Runs real programs twice on a local pool, takes one run's host again and again, and compares the two.

python -m drills.programs [--losses 4] examples/gromacs examples/lammps examples/training
"""

import filecmp
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click

from tidepool.client import Client, JobState, JobView
from tidepool.client.job_file import JobFile, read_job_file
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet
from tidepool.local.pool import LocalPool

PATIENCE_SECONDS = 600.0
SAVE_SECONDS = 2.0  # so that the losses fit into the run on a quick machine too
UNSAVED_SECONDS = 1.0  # of work after a save, for each loss to throw away


@click.command(help=__doc__)
@click.argument("examples", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--losses", type=click.IntRange(1), default=4, show_default=True)
@click.option("--software", type=click.Path(exists=True), help="In place of what gather.sh would make.")
def main(examples: tuple[Path, ...], losses: int, software: str | None) -> None:
    for example in examples:
        if (example / "gather.sh").exists() and not (software or (example / "software").exists()):
            subprocess.run(["sh", example / "gather.sh"], check=True)
    faults = []
    with tempfile.TemporaryDirectory(prefix="tidepool-") as name:
        pool = bring_up(Path(name, "pool"), new_plan(regular_fleet(campuses=1, labs=4, hosts_per_lab=2)))
        try:
            with Client(pool.client_file) as client:
                for example in examples:
                    faults += drill(pool, client, example, losses, software)
        finally:
            pool.kill(*(node.name for node in pool.nodes))
    sys.exit("\n".join(faults) or 0)


def drill(pool: LocalPool, client: Client, example: Path, losses: int, software: str | None) -> list[str]:
    """Prints what it measured, and returns what was wrong."""
    job = read_job_file(example / "job.toml").overridden_by(
        JobFile(checkpoint_every=SAVE_SECONDS, software=software)
    )
    calm, troubled = (
        client.submit(job.spec(), inputs=job.inputs, software=job.software_folder()) for _ in range(2)
    )
    gaps = [lose_host(pool, client, troubled) for _ in range(losses)]
    views = [client.wait(each, timeout=PATIENCE_SECONDS) for each in (calm, troubled)]
    seconds = [(view.ended_at or 0) - view.submitted_at for view in views]
    origins = [each.resumed_from for each in client.history(troubled).instances if not each.on_trial][1:]
    faults = [
        f"job {view.id} {view.state}: {view.reason}" for view in views if view.state is not JobState.SUCCEEDED
    ]
    faults += differences(client, calm, troubled, pool.path / "results")
    if views[0].epoch != 1:
        faults.append("the undisturbed run was disturbed")
    if len(origins) < losses or not all(origins):
        faults.append("it did not resume from a checkpoint after every loss")
    print(
        f"{example.name}: {seconds[0]:.0f} s undisturbed, {seconds[1]:.0f} s with {losses} losses; "
        f"resumed from checkpoints {origins}, {min(gaps):.1f} to {max(gaps):.1f} s after each; "
        f"{'WRONG' if faults else 'stdout and results are identical'}"
    )
    return [f"{example.name}: {fault}." for fault in faults]


def lose_host(pool: LocalPool, client: Client, job: str) -> float:
    """Kills and wipes the runner after its next save. Returns how long the job took to run again."""
    saved = client.status(job).saved_checkpoint
    await_running(client, job, lambda view: view.saved_checkpoint > saved)
    time.sleep(UNSAVED_SECONDS)
    before = await_running(client, job, lambda view: True)
    assert before.host
    lost_at = time.monotonic()
    pool.kill(before.host)
    await_running(client, job, lambda view: view.epoch > before.epoch)
    gap = time.monotonic() - lost_at
    pool.wipe(before.host)
    pool.start(before.host)
    return gap


def await_running(client: Client, job: str, condition: Callable[[JobView], bool]) -> JobView:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (view := client.status(job)).is_over and time.monotonic() < deadline:
        if view.state is JobState.RUNNING and condition(view):
            return view
        time.sleep(0.05)
    raise click.ClickException(f"Job {job} is {view.state} before its last loss. {view.reason}")


def differences(client: Client, calm: str, troubled: str, folder: Path) -> list[str]:
    expected, found = (client.fetch(job, folder / job) for job in (calm, troubled))
    alike, _, _ = filecmp.cmpfiles(folder / calm, folder / troubled, expected, shallow=False)
    faults = [f"{path} differs" for path in sorted({*expected, *found} - set(alike))]
    if b"".join(client.logs(calm)) != b"".join(client.logs(troubled)):
        faults.append("stdout differs")
    return faults if expected else [*faults, "it left no results"]


if __name__ == "__main__":
    main()
