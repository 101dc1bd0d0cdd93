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


def input_sources(paths: Iterable[Path | str]) -> dict[str, Path]:
    """By the name that each lands under."""
    sources: dict[str, Path] = {}
    for path in paths:
        if not os.path.exists(path):
            raise TidepoolError(
                Code.INVALID,
                f"The input {os.fspath(path)!r} does not exist. Paths in a job file start from its folder.",
            )
        name, source = lands_as(path), Path(path).absolute()
        if sources.setdefault(name, source) != source:
            raise TidepoolError(
                Code.INVALID,
                f"The inputs {sources[name]} and {source} would both land as {name!r}. "
                "Rename one, or send the folders that hold them.",
            )
    return sources
