"""Tells the iterables that cannot change the user's variables between two calls of a `map`."""

import dis
import gc
import re
from collections.abc import Iterator
from types import GeneratorType
from typing import Any

_HOLD_THEIR_ITEMS = {
    *(
        "list",
        "tuple",
        "set",
        "frozenset",
        "dict",
        "OrderedDict",
        "defaultdict",
        "Counter",
        "deque",
        "repeat",
    ),
    *(
        "str",
        "bytes",
        "range",
        "int",
        "float",
        "NoneType",
        "ndarray",
        "Series",
        "DataFrame",
        "Index",
        "RangeIndex",
    ),
}
_PASSES_ITEMS_ON = re.compile(  # and lets each outlast the next, as `groupby` does not
    r"\w*iterator|o?dict_\w+|zip|zip_longest|enumerate|reversed|islice|count|product|permutations|combinations\w*"
)
_LIBRARIES = "builtins", "itertools", "collections", "_collections", "numpy", "pandas"
# Any operator on an object may be the user's code.
_OF_A_LOOP = (
    *(
        "RETURN_",
        "POP_TOP",
        "RESUME",
        "FOR_ITER",
        "END_FOR",
        "POP_ITER",
        "YIELD_VALUE",
        "JUMP_BACKWARD",
        "RERAISE",
    ),
    *(
        "LOAD_FAST",
        "STORE_FAST",
        "LOAD_CONST",
        "LOAD_SMALL_INT",
        "BUILD_TUPLE",
        "BUILD_LIST",
        "CALL_INTRINSIC",
    ),
)
_NAMES = {"LOAD_GLOBAL", "LOAD_DEREF", "COPY_FREE_VARS"}
_LISTS_FILES = "pathlib", "glob", "os"


def is_inert(iterable: Any) -> bool:
    kind = type(iterable)
    if str(kind.__module__).partition(".")[0] not in _LIBRARIES:
        return False
    if kind.__name__ in _HOLD_THEIR_ITEMS:
        return True
    if kind is GeneratorType:
        return _only_selects(iterable)
    if not _PASSES_ITEMS_ON.fullmatch(kind.__name__):
        return False
    parts = [each for each in gc.get_referents(iterable) if each is not kind]
    parts += [it for each in parts if type(each) is tuple for it in each if isinstance(it, Iterator)]
    return all(map(is_inert, parts))


def _only_selects(generator: Any) -> bool:
    """A search of files, or an expression that only groups its items or does arithmetic on a range."""
    if not (frame := generator.gi_frame):
        return True
    if frame.f_globals.get("__name__", "").partition(".")[0] in _LISTS_FILES:
        return True
    steps, source = {each.opname for each in dis.get_instructions(frame.f_code)}, frame.f_locals.get(".0")
    others = {each for each in steps if not each.startswith(_OF_A_LOOP)}
    is_arithmetic = type(source) is type(iter(range(0))) and others <= {"BINARY_OP"}
    loops = sum(each.opname == "FOR_ITER" for each in dis.get_instructions(frame.f_code))
    return source is not None and loops == 1 and (is_arithmetic or others <= _NAMES) and is_inert(source)
