"""Packs a function or its arguments with the user's own modules, as they are now. `arrival` unpacks them.

The script itself cannot be imported, since it would submit again, so what it defines goes piece by piece.
"""

import abc
import copyreg
import decimal
import functools
import gc
import io
import marshal
import operator
import os
import pickle
import re
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from enum import EnumMeta
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple
from weakref import WeakSet

import cloudpickle

from tidepool.client import sets
from tidepool.client.executor import arrival
from tidepool.client.executor.caches import entries_of
from tidepool.client.executor.own_modules import OwnModules, imports_in, imports_of_file, names_in, texts_in

SMALL_BYTES = 16 << 10  # a value that also travels alone, in case the statement that makes it fails
_MOST_UNSENT = 20  # within one value that are tried. Each costs a failed pickling, perhaps of the whole.
_SMALL_ARRAY_BYTES = 1 << 20
_CACHED = type(functools.cache(print))
_LOCKS = {type(make()): make for make in (threading.Lock, threading.RLock)}
_GENERIC = functools.singledispatch(print).__code__  # type: ignore[attr-defined]
_HOLDERS = (list, threading.local, ContextVar)
_ATOMS = (str, bytes, int, float, bool, type(None))
_UNCHANGING = (str, bytes, tuple, type, CodeType, FunctionType, ModuleType)
_VIEWS = {type(arrival.view_of({}, kind)): kind for kind in ("proxy", "keys", "values", "items")}
_BY_NAME = {"globals", "eval", "exec"}  # which reach any of the script's variables
sent_classes: WeakSet[type] = WeakSet()


class _Place(NamedTuple):
    """Of an object in a parcel's states, by which all who share it at home share it in the job."""

    parcel: int
    number: int
    value: object  # or its id could be used again


