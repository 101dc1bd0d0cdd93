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
_HARMLESS = "STORE_FAST", "CALL_INTRINSIC"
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
    """A search of files, or an expression with one loop that calls nothing, not even a property."""
    if not (frame := generator.gi_frame):
        return True
    if frame.f_globals.get("__name__", "").partition(".")[0] in _LISTS_FILES:
        return True
    steps = [each.opname for each in dis.get_instructions(frame.f_code)]
    acts = any(
        each.startswith(("CALL", "STORE_", "LOAD_ATTR")) for each in steps if not each.startswith(_HARMLESS)
    )
    return (
        ".0" in frame.f_locals
        and not acts
        and steps.count("FOR_ITER") == 1
        and is_inert(frame.f_locals[".0"])
    )
