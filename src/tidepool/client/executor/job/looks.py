"""A call's looks at its caller's paths, which the job lacks. It might go on without what is there.

A name that is known to lie beside a module fails it at once. The rest are left for the caller to test.
"""

import os
import re
import sys
from collections.abc import Callable
from functools import wraps
from itertools import islice
from pathlib import PurePath
from traceback import walk_stack
from typing import Any

from .lacking import NOT_HERE, Lacking, fatal_uses
from .parcel import Imports

_OPENS = {"open", "sqlite3.connect"}
_LISTINGS = {"os.listdir", "os.scandir"}
_SEARCHES = {"glob.glob", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}
_STARTS = {"subprocess.Popen", "os.system", "os.exec", "os.posix_spawn"}
_TOP_PARTS = 3  # as in /home/ada
_MOST_SOUGHT = 100_000


class Looks:
    def __init__(self, imports: Imports) -> None:
        self._home, self._files = imports.home, {each.file for each in imports.sources.values()}
        self._beside: dict[str, list[str] | None] = {}
        self._tops: tuple[str, ...] = ()  # of the caller's folders
        self._holders: set[str] = set()  # the folders on the way to her modules
        self._sought: set[str] = set()
        sys.addaudithook(self._on_event)

    def watch(self, beside: dict[str, list[str] | None]) -> None:
        """What an import made of a file has been compared with the caller's, so only later looks count."""
        folders = [PurePath(each) for each in (*beside, self._home) if each.startswith("/") and each != "/"]
        if folders and not self._tops:
            vars(os).update({name: self._watched(getattr(os, name)) for name in ("stat", "lstat", "access")})
        self._beside = {folder: names for folder, names in beside.items() if not _exists(folder)}
        self._tops = tuple({f"{PurePath(*each.parts[:_TOP_PARTS])}/" for each in folders})
        self._holders = {str(each) for folder in folders for each in (folder, *folder.parents)}

    def note(self, path: str) -> None:
        if len(self._sought) >= _MOST_SOUGHT:
            self._refuse(path)
        self._sought.add(path)

    def take_sought(self) -> list[str]:
        """Those that the job has not got, nor made since."""
        sought, self._sought = self._sought, set()
        return sorted(each for each in sought if not _exists(each))

    def _watched(self, real: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(real)
        def look(path: Any, *more: Any, **options: Any) -> Any:
            self._look_at(path)
            return real(path, *more, **options)

        for functions in (
            os.supports_fd,
            os.supports_dir_fd,
            os.supports_follow_symlinks,
            os.supports_effective_ids,
        ):
            functions.update([look] * (real in functions))
        return look

    def _look_at(self, given: object, is_listed: bool = False) -> None:
        text = os.fsdecode(given) if isinstance(given, str | bytes | PurePath) else ""
        if not f"{text}/".startswith((*self._tops, *self._beside)) or "\0" in text:
            return
        name = str(path := PurePath(os.path.normpath(text)))
        on_the_path = (os.path.normpath(str(each)) for each in sys.path)
        is_code = "__pycache__" in path.parts or name in self._files or name in on_the_path  # which has come
        if is_code or (name in self._holders and not is_listed) or _exists(name) or _is_harmless():
            return
        if folder := next((each for each in path.parents if str(each) in self._beside), None):
            names = self._beside[str(folder)]
            if names is not None and path.parts[len(folder.parts)] in names and name not in self._beside:
                self._refuse(name)
        self.note(name)

    def _refuse(self, path: str) -> None:
        fatal_uses.append(NOT_HERE.format(path))
        raise Lacking(fatal_uses[-1])

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in _OPENS or event in _LISTINGS or event in _SEARCHES:
            self._look_at(arguments[0], is_listed=event not in _OPENS)
        elif event in _STARTS and self._tops:
            words = arguments[0] if event == "os.system" else arguments[1]
            for word in words if isinstance(words, list | tuple) else [words]:
                text = os.fsdecode(word) if isinstance(word, str | bytes | PurePath) else ""
                paths = re.findall(r"""(?<![\w./])/[^\s'"`;|&<>():,*?]+""", text)
                for path in (text, *paths):
                    if path.startswith(self._tops) and os.path.normpath(path) not in self._holders:
                        self.note(path)
        # A search of a folder that only the caller has would find nothing, and raise nothing.
        if event in _SEARCHES and isinstance(arguments[0], str | PurePath):
            sought, home = PurePath(arguments[0]), PurePath(self._home)
            top = PurePath(*sought.parts[: len(home.parts) + 1])  # which may be there as `software`
            is_here = os.access(home, os.W_OK) or (top != home and _exists(top))
            if sought.is_relative_to(home) and home.name and not is_here:
                raise Lacking(NOT_HERE.format(sought))


def _exists(path: str | PurePath, access: Callable[..., bool] = os.access) -> bool:
    return "\0" not in str(path) and access(path, os.F_OK)


def _is_harmless() -> bool:
    """Whether the look is an import's, for the lines of a traceback, or only to spell a path out."""
    frames = (frame for frame, _ in islice(walk_stack(sys._getframe()), 8))
    places = ((each.f_globals.get("__name__", ""), each.f_code.co_name) for each in frames)
    return any(
        module in ("linecache", "inspect") or name in ("resolve", "realpath", "_fill_cache")
        for module, name in places
    )
