"""Imports the user's own modules in a job, from the texts that the caller has sent."""

import __future__

import ast
import os
import pkgutil
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from importlib.abc import Loader
from importlib.machinery import (
    EXTENSION_SUFFIXES,
    ExtensionFileLoader,
    FileFinder,
    ModuleSpec,
    PathFinder,
    SourceFileLoader,
)
from importlib.resources.readers import FileReader
from importlib.util import spec_from_file_location
from itertools import takewhile
from pathlib import Path
from types import ModuleType

from ...sent_files import SentFiles
from .generators import SeededGenerators
from .lacking import NOT_HERE, Lacking, stand_in
from .looks import Looks
from .parcel import Imports
from .setting_up import sets_a_library_up
from .unpickling import loads

_MAY_SET_UP = (
    "{}, line {} fails in the job, and may set a library up. "
    "Put what it reads in `inputs`, and name that by a relative path."
)


class _Folder:
    """A package's, so that `pkgutil` finds the modules that came as texts."""

    def __init__(self, path: str, sent: dict[str, bool]) -> None:
        self._sent, self._finder = (
            sent,
            FileFinder(path, (ExtensionFileLoader, EXTENSION_SUFFIXES), (SourceFileLoader, [".py"])),
        )

    def find_spec(self, name: str, target: ModuleType | None = None) -> ModuleSpec | None:
        return self._finder.find_spec(name, target)

    def iter_modules(self, prefix: str = "") -> list[tuple[str, bool]]:
        found = dict(vars(pkgutil)["iter_importer_modules"](self._finder)) | self._sent
        return [(prefix + name, found[name]) for name in sorted(found)]


