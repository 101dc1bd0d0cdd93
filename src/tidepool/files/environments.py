"""Makes a venv or a conda environment work at /software, wherever it was made.

Their scripts, settings and libraries name the folder that they were installed in. What is sent names
/software instead, as if they had been installed there. The user's own files stay as they are.
"""

import os
import re
import stat
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from tidepool.files.bundle import parent_of
from tidepool.files.cursor import Place
from tidepool.files.pack import Packed, pack
from tidepool.files.programs import renamed
from tidepool.files.sources import gather
from tidepool.files.tree import READ_BYTES, Found, reading
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import OWN_SOFTWARE, SOFTWARE, WORK

_HOME = OWN_SOFTWARE.encode()
_ELF = b"\x7fELF"
_VENV_FILE = re.compile(rb"pyvenv\.cfg|bin/[^/]+|.*/site-packages/([^/]+\.(pth|egg-link)|__editable__[^/]+)")
_MADE_AT = re.compile(rb"""^\s*(?:export )?VIRTUAL_ENV=["']?(/[^"'\n]+)""", re.MULTILINE)
# What stands before a path's first slash: a separator, and then any flag or opening quotes.
_OPENING = re.compile(
    rb"""(?:^|[\s=:,;(\[{<>|&!#]|:[+}]|file://)["'`\\]*(?:-[A-Za-z]|[bfruBFRU]{1,2})?["'`\\]*\Z"""
)
_JOINED = re.compile(rb"""[\w)\]] *\+ *f?["']\Z""")
_DEFAULT = re.compile(rb"\$\{\w+:?-\Z")
_BASE = re.compile(r"home\s*=\s*(/.*)")
_NAMED_BY = {"pyvenv.cfg": _BASE, "bin/*": re.compile(r"(?:#! *|'''exec' [\"']?)(/[^\s\"']*)")}
_NAMED_BY["lib/python*/site-packages/*.pth"] = re.compile(r"(/.*)")


@contextmanager
def packed_software(folder: Path) -> Iterator[Packed]:
    for line in _lines_that_lead_outside(folder, "pyvenv.cfg"):
        raise TidepoolError(
            Code.INVALID,
            f"{line}, a Python that jobs do not see. Make the venv with /usr/bin/python3, or send a conda "
            "environment, which holds its own.",
        )
    with tempfile.TemporaryDirectory(prefix="tidepool-software-") as changed:
        yield pack(gather([(".", folder.absolute())], _Mover(folder, Path(changed)).move))


def unreachable_paths(folder: Path) -> Iterator[str]:
    """For each kind of file, the first line in that software which names something that no job will find."""
    for pattern in ("*/pyvenv.cfg", "bin/*", "lib/python*/site-packages/*.pth"):
        for line in _lines_that_lead_outside(folder, pattern):
            yield f"{line}, which is outside the software, so the job will not find it."
            break


def _lines_that_lead_outside(folder: Path, pattern: str) -> Iterator[str]:
    names = _NAMED_BY[pattern.removeprefix("*/")]
    seen = (*SOFTWARE, OWN_SOFTWARE, *map(os.fsdecode, _old_places(folder, [b""])))
    for file in sorted(folder.glob(pattern)):
        with suppress(OSError):
            lines = _beginning(file).decode(errors="replace").splitlines() if file.is_file() else []
            for number, line in enumerate(lines[:2] if pattern == "bin/*" else lines, start=1):
                path = Path(named[1].strip()) if (named := names.match(line)) else None
                is_the_jobs_own = path is not None and path.is_relative_to(WORK) and not path.exists()
                if path and not is_the_jobs_own and not any(map(path.is_relative_to, seen)):
                    yield f"Line {number} of {str(file)!r} names {str(path)[:200]!r}"


def _beginning(file: Path) -> bytes:
    with file.open("rb") as reader:
        return reader.read(8192)


def _old_places(folder: Path, venvs: list[bytes]) -> dict[bytes, bytes]:
    """Each name that the files may know a folder by, and where the job will see that."""
    places = {os.fsencode(name): _HOME for name in (os.path.abspath(folder), os.path.realpath(folder))}
    for venv in venvs:
        activate = folder / os.fsdecode(venv) / "bin" / "activate"
        if os.path.isfile(activate) and (made_at := _MADE_AT.search(_beginning(activate))):
            places[made_at[1]] = os.path.join(_HOME, venv).rstrip(b"/")
    return places


