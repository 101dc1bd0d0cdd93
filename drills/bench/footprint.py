"""Measures the memory that a large state costs an agent, and how late it makes the event loop.

    python -m drills.bench.footprint [--gib 16] [--files 0] [--scratch DIR]

Tables grow with the number of 64 KiB blocks, so the state is a sparse file with one page in each: it has
the tables of that many GiB, and needs disk for a third of them. Its holes fill the page cache, so do not
put it on tmpfs. A process with an agent's modules plays runner and holder at once, so its push has
the memory of both ends.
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
from drills.bench.datapath import JOB, push
from drills.bench.gauges import resident_mib
from tidepool.checkpoint.arrays import BLOCK, PAGE
from tidepool.checkpoint.store import CopyStore
from tidepool.host import footprint
from tidepool.model.job import Checkpoint

CHANGED_SHARE = 0.2  # of the blocks


def _write(work: Path, blocks: int, files: int, share: float) -> None:
    with (work / "state").open("r+b", buffering=0) as file:
        for block in range(blocks):
            if random.random() < share:
                os.pwrite(file.fileno(), os.urandom(PAGE), block * BLOCK)
        file.truncate(blocks * BLOCK)
    for index in range(files):
        if random.random() < share:
            (folder := work / str(index // 1000)).mkdir(exist_ok=True)
            (folder / f"file-{index}").write_bytes(os.urandom(100))


@contextmanager
def _showing(step: str, lags: list[float]) -> Iterator[None]:
    Path("/proc/self/clear_refs").write_text("5")  # resets the peak
    lags[:], began = [0.0], time.monotonic()
    yield
    peak, seconds = resident_mib(os.getpid(), "VmHWM"), time.monotonic() - began
    print(f"{step:16} {peak:4.0f} MiB {seconds:6.1f} s, at most {max(lags) * 1000:.0f} ms late", flush=True)


async def _watch_loop(lags: list[float]) -> None:
    while True:
        began = time.monotonic()
        await asyncio.sleep(0.05)
        lags.append(time.monotonic() - began - 0.05)


async def measure(top: Path, blocks: int, files: int) -> None:
    lags: list[float] = []
    watching, work = asyncio.create_task(_watch_loop(lags)), top / "work"
    runner, holder = CopyStore(top / "runner", 2**50), CopyStore(top / "holder", 2**50)
    work.mkdir()
    (work / "state").touch()
    base: Checkpoint | None = None
    for number, share in enumerate((1.0, CHANGED_SHARE), 1):
        await asyncio.to_thread(_write, work, blocks, files, share)
        runner.set_limit(2**50 if base or files else blocks * BLOCK // 2)  # or it would stage the holes too
        with _showing(f"Capture {number}", lags):
            await asyncio.to_thread(runner.warm, JOB, base, work)
            capture = await asyncio.to_thread(runner.capture, JOB, work, base)
        with _showing(f"Seal {number}", lags):
            checkpoint = (await asyncio.to_thread(runner.seal, capture, 1, number)).checkpoint
        del capture
        with _showing(f"Push {number}", lags):
            await push(runner, holder, checkpoint)
        if base:
            with _showing("Fold", lags):
                await asyncio.to_thread(holder.drop, JOB, base)
        with _showing(f"Standby {number}", lags):
            await asyncio.to_thread(holder.keep_standby, JOB, checkpoint)
        base = checkpoint
    await asyncio.to_thread(holder.standbys.drop, JOB)
    with _showing("Restore", lags):
        await asyncio.to_thread(holder.materialise, JOB, checkpoint, top / "restored")
    watching.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--gib", type=int, default=16, help="at most 64, which is a state's limit")
    parser.add_argument("--files", type=int, default=0, help="small ones, besides")
    parser.add_argument("--scratch", help="a directory on the disk to be used")
    options = parser.parse_args()
    footprint.use_one_heap()  # as the agent does
    with tempfile.TemporaryDirectory(dir=options.scratch) as top:
        asyncio.run(measure(Path(top), options.gib * 2**30 // BLOCK, options.files))


if __name__ == "__main__":
    main()
