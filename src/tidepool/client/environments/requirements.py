"""The options and hashes of a requirements file which uv, as it chooses, would pass over."""

import codecs
import os
import re
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import unquote, urljoin, urlsplit

from msgspec import Struct

from tidepool.client.environments.packages import Package, downloaded, local_file, refusal

NO_BUILDS = "Nothing is compiled for the hosts: take such a package from conda-forge, or name a wheel of it."
_COMMENT = re.compile(r"(^|\s)#.*")
_OPTION = re.compile(r"(--[\w-]+|-\w)[\s=]*(.*)")
_HASH = re.compile(r"--hash[\s=]+(\w+:\w+)")
_IN_AN_ADDRESS = re.compile(r"([^/\s]+\.whl)[^#\s]*#(?:\S*&)?(md5|sha\d+)=(\w+)")
_SOURCE_CODE = re.compile(r"-e|--editable|\.\.?/?(\[|$)|([^@]*@ *)?(git|hg|svn|bzr)\+")
_INCLUDES = ("-r", "-c", "--requirement", "--requirements", "--constraint", "--constraints")
_PYPI = ("pypi.org", "pypi.python.org")


class Requirements(Struct):
    lines: list[str] = []  # with those of the files that it includes
    options: list[tuple[str, str]] = []
    hashes: list[str] = []  # if there are any, every wheel must have one of them
    hashes_by_file: dict[str, str] = {}

    def given(self, *names: str) -> list[str]:
        return [value for name, value in self.options if name in names]

    @property
    def has_own_index(self) -> bool:
        """For which no mirror stands."""
        return any(
            urlsplit(each).hostname not in _PYPI for each in self.given("-i", "--index-url", "--no-index")
        )


def lines_of(content: bytes) -> list[str]:
    """PowerShell writes UTF-16, and a comment may be in any encoding."""
    is_wide = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return re.split(r"\r\n?|\n", content.decode("utf-16" if is_wide else "utf-8-sig", "replace"))


def meant(lines: list[str]) -> list[str]:
    joined = re.sub(r"\\[ \t]*\n", " ", "\n".join(_COMMENT.sub("", line) for line in lines))
    expanded = re.sub(r"\$\{(\w+)}", lambda name: os.environ.get(name[1], name[0]), joined)
    return list(filter(None, map(str.strip, expanded.split("\n"))))


def read_requirements(lines: list[str], file: Path) -> Requirements:
    found = Requirements()
    for line in _with_includes(lines, file.as_uri(), set()):
        found.lines.append(line)
        found.hashes += map(str.lower, _HASH.findall(line))
        for name, kind, digest in _IN_AN_ADDRESS.findall(line):
            found.hashes_by_file[unquote(name)] = f"{kind}:{digest.lower()}"
        if _SOURCE_CODE.match(line):
            raise refusal(f"{line[:200]!r} is source code. {NO_BUILDS} Your own modules can go as inputs.")
        for part in re.split(r"\s+(?=--)", line) if line[0] == "-" else ():
            if (option := _OPTION.match(part)) and option[1] not in _INCLUDES:
                found.options.append((option[1], option[2].strip("\"'")))
    if found.given("--require-hashes") and not found.hashes:
        raise refusal("It has --require-hashes, and lists no hash.")
    return found


def _with_includes(lines: list[str], address: str, seen: set[str]) -> Iterator[str]:
    for line in meant(lines):
        yield line
        if (option := _OPTION.match(line)) and option[1] in _INCLUDES:
            name, folder = option[2].strip("\"'"), local_file(address)
            is_a_path = not re.match(r"(https?|file):", name)
            included = (
                (folder.parent / name).resolve().as_uri() if folder and is_a_path else urljoin(address, name)
            )
            if included not in seen:
                seen.add(included)
                with downloaded(
                    Package(name.rpartition("/")[2], "", included, ""), None, [included, address]
                ) as file:
                    yield from _with_includes(lines_of(file.read_bytes()), included, seen)
