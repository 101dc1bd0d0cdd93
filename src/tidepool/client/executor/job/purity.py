"""Proves that a call can change nothing but its own values. Such a call needs no fork, which takes 3 ms.

It holds if all that the call shares with others is immutable, and its code can name nothing else.
"""

import builtins
import cmath
import codecs
import dis
import encodings
import gc
import io
import math
import pickle
from collections.abc import Iterator
from functools import partial
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

_ATOMS = (type(None), bool, int, float, complex, str, bytes, range)
_TYPES = (*_ATOMS, bytearray, tuple, frozenset, list, dict, set, slice, enumerate, filter, map, reversed, zip)
_FUNCTIONS = "abs all any bin chr divmod format hex isinstance iter len max min next oct ord pow repr round"
_BUILTINS = {*_FUNCTIONS.split(), "sorted", "sum"}
_MODULES = (math, cmath)
_HEAP_TYPE = 1 << 9  # a class that is not built in
_ATTRIBUTES = {name for each in (*_TYPES, *_MODULES) for name in dir(each) if not name.startswith("_")}
_ATTRIBUTES -= {"format", "format_map"}  # which reach any attribute


class _NamingNothing(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        raise LookupError(name)


def is_pure(function: object) -> bool:
    """If it is called with plain data."""
    seen: dict[int, object] = {}
    waiting = [function]
    while waiting:
        if id(each := waiting.pop()) not in seen:
            seen[id(each)] = each
            try:
                waiting += _reached_from(each)
            except (LookupError, ValueError):
                return False
    return True


def is_plain_data(pickled: bytes) -> bool:
    """Whether loading it makes only numbers, text and built-in containers, all of them new."""
    try:
        _NamingNothing(io.BytesIO(pickled)).load()
        return True
    except (LookupError, pickle.UnpicklingError):
        return False


def has_only_pythons_codecs() -> bool:
    """Any function reaches a codec or a handler of errors by its name, and a library's may keep a state."""
    strict, search = codecs.lookup_error("strict"), encodings.search_function
    found = gc.get_referrers(strict, search)
    handlers = [each for each in found if type(each) is dict and each.get("strict") is strict]
    kinds = {type(handler) for each in handlers for handler in each.values()}
    return kinds == {BuiltinFunctionType} and any(type(each) is list and each == [search] for each in found)


def _reached_from(value: Any) -> Iterator[object]:
    """Raises if it could change, or could change anything."""
    kind = type(value)
    if kind is tuple or kind is frozenset:
        yield from value
    elif kind is partial and not vars(value):
        yield from (value.func, *value.args, *value.keywords.values())
    elif kind is FunctionType and not vars(value):
        yield from (*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values())
        yield from (cell.cell_contents for cell in value.__closure__ or ())
        for name in _globals_of(value.__code__, value.__code__.co_freevars):
            yield (value.__globals__ if name in value.__globals__ else value.__builtins__)[name]
    elif kind is ModuleType and value in _MODULES:
        yield from (each for name, each in vars(value).items() if name in _ATTRIBUTES)
    elif kind is BuiltinFunctionType:
        owner = value.__self__
        if not (value.__name__ in _BUILTINS if owner is builtins else any(owner is m for m in _MODULES)):
            raise ValueError(value.__name__)
    elif kind is type:
        if value not in _TYPES and not (issubclass(value, Exception) and not value.__flags__ & _HEAP_TYPE):
            raise ValueError(value.__name__)
    elif not any(kind is each for each in _ATOMS):
        raise ValueError(kind.__name__)


def _globals_of(code: CodeType, shared_cells: tuple[str, ...]) -> Iterator[str]:
    for step in dis.get_instructions(code):
        if step.opname == "LOAD_GLOBAL":
            yield step.argval
        elif step.opcode in dis.hasname:
            if step.opname not in ("LOAD_ATTR", "LOAD_METHOD") or step.argval not in _ATTRIBUTES:
                raise ValueError(step.argval)
        elif step.opname == "MATCH_CLASS":  # which reads attributes by other means
            raise ValueError(step.opname)
        elif step.opname in ("STORE_DEREF", "DELETE_DEREF") and step.argval in shared_cells:
            raise ValueError(step.argval)
    for each in code.co_consts:
        if type(each) is CodeType:
            yield from _globals_of(each, shared_cells)
