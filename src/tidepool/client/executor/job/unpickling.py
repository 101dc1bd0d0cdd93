"""Loads what `pickler` has made. Its pickles call the functions here."""

import functools
import io
import pickle
from collections.abc import Callable
from contextlib import suppress
from importlib import import_module
from importlib.util import find_spec
from types import MappingProxyType, ModuleType
from typing import Any

from .caches import Entry
from .entry import PACKAGE_AT_HOME, PACKAGE_IN_A_JOB
from .graph import Graph
from .lacking import begin_optional, end_optional, if_possible

MAKES_A_CLASS = "cloudpickle.cloudpickle", "_make_skeleton_class"
_SENT = f"{PACKAGE_AT_HOME}.executor.job.", f"{PACKAGE_AT_HOME}.sets"

main = ModuleType("__main__")  # stands for the caller's script


class Unpickler(pickle.Unpickler):
    def __init__(self, pickled: bytes, graph: Graph | None = None) -> None:
        super().__init__(io.BytesIO(pickled))
        self._graph = graph

    def persistent_load(self, place: Any) -> Any:
        """It is a set in its order, the address of a variable's object, or a library's NaN."""
        if isinstance(place, set | frozenset):
            return place
        if self._graph and isinstance(place[0], int):
            return self._graph.at(place)
        return attribute_of(*place) if find_spec(place[0]) else float(place[1])

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == MAKES_A_CLASS:
            return class_once
        if module.startswith(_SENT):
            module = module.replace(PACKAGE_AT_HOME, PACKAGE_IN_A_JOB, 1)
        return if_possible(functools.partial(super().find_class, module, name))


def loads(pickled: bytes) -> Any:
    return Unpickler(pickled).load()


def loads_optional(pickled: bytes, graph: Graph | None = None) -> Any:
    """Gives stand-ins for the parts whose packages the job lacks."""
    was_optional = begin_optional()
    try:
        return Unpickler(pickled, graph).load()
    finally:
        end_optional(was_optional)


def class_once(*arguments: Any) -> object:
    """cloudpickle would make a bare twin of a class that it knows, which `__init_subclass__` may register."""
    theirs = import_module(MAKES_A_CLASS[0])
    known = theirs._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[4])
    return getattr(theirs, MAKES_A_CLASS[1])(*arguments) if known is None else known


def module_named(name: str) -> Any:
    return main if name == "__main__" else if_possible(functools.partial(import_module, name))


def globals_of(module: str) -> Any:
    return vars(module_named(module))


def attribute_of(module: str, name: str) -> Any:
    return if_possible(lambda: getattr(module_named(module), name))


def adopt(instance: object, attributes: dict[str, object]) -> None:
    """Makes that very dictionary the instance's, since others may share it."""
    attributes.update(vars(instance) | attributes)  # `__new__` may have set some
    vars(instance).update(attributes)
    with suppress(AttributeError, TypeError):  # a type that cannot be given one shares none
        object.__setattr__(instance, "__dict__", attributes)


def part_of(whole: Any, offset: int, shape: Any, dtype: Any, strides: Any, kind: type) -> object:
    if not dtype.hasobject or dtype.kind == "T":  # whose texts are held by the whole's own dtype
        part = type(whole)(shape, whole.dtype if dtype.hasobject else dtype, whole, offset, strides)
    else:
        rest = whole.ravel("K")[offset // whole.itemsize :]
        part = import_module("numpy.lib.stride_tricks").as_strided(rest, shape, strides)
    return part if type(part) is kind else part.view(type=kind)


def finish_array(array: Any, state: tuple[object, dict[str, object]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


def finish_enum(kind: Any, state: tuple[Any, Any, dict[str, dict[str, object]]]) -> None:
    finish, own, members = state
    finish(kind, own)
    for name, attributes in members.items():
        vars(kind[name]).update(attributes)


def view_of(mapping: Any, kind: str) -> object:
    return MappingProxyType(mapping) if kind == "proxy" else getattr(mapping, kind)()


def cached(function: Callable[..., object], options: dict[str, Any]) -> object:
    cache = functools.lru_cache(**options)(inner := functools.partial(function))  # which adds no frame
    vars(functools.update_wrapper(cache, function))["_inner"] = inner
    return cache


def fill_cache(cache: Any, entries: list[Entry]) -> None:
    """A cache can be filled only by calling it."""
    real = cache._inner.__reduce__()[2]
    for args, kwargs, result in entries:
        cache._inner.__setstate__((lambda given, /, *_, **__: given, (result,), {}, None))
        cache(*args, **kwargs)
    cache._inner.__setstate__(real)


def register_all(generic: Any, registry: dict[type, Any]) -> None:
    functools.update_wrapper(generic, registry[object])
    for kind, function in registry.items():
        generic.register(kind, function)