class Packing:
    """One parcel. It leaves out what the one that is unpacked `before` it has."""

    def __init__(self, own: OwnModules, value: object, before: "Packing | None" = None) -> None:
        self.own, self._before = own, before
        self._stated: dict[int, object] = dict(before._stated) if before else {}
        self._small: dict[str, dict[str, bytes]] = {}
        self._places: dict[int, _Place] = before._places if before else {}
        values = self._pickled(value)
        sources, states = self._states(values)
        self._values: _Pickler = self._pickled(value) if states else values
        set_up = [] if before else _imported_by_the_script(own)
        sources |= own.sources(set_up)
        order = (
            (*set_up, *(name for name in reversed(list(sys.modules)) if name in sources)) if sources else ()
        )
        imported = {name: self._small.get(name, {}) for name in order}
        modules = {name: dict(vars(sys.modules[name])) for name in imported if sys.modules[name]}
        facts = os.getcwd(), _bases_in(modules), _in_logging(modules)
        self.packed = pickle.dumps(
            arrival.Parcel(sources, imported, states, self._values.file.getvalue(), *facts)
        )

    @property
    def defined(self) -> dict[str, object]:
        """The script's classes and functions that it brings."""
        return {name: each for name, each in self._values.defined.items() if each not in self._values._had}

    def _pickled(self, value: object) -> "_Pickler":
        """Arguments are copies, as with other executors, but a function's globals are never."""
        values = _Pickler(self.own, self._before._values if self._before else None)
        values.known, values.places = self._places, {} if self._before else self._places
        values.dump(value)
        values.dump(dict(values.defined))
        return values

    def _states(self, values: "_Pickler") -> tuple[dict[str, arrival.Source], bytes]:
        states = _Pickler(self.own, self._before._values if self._before else None, is_state=True)
        states.places = self._places
        while True:
            reached = (*values.modules, *states.modules)
            had = self._before._stated if self._before else {}
            sources = self.own.sources(name for name in reached if id(sys.modules.get(name)) not in had)
            owners = (
                *(sys.modules[n] for n in sources if sys.modules.get(n)),
                *values.classes,
                *states.classes,
            )
            if not (new := {id(each): each for each in owners if id(each) not in self._stated}):
                if memo := states.memo.copy():
                    memo |= {key: memo[id(each)] for key, each in states.sets.items() if each.is_needed}
                    self._places = self._places | {
                        key: _Place(bool(self._before), index, each)
                        for key, (index, each) in memo.items()
                        if not isinstance(each, _UNCHANGING)
                    }
                return sources, states.file.getvalue()
            self._stated |= new
            for owner in new.values():
                states.dump((owner, *self._state_of(owner)))

    def _state_of(self, owner: Any) -> tuple[dict[str, object], dict[str, arrival.Unsent], list[str]]:
        values: dict[str, object] = {}
        kinds, is_class = {}, isinstance(owner, type)
        module = owner.__name__ if isinstance(owner, ModuleType) else ""
        for name, value in list(vars(owner).items()):
            is_machinery = name.startswith("__") and name.endswith("__")
            is_machinery |= isinstance(type(owner), EnumMeta) and name[0] == name[-1] == "_"
            is_machinery |= is_class and hasattr(type(value), "__get__")
            is_machinery |= isinstance(value, ModuleType) and value.__name__ == f"{module}.{name}"
            if is_class and name == arrival.REGISTERED:
                values[name] = [kind() for kind in abc._get_dump(owner)[0]]  # type: ignore[attr-defined]
                continue
            if is_machinery and not _is_code_with_state(getattr(value, "__func__", value)):
                continue
            try:
                (trial := _Pickler(self.own, None, is_state=True)).dump(value)
            except Exception:
                kinds[name] = self._unsent(value, set())
                continue
            values[name] = value
            if module and not isinstance(value, FunctionType) and trial.file.tell() < SMALL_BYTES:
                self._small.setdefault(module, {})[name] = trial.file.getvalue()
        return values, kinds, list(vars(owner))

    def _unsent(self, value: Any, seen: set[int], depth: int = 0) -> arrival.Unsent:
        kind, parts = type(value), dict[object, object]()
        is_plain = kind.__module__ in ("types", "argparse", "__main__") or kind.__module__ in self.own
        is_plain = (is_plain or kind in _HOLDERS or isinstance(value, dict)) and not isinstance(value, type)
        is_new = id(value) not in seen
        seen.add(id(value))
        if not (is_plain and is_new) or depth > _MOST_UNSENT:
            return arrival.Unsent(arrival.kind_of(value), parts, _database_in(value) if is_new else b"", None)
        whole = list(arrival.parts_of(value).items())
        for key, part in whole:
            if type(key) in _ATOMS and type(part) in _ATOMS:
                parts[key] = part
            elif len(seen) > _MOST_UNSENT:
                if type(key) in _ATOMS:
                    parts[key] = self._unsent(part, seen, depth + 1)
            elif (trial := _Pickler(self.own, None, is_state=True))._can_send((key, part)):
                parts[key] = part
            elif trial._can_send(key):
                parts[key] = self._unsent(part, seen, depth + 1)
        keys = [key for key, _ in whole if type(key) in (str, int)]
        return arrival.Unsent(arrival.kind_of(value), parts, _database_in(value), keys)


def _is_code_with_state(value: Any) -> bool:
    return isinstance(value, FunctionType | property) or (
        type(value) is _CACHED and value.cache_info().currsize > 0
    )


def _bases_in(modules: dict[str, dict[str, Any]]) -> dict[arrival.Name, list[arrival.Name]]:
    return {
        (module, name): [(base.__module__, base.__qualname__) for base in kind.__bases__]
        for module, scope in modules.items()
        for name, kind in scope.items()
        if issubclass(type(kind), type) and (kind.__module__, kind.__qualname__) == (module, name)
        if all(map(_has_its_name, kind.__bases__))
    }


