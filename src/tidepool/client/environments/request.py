"""What an `environment.yml` or a `requirements.txt` asks for."""

import os
import re
import sys
from difflib import get_close_matches
from pathlib import Path
from urllib.parse import unquote

import msgspec
import yaml
from blake3 import blake3
from msgspec import Struct

from tidepool.model.errors import Code, TidepoolError

_FORGE = "conda-forge"
_COMMENT = re.compile(r"(^|\s)#.*")
_INCLUDE = re.compile(r"(?:-[rc]|--requirements?|--constraints?)[ =]*(.+)")
_LOCAL = re.compile(r"(?:(?:-f|--find-links)[ =]*|[^@]*@ *)?(?:file:(?://)?)?([^;\[]+)")
_CONDA_ADDRESS = re.compile(r"(.+)/(?:linux-64|noarch)/(.+)-(.+)-(.+)\.(?:conda|tar\.bz2)(?:#.*)?")
_EXPORTED = re.compile(r"([\w.-]+)=([\w.+!]+)=([\w.+]+)")  # by conda, with its build
_RELATIVE_URL = re.compile(r"^(-[rc] *)file:(?!/)")  # as in `-r file:more.txt`, which uv takes for /more.txt
_SOURCE_CODE = re.compile(r"-e|--editable|\.\.?/?(\[|$)|([^@]*@ *)?(git|hg|svn|bzr)\+")
NO_BUILDS = "Nothing is compiled for the hosts: take such a package from conda-forge, or name a wheel of it."


class _PipSection(Struct, forbid_unknown_fields=True):
    pip: list[str] | str  # an empty section is an empty text


class _EnvironmentFile(Struct):
    dependencies: list[str | _PipSection]
    channels: list[str] | str = ""
    variables: dict[str, str] | str = ""


class Request(Struct):
    channels: list[str]
    conda: list[str]
    pip: list[str]  # lines of a requirements file
    variables: dict[str, str] = {}
    hashes: list[str] = []  # if there are any, every wheel must have one of them
    seen: list[str] = []  # all else that decides pip's part: the files that it names, and the indexes


def read_request(file: Path) -> Request:
    if file.suffix.lower() in (".yml", ".yaml"):
        request = _of_conda(file)
        _follow(request, request.pip, file.parent)
    elif "@EXPLICIT" in (lines := _lines_of(file.read_bytes())):
        request = _of_addresses(lines[lines.index("@EXPLICIT") + 1 :])
    elif lines and all(map(_EXPORTED.fullmatch, lines)):
        request = _of_export(lines)
    else:  # with this Python's version, since its pins were made for it, and an `Executor` needs it
        request = Request([_FORGE], ["python={}.{}".format(*sys.version_info)], [f"-r {file.as_uri()}"])
        _follow(request, [f"-r {file}"], file.parent)
    request.seen += sorted(f"{name}={value}" for name, value in os.environ.items() if _is_index(name))
    return request


def _of_addresses(lines: list[str]) -> Request:
    """As `conda list --explicit` writes them."""
    request = Request([], [], [])
    for line in lines:
        if not (named := _CONDA_ADDRESS.fullmatch(line)):
            raise refusal(f"{line[:200]!r} is not the address of a conda package for Linux.")
        request.channels += [named[1]] * (named[1] not in request.channels)
        request.conda.append("{} =={} {}".format(*map(unquote, named.group(2, 3, 4))))
    return request


def _of_export(lines: list[str]) -> Request:
    """As `conda list --export` writes them."""
    pip = [_EXPORTED.sub(r"\1==\2", line) for line in lines if line.endswith("=pypi_0")]
    return Request([_FORGE], [line for line in lines if not line.endswith("=pypi_0")], pip)


def has_builds(request: Request) -> bool:
    return any(map(_EXPORTED.fullmatch, request.conda))


