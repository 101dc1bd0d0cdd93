"""Imports the user's own modules in a job, from the texts that the caller has sent."""

import __future__

import ast
import os
import pkgutil
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import wraps
from importlib import import_module
from importlib.abc import Loader
from importlib.machinery import (
    EXTENSION_SUFFIXES,
    ExtensionFileLoader,
    FileFinder,
    ModuleSpec,
    SourceFileLoader,
)
from itertools import islice
from pathlib import Path, PurePath
from traceback import walk_stack
from types import ModuleType
from typing import Any

from ...sent_files import SentFiles
from .generators import SeededGenerators
from .lacking import Lacking, fatal_uses, is_stand_in, stand_in
from .parcel import Imports
from .unpickling import loads

_NOT_HERE = "The job has no {}. Put it in `inputs`, and name it by a relative path."
_LOOKS = {"open", "os.listdir", "os.scandir", "sqlite3.connect"}
_SEARCHES = {"glob.glob", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}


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
        sys.meta_path.insert(0, self)
        sys.addaudithook(self._on_event)
        self._is_watching = False

    def watch(self, beside: dict[str, list[str] | None]) -> None:
        """From now on a look at a file beside a module fails the call, which might go on without it.

        What an import made of one has been compared with the caller's.
        """

        def watched(real: Callable[..., Any]) -> Callable[..., Any]:
            @wraps(real)
            def look(path: Any, *more: Any, **options: Any) -> Any:
                self._require_not_at_home(path)
                return real(path, *more, **options)

            for functions in (
                os.supports_fd,
                os.supports_dir_fd,
                os.supports_follow_symlinks,
                os.supports_effective_ids,
            ):
                functions.update([look] * (real in functions))
            return look

        self._beside = {folder: names for folder, names in beside.items() if not _exists(folder)}
        if self._beside and not self._is_watching:
            vars(os).update({name: watched(getattr(os, name)) for name in ("stat", "lstat", "access")})
            self._is_watching = True

    def get_data(self, path: str) -> bytes:
        """Without this, `pkgutil.get_data` would give None."""
        return Path(path).read_bytes()

    def _require_not_at_home(self, given: object) -> None:
        if not isinstance(given, str | PurePath) or not str(given).startswith(tuple(self._beside)):
            return
        path = PurePath(os.path.normpath(given))
        if "__pycache__" in path.parts or str(path) in sys.path:  # code has come in another way
            return
        if folder := next((each for each in path.parents if str(each) in self._beside), None):
            names = self._beside[str(folder)]
            is_at_home = path.suffix != ".py" if names is None else path.parts[len(folder.parts)] in names
            if is_at_home and str(path) not in self._beside and not _exists(path) and not _is_harmless():
                fatal_uses.append(_NOT_HERE.format(path))
                raise Lacking(fatal_uses[-1])

    def import_all(self) -> None:
        for name in self._imported:
            import_module(name)

    def serves(self, other: Imports) -> bool:
        """Whether importing for another call would have done the very same."""
        is_same = (other.sources, other.imported, other.home) == (self._sources, self._imported, self._home)
        return is_same and all(other.small_values.get(key) == each for key, each in self._borrowed.items())

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """A search of a folder that only the caller has would find nothing, and raise nothing."""
        if event in _LOOKS and self._is_watching:
            self._require_not_at_home(arguments[0])
        if event in _SEARCHES and isinstance(arguments[0], str | PurePath):
            path, home = PurePath(arguments[0]), PurePath(self._home)
            top = PurePath(*path.parts[: len(home.parts) + 1])  # which may be there as `software`
            is_here = os.access(home, os.W_OK) or (top != home and os.path.exists(top))
            if path.is_relative_to(home) and home.name and not is_here:
                raise Lacking(_NOT_HERE.format(path))

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name not in self._sources:
            return None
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
        acted_on = scope.get(_subject_of(statement))
        if self._is_a_librarys(acted_on) and not isinstance(error, Lacking):  # no state brings what it sets
            raise error
        for name in _bound_by(statement) - scope.keys():
            scope[name] = stand_in(f"{file}, line {statement.lineno} fails in the job: {error!r}")
            small = self._borrowed[module.__name__, name] = self._small_values.get((module.__name__, name))
            if small:
                with suppress(ImportError, AttributeError):
                    scope[name] = loads(small)
        return None

    def _is_a_librarys(self, value: object) -> bool:
        if is_stand_in(value):
            return False
        module = value.__name__ if isinstance(value, ModuleType) else str(getattr(value, "__module__", ""))
        if isinstance(value, type) or module in (*self._sources, "logging") or module not in sys.modules:
            return False  # a log's file changes no answer
        if isinstance(value, ModuleType):
            return True
        return any(
            value is each
            for name in (module, module.partition(".")[0])
            for each in vars(sys.modules[name]).values()
        )


def _exists(path: str | PurePath, access: Callable[..., bool] = os.access) -> bool:
    return access(path, os.F_OK)


def _is_harmless() -> bool:
    """Whether the look is for the lines of a traceback or a warning, or only to spell a path out."""
    frames = (frame for frame, _ in islice(walk_stack(sys._getframe()), 8))
    places = ((each.f_globals.get("__name__", ""), each.f_code.co_name) for each in frames)
    return any(
        module in ("linecache", "inspect") or name in ("resolve", "realpath") for module, name in places
    )


def _subject_of(statement: ast.stmt) -> str:
    """The `a` of `a.b(...)` or `a.b().c = ...`."""
    node: ast.AST = statement.targets[0] if isinstance(statement, ast.Assign) else statement
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) else ""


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
