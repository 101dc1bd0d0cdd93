"""Lets a call read its inputs' files by the paths that they have at home, such as those made from `__file__`.

Only such reads are led to the job's copy. Any other use of those paths would differ from home's in silence,
so the importer fails the call for it.
"""

import builtins
import io
import os
from collections.abc import Callable
from functools import partial, wraps
from typing import Any

_WRITES = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_exists = partial(os.access, mode=os.F_OK)


class HomePaths:
    """`check` sees each look at a path that is led nowhere."""

    def __init__(self, check: Callable[[object], None]) -> None:
        self._check, self._work, self._is_installed = check, os.getcwd(), False
        self._names: dict[str, str] = {}
        self.followed = ""  # a path that the call has been led to believe in

    def lead(self, names: dict[str, str], must_check: bool) -> None:
        """`names` has each input's name in the job."""
        self.followed = ""
        self._names = {path: name for path, name in names.items() if not _exists(path)}
        if (self._names or must_check) and not self._is_installed:
            self._is_installed = True
            for name in ("stat", "access", "listxattr", "getxattr"):
                _replace(os, name, self._look)
            _replace(os, "open", self._open_descriptor)
            _replace(os, "lstat", self._only_check)  # or one input would resolve to two paths
            vars(builtins)["open"] = _replace(io, "open", self._open)

    def here(self, given: object) -> str | None:
        path = os.fspath(given) if isinstance(given, os.PathLike) else given
        if not (self._names and isinstance(path, str) and path.startswith("/")):
            return None
        top = path = os.path.normpath(path)
        while top and top not in self._names:
            top = top.rpartition("/")[0]
        return os.path.join(self._work, self._names[top]) + path[len(top) :] if top else None

    def _only_check(self, real: Callable[..., Any], path: Any, *more: Any, **options: Any) -> Any:
        self._check(path)
        return real(path, *more, **options)

    def _look(self, real: Callable[..., Any], path: Any, *more: Any, **options: Any) -> Any:
        if not (here := self.here(path)):
            return self._only_check(real, path, *more, **options)
        if not here.endswith(".py"):  # which warnings and tracebacks read
            self.followed = os.fspath(path)
        try:
            return real(here, *more, **options)
        except OSError as error:
            error.filename = os.fspath(path)
            raise

    def _open_descriptor(
        self, real: Callable[..., Any], path: Any, flags: int, *more: Any, **how: Any
    ) -> Any:
        if flags & _WRITES or not self.here(path):
            return real(path, flags, *more, **how)
        return self._look(real, path, flags, *more, **how)

    def _open(self, real: Callable[..., Any], file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        if not (self.here(file) and set(mode) <= set("rbt")):
            return real(file, mode, *more, **options)
        opened = self._look(real, file, mode, *more, **options)
        binary = getattr(opened, "buffer", opened)
        getattr(binary, "raw", binary).name = os.fspath(file)
        return opened


class _Builtin(partial[Any]):
    """As a function in C, it becomes no method in a class, and is pickled by name."""

    def __get__(self, *_: object) -> "_Builtin":
        return self

    def __reduce__(self) -> Any:
        return vars(self)["__name__"]


def _replace(module: object, name: str, wrapper: Callable[..., Any]) -> object:
    real = getattr(module, name)
    setattr(module, name, new := wraps(real)(_Builtin(wrapper, real)))
    vars(new)["__module__"] = vars(module)["__name__"]
    for able in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks, os.supports_effective_ids):
        able.update([new] * (real in able))
    return new
