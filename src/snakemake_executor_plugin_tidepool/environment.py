"""Gives jobs the Snakemake that is running, with whatever is installed beside it."""

import os
import sys
import sysconfig
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from importlib.metadata import distribution
from pathlib import Path
from typing import Any

_PYTHON = """#!/bin/sh
command -v python{0} >/dev/null && exec python{0} "$@"
echo "Snakemake was installed for Python {0}, which this host lacks. Install it with conda instead." >&2
exit 1
"""


@contextmanager
def own_environment() -> Iterator[dict[str, Any]]:
    """As a job's settings. Where its Python cannot travel, its packages go alone, to run with the host's."""
    if Path(sys.prefix, "conda-meta").is_dir() or sys.prefix != sys.base_prefix == "/usr":
        yield {"software": sys.prefix}
        return
    packages = Path(str(distribution("snakemake").locate_file("")))
    with tempfile.TemporaryDirectory(prefix="tidepool-snakemake-") as software:
        (folder := Path(software, "bin")).mkdir()
        for name, script in (
            *_scripts(),
            ("python", _PYTHON.format(sysconfig.get_python_version()).encode()),
        ):
            (folder / name).write_bytes(script)
            (folder / name).chmod(0o755)
        yield {"software": software, "data": [packages], "env": {"PYTHONPATH": f"/data/{packages.name}"}}


def _scripts() -> Iterator[tuple[str, bytes]]:
    """The commands that the packages have installed."""
    for path in filter(Path.is_file, Path(sysconfig.get_path("scripts")).glob("*")):
        with path.open("rb") as file:
            if (first := file.readline(4096)).startswith(b"#!") and b"python" in first:
                yield path.name, b"#!/usr/bin/env python\n" + file.read()


def editable_folders(software: str) -> set[Path]:
    """Those that its `.pth` files add to Python's path from outside it."""
    files = Path(software).glob("lib/python*/site-packages/*.pth")
    lines = (line.rstrip() for file in files for line in os.fsdecode(file.read_bytes()).splitlines())
    return {Path(line).resolve() for line in lines if line.startswith("/") and os.path.isdir(line)}
