"""Measures what a save costs its holders once their copies have aged, for each class of job.

    python -m drills.bench.holders [--mib 2000] [--saves 12] [CLASS...]

One holder passes each save on to a second, through a pipe in memory, so there is no TLS. The figures are
for both ends of that hop, with the second's drop of the save before and its reading back. Its last copy
is restored and checked. The runner and the first holder keep their files in /dev/shm.
"""

import argparse
import asyncio
import statistics
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from blake3 import blake3

from drills.bench.datapath import JOB, MIB, lend, push
from tidepool import process_tree
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.disk.pages import evict
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tree import remove_tree
from tidepool.host.lending import footprint
from tidepool.model.job import Checkpoint

PAGE = 4096
# The share of the pages that ever change, which lie anywhere, and the share of all that each save changes.
CLASSES = {"light": (0.075, 0.0024), "medium": (0.3, 0.03), "busy": (0.3, 0.2), "heavy": (1.0, 1.0)}


def _cost(work: Callable[[], object]) -> list[float]:
    """Seconds, CPU seconds, and MB written to and read from the disk."""

    def now() -> list[float]:
        io = process_tree.read_fields("/proc/self/io")
        megabytes = (int(io[field]) / 1e6 for field in ("write_bytes", "read_bytes"))
        return [time.perf_counter(), time.process_time(), *megabytes]

    before = now()
    work()
    return [after - earlier for earlier, after in zip(before, now(), strict=True)]


def _hop(first: CopyStore, second: CopyStore, checkpoint: Checkpoint, base: Checkpoint | None) -> None:
    asyncio.run(push(first, second, checkpoint))
    if base:
        second.drop(JOB, base)


def measure(name: str, pages: int, saves: int, memory: Path, disk: Path) -> str:
    rng, work = np.random.default_rng(0), memory / "work"
    work.mkdir()
    state = np.memmap(work / "state", np.uint64, "w+", shape=(pages, PAGE // 8))
    runner, first, second = (
        CopyStore(top, 2**50) for top in (memory / "runner", memory / "first", disk / "second")
    )
    hot_share, changed_share = CLASSES[name]
    hot, changing = rng.permutation(pages)[: int(pages * hot_share)], np.arange(pages)
    base, costs, tracker = None, [], Tracker(JOB, work, memory)
    for number in range(1, saves + 2):
        for some in np.array_split(changing, len(changing) // 512 + 1):
            state[some] = rng.bit_generator.random_raw((len(some), PAGE // 8))
        checkpoint = lend(runner, tracker.capture(base), number)
        asyncio.run(push(runner, first, checkpoint))
        costs.append(_cost(partial(_hop, first, second, checkpoint, base)))
        if base:
            runner.drop(JOB, base)
            first.drop(JOB, base)
        base, changing = checkpoint, np.sort(rng.choice(hot, int(pages * changed_share), replace=False))
    for store in (runner, first):
        store.drop_job(JOB)
    restore = _cost(lambda: second.materialise(JOB, checkpoint, memory / "restored"))
    if len({blake3().update_mmap(top / "state").digest() for top in (work, memory / "restored")}) > 1:
        raise SystemExit("A restore is not the working directory.")
    scrub = _cost(lambda: second.verify(JOB, checkpoint))
    remove_tree(memory / "restored")
    evict(disk / "second/jobs" / JOB / "pages")
    cold = _cost(lambda: second.materialise(JOB, checkpoint, memory / "restored"))
    restart = _cost(lambda: CopyStore(disk / "second", 2**50).verify(JOB, checkpoint))
    later = [statistics.mean(column) for column in zip(*costs[1:], strict=True)]
    figures = (
        len(changing) * PAGE / 1e6,
        costs[0][1],
        *later,
        second.used() / state.nbytes,
        *(cost[0] for cost in (restore, cold, scrub, restart)),
    )
    return f"| {name} | " + " | ".join(f"{figure:,.{2 if figure < 100 else 0}f}" for figure in figures) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("classes", nargs="*", metavar="CLASS", help=f"of {', '.join(CLASSES)}; default all")
    parser.add_argument("--mib", type=int, default=2000, help="the size of the state")
    parser.add_argument("--saves", type=int, default=12, help="after the first")
    options = parser.parse_args()
    if min(options.mib, options.saves) < 1 or not set(options.classes) <= set(CLASSES):
        parser.error(f"--mib and --saves must be at least 1, and the classes are {', '.join(CLASSES)}")
    footprint.use_one_heap()  # as the agent does
    print(
        "| Class | Changed MB | First copy, CPU s | A save: s | CPU s | Written MB | Read MB | Space / state "
        "| Restore s | Cold s | Scrub s | Restart s |\n|---|" + "--:|" * 11
    )
    for name in options.classes or CLASSES:
        with tempfile.TemporaryDirectory(dir="/dev/shm") as memory, tempfile.TemporaryDirectory() as disk:
            print(
                measure(name, options.mib * MIB // PAGE, options.saves, Path(memory), Path(disk)), flush=True
            )


if __name__ == "__main__":
    main()
