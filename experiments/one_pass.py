"""What each part of the capture gains by itself, and the capture that it replaced. See journal/one-pass.md.

    taskset -c 0-3 python -m experiments.one_pass [--mib 2000] [--changed 5 60 400 2000] [WAY...]

The state is a mapped file in memory, and the changes are scattered pages. Each figure is a median, of saves
that follow five of the same kind. Nothing is sent.
"""

import argparse
import os
import statistics
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

from experiments.copy_on_runner.store import CapturingStore
from tidepool import process_tree
from tidepool.checkpoint.capture import blocks, held, mappings, native
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.host.lending import footprint

JOB, PAGE, MIB = "1", 4096, 2**20
WAYS = {
    "as-built": [],
    "read": [patch.object(mappings, "MIN_BYTES", 2**62)],
    "mapped-anew": [patch.object(mappings.Mappings, "_let_go", lambda self, _: self._kept.clear())],
    "one-thread": [patch.object(blocks, "MAX_THREADS", 1)],
    "no-vectors": [],
    "named-in-pause": [patch.object(blocks.Readers, "_is_tight", lambda self: True)],
    "new-memory": [patch.object(held.HeldPages, "kept", property(lambda _: 0, lambda *_: None), create=True)],
    "copy-on-runner": [],
}


def now() -> np.ndarray:
    times, written = os.times(), int(process_tree.read_fields("/proc/self/io")["wchar"])
    return np.array(
        [time.perf_counter(), time.process_time() + times.children_user + times.children_system, written]
    )


def measure(way: str, state: np.ndarray, changed: int, work: Path, disk: Path, saves: int) -> str:
    rng, laps, base = np.random.default_rng(), [], None
    noise = rng.bit_generator.random_raw((4096, PAGE // 8))
    native.calls().use_vectors(512 * (way != "no-vectors"))
    tracker, store = Tracker(JOB, work, disk), CapturingStore(disk / "store", 2**50)
    for number in range(1, saves + 7):
        for some in np.array_split(rng.choice(len(state), changed, replace=False), changed // 256 + 1):
            state[some] = noise[rng.integers(len(noise), size=len(some))] + rng.bit_generator.random_raw(
                PAGE // 8
            )
        began = now()
        if way == "copy-on-runner":
            store.warm(JOB, base, work)
            stopped, capture = now(), store.begin_capture(JOB, work, base)
            resumed, checkpoint = now(), store.seal(capture, 1, number).checkpoint
            store.drop(JOB, base)
        else:
            stopped, capture = began, tracker.capture(base)
            resumed, checkpoint = now(), capture.seal(1, number)[1].checkpoint
        base = checkpoint
        laps.append((*(resumed - stopped)[:2], *(now() - began)[1:]))
    memory = tracker.held.memory_bytes
    tracker.close()
    store.drop_job(JOB)
    pause, in_pause, cpu, written = (statistics.median(column) for column in zip(*laps[6:], strict=True))
    in_pause = "" if way == "copy-on-runner" else f"{in_pause:.3f}"  # its sweepers count when they end
    figures = f"{pause * 1000:.1f} | {in_pause} | {cpu:.3f} | {written / 1e6:.0f} | {memory >> 20}"
    return f"| {way} | {changed * PAGE / MIB:g} | {figures} | {laps[0][0] * 1000:.0f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="*", metavar="WAY", help=f"of {', '.join(WAYS)}; default all")
    parser.add_argument("--mib", type=int, default=2000)
    parser.add_argument("--changed", type=int, nargs="+", default=[5, 60, 400, 2000], help="in MiB")
    parser.add_argument("--saves", type=int, default=5)
    options = parser.parse_args()
    footprint.use_one_heap()
    print("| Way | Changed MiB | Pause ms | CPU s in it | CPU s in all | Written MB | Held MiB | First ms |")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as work, tempfile.TemporaryDirectory() as disk:
        state = np.memmap(Path(work, "state"), np.uint64, "w+", shape=(options.mib * MIB // PAGE, PAGE // 8))
        for some in np.array_split(state, options.mib):
            some[:] = np.random.default_rng().bit_generator.random_raw(some.shape)
        for mib in options.changed:
            for way in options.ways or WAYS:
                with ExitStack() as patches:
                    for each in WAYS[way]:
                        patches.enter_context(each)
                    row = measure(way, state, mib * MIB // PAGE, Path(work), Path(disk), options.saves)
                print(row, flush=True)


if __name__ == "__main__":
    main()