def _lines_of(content: bytes) -> list[str]:
    """Only its ASCII matters here, and PowerShell writes that as UTF-16."""
    return _meant(content.replace(b"\0", b"").decode("utf-8-sig", "ignore").splitlines())


def _meant(lines: list[str]) -> list[str]:
    return list(filter(None, (_COMMENT.sub("", line).strip() for line in lines)))


def _is_index(variable: str) -> bool:
    return bool(re.fullmatch(r"UV_.*(INDEX|INDEX_URL|FIND_LINKS)|CONDA_CHANNEL_ALIAS", variable))


def _of_conda(file: Path) -> Request:
    try:
        with file.open("rb") as reader:
            given = msgspec.convert(
                keys := yaml.load(reader, _Loader) or {"dependencies": []}, _EnvironmentFile
            )
    except (yaml.YAMLError, msgspec.ValidationError) as error:
        raise refusal(f"It is not a conda environment file. {error}") from None
    for key in sorted(keys.keys() - (known := set(_EnvironmentFile.__struct_fields__))):
        if key == "pip":
            raise refusal("Write `pip:` as an item of `dependencies`, with a dash before it.")
        if meant := get_close_matches(key.lower(), known, cutoff=0.8):
            raise refusal(f"It has the unknown key `{key}`. Did you mean `{meant[0]}`?")
    conda = [each for each in given.dependencies if isinstance(each, str) and each]
    pip = [line for each in given.dependencies if isinstance(each, _PipSection) for line in _listed(each.pip)]
    pip = [_RELATIVE_URL.sub(r"\1", line) for line in pip]
    if not (conda or pip):
        raise refusal("It names no package.")
    channels = [_FORGE if each == "defaults" else each for each in _listed(given.channels)]
    channels = [str(file.parent / each) if each.startswith(".") else each for each in channels]
    if given.variables and isinstance(given.variables, str):
        raise refusal("Write each of its `variables` as NAME: value.")
    variables = given.variables if isinstance(given.variables, dict) else {}
    for name in variables:
        if not (name.isascii() and name.isidentifier()):
            raise refusal(f"{name[:80]!r} cannot be the name of a variable.")
    channels = [each for each in dict.fromkeys(channels) if each != "nodefaults"] or [_FORGE]
    return Request(channels, conda + ["python"] * bool(pip), pip, variables)


class _Loader(yaml.BaseLoader):  # type: ignore[misc]
    """Every value stays a text, so 1.10 is not 1.1. A repeated key would drop the first one's packages."""

    def construct_mapping(self, node: yaml.MappingNode, deep: bool = False) -> dict[object, object]:
        mapping: dict[object, object] = super().construct_mapping(node, deep)
        if len(mapping) < len(node.value):
            raise yaml.MarkedYAMLError(problem="A key is given twice", problem_mark=node.start_mark)
        return mapping


def _listed(value: list[str] | str) -> list[str]:
    return list(filter(None, [value] if isinstance(value, str) else value))


def _follow(request: Request, lines: list[str], folder: Path) -> None:
    for line in _meant(lines):
        request.hashes += re.findall(r"--hash[ =]+sha256:(\w+)", line)
        if _SOURCE_CODE.match(line):
            raise refusal(f"{line[:200]!r} is source code. {NO_BUILDS} Your own modules can go as inputs.")
        if (include := _INCLUDE.match(line)) and os.path.isfile(file := folder / include[1].strip("\"'")):
            content = file.read_bytes()
            if (mark := f"{file.resolve()} {blake3(content).hexdigest()}") not in request.seen:
                request.seen.append(mark)
                _follow(request, _lines_of(content), file.parent)
        elif (local := _LOCAL.match(line)) and os.path.exists(path := folder / local[1].strip()):
            for each in sorted(path.glob("*.whl")) if path.is_dir() else [path]:
                request.seen.append(f"{each} {each.stat().st_size} {each.stat().st_mtime_ns}")


def refusal(why: str) -> TidepoolError:
    return TidepoolError(Code.INVALID, why)
