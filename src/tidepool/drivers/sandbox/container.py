"""A job's root, put together from its container's image. The reasons are in journal/containers.md.

The image is hostile. Each folder that holds something of ours is made afresh, and the image's other entries
in it are mounted one by one. So nothing is ever mounted at, or through, a path that the image chose.
"""

import os
import shlex
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePosixPath

from tidepool.drivers.sandbox import folders
from tidepool.drivers.sandbox.init import work
from tidepool.drivers.sandbox.init.container import HOME, IMAGES_HOME, NEW_ROOT
from tidepool.files.containers import MAX_VARIABLES_BYTES, ROOT, VARIABLES, parse_variables
from tidepool.files.cursor import READ_AND_SEARCH
from tidepool.model.errors import TidepoolError
from tidepool.model.job_paths import SCRATCH, TMP, WORK

INIT = "tidepool.drivers.sandbox.init.container"
DEFAULT_PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
MAX_ENTRIES = 1000  # in the folders that are made afresh
_MOST_LINKS = 40  # in one path, as in Linux
_WHOLLY_OURS = ("/run", "/sys", "/proc", "/dev")
_OUR_FILES = ("/etc/passwd", "/etc/group", "/etc/hosts")
_FOR_TEMPORARY_FILES = ("TMPDIR", "TMP", "TEMP")
_SCRIPTS = ".singularity.d/env"
# How many words follow each of bubblewrap's options. The last of them is a path in the sandbox.
_PLACING = dict.fromkeys(("--dev", "--dir", "--proc", "--remount-ro", "--tmpfs"), 1) | dict.fromkeys(
    ("--bind", "--chmod", "--dev-bind", "--file", "--ro-bind", "--ro-bind-data", "--symlink"), 2
)
_LENGTHS = _PLACING | {"--disable-userns": 0, "--cap-add": 1, "--perms": 1, "--size": 1, "--chdir": 1}


class BadImage(Exception):
    """No host could start a job in it."""


def is_the_sandboxes(path: str) -> bool:
    """Whether a read-only file is one that the host supplied, and not the image, the software or the data."""
    return any(map(PurePosixPath(path).is_relative_to, (*_WHOLLY_OURS, *_OUR_FILES)))


def variables(image: Path) -> dict[str, str]:
    """Where they name a folder that a job must write, they get one that it can."""
    given = _as_given(image)
    home = given.get("HOME", "/root").rstrip("/")
    given |= {name: TMP for name in _FOR_TEMPORARY_FILES if given.get(name, TMP) not in (*SCRATCH, WORK)}
    if folder_in(image / ROOT, f"{home}/.local/lib"):  # from `pip install --user`
        given.setdefault("PYTHONUSERBASE", f"{home}/.local")
    if "HOME" in given and home not in (*SCRATCH, WORK):
        for name, value in given.items():
            if name.startswith("XDG_") and name.endswith("_HOME") and value.startswith(f"{home}/"):
                given[name] = HOME + value.removeprefix(home)
        given |= {"HOME": HOME, IMAGES_HOME: home}
    return given


def _as_given(image: Path) -> dict[str, str]:
    try:
        with folders.open_under(image, VARIABLES) as file:
            return {"PATH": DEFAULT_PATH} | parse_variables(file.read(MAX_VARIABLES_BYTES + 1))
    except (FileNotFoundError, PermissionError, TidepoolError):
        raise BadImage(f"its container has no file `{VARIABLES}` that can be used") from None


def has_scripts(image: Path) -> bool:
    """Apptainer's images set their variables by scripts, which only the job may run."""
    try:
        with folders.reached(image, f"{ROOT}/{_SCRIPTS}"):
            return True
    except (FileNotFoundError, NotADirectoryError, PermissionError):
        return False