def _in_logging(modules: dict[str, dict[str, Any]]) -> list[arrival.Name]:
    held = {id(part) for _, _, part in arrival.held_by_logging()} if modules else ()
    return [
        (module, name)
        for module, scope in modules.items()
        for name, value in scope.items()
        if id(value) in held and type(value) not in _ATOMS
    ]


def _database_in(value: Any) -> bytes:
    if (sqlite := sys.modules.get("sqlite3")) and isinstance(value, sqlite.Connection):
        with suppress(sqlite.Error):  # it is empty, closed or another thread's
            if not value.execute("select 1 from pragma_database_list where file != ''").fetchall():
                return bytes(value.serialize())
    return b""


def _imported_by_the_script(own: OwnModules) -> list[str]:
    """A call may never name the one that sets a library up."""
    script = vars(sys.modules["__main__"])
    names = [*imports_of_file(script.get("__file__")), *map(_module_of, list(script.values()))]
    return [name for name in dict.fromkeys(names) if name in sys.modules and name in own]


def _module_of(value: object) -> str:
    if isinstance(value, ModuleType):
        return value.__name__
    return value.__module__ if isinstance(value, type | FunctionType | _CACHED) else type(value).__module__


def _has_its_name(value: Any) -> bool:
    found: object = sys.modules.get(value.__module__)
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is value


class _Call(NamedTuple):
    function: Callable[..., object]
    arguments: tuple[object, ...] = ()

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments


