"""Sees which files Python code looks for. This file travels with jobs, and imports nothing of Tidepool's."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

_USES = ("open", "os.", "glob.", "pathlib.", "shutil.", "subprocess.", "sqlite3.connect")


def on_looks(look: Callable[..., Any]) -> None:
    """It takes the place of each function that raises no audit event, and is given that first."""

    def replace(name: str, real: Any) -> None:
        def instead(path: Any, *more: Any, **options: Any) -> Any:
            return look(real, path, *more, **options)

        for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
            if real in functions:
                functions.add(instead)
        setattr(os, name, instead)

    for name in ("stat", "lstat", "access"):
        replace(name, getattr(os, name))


def forbid(absent: dict[str, str], record: str) -> None:
    """Each path has its complaint, which is also written to `record`, since the code may catch it."""
    tops = {_top_of(Path(path)): complaint for path, complaint in absent.items()}

    def check(*arguments: object) -> None:
        for top, complaint in tops.items():
            if top in repr(arguments):
                Path(record).write_text(complaint)
                raise RuntimeError(complaint)

    def look(real: Any, path: Any, *more: Any, **options: Any) -> Any:
        check(path)
        return real(path, *more, **options)

    def on_event(event: str, arguments: tuple[object, ...]) -> None:
        if event.startswith(_USES) and arguments[:1] != (record,):
            check(*arguments)

    sys.addaudithook(on_event)
    on_looks(look)


def _top_of(path: Path) -> str:
    """How it begins, with the paths that are made from it, such as its folder or its index."""
    missing = [folder for folder in path.parents[:-2] if not folder.exists()]
    return str(missing[-1] if missing else path.with_suffix(""))
