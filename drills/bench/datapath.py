"""Measures the checkpoint data path on several patterns of change, beside rsync and zstd.

    python -m drills.bench.datapath [--mib 64] [--no-tools] [--scratch DIR] [PATTERN...]

A runner and a holder share one process and one disk, with a pipe in memory between them. Every restore
is compared with the working directory. It needs rsync, zstd, tar and diff.
"""

import argparse
import asyncio
import os
import re
import shutil
import sqlite3
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from tidepool.checkpoint import transfer
from tidepool.checkpoint.store import CopyStore
from tidepool.model.job import Checkpoint

JOB = "1"
PAGE = 4096
MIB = 2**20
REPEATS = 7  # of the pause, whose median is shown; the other steps run once
SMALL_FILES = 50_000

# A pattern writes the first version, yields, and then changes it into the second.
Pattern = Callable[[Path, int, np.random.Generator], Iterator[None]]


def _fill(path: Path, size: int, rng: np.random.Generator) -> None:
    with path.open("wb") as file:
        for _ in range(size // MIB):
            file.write(rng.bytes(MIB))


def _rewrite_pages(path: Path, size: int, rng: np.random.Generator) -> None:
    pages = size // PAGE
    weights = 1 / np.arange(1, pages + 1)
    with path.open("r+b", buffering=0) as file:
        for page in rng.choice(pages, pages * 3 // 100, replace=False, p=weights / weights.sum()).tolist():
            os.pwrite(file.fileno(), rng.bytes(PAGE), page * PAGE)


def hot_pages(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """3% of pages rewritten, Zipf-placed"""
    _fill(work / "state", size, rng)
    yield
    _rewrite_pages(work / "state", size, rng)


def counters(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """4 counters bumped in 20% of pages"""
    _fill(work / "state", size, rng)
    yield
    words = np.memmap(work / "state", np.uint64).reshape(-1, PAGE // 8)
    pages = rng.choice(len(words), len(words) // 5, replace=False)
    words[pages[:, None], rng.integers(PAGE // 8, size=(len(pages), 4))] += np.uint64(1)


def stencil(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """float64 stencil, 5 steps"""
    grid = rng.random((size // 8 // 2048, 2048))
    for steps in (50, 5):
        for _ in range(steps):
            grid[1:-1, 1:-1] = (grid[:-2, 1:-1] + grid[2:, 1:-1] + grid[1:-1, :-2] + grid[1:-1, 2:]) / 4
        grid.tofile(work / "state")
        yield


def database(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """SQLite, 1% of rows updated"""
    count = size // 100
    with closing(sqlite3.connect(work / "state")) as connection:
        connection.execute("create table t (id integer primary key, score real, note text)")
        rows = ((row, rng.random(), f"sample {row:012} of the run " * 3) for row in range(count))
        connection.executemany("insert into t values (?, ?, ?)", rows)
        connection.commit()
        yield
        updates = ((rng.random(), row) for row in rng.choice(count, count // 100, replace=False).tolist())
        connection.executemany("update t set score = ? where id = ?", updates)
        connection.commit()


def insertion(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """100 bytes inserted"""
    _fill(work / "state", size, rng)
    yield
    with (work / "state").open("rb") as old, (work / "new").open("wb") as new:
        new.write(old.read(10_000) + rng.bytes(100))
        shutil.copyfileobj(old, new)
    (work / "new").rename(work / "state")


def rewritten(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """all rewritten"""
    _fill(work / "state", size, rng)
    yield
    _fill(work / "state", size, rng)


def new_name(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """as a, under a new name"""
    _fill(work / "state.1", size, rng)
    yield
    _rewrite_pages((work / "state.1").rename(work / "state.2"), size, rng)


def small_files(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """50,000 files of 1 KiB, 1% rewritten"""
    paths = [work / f"{index // 500}/{index}" for index in range(SMALL_FILES)]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(rng.bytes(1024))
    yield
    for index in rng.choice(SMALL_FILES, SMALL_FILES // 100, replace=False).tolist():
        paths[index].write_bytes(rng.bytes(1024))


PATTERNS: dict[str, Pattern] = {
    "a": hot_pages,
    "b": counters,
    "c": stencil,
    "d": database,
    "e": insertion,
    "f": rewritten,
    "g": new_name,
    "small": small_files,
}


@dataclass
class _End:
    inbox: asyncio.Queue[bytes]
    outbox: asyncio.Queue[bytes]
    bytes_sent: int = 0

    async def send(self, message: bytes) -> None:
        self.bytes_sent += len(message)
        await self.outbox.put(message)

    async def receive(self) -> bytes:
        return await self.inbox.get()


async def push(source: CopyStore, target: CopyStore, checkpoint: Checkpoint) -> int:
    """Returns the bytes that went either way."""
    near = _End(asyncio.Queue(4), asyncio.Queue(4))
    far = _End(near.outbox, near.inbox)
    await asyncio.gather(
        transfer.send(source, JOB, checkpoint, near), transfer.receive(target, JOB, checkpoint, far)
    )
    return near.bytes_sent + far.bytes_sent


class _Stopwatch:
    def __init__(self) -> None:
        self.seconds: dict[str, list[float]] = {}
        self._started = 0.0

    def start(self) -> None:
        self._started = time.perf_counter()

    def lap(self, step: str) -> None:
        self.seconds.setdefault(step, []).append(time.perf_counter() - self._started)
        self.start()


def _measure_store(top: Path, runner: CopyStore, holder: CopyStore, base: Checkpoint) -> dict[str, str]:
    watch, work = _Stopwatch(), top / "work"
    Path("/proc/self/clear_refs").write_text("5")  # resets the peak of resident memory
    for repeat in range(REPEATS):
        runner.warm(JOB, base)
        watch.start()
        capture = runner.capture(JOB, work, base)
        watch.lap("Pause")
        if repeat < REPEATS - 1:
            capture.close()
    checkpoint = runner.seal(capture, 1, 2).checkpoint
    watch.lap("Seal")
    wire_bytes = asyncio.run(push(runner, holder, checkpoint))
    watch.lap("Push")
    holder.drop(JOB, base)
    watch.lap("Fold")
    holder.materialise(JOB, checkpoint, top / "restored")
    watch.lap("Restore")
    _run("diff", "-r", work, top / "restored")
    peak_kib = int(re.findall(r"VmHWM:\s*(\d+)", Path("/proc/self/status").read_text())[0])
    times = {f"{step} ms": f"{statistics.median(laps) * 1000:,.0f}" for step, laps in watch.seconds.items()}
    return {**times, "Peak MiB": str(peak_kib // 1024), "Wire MB": _megabytes(wire_bytes)}


def _measure_tools(top: Path) -> dict[str, str]:
    started = time.perf_counter()
    _run("cp", "-a", top / "work", top / "copied")
    copy_seconds = time.perf_counter() - started
    for version in ("old", "work"):
        _run("tar", "--sort=name", "-C", top / version, "-cf", top / f"{version}.tar", ".")
    _run("zstd", "-1", "--patch-from", top / "old.tar", top / "work.tar", "-o", top / "patch")
    options = (
        "-az",
        "--checksum",
        "--no-whole-file",
        "--fuzzy",
        "--delete-after",
        "--stats",
        "--no-human-readable",
    )
    report = _run("rsync", *options, f"{top}/work/", top / "old")
    rsync_bytes = sum(map(int, re.findall(r"Total bytes (?:sent|received): (\d+)", report)))
    return {
        "cp ms": f"{copy_seconds * 1000:,.0f}",
        "rsync MB": _megabytes(rsync_bytes),
        "zstd MB": _megabytes((top / "patch").stat().st_size),
    }


def measure(pattern: Pattern, size: int, top: Path, with_tools: bool) -> dict[str, str]:
    (top / "work").mkdir()
    runner, holder = CopyStore(top / "runner", 2**50), CopyStore(top / "holder", 2**50)
    steps = pattern(top / "work", size, np.random.default_rng(0))
    next(steps)
    if with_tools:
        shutil.copytree(top / "work", top / "old")
    base = runner.seal(runner.capture(JOB, top / "work", None), 1, 1).checkpoint
    asyncio.run(push(runner, holder, base))
    list(steps)
    return _measure_store(top, runner, holder, base) | (_measure_tools(top) if with_tools else {})


def _run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def _megabytes(size: int) -> str:
    return f"{size / 1e6:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument(
        "patterns", nargs="*", metavar="PATTERN", help=f"of {', '.join(PATTERNS)}; default all"
    )
    parser.add_argument("--mib", type=int, default=64, help="the size of the state")
    parser.add_argument("--no-tools", action="store_true", help="leave out rsync and zstd")
    parser.add_argument("--scratch", help="a directory on the disk to be measured")
    options = parser.parse_args()
    if options.mib < 1 or not set(options.patterns) <= set(PATTERNS):
        parser.error(f"--mib must be at least 1, and the patterns are {', '.join(PATTERNS)}")
    for index, name in enumerate(options.patterns or PATTERNS):
        with tempfile.TemporaryDirectory(dir=options.scratch) as top:
            row = measure(PATTERNS[name], options.mib * MIB, Path(top), not options.no_tools)
        if index == 0:
            print(f"| Pattern | {' | '.join(row)} |\n|---|{'--:|' * len(row)}")
        print(f"| **{name}** {PATTERNS[name].__doc__} | {' | '.join(row.values())} |", flush=True)


if __name__ == "__main__":
    main()
