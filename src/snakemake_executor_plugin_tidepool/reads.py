"""Notes the files that a Snakefile's own code opens or looks for, and the folders that it lists.

Every job evaluates the Snakefile again, so it needs them too, and nothing declares them.
"""

import os
import re
import sys
from contextlib import suppress
from importlib.util import source_from_cache
from traceback import walk_stack
from typing import Any

from snakemake_executor_plugin_tidepool.looks import on_looks

WORD = re.compile(r"""[^\s'"`;|&<>()=,]+""")
_LISTINGS = ("os.scandir", "os.listdir")
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0}  # with the place of each among the event's arguments
# The parts of Snakemake that call a rule's functions, wherever those are defined, or that load its sources.
_ON_ITS_BEHALF = ("snakemake.rules", "snakemake.resources", "snakemake.sourcecache")


class SnakefileReads:
    def __init__(self) -> None:
        self.files: set[str] = set()
        self.folders: set[str] = set()
        self.names: set[str] = set()
        self.words: set[str] = set()  # of the commands that it runs, which may be files
        self._project = ""

    def start(self) -> None:
        if not self._project:
            self._project = os.getcwd()
            sys.addaudithook(self._on_event)
            on_looks(self._look)

    def _look(self, real: Any, path: Any, *more: Any, **options: Any) -> Any:
        answer = real(path, *more, **options)
        self._note(path, self.names)
        return answer

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in _LISTINGS:
            self._note(arguments[0] or ".", self.folders)
        elif event == "sqlite3.connect" or (event == "open" and not arguments[2] & os.O_TRUNC):
            self._note(arguments[0], self.files, is_sent=True)
        elif event in _COMMANDS and _is_for_a_snakefile(is_sent=True):
            command = arguments[_COMMANDS[event]]
            for part in map(os.fsdecode, command if isinstance(command, list | tuple) else [command]):
                for word in filter(None, (part, *WORD.findall(part))):
                    self._note(word, self.words, is_sent=True)

    def _note(self, file: Any, noted: set[str], is_sent: bool = False) -> None:
        if isinstance(file, int) or not _is_for_a_snakefile(is_sent):
            return
        path = os.path.abspath(given := os.fsdecode(file))
        is_near = not os.path.isabs(given) or path.startswith((f"{self._project}/", f"{os.getcwd()}/"))
        if is_near and "/.snakemake/" not in path and not path.startswith(f"{sys.prefix}/"):
            with suppress(ValueError):
                path = source_from_cache(path)
            noted.add(path)


def _is_for_a_snakefile(is_sent: bool) -> bool:
    """Snakemake's own looks count, since a job repeats them. Its reads do not: it checksums each input."""
    is_on_its_behalf = False
    for frame, _ in walk_stack(sys._getframe()):
        scope, code = frame.f_globals, frame.f_code
        if (module := str(scope.get("__name__"))).startswith("tidepool."):  # as it packs the software
            return False
        is_on_its_behalf |= module in _ON_ITS_BEHALF
        if {"workflow", "rules", "checkpoints"} <= scope.keys():
            # A Snakefile runs with the globals of one of Snakemake's modules.
            is_snakemakes = code.co_filename == getattr(scope.get("__spec__"), "origin", None)
            if is_on_its_behalf or not (is_sent and is_snakemakes):
                return not code.co_name.startswith("__rule_")  # the body of a local rule
    return False
