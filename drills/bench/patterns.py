"""Ways in which a job's state changes between two checkpoints."""

import os
import shutil
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

PAGE = 4096
MIB = 2**20
SMALL_FILES = 50_000
_TILE_BYTES = 64 * MIB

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
    tile = rng.random((min(size, _TILE_BYTES) // 8 // 2048, 2048))
    scales = 1 + rng.random(-(-size // tile.nbytes))  # so that no two tiles have the same bytes
    for steps in (50, 5):
        for _ in range(steps):
            tile[1:-1, 1:-1] = (tile[:-2, 1:-1] + tile[2:, 1:-1] + tile[1:-1, :-2] + tile[1:-1, 2:]) / 4
        with (work / "state").open("wb") as file:
            for scale in scales / scales[0]:
                (tile * scale).tofile(file)
            file.truncate(size)
        yield


def database(work: Path, size: int, rng: np.random.Generator) -> Iterator[None]:
    """SQLite, 1% of rows updated"""
    count = size // 100
    with closing(sqlite3.connect(work / "state")) as connection:
        connection.execute("pragma journal_mode = off")
        connection.execute("create table t (id integer primary key, score real, note text)")
        connection.execute(
            "with recursive n(i) as (select 0 union all select i + 1 from n where i + 1 < ?) "
            "insert into t select i, i * 2654435761 % 4294967291 / 4294967291.0, "
            "replace('xxx', 'x', printf('sample %012d of the run ', i)) from n",
            (count,),
        )
        connection.commit()
        yield
        chosen = np.sort(rng.choice(count, count // 100, replace=False))
        updates = ((rng.random(), row) for row in chosen.tolist())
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
