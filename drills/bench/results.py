"""How long a large result takes from its job's end to the user's disk, beside the least that it could.

python -m drills.bench.results [--gb 1]
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

import click

from drills.bench.gauges import connect, local_pool, require, run_command, show, timed
from tidepool.client import JobState
from tidepool.files import blobs
from tidepool.local.plan import regular_fleet
from tidepool.model.spec import JobSpec

# Base64 of noise packs to three quarters. The job's last act is to print the time.
JOB = "head -c {} /dev/urandom | base64 >result; cksum result; date +%s.%N"


def floors(file: Path) -> tuple[float, float]:
    """Seconds: one core unpacking and verifying it once, and one synced write of it."""
    with file.open("rb") as reader:
        part = blobs.encode(content := reader.read(blobs.PART_BYTES))
    count = file.stat().st_size // len(content)

    def write() -> None:
        with file.with_name("copy").open("wb") as copy:
            copy.writelines([content] * count)
            os.fsync(copy)

    return timed(lambda: [blobs.decode(*part) and None for _ in range(count)])[0], timed(write)[0]


@click.command(help=__doc__)
@click.option("--gb", default=1.0, show_default=True)
def main(gb: float) -> None:
    spec = JobSpec(("sh", "-c", JOB.format(int(gb * 0.74e9))), disk=int(2e9 * gb), results=("result",))
    with local_pool(regular_fleet(1, 1, 1)) as pool, connect(pool) as client:
        require(client.wait(job := client.submit(spec)).state is JobState.SUCCEEDED, "the job succeeded")
        readable = time.time()
        summed, ended = b"".join(client.logs(job)).splitlines()
        show("From its end until it is readable", f"{readable - float(ended):.1f} s")
        for _ in range(3):
            shutil.rmtree(folder := pool.path / "fetched", ignore_errors=True)
            seconds, _ = run_command(pool.client_file, "fetch", job, str(folder))
            is_right = subprocess.check_output(["cksum", "result"], cwd=folder).strip() == summed
            require(is_right, "the result is the job's")
            show("fetch", f"{seconds:.1f} s")
        show(
            "The floor",
            "{:.1f} s to unpack it on one core, {:.1f} s to write it".format(*floors(folder / "result")),
        )


if __name__ == "__main__":
    main()
