"""What a script sets in a library for the whole process. A job does not run the script, so these travel."""

import ast
import os
import pickle
import sys
from collections.abc import Callable, Container
from contextlib import suppress
from functools import cache, partial, reduce
from pathlib import Path
from types import ModuleType
from typing import Any

_OF_DECIMAL = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_OF_DIALECTS = "delimiter doublequote escapechar lineterminator quotechar quoting skipinitialspace strict"
_SET_FILTERS = """
import sys
it.resetwarnings()
for action, text, module, name, *place in value:
    if kind := getattr(sys.modules.get(module), name, None):
        it.filters.append((action, text, kind, *place))
"""
_SET_LOGGING = """
import sys
for name, level in value["levels"].items():
    it.getLogger(name).setLevel(level)
for stream, level, formatter in value["streams"] * (not it.root.handlers):
    it.root.addHandler(handler := it.StreamHandler(getattr(sys, stream)))
    handler.setLevel(level), handler.setFormatter(formatter)
"""
_LOCAL = ("sys", "__main__")
_ASSIGN = """
try:
    it.{} = value
except AttributeError:  # a part of the library that the job has not imported
    pass
"""
_SET_ZONE = """
import os, tempfile
name, rules = value
if "TZ" not in os.environ and (name or rules):
    if rules and not os.path.isfile(f"/usr/share/zoneinfo/{name}"):
        with tempfile.NamedTemporaryFile(delete=False) as file:
            file.write(rules)
        name = file.name
    os.environ["TZ"] = name
    it.tzset()
"""


def _zone() -> tuple[str, bytes]:
    """Its name, and its rules for a job that lacks them."""
    name = os.environ.get("TZ", "/etc/localtime").removeprefix(":")
    file = Path("/usr/share/zoneinfo", name)
    return (
        (str(file.resolve()).partition("/zoneinfo/")[2], file.read_bytes()) if file.is_file() else (name, b"")
    )


def _of_logging(it: Any) -> object:
    loggers = {"root": it.root} | it.root.manager.loggerDict
    streams = [
        (name, each.level, each.formatter if type(each.formatter) is it.Formatter else None)
        for each in it.root.handlers
        for name in ("stdout", "stderr")
        if getattr(each, "stream", None) is getattr(sys, name)
    ]
    return {
        "levels": {n: each.level for n, each in loggers.items() if getattr(each, "level", 0)},
        "streams": streams,
    }


# For each module, how to read a setting from `it`, and the statement that sets that `value` in a job.
_Setting = tuple[str, Callable[[Any], object], str]
_SETTINGS: list[_Setting] = [
    ("sys", lambda it: it.argv, "it.argv[:] = value"),
    ("sys", lambda it: it.getrecursionlimit(), "it.setrecursionlimit(value)"),
    ("sys", lambda it: it.get_int_max_str_digits(), "it.set_int_max_str_digits(value)"),
    (
        "decimal",
        lambda it: (
            {name: getattr(it.getcontext(), name) for name in _OF_DECIMAL}
            | {"traps": dict(it.getcontext().traps)}
        ),
        "for name in value: setattr(it.getcontext(), name, value[name])",
    ),
    (
        "warnings",
        lambda it: [(*each[:2], each[2].__module__, each[2].__name__, *each[3:]) for each in it.filters],
        _SET_FILTERS,
    ),
    ("time", lambda _: _zone(), _SET_ZONE),
    ("numpy", lambda it: it.geterr(), "it.seterr(**value)"),
    (
        "numpy",
        lambda it: {k: v for k, v in it.get_printoptions().items() if isinstance(v, int | float | str)},
        "it.set_printoptions(**value, formatter=it.get_printoptions()['formatter'])",
    ),
    (
        "matplotlib",
        lambda it: {
            k: v for k, v in dict.items(it.rcParams) if k != "backend" and v != it.rcParamsDefault[k]
        },
        "it.rcParams.update(value)",
    ),
    ("csv", lambda it: it.field_size_limit(), "it.field_size_limit(value)"),
    (
        "csv",
        lambda it: {
            name: {key: getattr(it.get_dialect(name), key) for key in _OF_DIALECTS.split()}
            for name in it.list_dialects()
        },
        "for name in value: it.register_dialect(name, **value[name])",
    ),
    ("logging", _of_logging, _SET_LOGGING),
    ("mpmath", lambda it: it.mp.prec, "it.mp.prec = value"),
]
_GENERATORS: list[_Setting] = [
    ("random", lambda it: it.getstate(), "it.setstate(value)"),
    (
        "numpy.random",
        lambda it: tuple(getattr(each, "tolist", lambda each=each: each)() for each in it.get_state()),
        "it.set_state(value)",
    ),
]


def library_settings(settings: list[_Setting] = _SETTINGS) -> list[tuple[str, str, bytes]]:
    return [
        (module, statement, pickle.dumps(read(sys.modules[module])))
        for module, read, statement in settings
        if module in sys.modules
    ]


def assigned_settings(own: Container[str]) -> list[tuple[str, str, bytes]]:
    """Numbers and switches that the script assigns in a library, as in `Image.MAX_IMAGE_PIXELS = None`."""
    script, found = vars(sys.modules["__main__"]), []
    for name, *path in _assigned_in(script.get("__file__") or ""):
        module = script.get(name)
        if isinstance(module, ModuleType) and module.__name__ not in own and module.__name__ not in _LOCAL:
            with suppress(AttributeError):
                value: object = reduce(getattr, path, module)
                if type(value) in (type(None), bool, int, float):  # a text may be a key
                    statement = _ASSIGN.format(".".join(path))
                    found.append((module.__name__, statement, pickle.dumps(value)))
    return found


@cache
def _assigned_in(file: str) -> list[list[str]]:
    with suppress(OSError, SyntaxError, ValueError):
        nodes = ast.walk(ast.parse(Path(file).read_bytes()))
        stores = (x for x in nodes if isinstance(x, ast.Attribute) and isinstance(x.ctx, ast.Store))
        paths = (ast.unparse(each).split(".") for each in stores)
        return [each for each in paths if all(map(str.isidentifier, each))]
    return []


generator_settings = partial(library_settings, _GENERATORS)
