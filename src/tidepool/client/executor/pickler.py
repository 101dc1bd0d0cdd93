"""Pickles what cloudpickle would change on the way: what is shared stays shared, and caches stay full.

The script cannot be imported, since it would submit again, so what it defines goes piece by piece.
"""

import abc
import copyreg
import decimal
import functools
import gc
import io
import marshal
import operator
import re
import sys
import threading
from collections.abc import Callable, Container, Iterable
from enum import Enum, EnumMeta
from pathlib import Path, WindowsPath
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakSet

import cloudpickle

from tidepool.client import sets
from tidepool.client.executor.job import generators, lacking, unpickling
from tidepool.client.executor.job.caches import entries_of
from tidepool.client.executor.job.graph import CACHED, Graph, has_its_name, in_libraries
from tidepool.client.executor.own_modules import OwnModules, imports_in, names_in, texts_in
from tidepool.client.executor.views import as_part_of, in_its_byte_order

_LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock)}
_GENERIC = functools.singledispatch(print).__code__  # type: ignore[attr-defined]
_VIEWS = {type(unpickling.view_of({}, kind)): kind for kind in ("proxy", "keys", "values", "items")}
_BY_NAME = {"globals", "eval", "exec"}  # which reach any of the script's variables
sent_classes: WeakSet[type] = WeakSet()


class _Call(NamedTuple):
    function: Callable[..., object]
    arguments: tuple[object, ...] = ()

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


