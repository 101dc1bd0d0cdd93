"""Whether a module's statement may set a library up. No state brings that, so it must not be passed over."""

import ast
import sys
from collections.abc import Container, Iterator, Mapping
from functools import cache
from traceback import walk_tb
from types import ModuleType

from .lacking import is_stand_in
from .parcel import Source

_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)
# Their settings travel, or they have none that a failed statement could have been about to change.
_HARMLESS = "bisect csv gc heapq json logging numpy pickle random shutil subprocess sys time urllib warnings"
_UNNAMED_METHODS = {"__init__", "__post_init__", "__call__", "__enter__"}
_OF_OS = {"environ", "putenv", "unsetenv", "umask"}


def sets_a_library_up(
    statement: ast.stmt, module: str, own: Mapping[str, Source], error: BaseException
) -> bool:
    """By itself, in one of its blocks, or through the user's functions that it names."""
    if _library_of(vars(sys.modules[module]).get(_subject_of(statement)[0]), own) not in ("", "logging"):
        return True
    waiting: list[tuple[str, ast.stmt]] = [] if isinstance(statement, _DEFINITIONS) else [(module, statement)]
    # What was running may have been found in a table, by no name.
    running = [(f.f_globals.get("__name__", ""), f.f_code) for f, _ in walk_tb(error.__traceback__)]
    named = {(home, code.co_qualname.partition(".")[0]) for home, code in running}
    methods, seen = _UNNAMED_METHODS | {code.co_name for _, code in running}, set[ast.stmt]()
    for home, code in waiting:
        nodes, scope = list(ast.walk(code)), getattr(sys.modules.get(home), "__dict__", {})
        imported = {name: source for name, source in _imports(nodes) if source not in own}
        for name, *attributes in (_subject_of(each) for each in nodes if isinstance(each, ast.stmt)):
            library = (imported.get(name) or _library_of(scope.get(name), own)).partition(".")[0]
            is_harmless = library in ("os", "posix") and _OF_OS.isdisjoint([name, *attributes])
            if library and library not in _HARMLESS.split() and not is_harmless:
                return True
        named |= set(_named(nodes, scope, imported, own))
        methods |= {each.attr for each in nodes if isinstance(each, ast.Attribute)}
        for each, source in own.items():
            for name, body in _definitions(source.text):
                is_meant = not named.isdisjoint([(each, name), ("", name)])
                if is_meant and body not in seen and body.name in (name, *methods):
                    seen.add(body)
                    waiting.append((each, body))
    return False


def _named(
    nodes: list[ast.AST], scope: Mapping[str, object], libraries: Container[str], own: Container[str]
) -> Iterator[tuple[str, str]]:
    """The module and name of each function or class. The module is "" if only an import would show it."""
    late = {each.asname or each.name.partition(".")[0]: each for each in nodes if isinstance(each, ast.alias)}
    for name, *attributes in (_subject_of(each) for each in nodes if isinstance(each, ast.expr)):
        if name in late and name not in libraries:
            yield from (("", each) for each in (late[name].name, *attributes))
        value = scope.get(name)
        while attributes and issubclass(type(value), ModuleType):
            value = vars(value).get(name := attributes.pop())
        if not is_stand_in(value):
            for each in (value, *(value if isinstance(value, type) else type(value)).__mro__):
                if (module := str(getattr(each, "__module__", ""))) in own:
                    yield from ((module, name), (module, str(getattr(each, "__name__", ""))))
                    if "<locals>" in str(getattr(each, "__qualname__", "")):  # a decorator's
                        yield "", name


@cache
def _definitions(text: bytes) -> list[tuple[str, ast.FunctionDef]]:
    """Functions by their names, and methods by their classes'."""
    try:
        nodes = list(ast.walk(ast.parse(text)))
    except (SyntaxError, ValueError):
        return []
    owners = {each: kind.name for kind in nodes if isinstance(kind, ast.ClassDef) for each in kind.body}
    return [(owners.get(each, each.name), each) for each in nodes if isinstance(each, ast.FunctionDef)]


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


def _subject_of(statement: ast.AST) -> list[str]:
    """The `a`, `b` and `c` of `a.b(...)` or `a.b().c = ...`."""
    node: ast.AST = statement.targets[0] if isinstance(statement, ast.Assign) else statement
    attributes = []
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        attributes += [node.attr] if isinstance(node, ast.Attribute) else []
        node = node.func if isinstance(node, ast.Call) else node.value
    return [node.id, *attributes] if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) else [""]
