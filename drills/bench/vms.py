"""Puts unmodified programs in virtual machines through five host losses and a 40 s pause.

    python -m drills.bench.vms [--image DIR] [--save-every 10] [--mib 32] [--steps 2500] [PROGRAM...]

Each runs twice in one local pool, with 2 GB of memory and 6 GB of disk: once undisturbed, and once with the
faults. The output and results must be the same. It reports the pauses and deltas, and needs what
`tidepool image build` needs. Guests are emulated.
"""

import argparse
import lzma
import random
import re
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from itertools import pairwise
from math import exp
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from drills.bench.gauges import connect, local_pool, require, show, spread, timed, wait_until
from drills.jobs import plain
from tidepool.client import Client
from tidepool.image.build import build_image
from tidepool.local.launcher import LOG_FILE
from tidepool.local.plan import regular_fleet
from tidepool.local.pool import LocalPool
from tidepool.model.ids import JobId
from tidepool.model.job import JobState, Stream
from tidepool.model.spec import VM, JobSpec
from tidepool.model.views import JobView

MIB = 1 << 20
FAULTS = ("kill", "kill", "kill", "pause", "kill", "kill")
PAUSE_SECONDS = 40.0
PLAIN_MEGABYTES = 380  # which with the guest's own comes to about half a gigabyte
REFERENCE_CLASSES = ((150, 600), (600, 300), (2000, 30))  # the reference pool's: MB at most, and seconds
_CAPTURED = (
    r"(\S+ \S+) INFO \S+ Job {}: captured checkpoint \d+ in a pause of [\d.]+ s: (\d+) bytes, delta (\d+)"
)


class Pause(NamedTuple):
    seconds: float
    bytes_in_use: int
    is_first: bool  # of its instance


class Trial:
    """One program's two jobs."""

    def __init__(self, name: str, pool: LocalPool, client: Client, spec: JobSpec, given: Path) -> None:
        self.name, self._pool, self._client = name, pool, client
        self.calm = client.submit(replace(spec, checkpoint_every=None), inputs=[given])
        self.job = client.submit(spec, inputs=[given])
        self.outages: list[float] = []

    def disturb(self) -> None:
        wait_until("output", lambda: self._view().output_bytes, seconds=900)  # so its state has grown
        for fault in FAULTS:
            self._next_save()
            view = self._next_save()
            assert view.host is not None
            began = time.monotonic()
            (self._pool.kill if fault == "kill" else self._pool.pause)(view.host)
            self._running_after(view.epoch)
            self.outages.append(time.monotonic() - began)
            if fault == "kill":
                self._pool.start(view.host)
            else:
                time.sleep(max(began + PAUSE_SECONDS - time.monotonic(), 0))
                self._pool.resume(view.host)
            show(self.name, f"{fault} {view.host} at checkpoint {view.saved_checkpoint}")
        for job in (self.job, self.calm):
            view = self._client.wait(job, timeout=3600)
            require(view.state is JobState.SUCCEEDED, f"{job} succeeded ({view.reason})")

    def check(self, scratch: Path) -> bytes:
        """Returns the output."""
        calm, disturbed = (self._all_of(job, scratch / job) for job in (self.calm, self.job))
        require(calm == disturbed, f"{self.name} gave the undisturbed output and results")
        require(len(self._client.history(self.calm).instances) == 1, f"{self.calm} was undisturbed")
        origins = [each.resumed_from for each in self._client.history(self.job).instances]
        require(sum(map(bool, origins)) >= len(FAULTS), f"{self.job} resumed after each fault")
        show(self.name, f"{len(calm['stdout']):,} bytes of output, identical; resumed from {origins}")
        show(f"{self.name}, from a fault until it runs again", spread(self.outages))
        return calm["stdout"]

    def _all_of(self, job: JobId, folder: Path) -> dict[str, bytes]:
        results = {name: (folder / name).read_bytes() for name in self._client.fetch(job, folder)}
        return results | {stream: b"".join(self._client.logs(job, stream)) for stream in Stream}

    def _view(self) -> JobView:
        view = self._client.status(self.job)
        require(not view.is_over, f"{self.name} outlasted the faults ({view.state}: {view.reason})")
        return view

    def _running_after(self, epoch: int) -> None:
        wait_until(
            "a restore", lambda: (view := self._view()).epoch > epoch and view.state is JobState.RUNNING
        )

    def _next_save(self) -> JobView:
        before = self._view().saved_checkpoint
        return wait_until(
            "a save", lambda: view if (view := self._view()).saved_checkpoint > before else None
        )