def optional(value: object) -> object:
    """A package that it needs and the job lacks fails only a call that uses it."""
    return _Call(lacking.end_optional, (_Call(lacking.begin_optional), value))


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """In a module's state its functions go whole, with their defaults and closures. Elsewhere, by name."""

    def __init__(
        self,
        own: OwnModules,
        *,
        graph: Graph | None = None,
        named_below: int = sys.maxsize,
        is_state: bool = False,
        is_trial: bool = False,
        views: dict[int, Any] | None = None,
    ) -> None:
        """The objects of the variables in `graph` whose numbers are below `named_below` are only named."""
        self._file = io.BytesIO()
        super().__init__(self._file)
        self._own, self._graph, self._named_below = own, graph or Graph(own), named_below
        self._is_state, self._is_trial = is_state, is_trial
        self._views = views or {}
        self.variables: list[object] = []  # the script's that go, and the code that holds others
        self._unlisted: dict[int, ModuleType] = {}  # by the ids of their dictionaries
        self.modules: dict[str, None] = {}
        self._sets: dict[int, sets.InOrder] = {}
        self.bare: dict[int, object] = {}  # what makes each class that goes by value
        self.defined: dict[str, object] = {}  # by the script. `multiprocessing` looks them up by name.

    def pickled(self, value: object) -> bytes:
        """Returns all that it has pickled so far."""
        self.dump(value)
        return self._file.getvalue()

    def persistent_id(self, value: object) -> object:
        if type(value) is float and value != value:  # which only `is` and `in` can find
            return next(
                ((m, "nan") for m in ("math", "numpy") if value is getattr(sys.modules.get(m), "nan", 0)),
                None,
            )
        if (address := self._graph.addresses.get(id(value))) and address[0] < self._named_below:
            self._graph.shared.add(address)
            return address
        return sets.stand_in(value, self._sets)

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the name of its file
            self.modules |= dict.fromkeys(imports_in(value))
            return marshal.loads, (marshal.dumps(value),)
        if isinstance(value, ModuleType) and value.__name__ in sys.modules:
            self.modules[value.__name__] = None
            return unpickling.module_named, (value.__name__,)
        if type(value) is ModuleType:  # it was loaded by its path
            self._unlisted[id(vars(value))] = value
            state = {name: each for name, each in vars(value).items() if name != "__builtins__"}
            return ModuleType, (value.__name__,), state, None, None, unpickling.adopt
        if isinstance(value, type | FunctionType | CACHED):
            return self._code(value)
        if (kind := _VIEWS.get(type(value))) and type(viewed := gc.get_referents(value)[0]) is dict:
            return unpickling.view_of, (viewed, kind)
        if isinstance(value, functools.cached_property):  # which holds a lock
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        if self._is_state and type(value) in _LOCKS:  # or all that holds one would be as on import
            return _LOCKS[type(value)], ()
        if value is sys.stdout or value is sys.stderr:  # which a notebook replaces
            return unpickling.attribute_of, ("sys", "stdout" if value is sys.stdout else "stderr")
        if type(value) is WindowsPath:  # which Linux cannot make
            return Path, (value.as_posix(),)
        if isinstance(value, decimal.Context) and value is decimal.getcontext():
            return decimal.getcontext, ()
        if place := generators.place_of(value, self._own) or self._in_a_library(value):
            return unpickling.attribute_of, place
        return self._view(value) or self._instance(value)

    def _in_a_library(self, value: object) -> tuple[str, str] | None:
        kind: Any = type(value)
        return None if kind.__module__ in self._own else in_libraries(kind).get(id(value))

    def _view(self, array: Any) -> Any:
        """An array that is part of another stays so."""
        kind = getattr(sys.modules.get("numpy"), "ndarray", None)
        if type(array) is not kind:
            part, module = self._views.get(id(array)), type(array).__module__
            if part and (module == "__main__" or module in self._own) and hasattr(array, "__dict__"):
                return *part, vars(array), None, None, unpickling.adopt
            return part
        is_a_part = self._is_state and type(array.base) is kind
        part = as_part_of(array.base, array) if is_a_part else self._views.get(id(array))
        return part or in_its_byte_order(array)

    def _instance(self, value: Any) -> Any:
        """`pickle` would copy the attributes into a new dictionary, and so part those who share one."""
        kind = type(value)
        is_own = kind.__module__ == "__main__" or kind.__module__ in self._own
        if not (is_own and kind.__dictoffset__) or kind in copyreg.dispatch_table:
            return NotImplemented
        if kind.__module__ in self._own and isinstance(kind, EnumMeta) and value.name in kind.__members__:
            return operator.getitem, (kind, value.name)  # most Pythons would look a copy of its value up
        reduced, restore = value.__reduce_ex__(self.proto), getattr(kind, "__setstate__", None)
        drops_attributes = getattr(restore, "__qualname__", "") == "ndarray.__setstate__"
        if drops_attributes and len(reduced) == 3:
            return *reduced[:2], (reduced[2], vars(value)), None, None, unpickling.finish_array
        is_an_error = kind.__reduce__.__qualname__ == "BaseException.__reduce__"
        if is_an_error and not isinstance(kind.__new__, FunctionType):
            return kind.__new__, (kind, *value.args), vars(value)  # its own `__init__` may take others
        if not restore and isinstance(reduced, tuple) and 2 < len(reduced) < 6 and reduced[2] is vars(value):
            return (*(*reduced, None, None)[:5], unpickling.adopt)
        return reduced

    def _code(self, value: Any) -> Any:
        is_own, is_scripts = value.__module__ in self._own, value.__module__ == "__main__"
        has_name = (is_own or is_scripts) and has_its_name(value)
        if is_own:
            self.modules[value.__module__] = None
        elif has_name and "." not in value.__qualname__:
            self.defined[value.__qualname__] = value
        if isinstance(value, type):
            return self._class(value)
        goes_whole = is_scripts or (is_own and (self._is_state or not has_name))
        if not isinstance(value, FunctionType):
            return self._cache(value) if goes_whole else NotImplemented
        if not goes_whole and super().reducer_override(value) is NotImplemented:
            return NotImplemented
        if value.__code__ is _GENERIC:
            registry = dict(vars(value)["registry"])
            return functools.singledispatch, (print,), registry, None, None, unpickling.register_all
        return self._function(value)

    def _cache(self, cache: Any) -> Any:
        """What cannot travel, such as a connection, is made again in the job."""
        entries = list(entries_of(cache))
        if not self._can_send(entries):
            entries = list(filter(self._can_send, entries))
        return (
            unpickling.cached,
            (cache.__wrapped__, cache.cache_parameters()),
            optional(entries),
            None,
            None,
            unpickling.fill_cache,
        )

    def _can_send(self, value: object) -> bool:
        """Tries a value that a call may never use. A trial leaves such values out, so that cycles end."""
        if self._is_trial:
            return False
        try:
            Pickler(self._own, is_state=self._is_state, is_trial=True).dump(value)
        except Exception:
            return False
        return True

    def _function(self, function: FunctionType) -> Any:
        """It shares its module's one dictionary in the job, where cloudpickle would give it a copy."""
        make, (code, scope, *others), (attributes, slots), *rest = self._dynamic_function_reduce(function)
        module = function.__globals__.get("__name__", "")
        self.variables.append(function)
        if function.__globals__ is getattr(sys.modules.get(module), "__dict__", None):
            if module == "__main__":
                used = self._to_send(self._reached_by_name(function) | slots["__globals__"])
                scope, slots["__globals__"] = _Call(unpickling.globals_of, (module,)), used
            elif module in self._own:
                self.modules[module] = None
                scope, slots["__globals__"] = _Call(unpickling.globals_of, (module,)), {}
        elif unlisted := self._unlisted.get(id(function.__globals__)):
            scope, slots["__globals__"] = _Call(vars, (unlisted,)), {}
        if "__subclasses__" in names_in(function.__code__):  # nothing need name those that the script defines
            script = list(vars(sys.modules["__main__"]).values())
            kinds = (each for each in script if isinstance(each, type) and each.__module__ == "__main__")
            attributes = attributes | {
                "_classes_of_the_script": optional(list(filter(self._can_send, kinds)))
            }
        return make, (code, scope, *others), (attributes, slots), *rest

    def _to_send(self, variables: dict[str, object]) -> dict[str, object]:
        self.variables += variables.values()
        return variables

    def _reached_by_name(self, function: FunctionType) -> dict[str, object]:
        """The script's variables that it may look up, as pandas does for `@name` in a query."""
        code, scope = function.__code__, dict(function.__globals__)
        used, script = names_in(code, "LOAD_GLOBAL"), sys.modules["__main__"]
        may_find_it = bool({"modules", "import_module"} & names_in(code) or "__import__" in used)
        has_it = "__main__" in imports_in(code) or any(scope.get(name) is script for name in used)
        has_it |= may_find_it and ("__name__" in used or "__main__" in texts_in(code))
        names = scope if has_it or _BY_NAME & used else re.findall(r"@(\w+)", texts_in(code))
        return self.of_the_script(names)

    def of_the_script(self, names: Iterable[str]) -> dict[str, object]:
        """Those variables, as far as they can travel."""
        scope = dict(vars(sys.modules["__main__"]))
        known = (name for name in names if name in scope and not name.startswith("__"))
        return {name: optional(scope[name]) for name in known if self._can_send(scope[name])}

    def _class(self, kind: type) -> Any:
        sent_classes.add(kind)
        if (reduced := super().reducer_override(kind)) is NotImplemented or len(reduced) == 2:
            return reduced
        make, arguments, state, _, _, finish = reduced
        self.variables.append(kind)
        slots = vars(kind).get("__slots__")
        if slots and type(kind) in (type, abc.ABCMeta) and not {"__dict__", "__weakref__"} & set(slots):
            # Without them its instances would come back with a dictionary, which the caller's cannot take.
            arguments = (*arguments[:3], arguments[3] | {"__slots__": slots}, *arguments[4:])
        self.bare[id(kind)] = _Call(make, arguments)
        if not isinstance(kind, EnumMeta):
            return make, arguments, *reduced[2:]
        members: dict[str, Any] = dict(kind.__members__)
        state = finish, state, {name: vars(member) for name, member in members.items()}
        return make, arguments, state, None, None, unpickling.finish_enum


