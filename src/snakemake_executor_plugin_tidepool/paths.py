"""Sets of paths, compared by name as Snakemake compares them."""

import os
from collections.abc import Iterable
from pathlib import Path

from tidepool.files.links import MAX_HOPS


def absolute(files: Iterable[Path | str]) -> set[Path]:
    return {Path(os.path.abspath(file)) for file in files}


def is_in(file: Path | str, places: set[Path]) -> bool:
    path = Path(os.path.abspath(file))
    return not places.isdisjoint((path, *path.parents))


def outermost(paths: set[Path]) -> set[Path]:
    return {path for path in paths if not is_in(path.parent, paths)}


def follow(path: Path, passed: set[Path]) -> Path:
    """Its real path. The links on the way, and the folders that `..` leaves, are added to `passed`."""
    at, ahead, hops = Path("/"), list(path.parts[::-1]), 0
    while ahead:
        if (name := ahead.pop()) == "..":
            passed.add(at)
            at = at.parent
        elif os.path.islink(at / name) and (hops := hops + 1) <= MAX_HOPS:
            passed.add(at / name)
            ahead += (at / name).readlink().parts[::-1]
        else:
            at /= name
    return at
