"""Notes the files that a Snakefile's own code opens, and the folders that it lists.

Every job evaluates the Snakefile again, so it needs them too, and nothing declares them.
"""

import os
import sys
from contextlib import suppress
from importlib.util import source_from_cache
from traceback import walk_stack
from typing import Any

_LISTINGS = ("os.scandir", "os.listdir")


class SnakefileReads:
    def __init__(self) -> None:
        self.files: set[str] = set()
        self.folders: set[str] = set()
        self._project = ""

    def start(self) -> None:
        if not self._project:
            self._project = os.getcwd()
            sys.addaudithook(self._note)

    def _note(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not (event in _LISTINGS or (event == "open" and not arguments[2] & os.O_ACCMODE)):
            return
        if isinstance(arguments[0], int) or not _is_for_a_snakefile():
            return
        path = os.path.abspath(given := os.fsdecode(arguments[0] or "."))
        is_near = not os.path.isabs(given) or path.startswith((f"{self._project}/", f"{os.getcwd()}/"))
        if is_near and "/.snakemake/" not in path and not path.startswith(f"{sys.prefix}/"):
            with suppress(ValueError):
                path = source_from_cache(path)
            (self.files if event == "open" else self.folders).add(path)


def _is_for_a_snakefile() -> bool:
    for frame, _ in walk_stack(sys._getframe()):
        if {"workflow", "rules", "checkpoints"} <= frame.f_globals.keys():
            return not frame.f_code.co_name.startswith("__rule_")  # the body of a local rule
    return False