class Arguments(Pickler):
    """Copies them. What is told by its identity is left in `defined`, to go with the function.

    That is the script's code, and the objects that the function's parcel has `already`, by their ids.
    """

    def __init__(self, own: OwnModules, already: Container[int]) -> None:
        super().__init__(own)
        self._already = already
        self.copied: list[object] = []  # which would have been left, had the parcel had them

    def reducer_override(self, value: Any) -> Any:
        kind: Any = type(value)
        if isinstance(value, type | FunctionType | CACHED) and has_its_name(value):
            is_kept = value.__module__ == "__main__"
        else:
            is_own = kind.__module__ == "__main__" or kind.__module__ in self._own
            has_identity = (is_own or kind.__eq__ is object.__eq__) and not isinstance(
                value, ModuleType | Enum
            )
            is_kept = (
                isinstance(value, type) or kind is object or (has_identity and id(value) in self._already)
            )
            self.copied += [value] * (has_identity and not is_kept)
        if is_kept:
            self.defined[name := f"_argument_{id(value)}"] = value
            return unpickling.attribute_of, ("__main__", name)
        return super().reducer_override(value)

    def _to_send(self, variables: dict[str, object]) -> dict[str, object]:
        self.defined |= variables
        return {}

    def _in_a_library(self, value: object) -> None:
        return None
