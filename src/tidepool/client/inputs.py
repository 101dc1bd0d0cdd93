"""Where each path that is given as an input lands in the job's directory."""

import os
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias
from urllib.parse import unquote

from tidepool.model.data import POOL_PREFIX
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import JobId, submission_of
from tidepool.model.limits import check_job_id
from tidepool.model.rows import Row, filled
from tidepool.model.spec import NO_CONTAINER, Excerpt, JobSpec, lands_as

if TYPE_CHECKING:
    from tidepool.client.table import Table

# Paths, which land under their base names, or else each name with its path or its content.
Inputs: TypeAlias = Iterable[Path | str] | Mapping[str, Path | str | bytes]
Rows: TypeAlias = "Path | str | Table | Sequence[Mapping[str, object]]"

_ADDRESS = re.compile(r"(https?|s3)://", re.IGNORECASE)


def is_address(source: object) -> bool:
    return isinstance(source, str) and bool(_ADDRESS.match(source))


def is_s3(address: str) -> bool:
    return address[:3].lower() == "s3:"


def address_name(address: str) -> str:
    """The last part of its path."""
    if is_s3(address):  # whose key is spelt as it is
        return address.partition("://")[2].partition("/")[2].rpartition("/")[2]
    return unquote(without_query(address).partition("://")[2].partition("/")[2].rpartition("/")[2])


def without_query(address: str) -> str:
    return address if is_s3(address) else re.split("[?#]", address)[0]


def require_address(address: str) -> None:
    from tidepool.net.urls import bad_address, parse_url

    if not is_s3(address):
        parse_url(address)
    if (name := address_name(address)) in ("", ".", "..") or "/" in name or not name.isprintable():
        raise bad_address(address, "it must end with the name of one file. For a folder, use an archive")


def dataset_named(source: object) -> str | None:
    """What `pool:NAME` names. Write `./pool:NAME` for a file of that name."""
    is_one = isinstance(source, str) and source.startswith(POOL_PREFIX)
    return str(source).removeprefix(POOL_PREFIX) if is_one else None


def is_in_pool(source: object) -> bool:
    """Whether it is for the pool to provide, and no path on this machine."""
    return is_address(source) or dataset_named(source) is not None or bool(results_named(source))


def listed(given: Iterable[Path | str] | Path) -> list[Path | str]:
    """One path would be read as its letters, and an iterator would be empty at its second reading."""
    return [given] if isinstance(given, str | Path) else list(given)


def as_inputs(given: Inputs) -> Inputs:
    return given if isinstance(given, Mapping) else listed(given)


def as_file_name(text: str) -> str:
    """The name that is spelt so in UTF-8, as a job sees it, whatever this machine's locale."""
    return os.fsdecode(text.encode(errors="surrogateescape"))


def with_slashes(path: Path | str) -> str:
    """On Windows, either kind of slash separates folders."""
    return os.fspath(path).replace(os.sep, "/")


def from_folder(folder: Path, path: str) -> str:
    """One that starts with a column is marked for `row_path`, since a row's value may be absolute."""
    return os.path.join(folder, *["."] * path.startswith("{"), path)


def row_path(template: str, row: Row) -> str:
    _, is_absolute, rest = (path := filled(template, row)).partition("/.//")
    if is_address(address := path if is_address(path) else path.partition("/./")[2]):
        return address
    return as_file_name(f"/{rest}" if is_absolute else path)


def as_text(path: str) -> str:
    return os.fsencode(path).decode(errors="surrogateescape")


def results_named(source: object) -> Excerpt | None:
    """What `job:17/PATH` names. Write `./job:17` for a file of that name."""
    if not (isinstance(source, str) and source.startswith("job:")):
        return None
    job, _, path = as_text(source).removeprefix("job:").partition("/")
    if "*" in path:
        raise TidepoolError(Code.INVALID, f"{source[:200]!r} names no one result. {_advice_on('*')}")
    if ".{" in job:  # each row names one job of that array
        job, path = submission_of(job), f"{job}/{path}"
    check_job_id(job)
    return Excerpt(path, job=job)


