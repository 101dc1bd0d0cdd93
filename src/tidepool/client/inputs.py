"""Where each path that is given as an input lands in the job's directory."""

import os
from collections.abc import Iterable
from pathlib import Path

from tidepool.model.errors import Code, TidepoolError

CONTENTS = "."


def as_file_name(text: str) -> str:
    """The name that is spelt so in UTF-8, as a job sees it, whatever this machine's locale."""
    return os.fsdecode(text.encode())


def lands_as(path: Path | str) -> str:
    """Its base name, or CONTENTS for `.`, `..` or a trailing slash."""
    name = os.path.basename(path)
    return CONTENTS if name in ("", ".", "..") else name


def input_sources(paths: Iterable[Path | str]) -> list[tuple[str, Path]]:
    """Each with the name that it lands under. Packing refuses two different files of one name."""
    sources = []
    for path in paths:
        if not os.path.exists(path):
            text = os.fspath(path)
            raise TidepoolError(Code.INVALID, f"The input {text!r} does not exist. {_advice_on(text)}")
        sources.append((lands_as(path), Path(path).absolute()))
    return sources


def data_name(path: Path | str) -> str:
    """Its base name, as the job sees it in /data."""
    return os.fsencode(os.path.basename(os.path.abspath(path))).decode(errors="surrogateescape")


def data_sources(paths: Iterable[Path | str]) -> dict[str, Path]:
    sources: dict[str, Path] = {}
    for path in paths:
        if not os.path.exists(path):
            text = os.fspath(path)
            raise TidepoolError(Code.INVALID, f"The data {text!r} does not exist. {_advice_on(text)}")
        if not os.path.samefile(path, sources.setdefault(name := data_name(path), Path(path).absolute())):
            raise TidepoolError(Code.INVALID, f"Two different paths would both be /data/{name}. Rename one.")
    return sources


def _advice_on(missing: str) -> str:
    if "\\" in missing:
        return "Separate folders with /."
    if "*" in missing or "?" in missing:
        return "Inputs take no wildcards: name each file, or their folder."
    return "Paths in a job file start from its folder."