class Importer(Loader):
    def __init__(self, imports: Imports, generators: SeededGenerators) -> None:
        self._sources, self._imported, self._small_values, self._home, self._beside = imports
        self._generators, self._files = generators, SentFiles(os.getcwd())
        self._borrowed: dict[tuple[str, str], bytes | None] = {}  # the small values that an import wanted
        self._first = ""  # on the path as the calls find it
        self._stamps: dict[str, tuple[str, object]] = {}  # of each module's place in the job's folder
        self._namesakes: set[str] = set()  # that a call has imported in place of the caller's
        self.looks = Looks(imports)
        sys.meta_path.insert(0, self)

    def begin_calls(self, beside: dict[str, list[str] | None]) -> None:
        self.looks.watch(beside)
        self._first, home = sys.path[0], os.path.join(self._home, "")
        for name, (file, *_) in self._sources.items():
            if file and file.startswith(home):
                self._stamps[name] = (path := os.path.abspath(file.removeprefix(home))), _stamp(path)

    def get_data(self, path: str) -> bytes:
        """Without this, `pkgutil.get_data` would give None."""
        return Path(path).read_bytes()

    def get_resource_reader(self, name: str) -> object:
        """Without this, `importlib.resources` would find a package empty.

        It gets the job's copy if that is whole. Otherwise it gets the caller's path, where a look fails.
        """
        source, here = self._sources[name], Path(*name.split(".")).absolute()
        here, home = here if source.is_package else here.parent, Path(source.file or "-")
        names = [home.name, *(self._beside.get(str(home.parent)) or ())] if source.file else ["."]
        is_whole = all(os.path.lexists(here / each) for each in names)
        if not (is_whole or source.file):
            raise Lacking(NOT_HERE.format(here))
        return FileReader(SourceFileLoader(name, str(here / home.name if is_whole else home)))

    def import_all(self) -> None:
        for name in self._imported:
            import_module(name)

    def serves(self, other: Imports) -> bool:
        """Whether importing for another call would have done the very same."""
        is_same = (other.sources, other.imported, other.home) == (self._sources, self._imported, self._home)
        return is_same and all(other.small_values.get(key) == each for key, each in self._borrowed.items())

    def _in_its_place(self, name: str) -> ModuleSpec | None:
        """A namesake in a folder that the call has put first, or a text that it has written."""
        added = takewhile(lambda each: each != self._first, sys.path)
        for folder in added if self._first and "." not in name else ():
            at_home = os.path.normpath(os.path.join(self._home, folder, name))
            if self._sources[name].file in (places := (f"{at_home}.py", f"{at_home}/__init__.py")):
                break
            if (found := PathFinder.find_spec(name, [folder])) and found.origin:
                self._namesakes.add(name)
                return found
            for place in places:
                self.looks.note(place)
        path, stamp = self._stamps.get(name, ("", None))
        return spec_from_file_location(name, path) if _stamp(path) not in (None, stamp) else None

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name not in self._sources or ("." in name and name.partition(".")[0] in self._namesakes):
            return None
        if other := self._in_its_place(name):
            return other
        spec = ModuleSpec(name, self, origin=self._sources[name].file)
        spec.has_location = bool(spec.origin)
        if self._sources[name].is_package:  # its compiled parts may be among the job's inputs
            spec.submodule_search_locations = [here := os.path.abspath(name.replace(".", "/"))]
            inner = {
                n.rpartition(".")[2]: s.is_package
                for n, s in self._sources.items()
                if n.rpartition(".")[0] == name
            }
            for folder in filter(None, (here, os.path.dirname(spec.origin or ""))):
                sys.path_importer_cache[folder] = _Folder(here, inner)
        return spec

    def exec_module(self, module: ModuleType) -> None:
        file, text, _ = self._sources[name := module.__name__]
        tree = ast.parse(text, file or name)
        whole = compile(tree, file or name, "exec")
        if name not in self._imported:
            with self._generators.importing(module):
                exec(whole, vars(module))
            return
        flags = whole.co_flags & __future__.annotations.compiler_flag
        with _silence(), self._files.kept(self._home):  # the caller has had what it prints and writes
            for statement in tree.body:
                self._run(statement, module, flags)
        module.__doc__ = ast.get_docstring(tree, clean=False)

    def _run(self, statement: ast.stmt, module: ModuleType, flags: int) -> None:
        """A statement may fail for want of a file or a package. What it made arrives as state."""
        file, scope = module.__file__ or "", vars(module)
        for each in (flags, __future__.annotations.compiler_flag):
            try:
                return exec(compile(ast.Module([statement], []), file, "exec", each), scope)
            except (Exception, SystemExit) as raised:
                error = raised
            if not isinstance(statement, ast.FunctionDef | ast.ClassDef):
                break
        if isinstance(statement, ast.Import) and len(statement.names) > 1:
            for alias in statement.names:
                self._run(ast.copy_location(ast.Import([alias]), statement), module, flags)
            return None
        if not isinstance(error, Lacking) and sets_a_library_up(
            statement, module.__name__, self._sources, error
        ):
            error.add_note(_MAY_SET_UP.format(file, statement.lineno))
            raise error
        for name in _bound_by(statement) - scope.keys():
            scope[name] = stand_in(f"{file}, line {statement.lineno} fails in the job: {error!r}")
            small = self._borrowed[module.__name__, name] = self._small_values.get((module.__name__, name))
            if small:
                with suppress(ImportError, AttributeError):
                    scope[name] = loads(small)
        return None


def _stamp(path: str) -> object:
    with suppress(OSError):
        return (status := os.stat(path)).st_mtime_ns, status.st_size
    return None


def _bound_by(node: ast.AST) -> set[str]:
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
        return {node.name}
    if isinstance(node, ast.alias):
        return {node.asname or node.name.partition(".")[0]}
    if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
        return {node.id}
    return set[str]().union(*map(_bound_by, ast.iter_child_nodes(node)))


@contextmanager
def _silence() -> Iterator[None]:
    def point(descriptors: list[int]) -> None:
        sys.stdout.flush()
        sys.stderr.flush()
        for number, descriptor in enumerate(descriptors, 1):
            os.dup2(descriptor, number)
            os.close(descriptor)

    kept = [os.dup(1), os.dup(2)]
    point([os.open(os.devnull, os.O_WRONLY) for _ in kept])
    try:
        yield
    finally:
        point(kept)
