"""How calls travel to a job, and their outcomes back."""

import functools
import io
import linecache
import marshal
import pickle
import re
import sys
import threading
import zipfile
from collections.abc import Callable, Iterable
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakSet

import cloudpickle

from tidepool.client.executor import runner
from tidepool.model.errors import Code, TidepoolError

_FRAME_WITHOUT_SOURCE = re.compile(r'^  File "(.*)", line (\d+), in .*\n(?!    )', re.MULTILINE)
_CACHED = type(functools.cache(print))
_registry_lock = threading.RLock()  # cloudpickle has one list of modules for the whole process
_sent_classes: WeakSet[type] = WeakSet()


class RemoteTraceback(Exception):
    """The cause of a call's exception, so that Python prints where in the job it was raised."""


class Outcome(NamedTuple):
    pickled: bytes
    traceback: str
    seconds: float

    def result(self) -> Any:
        """Returns or raises what the call did."""
        if not self.traceback:
            return _Unpickler(io.BytesIO(self.pickled)).load()
        try:
            error = _Unpickler(io.BytesIO(self.pickled)).load()
        except Exception:
            error = RuntimeError(f"{self.traceback.splitlines()[-1]} (which cannot be pickled)")
        raise error from RemoteTraceback("\n" + _FRAME_WITHOUT_SOURCE.sub(_with_source, self.traceback))


def pickled(value: object, software: Path | None) -> bytes:
    """Code from the user's own files goes by value. What is installed, or in `software`, goes by name."""
    pickler = _Pickler(file := io.BytesIO(), software)
    with _registry_lock:
        try:
            pickler.dump(value)
        finally:
            for module in pickler.registered:
                cloudpickle.unregister_pickle_by_value(module)
    return file.getvalue()


def write_program(path: Path, calls: Iterable[tuple[bytes, bytes]]) -> None:
    """A zip archive that Python runs. It brings cloudpickle, so a job needs nothing installed."""
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("__main__.py", Path(runner.__file__).read_bytes())
        for source in Path(cloudpickle.__file__).parent.glob("*.py"):
            archive.writestr(f"cloudpickle/{source.name}", source.read_bytes())
        archive.writestr("python", runner.python_version())
        once: dict[bytes, bytes] = {}
        archive.writestr("calls", pickle.dumps([(once.setdefault(f, f), given) for f, given in calls]))


def outcomes_in(content: bytes) -> list[Outcome]:
    theirs, _, outcomes = content.partition(b"\n")
    if theirs.decode() != (ours := runner.python_version()):
        raise TidepoolError(
            Code.UNFIT_MACHINE,
            f"Your Python is {ours} and the job's is {theirs.decode()}, so it cannot run your functions. "
            f'Bring your own, with Executor(container="docker://python:{ours.split()[1]}-slim") or a conda '
            "environment as `software`, or run this program with the job's version.",
        )
    return [Outcome(*each) for each in pickle.loads(outcomes)]


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO, software: Path | None) -> None:
        super().__init__(file)
        self._software = software
        self.registered: list[ModuleType] = []

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the name of its file
            return marshal.loads, (marshal.dumps(value),)
        if isinstance(value, _CACHED) and self._own_module(value.__module__):  # it would go by name
            return _cached, (value.__wrapped__, value.cache_parameters())
        if isinstance(value, type):
            _sent_classes.add(value)
        if isinstance(value, type | FunctionType | ModuleType):
            module = self._own_module(value.__name__ if isinstance(value, ModuleType) else value.__module__)
            if module and module.__name__ not in cloudpickle.list_registry_pickle_by_value():
                cloudpickle.register_pickle_by_value(module)
                self.registered.append(module)
        return super().reducer_override(value)

    def _own_module(self, name: str) -> ModuleType | None:
        module = sys.modules.get(name)
        is_own = name == "__main__" or _is_own(getattr(module, "__file__", None) or "", self._software)
        return module if is_own else None


_cached = lambda function, options: functools.lru_cache(**options)(function)  # noqa: E731 (goes by value)


@functools.cache
def _is_own(file: str, software: Path | None) -> bool:
    path, installed = Path(file).resolve(), (Path(functools.__file__).resolve().parent, software)
    return (
        file.endswith(".py")
        and not {"site-packages", "dist-packages"}.intersection(path.parts)
        and not any(path.is_relative_to(folder) for folder in installed if folder)
        and path.parent != Path(cloudpickle.__file__).resolve().parent
    )


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        """cloudpickle would replace the methods of a class that comes back with the job's copies."""
        found: Callable[..., Any] = super().find_class(module, name)
        if module.startswith("cloudpickle") and name == "_class_setstate":
            return lambda kind, state: kind if kind in _sent_classes else found(kind, state)
        return found


def _with_source(frame: re.Match[str]) -> str:
    """The job has none of the user's files to quote."""
    line = linecache.getline(frame[1], int(frame[2])).strip()
    return f"{frame[0]}    {line}\n" if line else frame[0]
