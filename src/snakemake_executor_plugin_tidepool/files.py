"""What a Snakemake job takes with it, and what it brings back."""

import json
import os
import re
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

from snakemake_executor_plugin_tidepool.reads import SnakefileReads
from tidepool.client import Code, TidepoolError
from tidepool.model.globs import literal

_NAMES = ".tidepool-names"
_WORD = re.compile(r"""[^\s'"`;|&<>()=]+""")
# A placeholder cannot be read, so a rule that uses a file which it did not declare fails.
_MAKE_PLACEHOLDERS = f"""python -Sc 'import json, os
for name, size, changed_at in json.load(open("{_NAMES}")):
    os.makedirs(os.path.dirname(name) or ".", exist_ok=True)
    if not os.path.lexists(name):
        with open(name, "wb") as file:
            file.truncate(size)
        os.utime(name, (changed_at, changed_at))
        os.chmod(name, 0)'"""


class JobFiles:
    """The job's directory stands for `root`, the lowest folder that holds all of its files."""

    setup = _MAKE_PLACEHOLDERS

    def __init__(self, job: Any, sources: Iterable[str], reads: SnakefileReads) -> None:
        members = list(job.jobs) if job.is_group() else [job]
        products = [file for each in members for file in each.products()]
        made = _paths(products)
        self._declared = [str(file) for each in members for file in each.input if not _is_in(file, made)]
        named = (word for each in members for word in _WORD.findall(each.shellcmd or "") if word[0] != "/")
        others = filter(os.path.isfile, (*sources, *reads.files, *named))
        sent = _paths(self._declared) | {path for path in _paths(others) if not _is_in(path, made)}
        self._sent = {path for path in sent if not _is_in(path.parent, sent)}
        listed = (path for folder in tuple(reads.folders) for path in _entries(folder))
        known = _paths((*listed, *reads.names, *job.dag.workflow.checkpoints.created_output))
        self._placeholders = {path for path in known if not _is_in(path, made) and not _is_in(path, sent)}
        self.root = os.path.commonpath([os.getcwd(), *(path.parent for path in (*sent, *made, *known))])
        self.working_folder = self._name(".")
        dropped = set(job.dag.get_unneeded_temp_files(job))
        kept = (f for f in products if f not in dropped and not {"pipe", "service"} & f.flags.keys())
        self.results = tuple(literal(self._name(file)) for file in kept)
        self.logs = tuple(literal(self._name(file)) for each in members for file in each.log)
        self._absolute = [str(file) for file in (*self._declared, *products) if os.path.isabs(file)]

    def inputs(self) -> dict[str, Path | bytes]:
        for file in self._absolute:
            raise TidepoolError(
                Code.INVALID,
                f"A job cannot have {file!r}, since it shares no file system with this machine. "
                "Name it by a relative path, which may be a link.",
            )
        names = []
        for path in sorted(self._placeholders):
            with suppress(OSError):  # a temporary output has gone since
                status = path.stat()
                names.append((self._name(path) + "/" * path.is_dir(), status.st_size, status.st_mtime))
        return {_NAMES: json.dumps(names).encode(), **{self._name(path): path for path in sorted(self._sent)}}

    def _name(self, path: Path | str) -> str:
        return os.path.relpath(path, self.root)


def _paths(files: Iterable[Path | str]) -> set[Path]:
    return {Path(os.path.abspath(file)) for file in files}


def _is_in(file: Path | str, places: set[Path]) -> bool:
    path = Path(os.path.abspath(file))
    return not places.isdisjoint((path, *path.parents))


def _entries(folder: str) -> list[Path]:
    with suppress(OSError):
        return [path for path in Path(folder).iterdir() if path.name != ".snakemake"]
    return []