def read_pauses(pool: LocalPool, found: defaultdict[JobId, set[Pause]]) -> None:
    """The monitors time them whole: the agent sees only its own part."""
    for scratch in pool.path.glob("nodes/*/data/work/*/scratch"):
        with suppress(OSError, TypeError):
            job = re.search(
                rb'"TIDEPOOL_JOB":"(\d+)"', (scratch / "control/orders/tidepool/order").read_bytes()
            )
            assert job is not None
            lines = re.findall(r"(\S+) (\d+)\n", (scratch / "tmp/pauses").read_text())
            for number, (seconds, used) in enumerate(lines):
                found[job[1].decode()].add(Pause(float(seconds), int(used), number == 0))


def show_pauses(name: str, pauses: set[Pause]) -> None:
    seconds, used, _ = zip(*pauses, strict=True)
    show(f"{name}, pause", f"{spread(seconds)}; {sum(each <= 0.4 for each in seconds)} of them 0.4 s or less")
    show(f"{name}, an instance's first pause", spread([each.seconds for each in pauses if each.is_first]))
    show(f"{name}, in use", megabytes(used))


def show_deltas(name: str, job: JobId, logs: str) -> None:
    """The pool may save more often than it is asked to, so the interval is measured too."""
    moments, sizes, deltas = zip(*sorted(re.findall(_CAPTURED.format(job), logs)), strict=True)
    gaps = (later - earlier for earlier, later in pairwise(map(datetime.fromisoformat, moments)))
    interval = statistics.median(gap.total_seconds() for gap in gaps)
    assumed = (f"{most * (1 - exp(-interval / seconds)):.1f}" for most, seconds in REFERENCE_CLASSES)
    show(f"{name}, first copy", megabytes(list(map(int, sizes[1:]))))
    show(f"{name}, delta after {interval:.0f} s", megabytes(list(map(int, deltas[1:]))))
    show(f"{name}, the reference pool's deltas after as long", f"{', '.join(assumed)} MB")


def megabytes(sizes: Sequence[int]) -> str:
    return f"median {statistics.median(sizes) / MIB:.1f} MB, most {max(sizes) / MIB:.1f}"


def write_text(path: Path, size: int) -> None:
    chance = random.Random(1)
    words = [chance.randbytes(chance.randint(1, 5)).hex() for _ in range(50_000)]
    with path.open("w") as file:
        while file.tell() < size:
            print(*chance.choices(words, k=1000), file=file)


def run(options: argparse.Namespace, scratch: Path) -> None:
    if options.image is None:
        options.image = scratch / "image"
        show("Building the image", f"{timed(lambda: build_image(options.image))[0]:.0f} s")
    write_text(text := scratch / "text", options.mib * MIB)
    programs = {
        "xz": (("xz", "-8", "--stdout", "text"), text),
        "python": (("python3", "plain.py", str(PLAIN_MEGABYTES), str(options.steps)), Path(plain.__file__)),
    }
    with local_pool(regular_fleet(1, 3, 2)) as pool, connect(pool) as client, ThreadPoolExecutor() as threads:
        client.admin.set_default_image(client.upload_folder(options.image))
        trials = [
            Trial(
                name, pool, client, JobSpec(command, runtime=VM, checkpoint_every=options.save_every), given
            )
            for name, (command, given) in programs.items()
            if name in (options.programs or programs)
        ]
        pauses: defaultdict[JobId, set[Pause]] = defaultdict(set)
        disturbing = [threads.submit(trial.disturb) for trial in trials]
        while not all(each.done() for each in disturbing):
            read_pauses(pool, pauses)
            time.sleep(0.2)
        logs = "".join((pool.folder(node) / LOG_FILE).read_text() for node in pool.nodes)
        for trial, disturbed in zip(trials, disturbing, strict=True):
            disturbed.result()
            show_pauses(trial.name, pauses[trial.job])
            show_deltas(trial.name, trial.job, logs)
            output = trial.check(scratch)
            if trial.name == "xz":
                require(lzma.decompress(output) == text.read_bytes(), "xz's output unpacks to its input")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="*", help="xz, python, or by default both")
    parser.add_argument("--image", type=Path, help="by default one is built")
    parser.add_argument("--save-every", type=float, default=10.0, help="seconds")
    parser.add_argument("--mib", type=int, default=32, help="of text for xz; enough to outlast the faults")
    parser.add_argument("--steps", type=int, default=2500, help="of 0.1 s for the script; likewise")
    options = parser.parse_args()
    if not {"xz", "python"}.issuperset(options.programs):
        parser.error("the programs are xz and python")
    with tempfile.TemporaryDirectory(prefix="tidepool-vms-") as scratch:
        run(options, Path(scratch))


if __name__ == "__main__":
    main()
