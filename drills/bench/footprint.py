"""Measures the memory that a large state costs an agent, and how late it makes the event loop.

    python -m drills.bench.footprint [--gib 16] [--files 0] [--name-bytes 0] [--per-folder 1000]

Tables grow with the number of 64 KiB blocks, so the state is a sparse file with one page in each: it has
the tables of that many GiB, and needs disk for a third of them. Its holes fill the page cache, so do not
put it on tmpfs. A process with an agent's modules plays runner and holder at once, so its push has
the memory of both ends. It has no memory to spare for held pages. The figure is anonymous memory,
sampled 20 times a second: the job's own files are mapped too, which takes none.
"""

import argparse
import asyncio
import os
import random
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import tidepool.host.server  # noqa: F401
from drills.bench.datapath import JOB, lend, push
from drills.bench.gauges import resident_mib
from tidepool.checkpoint.capture.held import Limits
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables.arrays import BLOCK, PAGE
from tidepool.host.lending import footprint
from tidepool.host.memory_budget import LEAST_HELD_BYTES
from tidepool.model.job import Checkpoint

CHANGED_SHARE = 0.2  # of the blocks


def _small_files(count: int, per_folder: int, name_bytes: int) -> Iterator[str]:
    return (f"{index // per_folder}/" + f"file-{index}".ljust(name_bytes, "x") for index in range(count))


def _write(work: Path, blocks: int, files: Iterator[str], share: float) -> None:
    with (work / "state").open("r+b", buffering=0) as file:
        for block in range(blocks):
            if random.random() < share:
                os.pwrite(file.fileno(), os.urandom(PAGE), block * BLOCK)
        file.truncate(blocks * BLOCK)
    for name in files:
        if random.random() < share:
            (work / name).parent.mkdir(exist_ok=True)
            (work / name).write_bytes(os.urandom(100))


class _Gauge:
    def __init__(self) -> None:
        self._lag = self._peak = 0.0

    @contextmanager
    def __call__(self, step: str) -> Iterator[None]:
        self._lag, self._peak, began = 0.0, 0.0, time.monotonic()
        yield
        peak, seconds = max(self._peak, resident_mib(os.getpid(), "RssAnon")), time.monotonic() - began
        more = f"at most {self._lag * 1000:.0f} ms late"
        print(f"{step:16} {peak:4.0f} MiB {seconds:6.1f} s, {more}", flush=True)

    async def watch(self) -> None:
        while True:
            began = time.monotonic()
            await asyncio.sleep(0.05)
            self._lag = max(self._lag, time.monotonic() - began - 0.05)
            self._peak = max(self._peak, resident_mib(os.getpid(), "RssAnon"))


async def measure(top: Path, blocks: int, files: int, per_folder: int, name_bytes: int) -> None:
    showing = _Gauge()
    watching, work = asyncio.create_task(showing.watch()), top / "work"
    runner, holder = CopyStore(top / "runner", 2**50), CopyStore(top / "holder", 2**50)
    work.mkdir()
    (work / "state").touch()
    tracker = Tracker(JOB, work, top)
    base: Checkpoint | None = None
    for number, share in enumerate((1.0, CHANGED_SHARE), 1):
        await asyncio.to_thread(_write, work, blocks, _small_files(files, per_folder, name_bytes), share)
        with showing(f"Capture {number}"):
            capture = await asyncio.to_thread(tracker.capture, base, Limits(LEAST_HELD_BYTES))
        with showing(f"Seal {number}"):
            checkpoint = await asyncio.to_thread(lend, runner, capture, number)
        del capture
        with showing(f"Push {number}"):
            await push(runner, holder, checkpoint)
        runner.drop(JOB, checkpoint)
        if base:
            with showing("Fold"):
                await asyncio.to_thread(holder.drop, JOB, base)
    with showing("Restore"):
        await asyncio.to_thread(holder.materialise, JOB, checkpoint, top / "restored")
    watching.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gib", type=int, default=16, help="at most 64, which is a state's limit")
    parser.add_argument("--files", type=int, default=0, help="small ones, besides")
    parser.add_argument("--per-folder", type=int, default=1000, help="of those files")
    parser.add_argument("--name-bytes", type=int, default=0, help="their names are padded to this")
    parser.add_argument("--scratch", help="a directory on the disk to be used")
    options = parser.parse_args()
    footprint.use_one_heap()  # as the agent does
    with tempfile.TemporaryDirectory(dir=options.scratch) as top:
        blocks = options.gib * 2**30 // BLOCK
        asyncio.run(measure(Path(top), blocks, options.files, options.per_folder, options.name_bytes))


if __name__ == "__main__":
    main()
