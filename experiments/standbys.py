"""Ways to have a restore ready, beside the one that was chosen. See journal/standbys.md.

    python -m experiments.standbys [MIB]

One save changes 3% of a state's pages, scattered evenly. Each way then brings a standby up to date, and
starts from it. Reads come from the page cache, so the bytes say more about a real disk than the times do.
"""

import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import patch

import numpy as np

from tidepool import process_tree
from tidepool.checkpoint.restore import patching
from tidepool.checkpoint.restore.standby import Standby
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables.arrays import BLOCK_PAGES, PAGE, Array
from tidepool.model.job import Checkpoint

JOB = "1"
NONE, ANEW, BLOCKS, PAGES, UNREAD, READ_BACK = WAYS = (
    "No standby",
    "Written anew at each save",
    "Changed blocks",
    "Changed pages (chosen)",
    "Changed pages, not read again at the start",
    "Changed pages, read from the disk at the start",
)


def _nothing_found(descriptor: int, positions: Array) -> Array:
    """Every page of a changed block then differs, and is written."""
    return np.zeros((len(positions), BLOCK_PAGES, PAGE), np.uint8)


def _cost(work: Callable[[], object]) -> str:
    before, began = process_tree.read_fields("/proc/self/io"), time.perf_counter()
    work()
    seconds, after = time.perf_counter() - began, process_tree.read_fields("/proc/self/io")
    read, written = ((int(after[field]) - int(before[field])) / 1e6 for field in ("rchar", "wchar"))
    return f"{read:,.0f} / {written:,.0f} / {seconds:.2f}"


def _try(way: str, store: CopyStore, first: Checkpoint, second: Checkpoint, into: Path) -> None:
    def update() -> None:
        with patch.object(patching, "read_blocks", _nothing_found) if way == BLOCKS else nullcontext():
            if way != NONE:
                store.keep_standby(JOB, second)

    def start() -> None:
        if way == READ_BACK:
            store.standbys.verify(JOB)
        with patch.object(Standby, "verify") if way == UNREAD else nullcontext():
            store.materialise(JOB, second, into)

    if way not in (NONE, ANEW):
        store.keep_standby(JOB, first)
    print(f"| {way} | {_cost(update)} | {_cost(start)} |", flush=True)
    shutil.rmtree(into)


def main(mib: int = 1024) -> None:
    rng, pages = np.random.default_rng(0), mib * 2**20 // PAGE
    with tempfile.TemporaryDirectory() as folder:
        top = Path(folder)
        store, work = CopyStore(top / "store", 2**50), top / "work"
        work.mkdir()
        with (work / "state").open("wb", buffering=0) as file:
            file.writelines(rng.bytes(2**20) for _ in range(mib))
            first = store.seal(store.capture(JOB, work, None), 1, 1).checkpoint
            for page in rng.choice(pages, pages * 3 // 100, replace=False).tolist():
                os.pwrite(file.fileno(), rng.bytes(PAGE), page * PAGE)
        second = store.seal(store.capture(JOB, work, first), 1, 2).checkpoint
        shutil.rmtree(work)
        print("| Way | Each save: MB read / MB written / s | The start, likewise |\n|---|--:|--:|")
        for way in WAYS:
            _try(way, store, first, second, top / "restored")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
