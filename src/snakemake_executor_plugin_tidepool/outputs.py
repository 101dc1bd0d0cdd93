"""Brings a Snakemake job's files home. They are fetched aside, and nothing but its own work is replaced."""

import json
import os
import shutil
import stat
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

from snakemake_executor_plugin_tidepool.in_job import CHANGES, survey
from snakemake_executor_plugin_tidepool.paths import is_in, outermost
from tidepool import durable
from tidepool.client import Code, TidepoolError
from tidepool.client.downloads import cannot_write
from tidepool.files.syncing import sync_disk_of
from tidepool.model.globs import literal

Fetch = Callable[[Path, Sequence[str]], object]


class Outputs:
    """`updated` are those that the job was sent, to change in place."""

    def __init__(self, root: Path, declared: set[Path], logs: set[Path], updated: set[Path]) -> None:
        self._root, self._declared, self._logs = root, declared, logs
        self._updated = {path: survey(os.path.realpath(path)) for path in updated}
        self.patterns = self._patterns(declared)

    def bring_logs(self, fetch: Fetch) -> None:
        if self._logs:
            self._bring(fetch, self._logs)

    def bring_all(self, fetch: Fetch) -> None:
        self._bring(fetch, self._declared)

    def _patterns(self, paths: set[Path]) -> tuple[str, ...]:
        return (CHANGES, *(literal(os.path.relpath(path, self._root)) for path in sorted(paths)))

    def _bring(self, fetch: Fetch, declared: set[Path]) -> None:
        try:
            with tempfile.TemporaryDirectory(prefix="tidepool-", dir=".snakemake") as folder:
                fetch(aside := Path(folder).absolute(), self._patterns(declared))
                changes = json.loads((aside / CHANGES).read_text()) if (aside / CHANGES).exists() else {}
                is_in_place = {self._root / name: each for name, each in changes.items()}
                for path in sorted(self._to_place(aside, declared, set(is_in_place))):
                    # A program writes through a link, where Snakemake or a rename removes one.
                    goal = Path(os.path.realpath(path)) if is_in_place.get(path) else path
                    _replace(goal, aside / path.relative_to(self._root))
                    _sync(goal.parent, aside)
        except OSError as error:
            raise cannot_write(self._root, error) from error

    def _to_place(self, aside: Path, declared: set[Path], changed: set[Path]) -> set[Path]:
        """With the declared files come what the job changed in `updated` ones, or made behind a link."""
        came = {self._root / os.path.relpath(path, aside): each for path, each in survey(str(aside)).items()}
        updated = declared & self._updated.keys()
        added_to = set(filter(Path.is_dir, self._logs))  # Snakemake does not empty a folder of logs
        placed = (declared - updated - added_to) & came.keys()
        for path in changed:
            if is_in(path, updated):
                self._require_as_sent(path)
                placed.add(path)
            elif path in came and came[path].mode & stat.S_IRUSR:  # no folder, and no placeholder
                placed.add(path)
        return outermost(placed)

    def _require_as_sent(self, path: Path) -> None:
        real = os.path.realpath(path)
        for top, sent in self._updated.items():
            is_known = is_in(real, {Path(os.path.realpath(top))})
            if is_known and path.name != ".snakemake_timestamp" and survey(real).items() - sent.items():
                raise TidepoolError(Code.CONFLICT, f"{path} was changed here while the job was updating it.")


def _replace(path: Path, new: Path) -> None:
    """Removes it if there is nothing new. A link on the way there may lead to another disk."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix=".tidepool-", dir=path.parent) as scratch:
        mode = new.lstat().st_mode if os.path.lexists(new) else 0
        if stat.S_ISDIR(mode):
            new.chmod(mode | stat.S_IWUSR)  # or it could not be moved
        if mode:
            _keep_targets(new, path)
            shutil.move(new, new := Path(scratch, "new"))
        is_folder = path.is_dir() and not path.is_symlink()
        if os.path.lexists(path) and (is_folder or stat.S_ISDIR(mode) or not mode):
            path.rename(Path(scratch, "old"))
        if mode:
            new.replace(path)
        if stat.S_ISDIR(mode):
            path.chmod(mode)


def _sync(folder: Path, aside: Path) -> None:
    """The pool's copy is removed next. A file that was only renamed has been synced."""
    if folder.stat().st_dev == aside.stat().st_dev:
        durable.sync_directory(folder)
    else:
        sync_disk_of(folder)


def _keep_targets(new: Path, path: Path) -> None:
    """The job had plain folders where the user has links, through which `..` leads elsewhere."""
    real = path.parent.resolve() / path.name
    for link in filter(os.path.islink, survey(str(new))) if real != path else ():
        within, text = os.path.relpath(link, new), os.readlink(link)
        target = os.path.normpath(path / within / ".." / text)
        actual = os.path.normpath(real / within / ".." / text)
        if os.path.realpath(target) != os.path.realpath(actual):
            os.unlink(link)
            os.symlink(target, link)