def script(
    kept: Mapping[str, str], defaults: Mapping[str, str], path_start: str, python_path_end: str
) -> str:
    """Runs those, puts back what they must not change, and executes its arguments.

    They often set only what is not set yet, so the pool's `defaults` wait until after them.
    """
    lines = [
        *(f"unset {name}" for name in defaults),
        f'tidepool_set() {{ for _f in /{_SCRIPTS}/*.sh; do if [ -f "$_f" ]; then . "$_f"; fi; done; }}',
        "tidepool_set",
        *(f'[ -w "${{{name}:-{TMP}}}" ] || {name}={TMP}' for name in ("HOME", *_FOR_TEMPORARY_FILES)),
        *(
            f'export {name}={shlex.quote(value)}"${{{name}:+ ${name}}}"'  # the later option wins
            if name == "JAVA_TOOL_OPTIONS"
            else f'[ "${{{name}+set}}" ] || {name}={shlex.quote(value)}; export {name}'
            for name, value in defaults.items()
        ),
        f'export PATH="{path_start}${{PATH#"{path_start}"}}"',
        f'case "${{PYTHONPATH-}}" in *{python_path_end}*) ;;',
        f'*) export PYTHONPATH="${{PYTHONPATH:+$PYTHONPATH:}}{python_path_end}" ;; esac',
        *(
            f"export {name}={shlex.quote(kept[name])}"
            for name in kept
            if name.isascii() and name.isidentifier()
        ),
        f'cd {shlex.quote(kept.get(work.VARIABLE, WORK))} && exec "$@"',
    ]
    return "\n".join(lines)


def root_options(ours: list[str], image: Path, source: Path) -> list[str]:
    """Builds at `NEW_ROOT` the image, and on it `ours`. Bubblewrap knows the folder `image` as `source`."""
    options = list(_split(ours))
    taken = {*_WHOLLY_OURS, *(words[-1] for words in options if words[0] in _PLACING)}
    above = {str(parent) for path in taken for parent in PurePosixPath(path).parents}
    shown: list[list[str]] = []
    for words in _entries(image / ROOT, source / ROOT, "", taken, above):
        shown.append(words)
        if len(shown) > MAX_ENTRIES:
            raise BadImage(f"its container has over {MAX_ENTRIES:,} names directly in /, /etc and /var")
    moved = []
    for *first, last in (["--tmpfs", "/"], *shown, *options):
        moved += [*first, NEW_ROOT + last.rstrip("/") if first and first[0] in _PLACING else last]
    return moved


def _entries(real: Path, source: Path, at: str, taken: set[str], above: set[str]) -> Iterator[list[str]]:
    if real.is_symlink() or not real.is_dir() or ~real.stat().st_mode & READ_AND_SEARCH:
        raise BadImage(f"its container's {at or 'root'} is not a folder that can be read")
    for name in sorted(os.listdir(real)):
        path, is_link = f"{at}/{name}", (real / name).is_symlink()
        if path in taken:
            continue
        if path not in above:
            yield (
                ["--symlink", os.readlink(real / name), path]
                if is_link
                else ["--ro-bind", str(source / name), path]
            )
        elif not is_link and (real / name).is_dir():
            yield ["--dir", path]
            yield from _entries(real / name, source / name, path, taken, above)
        elif is_link:
            yield from _behind_link((real / name).parents[at.count("/")], path, taken, above)


def _behind_link(root: Path, at: str, taken: set[str], above: set[str]) -> Iterator[list[str]]:
    """A link that something of ours lies under becomes a folder, with a link to each name that it led to."""
    if (folder := folder_in(root, at)) is None:
        return
    yield ["--dir", at]
    for name in sorted(os.listdir(root / folder)):
        if (path := f"{at}/{name}") in above - taken:
            yield from _behind_link(root, path, taken, above)
        elif path not in taken:
            yield ["--symlink", str("/" / folder / name), path]


def folder_in(root: Path, path: str) -> PurePosixPath | None:
    """Follows links as the job would, so that none leads out to the host."""
    found, names, links = PurePosixPath(), path.split("/")[::-1], 0
    while names:
        step = found.parent if (name := names.pop()) == ".." else found / name
        if os.path.islink(root / step) and (links := links + 1) <= _MOST_LINKS:
            target = os.readlink(root / step)
            found = PurePosixPath() if target.startswith("/") else found
            names += target.split("/")[::-1]
        elif os.path.isdir(root / step) and links <= _MOST_LINKS:
            found = step
        else:
            return None
    return found


def _split(words: list[str]) -> Iterator[list[str]]:
    rest = iter(words)
    for option in rest:
        yield [option, *(next(rest) for _ in range(_LENGTHS[option]))]
