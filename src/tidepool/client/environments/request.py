"""What an `environment.yml` or a `requirements.txt` asks for."""

import re
import sys
from difflib import get_close_matches
from pathlib import Path
from urllib.parse import unquote

import msgspec
import yaml
from msgspec import Struct

from tidepool.client.environments.packages import Package, hash_of, local_file, refusal
from tidepool.client.environments.requirements import lines_of, meant

FORGE = "conda-forge"
_CONDA_ADDRESS = re.compile(
    r"(.+/(?:linux-64|noarch)/([^/]+)-([^/]+)-[^/]+\.(?:conda|tar\.bz2))"
    r"(?:#(?:sha256:|md5:)?([0-9a-fA-F]{64}|[0-9a-fA-F]{32}))?"
)
_EXPORTED = re.compile(r"([\w.-]+)=([\w.+!]+)=([\w.+]+)")  # by conda, with its build
_RELATIVE_URL = re.compile(r"^(-[rc] *)file:(?!/)")  # as in `-r file:more.txt`, which uv takes for /more.txt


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
    explicit: list[Package] = []  # which leave nothing to choose


def read_request(file: Path) -> Request:
    if file.suffix.lower() in (".yml", ".yaml"):
        return _of_conda(file)
    if not (lines := meant(written := lines_of(file.read_bytes()))) or lines == ["@EXPLICIT"]:
        raise refusal("It names no package.")
    if "@EXPLICIT" in lines:  # as `conda list --explicit` writes them
        return Request([], [], [], explicit=[_at(line, file.parent) for line in lines if line != "@EXPLICIT"])
    if all(map(_EXPORTED.fullmatch, lines)):  # as `conda list --export` does
        pip = [_EXPORTED.sub(r"\1==\2", line) for line in lines if line.endswith("=pypi_0")]
        conda = [line for line in lines if not line.endswith("=pypi_0")]
        return Request([FORGE], conda + ["python"] * bool(pip), pip)
    # With this Python's version, since its pins were made for it, and an `Executor` needs it.
    pip = [_RELATIVE_URL.sub(r"\1", line) for line in written]
    return Request([FORGE], ["python={}.{}".format(*sys.version_info)], pip)


def _at(line: str, folder: Path) -> Package:
    if not (named := _CONDA_ADDRESS.fullmatch(line)):
        raise refusal(f"{line[:200]!r} is not the address of a conda package for Linux.")
    url, name, version, digest = named.groups("")
    url = url if "://" in url else (folder / url).as_uri()
    hashes = (f"{'md5' if len(digest) == 32 else 'sha256'}:{digest.lower()}",) * bool(digest)
    sha256 = hash_of(file) if (file := local_file(url)) else ""
    return Package(unquote(name), unquote(version), url, sha256, "{}", hashes)


def has_builds(request: Request) -> bool:
    return any(map(_EXPORTED.fullmatch, request.conda))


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
        if close := get_close_matches(key.lower(), known, cutoff=0.8):
            raise refusal(f"It has the unknown key `{key}`. Did you mean `{close[0]}`?")
    conda = [each for each in given.dependencies if isinstance(each, str) and each]
    pip = [line for each in given.dependencies if isinstance(each, _PipSection) for line in _listed(each.pip)]
    pip = [_RELATIVE_URL.sub(r"\1", line) for line in pip]
    if not (conda or pip):
        raise refusal("It names no package.")
    channels = [FORGE if each == "defaults" else each for each in _listed(given.channels)]
    channels = [str(file.parent / each) if each.startswith(".") else each for each in channels]
    if given.variables and isinstance(given.variables, str):
        raise refusal("Write each of its `variables` as NAME: value.")
    variables = given.variables if isinstance(given.variables, dict) else {}
    for name in variables:
        if not (name.isascii() and name.isidentifier()) or name.startswith("TIDEPOOL_"):
            raise refusal(f"{name[:80]!r} cannot be the name of a variable.")
    channels = [each for each in dict.fromkeys(channels) if each != "nodefaults"] or [FORGE]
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
