"""Sets of paths, compared by name as Snakemake compares them."""

import os
from collections.abc import Iterable
from pathlib import Path


def absolute(files: Iterable[Path | str]) -> set[Path]:
    return {Path(os.path.abspath(file)) for file in files}


def is_in(file: Path | str, places: set[Path]) -> bool:
    path = Path(os.path.abspath(file))
    return not places.isdisjoint((path, *path.parents))


def outermost(paths: set[Path]) -> set[Path]:
    return {path for path in paths if not is_in(path.parent, paths)}