class _Mover:
    def __init__(self, folder: Path, changed: Path) -> None:
        self._folder = folder
        self._changed = changed
        self._count = 0
        self._aliases: set[bytes] = set()

    def move(self, chosen: dict[bytes, Found]) -> None:
        venvs = [parent_of(path) for path in chosen if os.path.basename(path) == b"pyvenv.cfg"]
        condas = [parent_of(path) for path in chosen if os.path.basename(path) == b"conda-meta"]
        self._places = _old_places(self._folder, venvs)
        old = b"|".join(map(re.escape, sorted(self._places, key=len, reverse=True)))
        # A whole path or its beginning, alone or after a flag such as -L.
        self._old = re.compile(rb"(?:(?<![\w.])|(?<=-[A-Za-z]))(%b)(?![\w.+@-])" % old)
        self._taken = {_HOME + b"/" + path for path in chosen}
        self._from_conda = {path for top in condas for path in _installed_by_conda(self._folder, top)}
        for path, found in chosen.items():
            in_conda = any(_within(top, path) for top in condas)
            in_venv = any(_VENV_FILE.fullmatch(_within(top, path)) for top in venvs)
            with reading(found.place):
                if stat.S_ISLNK(found.status.st_mode) and (venvs or condas):
                    chosen[path] = self._link(path, found)
                elif not stat.S_ISREG(found.status.st_mode):
                    continue
                elif in_conda or in_venv or (parent_of(path) == b"bin" and _is_script(found)):
                    chosen[path] = self._file(path, found, in_conda)
        given = sorted(chosen)
        for alias in sorted(_within(_HOME, each) for each in self._aliases):
            self._add_alias(chosen, alias, [path for path in given if parent_of(path) == parent_of(alias)])

    def _link(self, path: bytes, found: Found) -> Found:
        """A copy in its place would not find the libraries that lie beside the original."""
        target = os.readlink(os.fsencode(_file_of(found)))
        if not self._old.match(target):
            return found
        link = self._new_path()
        link.symlink_to(os.fsdecode(os.path.relpath(self._moved(target), _HOME + b"/" + parent_of(path))))
        return self._in_place_of(found, link)

    def _file(self, path: bytes, found: Found, in_conda: bool) -> Found:
        with _file_of(found).open("rb") as reader:
            content = reader.read(READ_BYTES)
            is_program = content.startswith(_ELF)
            if b"\0" in content and not (is_program and in_conda):
                return found
            content += reader.read()
        if not any(place in content for place in self._places) or (b"\0" in content and not is_program):
            return found
        file = self._new_path()
        file.write_bytes(self._renamed(path, content, found) if is_program else self._moved(content))
        file.chmod(stat.S_IMODE(found.status.st_mode))
        return self._in_place_of(found, file)

    def _moved(self, text: bytes) -> bytes:
        return self._old.sub(lambda old: old[1] if _is_a_tail(old) else self._places[old[1]], text)

    def _renamed(self, path: bytes, program: bytes, found: Found) -> bytes:
        """What conda installed was built for a placeholder, so nothing in it relies on the folder's name."""
        is_own = path not in self._from_conda
        result = renamed(str(_file_of(found)), program, self._places, self._taken, keeps_tails=is_own)
        self._aliases |= result.aliases
        return result.program

    def _add_alias(self, chosen: dict[bytes, Found], alias: bytes, neighbours: list[bytes]) -> None:
        (folder := self._new_path()).mkdir()
        folder.chmod(0o755)
        chosen[alias] = self._in_place_of(chosen[neighbours[0]], folder)
        for path in neighbours:
            name = os.path.basename(path)
            (link := self._new_path()).symlink_to(os.fsdecode(b"../" + name))
            chosen[alias + b"/" + name] = self._in_place_of(chosen[path], link)

    def _new_path(self) -> Path:
        self._count += 1
        return self._changed / str(self._count)

    def _in_place_of(self, found: Found, path: Path) -> Found:
        os.utime(path, ns=(found.status.st_mtime_ns, found.status.st_mtime_ns), follow_symlinks=False)
        return Found(Place(self._changed, os.fsencode(path.name)), path.lstat())


def _is_a_tail(name: re.Match[bytes]) -> bool:
    """A top-level name such as /env also ends other paths, as in `${PREFIX}/env`. Longer ones seldom do."""
    before = name.string[max(name.start() - 80, 0) : name.start()]
    if before.endswith(b"-"):
        return not _DEFAULT.search(before)
    return name[1].count(b"/") == 1 and bool(_JOINED.search(before) or not _OPENING.search(before))


class _Package(msgspec.Struct):
    files: list[str] = []


def _installed_by_conda(folder: Path, top: bytes) -> Iterator[bytes]:
    for record in (folder / os.fsdecode(top) / "conda-meta").glob("*.json"):
        with suppress(OSError, ValueError):
            for file in msgspec.json.decode(record.read_bytes(), type=_Package).files:
                yield os.path.join(top, file.encode())


def _within(top: bytes, path: bytes) -> bytes:
    """The rest of the path, or nothing if it is not below that folder."""
    return path if not top else path[len(top) + 1 :] if path.startswith(top + b"/") else b""


def _file_of(found: Found) -> Path:
    return found.place.root / os.fsdecode(found.place.path)


def _is_script(found: Found) -> bool:
    return _beginning(_file_of(found)).startswith(b"#!")
