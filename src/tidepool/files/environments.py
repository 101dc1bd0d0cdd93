"""Packs a job's software with the paths that it knows itself by, so that it works wherever it was made.

A venv, a conda environment or any other installation names its own folder in scripts, settings and programs.
No file is changed. The job finds a link at each such path instead.
"""

import os
import re
import stat
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tidepool.files.bundle import parent_of
from tidepool.files.cursor import Place
from tidepool.files.pack import Packed, pack
from tidepool.files.sources import gather
from tidepool.files.tree import READ_BYTES, Found, reading
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.job_paths import OWN_SOFTWARE, SOFTWARE, WORK
from tidepool.model.software_links import SoftwareLink

_MADE_AT = re.compile(rb"""^\s*(?:export )?VIRTUAL_ENV=["']?(/[^"'\n]+)""", re.MULTILINE)
_BASE = re.compile(r"home\s*=\s*(/.*)")
_NAMED_BY = {"pyvenv.cfg": _BASE, "bin/*": re.compile(r"(?:#! *|'''exec' [\"']?)(/[^\s\"']*)")}
_NAMED_BY["lib/python*/site-packages/*.pth"] = re.compile(r"(/.*)")
_NAMED_BY["lib/python*/site-packages/__editable__*.py"] = re.compile(r"MAPPING[^']*'[^']*': '(/[^']*)")
_OTHER_SYSTEMS = {b"\xcf\xfa\xed\xfe": "macOS", b"\xca\xfe\xba\xbe": "macOS", b"MZ\x90\0": "Windows"}
_PYTHONS = "bin/python", "bin/python3", "python.exe", "Scripts/python.exe"


@contextmanager
def packed_software(folder: Path) -> Iterator[Packed]:
    for python in filter(os.path.isfile, map(folder.joinpath, _PYTHONS)):
        with reading(Place(python.parent, os.fsencode(python.name))):
            if system := _OTHER_SYSTEMS.get(_beginning(python)[:4]):
                raise TidepoolError(
                    Code.INVALID,
                    f"{str(python)!r} is for {system}, and jobs run on Linux. Send an environment that was "
                    "made for Linux, or use a container.",
                )
    for line in _lines_that_lead_outside(folder, "pyvenv.cfg"):
        raise TidepoolError(
            Code.INVALID,
            f"{line}, a Python that jobs do not see. Make the venv with /usr/bin/python3, or send a conda "
            "environment, which holds its own.",
        )
    with tempfile.TemporaryDirectory(prefix="tidepool-software-") as scratch:
        chosen = gather(
            [(".", folder.absolute())], partial(_keep_inner_links, folder, Path(scratch)), is_software=True
        )
        links = _links_needed(folder, chosen)
        packed = pack(chosen)
        packed.bundle = replace(packed.bundle, links=links)
        yield packed


def unreachable_paths(folder: Path) -> Iterator[str]:
    """For each kind of file, the first line in that software which names something that no job will find."""
    for pattern in ("*/pyvenv.cfg", *(each for each in _NAMED_BY if each != "pyvenv.cfg")):
        for line in _lines_that_lead_outside(folder, pattern):
            yield f"{line}, which is outside the software, so the job will not find it."
            break


def _lines_that_lead_outside(folder: Path, pattern: str) -> Iterator[str]:
    names = _NAMED_BY[pattern.removeprefix("*/")]
    seen = (*SOFTWARE, OWN_SOFTWARE, *_own_paths(folder, [b"pyvenv.cfg"]))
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


def _own_paths(folder: Path, files: Iterable[bytes]) -> dict[str, str]:
    """Each path that the files may know a folder by, and where the job has that. A venv may have moved."""
    paths = dict.fromkeys(
        (os.path.abspath(folder), os.path.realpath(folder), *_aliases(folder)), OWN_SOFTWARE
    )
    for venv in (os.fsdecode(parent_of(file)) for file in files if os.path.basename(file) == b"pyvenv.cfg"):
        activate = folder / venv / "bin" / "activate"
        if os.path.isfile(activate) and (made_at := _MADE_AT.search(_beginning(activate))):
            path = os.path.normpath(os.fsdecode(made_at[1]))
            paths.setdefault(path, str(Path(OWN_SOFTWARE, venv)))
    return paths


def _aliases(folder: Path) -> Iterator[str]:
    """Its paths through links, as a shell shows them. /home is often one."""
    real, here = Path(os.path.realpath(folder)), os.environ.get("PWD", "/")
    starts = [
        Path(os.path.abspath(each))
        for each in (os.path.join(here, folder), here, folder, os.path.expanduser("~"))
    ]
    for way in sorted(
        {*(each for start in starts for each in (start, *start.parents)), *Path("/").glob("*")}
    ):
        if real.is_relative_to(top := os.path.realpath(way)):
            alias = str(way / real.relative_to(top))
            if SoftwareLink(alias, OWN_SOFTWARE).is_allowed:
                yield alias


def _keep_inner_links(folder: Path, scratch: Path, chosen: dict[bytes, Found]) -> None:
    """Makes them relative. A copy in a link's place would not find the libraries beside the original."""
    own = _own_paths(folder, chosen)
    for number, (path, found) in enumerate(chosen.items()):
        if not stat.S_ISLNK(found.status.st_mode):
            continue
        with reading(found.place):
            target = _file_of(found).readlink()
        if ".." not in target.parts and (top := next(filter(target.is_relative_to, own), None)):
            start = Path(OWN_SOFTWARE, os.fsdecode(parent_of(path)))
            (link := scratch / str(number)).symlink_to(
                os.path.relpath(own[top] / target.relative_to(top), start)
            )
            os.utime(link, ns=(found.status.st_mtime_ns,) * 2, follow_symlinks=False)
            chosen[path] = Found(Place(scratch, os.fsencode(link.name)), link.lstat())


def _links_needed(folder: Path, chosen: dict[bytes, Found]) -> tuple[SoftwareLink, ...]:
    # Python takes no notice of the path in a .pyc.
    files = [found for path, found in chosen.items() if _has_content(found) and not path.endswith(b".pyc")]
    is_environment = any(os.path.basename(path) in (b"pyvenv.cfg", b"conda-meta") for path in chosen)
    links: list[SoftwareLink] = []
    for link in sorted(map(SoftwareLink._make, _own_paths(folder, chosen).items())):
        if link.path == link.target or any(link.is_below(outer.path) for outer in links):
            continue
        if (link.is_allowed or is_environment) and any(_names(found, link.path) for found in files):
            links.append(link)
    for link in links:
        if not link.is_allowed:
            raise TidepoolError(
                Code.INVALID,
                f"The software was installed in {link.path!r}, a path that jobs need for something else. "
                "Install it in another folder, such as one under /opt or your home.",
            )
    return tuple(links)


def _has_content(found: Found) -> bool:
    return stat.S_ISREG(found.status.st_mode) and found.status.st_size > 0


def _names(found: Found, path: str) -> bool:
    """In any sense: a link that nothing uses does no harm."""
    wanted, window = os.fsencode(path), b""
    with reading(found.place), _file_of(found).open("rb") as reader:
        while wanted not in window and (more := reader.read(READ_BYTES)):
            window = window[-len(wanted) :] + more
    return wanted in window


def _file_of(found: Found) -> Path:
    return found.place.root / os.fsdecode(found.place.path)
