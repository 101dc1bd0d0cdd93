"""How calls travel to a job, and their outcomes back."""

import io
import linecache
import os
import pickle
import re
import sys
import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import cloudpickle

from tidepool.client import sent_files, sets
from tidepool.client.executor.job import entry, unpickling
from tidepool.client.executor.job.lacking import NOT_HERE, Lacking
from tidepool.client.executor.job.parcel import Outcome
from tidepool.client.executor.pickler import sent_classes
from tidepool.model.errors import Code, TidepoolError

_SENT = Path(sets.__file__), Path(sent_files.__file__), *sorted(Path(entry.__file__).parent.glob("*.py"))
_FRAME_WITHOUT_SOURCE = re.compile(r'^  File "(.*)", line (\d+), in .*\n(?!    )', re.MULTILINE)


class RemoteTraceback(Exception):
    """The cause of a call's exception, so that Python prints where in the job it was raised."""


def result_of(outcome: Outcome) -> Any:
    """Returns or raises what the call did."""
    script = os.path.abspath(getattr(sys.modules["__main__"], "__file__", ""))
    for path in outcome.sought:
        if path != script and os.path.exists(path):
            raise Lacking(NOT_HERE.format(path))
    if not outcome.traceback:
        return _Unpickler(io.BytesIO(outcome.pickled)).load()
    try:
        error = _Unpickler(io.BytesIO(outcome.pickled)).load()
    except Exception:
        error = RuntimeError(f"{outcome.traceback.splitlines()[-1]} (which cannot be pickled)")
    raise error from RemoteTraceback("\n" + _FRAME_WITHOUT_SOURCE.sub(_with_source, outcome.traceback))


def write_program(path: Path, calls: Iterable[tuple[bytes, bytes, int]]) -> None:
    """A zip archive that Python runs. It brings cloudpickle, so a job needs nothing installed."""
    with zipfile.ZipFile(path, "w") as archive:
        for name in ("__main__", entry.FOR_WORKERS):
            archive.writestr(f"{name}.py", Path(entry.__file__).read_bytes())
        for package in ("", "/executor"):
            archive.writestr(f"{entry.PACKAGE_IN_A_JOB}{package}/__init__.py", b"")
        for source in _SENT:
            name = source.relative_to(_SENT[0].parent).as_posix()
            archive.writestr(f"{entry.PACKAGE_IN_A_JOB}/{name}", source.read_bytes())
        for source in Path(cloudpickle.__file__).parent.glob("*.py"):
            archive.writestr(f"cloudpickle/{source.name}", source.read_bytes())
        archive.writestr("python", entry.python_version())
        once: dict[bytes, bytes] = {}
        archive.writestr("calls", pickle.dumps([(once.setdefault(f, f), *rest) for f, *rest in calls]))


def outcomes_in(content: bytes) -> list[Outcome]:
    theirs, _, outcomes = content.partition(b"\n")
    if theirs.decode() != (ours := entry.python_version()):
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"Your Python is {ours} and the job's is {theirs.decode()}, so it cannot run your functions. "
            f'Bring your own, with Executor(container="docker://python:{ours.split()[1]}-slim") or a conda '
            "environment as `software`, or run this program with the job's version.",
        )
    return [Outcome(*each) for each in pickle.loads(outcomes)]


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        """cloudpickle would replace the methods of a class that comes back with the job's copies."""
        if (module, name) == unpickling.MAKES_A_CLASS:
            return unpickling.class_once
        if module.startswith(f"{entry.PACKAGE_IN_A_JOB}."):
            module = module.replace(entry.PACKAGE_IN_A_JOB, entry.PACKAGE_AT_HOME, 1)
        if module.startswith("pathlib") and name == "PosixPath":  # which Windows cannot make
            return Path
        found: Callable[..., Any] = super().find_class(module, name)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda kind, state: kind if kind in sent_classes else found(kind, state)
        return found


def _with_source(frame: re.Match[str]) -> str:
    """The job has none of the user's files to quote."""
    line = linecache.getline(frame[1], int(frame[2])).strip()
    return f"{frame[0]}    {line}\n" if line else frame[0]
