"""Puts a job's `SoftwareLink`s where it will find them, in its own folders and among read-only ones."""

import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path, PurePosixPath

from tidepool.files.bundle import Entry, Kind
from tidepool.files.cursor import Cursor
from tidepool.model.job_paths import SOFTWARE
from tidepool.model.software_links import SoftwareLink

_MODE, _PUBLIC = 0o755, 0o005


def lay_links(links: Iterable[SoftwareLink], folder: Path, seen_at: str) -> None:
    """In a folder that the job may write. Whatever it has there already stays."""
    for link in links:
        if link.is_below(seen_at):
            *parents, name = map(str.encode, PurePosixPath(link.path).relative_to(seen_at).parts)
            with suppress(FileExistsError, NotADirectoryError, PermissionError), Cursor(folder) as cursor:
                for parent in parents:
                    with suppress(FileExistsError):
                        os.mkdir(parent, _MODE, dir_fd=cursor.descriptor)
                    cursor.enter(parent)
                os.symlink(link.target.encode(), name, dir_fd=cursor.descriptor)


def laid_entries(links: Iterable[SoftwareLink], seen_at: str) -> Iterator[Entry]:
    """What `lay_links` makes, which is none of the job's results."""
    for link in links:
        if link.is_below(seen_at):
            path = PurePosixPath(link.path).relative_to(seen_at)
            yield from (Entry(str(parent).encode(), Kind.DIRECTORY, _MODE, 0) for parent in path.parents[:-1])
            yield Entry(str(path).encode(), Kind.SYMLINK, _MODE, 0, link.target.encode())


def link_options(
    links: Sequence[SoftwareLink],
    read_only: Mapping[str, tuple[Path, Path]],
    others: Mapping[str, list[str]] | None = None,
) -> list[str]:
    """For bubblewrap, after its mounts. `read_only` has each source by the agent's path and by its own.

    `others` are more names to make, each with the words that come before it.
    """
    made = {link.path: ["--symlink", link.target] for link in links} | dict(others or {})
    words = []
    for at, (real, source) in read_only.items():
        words += _with_room(made, at, real, source)
    return words + [word for path, how in made.items() for word in (*how, path)] + _sealed(words)


def _with_room(new: Iterable[str], at: str, real: Path, source: Path) -> list[str]:
    """Nothing can be added to a read-only folder, so one that needs a new name is put together anew."""
    if not (paths := [path for path in new if path.startswith(f"{at}/")]):
        return []
    needed = {path[len(at) + 1 :].partition("/")[0] for path in paths}
    taken = {os.path.basename(path) for path in paths if os.path.dirname(path) == at}
    passable = {name for name in needed - taken if _can_pass(real / name, at)}
    words = []
    if needed != passable:
        words += ["--tmpfs", at]
        for name in sorted(set(os.listdir(real)) - (needed - passable)):
            if (real / name).is_symlink():
                words += ["--symlink", os.readlink(real / name), f"{at}/{name}"]
            else:
                words += ["--ro-bind", str(source / name), f"{at}/{name}"]
    for name in sorted(passable):
        words += _with_room(paths, f"{at}/{name}", real / name, source / name)
    return words


def _can_pass(folder: Path, at: str) -> bool:
    """An agent that is root can list more of the host than a job may learn of."""
    is_the_hosts = any(map(PurePosixPath(at).is_relative_to, SOFTWARE))
    if folder.is_symlink() or not folder.is_dir():
        return False
    return not is_the_hosts or folder.stat().st_mode & _PUBLIC == _PUBLIC


def _sealed(words: list[str]) -> list[str]:
    """A tmpfs that stayed writable would be memory that no limit counts."""
    return [word for option, at in pairwise(words) if option == "--tmpfs" for word in ("--remount-ro", at)]
