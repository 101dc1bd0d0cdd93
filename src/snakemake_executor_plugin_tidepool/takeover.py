"""Lets a run take over the jobs of an earlier one that was cut off, as by closing its terminal."""

import os
import stat
from collections.abc import Mapping
from contextlib import suppress
from functools import lru_cache, partial
from math import inf
from pathlib import Path
from typing import Any

from blake3 import blake3
from msgspec.structs import replace

from snakemake_executor_plugin_tidepool.files import JobFiles
from snakemake_executor_plugin_tidepool.in_job import PLAN, survey
from snakemake_executor_plugin_tidepool.values import canonical
from tidepool.client import Code, JobState, TidepoolError, contents
from tidepool.client.session import Session, has_stopped
from tidepool.model import unsent
from tidepool.model.spec import Bundle, JobSpec

FOLDER = Path(".snakemake", "tidepool")
VARIABLE = "SNAKEMAKE_JOB_NOTE"
_OF_ONE_RUN = {each.lstrip("/") for each in (PLAN, unsent.LIST, unsent.OUTSIDE)}


class Note:
    """Names the job that is making some files. Snakemake's lock lets only one run make them."""

    def __init__(
        self, session: Session, files: JobFiles, changes: dict[str, Any], inputs: Mapping[str, Path | bytes]
    ) -> None:
        """Its mark covers the rule, and the content of the job's files and software, but no limit or flag."""
        self._session, self._spec = session, (spec := replace(session.spec, **changes))
        bundles = {"software": spec.software, "container": spec.container or session.default_container}
        bundles |= {f"data/{name}": each for name, each in spec.data.items()}
        software = {n: contents.as_software(each) for n, each in bundles.items() if isinstance(each, Bundle)}
        sent = {name: _content(each) for name, each in inputs.items() if name not in _OF_ONE_RUN}
        given = files.work, sent, software, spec.env, set(spec.results), set(spec.campuses)
        self._path = FOLDER.absolute() / _digest(files.name)
        self.mark = (
            f"{self._path.name} {_digest(given)}"  # in the job's variables, as ids repeat across pools
        )

    def take_over(self) -> str | None:
        """The earlier job, if it was given the same and may yet succeed. Any other is removed."""
        session = self._session
        try:
            job = self._path.read_text()
            earlier = session.patiently(lambda: session.client.spec(job))
        except FileNotFoundError:
            return None
        except TidepoolError as error:
            if error.code not in (Code.NOT_FOUND, Code.FORBIDDEN, Code.INVALID):
                raise
            return None
        mark = earlier.env.get(VARIABLE, "")
        if mark.startswith(self._path.name) and (view := session.statuses([job]).get(job)):
            may_succeed = not has_stopped(view) and _has_room(earlier, self._spec)
            if mark == self.mark and (view.state is JobState.SUCCEEDED or may_succeed):
                return job
            session.discard(job)
        return None

    def write(self, job: str) -> None:
        with suppress(OSError):  # the job can do without it
            self._path.parent.mkdir(exist_ok=True)
            self._path.write_text(job)

    def remove(self) -> None:
        self._path.unlink(missing_ok=True)


def _has_room(earlier: JobSpec, wanted: JobSpec) -> bool:
    """Whoever raises a limit may know that the job would pass the old one."""
    lasts = not earlier.time_limit or earlier.time_limit >= (wanted.time_limit or inf)
    return lasts and earlier.memory >= wanted.memory and earlier.disk >= wanted.disk


def _content(source: Path | bytes) -> object:
    if isinstance(source, bytes):
        return source
    found = survey(str(source)).items()
    return {path: (each.mode, _held_by(path)) for path, each in found if "__pycache__" not in path.split("/")}


def _held_by(path: str) -> object:
    with suppress(OSError):  # of which its upload will tell
        if stat.S_ISREG((status := os.lstat(path)).st_mode):
            return _hash(path, status.st_ino, status.st_size, status.st_ctime_ns)
        return os.readlink(path)
    return None


@lru_cache(100_000)
def _hash(path: str, *_stamp: int) -> bytes:
    with open(path, "rb") as reader:
        summed = blake3()
        for piece in iter(partial(reader.read, 1 << 20), b""):
            summed.update(piece)
    return summed.digest()


def _digest(value: object) -> str:
    return blake3(canonical(value, {}) or os.urandom(16)).hexdigest(16)