def jobs_in_data(data: Iterable[Path | str]) -> list[JobId]:
    named = list(filter(None, map(results_named, data)))
    for each in named:
        if each.path:
            advice = f"Write job:{each.job}, or give the path as an input."
            raise TidepoolError(Code.INVALID, f"Data is all of a job's results. {advice}")
    return list(dict.fromkeys(each.job for each in named if each.job))


def templates_of(spec: JobSpec, inputs: Inputs) -> list[str]:
    """All that may name a sweep's columns."""
    given = [*inputs, *inputs.values()] if isinstance(inputs, Mapping) else inputs
    paths = (as_text(os.fspath(each)) for each in given if not isinstance(each, bytes))
    return [*spec.command, *spec.env.values(), *spec.results, *paths]


def is_numbered(spec: JobSpec, inputs: Inputs) -> bool:
    """An array whose inputs or results name `{task}` is a sweep with that one column."""
    paths = templates_of(JobSpec((), results=spec.results), inputs)
    return bool(spec.array) and any("{task}" in path for path in paths)


def input_source(given: Path | str) -> tuple[str, Path | str]:
    """As `input_sources`, but an address is allowed too, and stays a text."""
    if not is_address(given):
        return input_sources([given])[0]
    require_address(address := as_text(str(given)))
    return as_file_name(address_name(address)), address


def input_sources(paths: Iterable[Path | str]) -> list[tuple[str, Path]]:
    """Each with the name that it lands under. Packing refuses two different files of one name."""
    sources = []
    for path in listed(paths):
        if not os.path.exists(path):
            text = os.fspath(path)
            raise TidepoolError(Code.INVALID, f"The input {text!r} does not exist. {_advice_on(text)}")
        sources.append((lands_as(with_slashes(path)), Path(path).absolute()))
    return sources


def data_name(path: Path | str) -> str:
    """Its base name, as the job sees it in /data."""
    if is_address(path):
        return address_name(as_text(str(path)))
    return dataset_named(path) or as_text(os.path.basename(os.path.abspath(path)))


def container_named(spec: JobSpec) -> str | None:
    """The path or name of a container that has yet to be uploaded."""
    return None if spec.root or spec.container in (None, NO_CONTAINER) else str(spec.container)


def data_sources(paths: Iterable[Path | str]) -> dict[str, Path]:
    sources: dict[str, Path] = {}
    for path in paths:
        if is_in_pool(path):
            continue
        if not os.path.exists(path):
            text = os.fspath(path)
            raise TidepoolError(Code.INVALID, f"The data {text!r} does not exist. {_advice_on(text)}")
        if not os.path.samefile(path, sources.setdefault(name := data_name(path), Path(path).absolute())):
            raise TidepoolError(Code.INVALID, f"Two different paths would both be /data/{name}. Rename one.")
    return sources


def pool_sources(data: Iterable[Path | str], taken: Iterable[str]) -> dict[str, str]:
    """The addresses and datasets in `data`, by their names in /data. `taken` are those of its paths."""
    sources = dict.fromkeys(taken, "")
    for each in (as_text(str(each)) for each in data if is_address(each) or dataset_named(each) is not None):
        if is_address(each):
            require_address(each)
        elif "/" in each:
            raise TidepoolError(Code.INVALID, f"A job gets a whole dataset, as pool:NAME, not {each[:80]!r}.")
        if sources.setdefault(name := data_name(each), each) != each:
            raise TidepoolError(Code.INVALID, f"Two different things would both be /data/{name}.")
    return {name: source for name, source in sources.items() if source}


def _advice_on(missing: str) -> str:
    if dataset_named(missing) is not None:
        return "A dataset goes in `data`."
    if re.search(r"\w\w:/", missing):
        return "An address starts with http://, https:// or s3://. In Python, give it as a text."
    if "\\" in missing:
        return "Separate folders with /."
    if "{" in missing:
        return "A column can be named only in an input, and only with `each`, or for {task} `array`."
    if "*" in missing or "?" in missing:
        return "Inputs take no wildcards: name each file, or their folder."
    return "Paths in a job file start from its folder."