def _optional(value: object) -> _Call:
    """A package that it needs and the job lacks fails only a call that uses it."""
    return _Call(arrival.end_optional, (_Call(arrival.begin_optional), value))


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """In a module's state its functions go whole, with their defaults and closures. Elsewhere, by name."""

    def __init__(
        self, own: OwnModules, before: "_Pickler | None", *, is_state: bool = False, is_trial: bool = False
    ) -> None:
        self.is_trial = is_trial
        self.file = io.BytesIO()
        super().__init__(self.file)
        self._own, self._is_state, self._is_arguments = own, is_state, bool(before and not is_state)
        self.wanted: set[int] = set()  # the ids of the script's variables that go
        self._had: set[object] = before._sent if before else set()
        self._sent: set[object] = set()  # the script's classes, and the names of its globals
        self._shared: dict[type, dict[int, tuple[str, str]]] = {}
        self._unlisted: dict[int, ModuleType] = {}  # by the ids of their dictionaries
        self.modules: dict[str, None] = {}
        self.sets: dict[int, sets.InOrder] = {}
        self.classes: list[object] = []  # and members of enums
        self.defined: dict[str, object] = {}  # by the script. `multiprocessing` looks them up by name.
        self.known: dict[int, _Place] = {}
        self.places: dict[int, _Place] = {}  # those of them that are named, and not copied

    def persistent_id(self, value: object) -> object:
        if type(value) is float and value != value:  # which only `is` and `in` can find
            return next(
                ((m, "nan") for m in ("math", "numpy") if value is getattr(sys.modules.get(m), "nan", 0)),
                None,
            )
        return place[:2] if (place := self.places.get(id(value))) else sets.stand_in(value, self.sets)

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, CodeType):  # cloudpickle would drop the name of its file
            self.modules |= dict.fromkeys(imports_in(value))
            return marshal.loads, (marshal.dumps(value),)
        if isinstance(value, ModuleType) and value.__name__ in sys.modules:
            self.modules[value.__name__] = None
            return arrival.module_named, (value.__name__,)
        if type(value) is ModuleType:  # it was loaded by its path
            self._unlisted[id(vars(value))] = value
            state = {name: each for name, each in vars(value).items() if name != "__builtins__"}
            return ModuleType, (value.__name__,), state, None, None, arrival.adopt
        if isinstance(value, type | FunctionType | _CACHED):
            return self._code(value)
        if (kind := _VIEWS.get(type(value))) and type(viewed := gc.get_referents(value)[0]) is dict:
            return arrival.view_of, (viewed, kind)
        if isinstance(value, functools.cached_property):  # which holds a lock
            return functools.cached_property, (value.func,), {"attrname": value.attrname}
        if self._is_state and type(value) in _LOCKS:  # or all that holds one would be as on import
            return _LOCKS[type(value)], ()
        if isinstance(value, decimal.Context) and value is decimal.getcontext():
            return decimal.getcontext, ()
        if not self._is_arguments and (place := self._in_libraries(type(value)).get(id(value))):
            return arrival.attribute_of, place
        return self._view(value) or self._instance(value)

    def _view(self, array: Any) -> Any:
        """An array that is part of another stays so. A script's small part of a large one is only copied."""
        kind = getattr(sys.modules.get("numpy"), "ndarray", None)
        if self._is_arguments or type(array) is not kind or type(whole := array.base) is not kind:
            return None
        if not self._is_state and id(array) not in self.wanted:  # such as an argument of a `partial`
            return None
        is_dear = whole.nbytes > max(2 * array.nbytes, _SMALL_ARRAY_BYTES) and id(whole) not in self.wanted
        if (
            (is_dear and not self._is_state)
            or whole.dtype.kind not in "biufc"
            or not (whole.flags.forc and array.size)
        ):
            return None
        return kind, (array.shape, array.dtype, whole, array.ctypes.data - whole.ctypes.data, array.strides)

    def _instance(self, value: Any) -> Any:
        """`pickle` would copy the attributes into a new dictionary, and so part those who share one."""
        kind = type(value)
        is_own = kind.__module__ == "__main__" or kind.__module__ in self._own
        if not (is_own and kind.__dictoffset__) or kind in copyreg.dispatch_table:
            return NotImplemented
        if kind.__module__ in self._own and isinstance(kind, EnumMeta) and value.name in kind.__members__:
            return operator.getitem, (kind, value.name)  # most Pythons would look a copy of its value up
        reduced, restore = value.__reduce_ex__(self.proto), getattr(kind, "__setstate__", None)
        if (
            getattr(restore, "__qualname__", "") == "ndarray.__setstate__" and len(reduced) == 3
        ):  # it drops attributes
            return *reduced[:2], (reduced[2], vars(value)), None, None, arrival.finish_array
        if kind.__reduce__.__qualname__ == "BaseException.__reduce__" and not isinstance(
            kind.__new__, FunctionType
        ):
            return kind.__new__, (kind, *value.args), vars(value)  # its own `__init__` may take others
        if not restore and isinstance(reduced, tuple) and 2 < len(reduced) < 6 and reduced[2] is vars(value):
            return (*(*reduced, None, None)[:5], arrival.adopt)
        return reduced

    def _in_libraries(self, kind: type) -> dict[int, tuple[str, str]]:
        """A library's own instances, such as the generator behind `random.gauss`, are not copied."""
        if kind not in self._shared:
            modules = {module := str(kind.__module__), module.partition(".")[0]} & sys.modules.keys()
            self._shared[kind] = {
                id(each): (module, name)
                for module in sorted(modules - {"__main__", "builtins"})
                if module not in self._own
                for name, each in list(vars(sys.modules[module]).items())
                if type(each) is kind
            }
        return self._shared[kind]

    def _code(self, value: Any) -> Any:
        is_own, is_scripts = value.__module__ in self._own, value.__module__ == "__main__"
        has_name = (is_own or is_scripts) and _has_its_name(value)
        if is_own:
            self.modules[value.__module__] = None
        elif has_name and "." not in value.__qualname__ and value.__qualname__ not in self._had:
            self.defined[value.__qualname__] = value
        if isinstance(value, type):
            if is_own and has_name:
                self.classes += value.__members__.values() if isinstance(value, EnumMeta) else [value]
            return self._class(value)
        goes_whole = is_scripts or (is_own and (self._is_state or not has_name))
        if not isinstance(value, FunctionType):
            return self._cache(value) if goes_whole else NotImplemented
        if not goes_whole and super().reducer_override(value) is NotImplemented:
            return NotImplemented
        if value.__code__ is _GENERIC:
            registry = dict(vars(value)["registry"])
            return functools.singledispatch, (print,), registry, None, None, arrival.register_all
        return self._function(value)

    def _cache(self, cache: Any) -> Any:
        """What cannot travel, such as a connection, is made again in the job."""
        entries = list(entries_of(cache))
        if not self._can_send(entries):
            entries = list(filter(self._can_send, entries))
        return (
            arrival.cached,
            (cache.__wrapped__, cache.cache_parameters()),
            _optional(entries),
            None,
            None,
            arrival.fill_cache,
        )

    def _can_send(self, value: object) -> bool:
        """Of what a call may never use. A trial leaves all such values out, so that cycles end."""
        if self.is_trial:
            return False
        try:
            _Pickler(self._own, None, is_state=self._is_state, is_trial=True).dump(value)
        except Exception:
            return False
        return True

    def _function(self, function: FunctionType) -> Any:
        """It shares its module's one dictionary in the job, where cloudpickle would give it a copy."""
        make, (code, scope, *others), (attributes, slots), *rest = self._dynamic_function_reduce(function)
        module = function.__globals__.get("__name__", "")
        if function.__globals__ is getattr(sys.modules.get(module), "__dict__", None):
            if module == "__main__":
                slots["__globals__"] = self._reached_by_name(function) | slots["__globals__"]
                used = {name: each for name, each in slots["__globals__"].items() if name not in self._had}
                self._sent.update(used)
                self.wanted.update(map(id, used.values()))
                self.places |= {key: self.known[key] for key in map(id, used.values()) if key in self.known}
                scope, slots["__globals__"] = _Call(arrival.globals_of, (module,)), used
            elif module in self._own:
                self.modules[module] = None
                scope, slots["__globals__"] = _Call(arrival.globals_of, (module,)), {}
        elif unlisted := self._unlisted.get(id(function.__globals__)):
            scope, slots["__globals__"] = _Call(vars, (unlisted,)), {}
        if "__subclasses__" in names_in(function.__code__):  # nothing need name those that the script defines
            script = list(vars(sys.modules["__main__"]).values())
            kinds = (each for each in script if isinstance(each, type) and each.__module__ == "__main__")
            attributes = attributes | {
                "_classes_of_the_script": _optional(list(filter(self._can_send, kinds)))
            }
        return make, (code, scope, *others), (attributes, slots), *rest

    def _reached_by_name(self, function: FunctionType) -> dict[str, object]:
        """The script's variables that it may look up, as pandas does for `@name` in a query."""
        code, scope = function.__code__, dict(function.__globals__)
        names = scope if _BY_NAME & names_in(code, "LOAD_GLOBAL") else re.findall(r"@(\w+)", texts_in(code))
        known = (name for name in names if name in scope and not name.startswith("__"))
        return {name: _optional(scope[name]) for name in known if self._can_send(scope[name])}

    def _class(self, kind: type) -> Any:
        sent_classes.add(kind)
        if (reduced := super().reducer_override(kind)) is NotImplemented or len(reduced) == 2:
            return reduced
        make, arguments, state, _, _, finish = reduced
        slots = vars(kind).get("__slots__")
        if slots and type(kind) in (type, abc.ABCMeta) and not {"__dict__", "__weakref__"} & set(slots):
            # Without them its instances would come back with a dictionary, which the caller's cannot take.
            arguments = (*arguments[:3], arguments[3] | {"__slots__": slots}, *arguments[4:])
        if kind in self._had:
            return make, arguments
        self._sent.add(kind)
        if not isinstance(kind, EnumMeta):
            return make, arguments, *reduced[2:]
        members: dict[str, Any] = dict(kind.__members__)
        state = finish, state, {name: vars(member) for name, member in members.items()}
        return make, arguments, state, None, None, arrival.finish_enum
