"""Keeps the memory that a script's NumPy arrays share. `pickle` would give each a copy.

A library's object that pickles itself is not looked into: pandas, for one, shares memory only until a write.
"""

import ctypes
import gc
import sys
from collections import deque
from collections.abc import Container, Iterable, Iterator
from functools import partial
from itertools import combinations
from types import CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from tidepool.client.executor.job.unpickling import part_of

_HOLDERS = (list, tuple, dict, deque, SimpleNamespace, CellType, MethodType, partial)
_PICKLING = "__reduce__", "__reduce_ex__", "__getstate__", "__setstate__"
_ATOMS = {type(None), bool, int, float, str, bytes}
_MOST_COMPARED = 30  # arrays in one range of memory, which may yet have no element in common


def as_part_of(whole: Any, array: Any) -> tuple[Any, ...] | None:
    if not (whole.flags.forc and array.size) or (whole.dtype.hasobject and array.dtype != whole.dtype):
        return None
    offset = array.ctypes.data - whole.ctypes.data
    return part_of, (whole, offset, array.shape, array.dtype, array.strides, type(array))


def in_its_byte_order(array: Any) -> tuple[Any, ...] | None:
    """NumPy's own pickle may swap the bytes, under the views of them."""
    if array.dtype.isnative or array.dtype.hasobject or not (array.flags.forc and array.size):
        return None
    return type(array), (array.shape, array.dtype, bytearray(array.ravel("K").view("u1")), 0, array.strides)


def shared_views(variables: Iterable[object], own: Container[str], sent: Container[int]) -> dict[int, Any]:
    """What makes each such array that the variables reach, by its id. `sent` go with the modules."""
    if not (kind := getattr(sys.modules.get("numpy"), "ndarray", None)):
        return {}
    arrays = {id(each): each for each in _reached(variables, own, kind) if each.size}
    views, loose = {}, []
    for array in arrays.values():
        whole = array.base
        if type(whole) is kind and whole.flags.forc and (id(whole) in arrays or id(whole) in sent):
            views[id(array)] = as_part_of(whole, array)
        else:
            loose.append(array)
    for group, start, end in _overlapping(loose):
        if not any(each.dtype.hasobject for each in group):
            memory = kind(end - start, "u1", (ctypes.c_char * (end - start)).from_address(start))
            views |= {id(each): as_part_of(memory, each) for each in group}
        elif type(whole := group[0].base) is kind:
            views |= {id(each): as_part_of(whole, each) for each in group}
    return views


def _reached(variables: Iterable[Any], own: Container[str], kind: type) -> Iterator[Any]:
    waiting, seen = list(variables), set[int]()
    while waiting:
        if type(value := waiting.pop()) in _ATOMS or id(value) in seen:
            continue
        seen.add(id(value))
        if issubclass(type(value), kind):
            if _pickles_as(type(value), kind):
                yield value
                waiting.append(getattr(value, "__dict__", None))
        elif type(value) is FunctionType:
            waiting += (value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value))
        elif issubclass(type(value), type):
            waiting += vars(value).values() if value.__module__ == "__main__" else ()
        elif _is_looked_into(type(value), own):
            waiting += gc.get_referents(value)


def _pickles_as(kind: type, base: type) -> bool:
    return all(getattr(kind, name, None) is getattr(base, name, None) for name in _PICKLING)


def _is_looked_into(kind: type, own: Container[str]) -> bool:
    if issubclass(kind, _HOLDERS) or kind.__module__ == "__main__" or kind.__module__ in own:
        return True
    return bool(kind.__dictoffset__) and not issubclass(kind, ModuleType) and _pickles_as(kind, object)


def _overlapping(arrays: list[Any]) -> Iterator[tuple[list[Any], int, int]]:
    """Each group that shares memory, with the range of that."""
    groups: list[tuple[list[Any], int, int]] = []
    for start, end, array in sorted(((*_bounds(each), each) for each in arrays), key=lambda each: each[:2]):
        if groups and start < groups[-1][2]:
            groups[-1][0].append(array)
            groups[-1] = *groups[-1][:2], max(end, groups[-1][2])
        else:
            groups.append(([array], start, end))
    may_share = partial(sys.modules["numpy"].may_share_memory, max_work=1000)
    for group, start, end in groups:
        if len(group) > _MOST_COMPARED or any(may_share(*pair) for pair in combinations(group, 2)):
            yield group, start, end


def _bounds(array: Any) -> tuple[int, int]:
    spans = [(length - 1) * stride for length, stride in zip(array.shape, array.strides, strict=True)]
    start = array.ctypes.data
    return start + sum(x for x in spans if x < 0), start + sum(x for x in spans if x > 0) + array.itemsize
