"""Whether a module's statement may set a library up. No state brings that, so it must not be passed over."""

import ast
import sys
from collections.abc import Iterator, Mapping
from functools import cache
from types import FunctionType, ModuleType

from .lacking import is_stand_in
from .parcel import Source

_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)
# Their settings travel, or they have none that a failed statement could have been about to change.
_HARMLESS = "bisect csv gc heapq json logging numpy pickle random shutil subprocess sys time urllib warnings"
_OF_OS = {"environ", "putenv", "unsetenv", "umask"}


def sets_a_library_up(statement: ast.stmt, module: str, own: Mapping[str, Source]) -> bool:
    """By itself, in one of its blocks, or through the user's functions that it names."""
    if _library_of(vars(sys.modules[module]).get(_subject_of(statement)[0]), own) not in ("", "logging"):
        return True
    waiting: list[tuple[str, ast.stmt]] = [] if isinstance(statement, _DEFINITIONS) else [(module, statement)]
    seen = set[str]()
    for home, code in waiting:
        nodes, scope = list(ast.walk(code)), getattr(sys.modules.get(home), "__dict__", {})
        imported = {name: source for name, source in _imports(nodes) if source not in own}
        for name, *attributes in (_subject_of(each) for each in nodes if isinstance(each, ast.stmt)):
            library = (imported.get(name) or _library_of(scope.get(name), own)).partition(".")[0]
            is_harmless = library in ("os", "posix") and _OF_OS.isdisjoint([name, *attributes])
            if library and library not in _HARMLESS.split() and not is_harmless:
                return True
        names = {getattr(each, "id", None) or getattr(each, "attr", "") for each in nodes}
        names |= {each.__name__ for each in map(scope.get, names) if type(each) is FunctionType}
        names -= seen
        seen |= names
        for each, source in own.items():
            waiting += ((each, body) for name, body in _definitions(source.text) if name in names)
    return False


@cache
def _definitions(text: bytes) -> list[tuple[str, ast.stmt]]:
    """Functions and methods by name, and for a class what makes an instance."""
    try:
        nodes = list(ast.walk(ast.parse(text)))
    except (SyntaxError, ValueError):
        return []
    found: list[tuple[str, ast.stmt]] = [(x.name, x) for x in nodes if isinstance(x, ast.FunctionDef)]
    for kind in (each for each in nodes if isinstance(each, ast.ClassDef)):
        found += ((kind.name, x) for x in kind.body if getattr(x, "name", "").endswith("init__"))
    return found


def _imports(nodes: list[ast.AST]) -> Iterator[tuple[str, str]]:
    for node in nodes:
        if isinstance(node, ast.Import):
            yield from ((each.asname or each.name.partition(".")[0], each.name) for each in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and not node.level:
            yield from ((each.asname or each.name, node.module) for each in node.names)


def _library_of(value: object, own: Mapping[str, Source]) -> str:
    """If it is a library, or one of a library's own functions or objects."""
    if is_stand_in(value):
        return ""
    module = value.__name__ if isinstance(value, ModuleType) else str(getattr(value, "__module__", ""))
    if isinstance(value, type) or module in own or module not in sys.modules:
        return ""
    variables = (
        each for name in (module, module.partition(".")[0]) for each in vars(sys.modules[name]).values()
    )
    return module if isinstance(value, ModuleType) or any(value is each for each in variables) else ""


def _subject_of(statement: ast.stmt) -> list[str]:
    """The `a`, `b` and `c` of `a.b(...)` or `a.b().c = ...`."""
    node: ast.AST = statement.targets[0] if isinstance(statement, ast.Assign) else statement
    attributes = []
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        attributes += [node.attr] if isinstance(node, ast.Attribute) else []
        node = node.func if isinstance(node, ast.Call) else node.value
    return [node.id, *attributes] if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) else [""]
