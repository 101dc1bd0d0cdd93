"""What a Snakemake job takes with it."""

import glob
import os
import pickle
import re
from collections.abc import Iterable
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Any

from snakemake_executor_plugin_tidepool import in_job
from snakemake_executor_plugin_tidepool.outputs import Outputs
from snakemake_executor_plugin_tidepool.paths import absolute, is_in, outermost
from snakemake_executor_plugin_tidepool.reads import SnakefileReads
from snakemake_executor_plugin_tidepool.values import texts_of, values_of
from tidepool.client import Code, TidepoolError

MOST_OTHER_NAMES = 5_000  # in folders that nothing was seen to use
_WORD = re.compile(r"""[^\s'"`;|&<>()=,]+""")
_QUOTED = re.compile(r"""'([^']+)'|"([^"]+)\"""")
_NEVER_LISTED = (".snakemake", "__pycache__", ".git")


def members_of(job: Any) -> list[Any]:
    return list(job) if job.is_group() else [job]


class JobFiles:
    """The job's directory stands for `root`, the lowest folder that holds all of its files.

    `busy` are the folders that the workflow writes into, and `room` is for files that are only named.
    """

    def __init__(
        self, job: Any, sources: Iterable[str], reads: SnakefileReads, busy: set[Path], room: int
    ) -> None:
        members = members_of(job)
        self._values = {in_job.identity(each): values_of(each) for each in members}
        products = [file for each in members for file in each.products() if file != os.devnull]
        self._made = made = absolute(products)
        inputs = (file for each in members for file in each.input if "sourcecache_entry" not in file.flags)
        declared = [str(file) for file in inputs if file != os.devnull and not is_in(file, made)]
        self._absolute = [str(file) for file in (*declared, *products) if os.path.isabs(file)]
        updated = absolute(file for file in products if "update" in file.flags and os.path.exists(file))
        named = {path for each in members for path in _named_in(texts_of(each)) if not is_in(path, made)}
        shared = busy | {folder for path in absolute(declared) for folder in path.parents}
        others = absolute(filter(os.path.isfile, (*sources, *reads.files))) | _within(room, named - shared)
        self._sent = outermost(absolute(declared) | updated | {p for p in others if not is_in(p, made)})
        self._looked_for = absolute((*reads.names, *job.dag.workflow.checkpoints.created_output)) | named
        self._listed = absolute(tuple(reads.folders)) | set(filter(os.path.isdir, named))
        folders = (path.parent for path in (*self._sent, *made, *self._looked_for))
        self.root = os.path.commonpath([os.getcwd(), *folders, *self._listed])
        self.working_folder = self._name(".")
        # Snakemake waits here for every output of a single job, even one that it will then delete.
        may_drop = job.is_group() and not job.dag.workflow.storage_settings.notemp
        self.dropped = set(job.dag.get_unneeded_temp_files(job) if may_drop else ())
        kept = (f for f in products if f not in self.dropped and not {"pipe", "service"} & f.flags.keys())
        logs = absolute(file for each in members for file in each.log) & made
        self.outputs = Outputs(Path(self.root), absolute(kept), logs, updated)

    def inputs(self) -> dict[str, Path | bytes]:
        for file in self._absolute:
            raise TidepoolError(
                Code.INVALID,
                f"A job cannot have {file!r}, since it shares no file system with this machine. "
                "Name it by a relative path, which may be a link.",
            )
        names, unlisted, (placeholders, listed) = [], [], self._placeholders()
        for path in sorted(placeholders):
            with suppress(OSError):  # a temporary output has gone since
                status = path.stat()
                names.append((self._name(path) + "/" * path.is_dir(), status.st_size, status.st_mtime))
                unlisted += [self._name(path)] * (path.is_dir() and path not in listed)
        plan = {"jobs": self._values, "root": self.root, "folder": os.getcwd()}
        return {
            in_job.PROGRAM: Path(in_job.__file__).read_bytes(),
            in_job.PLAN: pickle.dumps(plan | {"names": names, "unlisted": unlisted}),
            **{self._name(path): path for path in sorted(self._sent)},
        }

    def _placeholders(self) -> tuple[set[Path], set[Path]]:
        """The names that the job sees and is not sent, and the folders of which it sees all."""
        here, own = Path.cwd(), self._sent | self._made
        used = self._listed | {here} | {f for path in own for f in path.parents if f.is_relative_to(here)}
        names, listed, waiting, others = set(self._looked_for), set[Path](), sorted(used), 0
        for folder in waiting:
            if folder in listed or is_in(folder, own):
                continue
            with suppress(OSError), os.scandir(folder) as found:
                entries = list(islice(found, None if folder in used else MOST_OTHER_NAMES - others + 1))
                if folder not in used:
                    if others + len(entries) > MOST_OTHER_NAMES:
                        continue
                    others += len(entries)
                entries = [each for each in entries if each.name not in _NEVER_LISTED]
                listed.add(folder)
                names.update(map(Path, entries))
                if folder.is_relative_to(here) or is_in(folder, self._listed):
                    waiting += sorted(Path(each) for each in entries if each.name[0] != "." and each.is_dir())
        return {path for path in names if not is_in(path, own)}, listed

    def _name(self, path: Path | str) -> str:
        return os.path.relpath(path, self.root)


def _named_in(texts: Iterable[str]) -> set[Path]:
    words = set[str]()
    for text in texts:
        words.update((text, *_WORD.findall(text), *map("".join, _QUOTED.findall(text))))
    near = [w for w in words if w and "\0" not in w and (w[0] != "/" or w.startswith(f"{os.getcwd()}/"))]
    matches = (path for word in near if re.search(r"\w", word) for path in glob.glob(word))
    paths = absolute(each for each in (*near, *matches) if os.path.isfile(each) or os.path.isdir(each))
    return {path for path in paths if not Path.cwd().is_relative_to(path) and ".snakemake" not in path.parts}


def _within(room: int, paths: set[Path]) -> set[Path]:
    """The smallest that fit. A word may name one only by chance, so the rest must not stop the job."""
    sizes = {path: sum(e.size for e in in_job.survey(os.path.realpath(path)).values()) for path in paths}
    return {path for path in sorted(paths, key=sizes.__getitem__) if (room := room - sizes[path]) >= 0}
