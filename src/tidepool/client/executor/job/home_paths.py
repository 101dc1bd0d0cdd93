"""Lets a call read its inputs by the paths that they have at home, such as those made from `__file__`.

Only what lies within an input is led to the job's copy, so a folder that can be listed is whole. Writes are
not, since they would seem to reach the caller's files.
"""

import builtins
import io
import os
from collections.abc import Callable, Iterator
from functools import partial, wraps
from typing import Any

_WRITES = os.O_WRONLY | os.O_RDWR | os.O_CREAT | os.O_TRUNC
_ABSENT = "/proc/absent"
_exists = partial(os.access, mode=os.F_OK)


class HomePaths:
    """`check` sees each look at a path that is led nowhere."""

    def __init__(self, check: Callable[[object], None]) -> None:
        self._check, self._work, self._is_installed = check, os.getcwd(), False
        self._names: dict[str, str] = {}

    def lead(self, names: dict[str, str], must_check: bool) -> None:
        """`names` has each input's name in the job. That of a folder whose contents were sent is empty."""
        self._names = {path: name for path, name in names.items() if not _exists(path)}
        if (self._names or must_check) and not self._is_installed:
            self._is_installed = True
            for name in ("stat", "lstat", "access", "readlink", "listxattr", "getxattr"):
                _replace(os, name, self._look)
            _replace(os, "open", self._open_descriptor)
            _replace(os, "listdir", self._list)
            _replace(os, "scandir", self._scan)
            vars(builtins)["open"] = _replace(io, "open", self._open)

    def here(self, given: object) -> str | None:
        path = os.fspath(given) if isinstance(given, os.PathLike) else given
        if not (self._names and isinstance(path, str) and path.startswith("/")):
            return None
        top = path = os.path.normpath(path)
        while top and top not in self._names:
            top = top.rpartition("/")[0]
        if not top:
            return None
        if top != path and not self._names[top]:  # all that it holds at home has a name of its own
            return _ABSENT
        return os.path.join(self._work, self._names[top]) + path[len(top) :]

    def _look(self, real: Callable[..., Any], path: Any, *more: Any, **options: Any) -> Any:
        if not (here := self.here(path)):
            self._check(path)
            return real(path, *more, **options)
        try:
            return real(here, *more, **options)
        except OSError as error:
            error.filename = os.fspath(path)
            raise

    def _open_descriptor(
        self, real: Callable[..., Any], path: Any, flags: int, *more: Any, **how: Any
    ) -> Any:
        return real(path if flags & _WRITES else self.here(path) or path, flags, *more, **how)

    def _open(self, real: Callable[..., Any], file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
        if not (self.here(file) and set(mode) <= set("rbt")):
            return real(file, mode, *more, **options)
        opened = self._look(real, file, mode, *more, **options)
        binary = getattr(opened, "buffer", opened)
        getattr(binary, "raw", binary).name = os.fspath(file)
        return opened

    def _list(self, real: Callable[..., Any], path: Any = None) -> Any:
        if not self.here(path):
            return real(path)
        return [name for name in self._look(real, path) if self.here(os.path.join(path, name)) != _ABSENT]

    def _scan(self, real: Callable[..., Any], path: Any = None) -> Any:
        if not self.here(path):
            return real(path)
        entries = (_Entry(each, os.path.join(path, each.name)) for each in list(self._look(real, path)))
        return _Listing(each for each in entries if self.here(each.path) != _ABSENT)


class _Entry:
    def __init__(self, real: os.DirEntry[str], path: str) -> None:
        self._real, self.path = real, path

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)

    def __fspath__(self) -> str:
        return self.path


class _Listing(Iterator[_Entry]):
    def __init__(self, entries: Iterator[_Entry]) -> None:
        self._entries = entries

    def __next__(self) -> _Entry:
        return next(self._entries)

    def __enter__(self) -> "_Listing":
        return self

    def close(self, *_: object) -> None:
        """Its folder has been read already."""

    __exit__ = close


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
