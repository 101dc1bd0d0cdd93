"""What a standby would cost each save, and spare a restore. See journal/standbys.md.

    python -m experiments.standbys [MIB]

A standby is a holder's copy of a state, written out as the job's file. One save changes 3% of the pages. The
job's directory is on the disk, where the standby can be renamed into it, or in memory, where it cannot.
"""

import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from blake3 import blake3

from tidepool import process_tree

PAGE, PIECE = 4096, 2**20


def _cost(work: Callable[[], object]) -> str:
    before, began = process_tree.read_fields("/proc/self/io"), time.perf_counter()
    work()
    seconds, after = time.perf_counter() - began, process_tree.read_fields("/proc/self/io")
    return f"{(int(after['write_bytes']) - int(before['write_bytes'])) / 1e6:,.0f} / {seconds:.2f}"


def _check(source: Path, copy: Path | None = None) -> None:
    with source.open("rb") as reader, open(copy or os.devnull, "wb") as writer:
        while piece := reader.read(PIECE):
            blake3(piece).digest()
            writer.write(piece)


def main(mib: int = 1024) -> None:
    rng, pages = np.random.default_rng(0), mib * PIECE // PAGE
    with tempfile.TemporaryDirectory() as disk, tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        stored, standby = Path(disk, "stored"), Path(disk, "standby")
        stored.write_bytes(rng.bytes(mib * PIECE))
        shutil.copyfile(stored, standby)
        os.sync()

        def update() -> None:
            with standby.open("r+b", buffering=0) as file:
                for page in sorted(rng.choice(pages, pages * 3 // 100, replace=False).tolist()):
                    os.pwrite(file.fileno(), bytes(PAGE), page * PAGE)
                os.fsync(file.fileno())

        print("| Step | MB written to the disk / s |\n|---|--:|")
        for step, work in {
            "Updating a standby, at each save": update,
            "A start on the disk, from the copy": lambda: _check(stored, Path(disk, "state")),
            "A start on the disk, from a standby": lambda: _check(standby),
            "A start in memory, from the copy (chosen)": lambda: _check(stored, Path(memory, "one")),
            "A start in memory, from a standby": lambda: _check(standby, Path(memory, "two")),
        }.items():
            print(f"| {step} | {_cost(work)} |", flush=True)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
