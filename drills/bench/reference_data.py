"""Times a job that reads a large file, sent as an input or as `data`, on a real pool.

python -m drills.bench.reference_data --size 1GB --as data
"""

import os
import random
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import click

from tidepool.cli.options import SIZE
from tidepool.client import Client, JobSpec, JobView
from tidepool.local.bring_up import bring_up
from tidepool.local.plan import new_plan, regular_fleet

SCRIPT = "while :; do date > state; sleep 0.1; done"
PIECE_BYTES = 1 << 20


@click.command()
@click.option("--size", type=SIZE, default="1GB", show_default=True)
@click.option("--as", "way", type=click.Choice(["data", "inputs"]), default="data", show_default=True)
@click.option("--rest", default=20.0, show_default=True, help="Seconds from the first save to the loss.")
def main(size: int, way: str, rest: float) -> None:
    """Print the seconds to submit, start and save, then to restore, and to start a second such job."""
    with tempfile.TemporaryDirectory(prefix="tidepool-bench-") as name:
        folder, chance = Path(name), random.Random()
        with (folder / "reference").open("wb") as file:
            for _ in range(size // PIECE_BYTES):
                file.write(chance.randbytes(PIECE_BYTES))
        pool = bring_up(folder / "pool", new_plan(regular_fleet(1, 4, 1)))
        try:
            with Client(pool.client_file) as client:
                began = time.monotonic()

                def note(what: str, job: str, holds: Callable[[JobView], object]) -> JobView:
                    while not holds(view := client.status(job)):
                        time.sleep(0.02)
                    click.echo(f"{what:<22}{time.monotonic() - began:6.1f} s")
                    return view

                files = [folder / "reference"]
                spec = JobSpec(("bash", "-c", SCRIPT))
                job = client.submit(spec, data=files) if way == "data" else client.submit(spec, inputs=files)
                note("submitted after", job, lambda view: True)
                note("started after", job, lambda view: view.epoch)
                view = note("saved after", job, lambda view: view.saved_checkpoint)
                time.sleep(rest)
                assert view.host is not None
                began = time.monotonic()
                pool.kill(view.host)
                note("restored in", job, lambda now: now.epoch > view.epoch)
                began = time.monotonic()
                note(
                    "a second job saved in",
                    client.submit(client.spec(job)),
                    lambda view: view.saved_checkpoint,
                )
                click.echo(f"load average          {os.getloadavg()[0]:6.1f}")
        finally:
            pool.kill(*(node.name for node in pool.nodes))


if __name__ == "__main__":
    main()
