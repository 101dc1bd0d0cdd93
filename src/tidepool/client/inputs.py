"""Where each path that is given as an input lands in the job's directory."""

import os
from collections.abc import Iterable
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError

CONTENTS = "."


def lands_as(path: Path | str) -> str:
    """Its base name, or CONTENTS for `.`, `..` or a trailing slash."""
    name = os.path.basename(path)
    return CONTENTS if name in ("", ".", "..") else name


def input_sources(paths: Iterable[Path | str]) -> list[tuple[str, Path]]:
    """Each with the name that it lands under. Packing refuses two different files of one name."""
    sources = []
    for path in paths:
        if not os.path.exists(path):
            raise TidepoolError(
                Code.INVALID,
                f"The input {os.fspath(path)!r} does not exist. Paths in a job file start from its folder.",
            )
        sources.append((lands_as(path), Path(path).absolute()))
    return sources
