"""Reads the state of the user's modules in one way at home and in a job, so that the two can be compared."""

import copyreg
import dis
import gc
import hashlib
import marshal
import os
import sys
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from enum import Enum, EnumMeta
from functools import cache
from types import CodeType, FunctionType, GetSetDescriptorType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

from .caches import entries_of
from .lacking import is_stand_in
from .unpicklable import Opaque, hides_state, is_compiled, state_of

CACHED = type(cache(print))
WHOLE = -1  # the number of a stand-in for all of a variable's objects
_ATOMS = {str, bytes, int, float, complex, bool, type(None)}
# Where Python keeps a dataclass's defaults and an enum's values.
_HOLD_VALUES = "__dataclass_fields__", "_value_", "_unhashable_values_", "_unhashable_values_map_"
_OF_MODULES = "name doc package loader spec file cached path builtins warningregistry annotations annotate"
_PYTHONS = {
    f"__{name}__"
    for name in (*_OF_MODULES.split(), "conditional_annotations", "objclass", "module", "firstlineno")
}
_PLAIN = str, int, float, bool  # libraries keep other things in a class, under such names
_MARSHAL_VERSION = 2  # the last that writes equal values alike, whether or not they are one object

Address = tuple[int, int]  # a variable's number, and that of an object which it was the first to reach


class Reading(NamedTuple):
    number: int
    digest: bytes
    value: object


def has_its_name(value: Any) -> bool:
    """Whether a class or a function can be found by its name."""
    found: object = sys.modules.get(value.__module__)
    for name in value.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is value


def variables_of(owner: Any) -> dict[str, object]:
    """The variables of a module, a class or an enum's member, but for what Python keeps there."""
    found: dict[str, object] = {"__bases__": owner.__bases__} if isinstance(owner, type) else {}
    package = vars(owner).get("__name__")
    for name, value in list(vars(owner).items()):
        is_code = type(value) in (FunctionType, staticmethod, classmethod, property, CACHED)
        is_machinery = name in _PYTHONS
        is_machinery |= (
            isinstance(owner, type) and name[:2] == name[-2:] == "__" and type(value) not in _PLAIN
        )
        is_machinery |= isinstance(owner, Enum | EnumMeta) and name[0] == name[-1] == "_"
        is_machinery |= (isinstance(owner, EnumMeta) and name[0] == "_") or name == "_abc_impl"
        is_machinery |= isinstance(owner, type) and _is_a_slot(type(value))
        is_machinery |= type(value) is ModuleType and value.__name__ == f"{package}.{name}"
        if is_code or name in _HOLD_VALUES or not is_machinery:
            found[name] = value
    return found


def _is_a_slot(kind: type) -> bool:
    """Or any other compiled descriptor, such as a field of ctypes, of which nothing could be compared."""
    return hasattr(kind, "__get__") and (
        kind in (MemberDescriptorType, GetSetDescriptorType) or hides_state(kind)
    )


@cache
def in_libraries(kind: type) -> dict[int, tuple[str, str]]:
    """A library's own instances, such as the generator behind `random.gauss`."""
    modules = {module := str(kind.__module__), module.partition(".")[0]} & sys.modules.keys()
    return {
        id(each): (module, name)
        for module in sorted(modules - {"__main__", "builtins"})
        for name, each in list(vars(sys.modules[module]).items())
        if type(each) is kind
    }


class Graph:
    """The objects that variables reach, numbered in the order in which they are met."""

    def __init__(self, own: Container[str]) -> None:
        self._own = own
        self.addresses: dict[int, Address] = {}
        self.objects: dict[int, dict[int, Any]] = {}
        self.shared: set[Address] = set()  # those that a later variable reaches too
        self._owners: list[Any] = []  # the user's modules, classes and members that were met

    def read(self, modules: Iterable[ModuleType]) -> list[tuple[Any, dict[str, Reading]]]:
        """The variables of those modules, and of the user's modules, classes and members that they reach."""
        found: dict[int, tuple[Any, dict[str, Reading]]] = {}
        self._owners += modules
        for owner in self._owners:
            if id(owner) not in found:
                numbered = enumerate(variables_of(owner).items(), len(self.objects))
                readings = {name: Reading(n, self.digest(n, each), each) for n, (name, each) in numbered}
                found[id(owner)] = owner, readings
        return list(found.values())

    def at(self, address: Address) -> Any:
        objects = self.objects[address[0]]
        return objects[address[1] if address[1] in objects else WHOLE]

    def put(self, number: int, objects: dict[int, Any]) -> dict[int, Any]:
        """Gives a variable other objects, and returns those that it had."""
        before, self.objects[number] = self.objects.get(number, {}), objects
        for each in before.values():
            del self.addresses[id(each)]
        self.addresses |= {id(each): (number, at) for at, each in objects.items()}
        return before

    def digest(self, number: int, value: Any) -> bytes:
        """A digest of all that a value reaches, and of which of those objects are one and the same."""
        summed, waiting, objects = hashlib.blake2b(), [value], self.objects.setdefault(number, {})
        while waiting:
            if type(value := waiting.pop()) in _ATOMS:
                summed.update(marshal.dumps(value, _MARSHAL_VERSION))
            elif type(value) is tuple:
                is_flat = _ATOMS.issuperset(map(type, value))  # which is far quicker in one piece
                waiting += [marshal.dumps(value, _MARSHAL_VERSION), None] if is_flat else [*value, len(value)]
            elif name := self._name(value):
                waiting.append(name)
            elif address := self.addresses.get(id(value)):
                waiting.append(("the same", *address))
                if address[0] != number:
                    self.shared.add(address)
            else:
                self.addresses[id(value)], objects[len(objects)] = (number, len(objects)), value
                waiting += (parts := tuple(_parts(value)))
                waiting.append(len(parts))
        return summed.digest()

    def _name(self, value: Any) -> object:
        """What identifies a value whose content is compared elsewhere, or not at all."""
        kind: Any = type(value)
        if kind is CodeType:
            return _steps(value)
        if is_stand_in(value):
            return "lacking"
        if value is sys.stdout or value is sys.stderr:  # which a notebook replaces
            return "stdout" if value is sys.stdout else "stderr"
        if isinstance(value, ModuleType) and sys.modules.get(value.__name__) is value:
            if value.__name__ in self._own:
                self._owners.append(value)
            return "module", value.__name__
        if isinstance(value, Enum) and kind.__members__.get(value._name_) is value:
            return "member", kind, value._name_
        if kind is type and is_compiled(value):  # which may have no name to be found by
            return value.__module__, value.__qualname__
        if issubclass(kind, type | FunctionType | CACHED) and has_its_name(value):
            if value.__module__ in self._own:
                if not isinstance(value, type):
                    return None
                self._owners += (value, *(value.__members__.values() if isinstance(value, EnumMeta) else ()))
            return value.__module__, value.__qualname__
        if any(each.__module__ == "logging" and each.__name__ == "Handler" for each in kind.__mro__):
            return "handler", kind  # where a log goes changes no answer
        return None if kind.__module__ in self._own else in_libraries(kind).get(id(value))


def _parts(value: Any) -> Iterator[object]:
    kind, numpy = type(value), sys.modules.get("numpy")
    if kind.__name__ in ("set", "frozenset"):  # one that has arrived is of a subclass
        yield from (kind.__name__, tuple(value))  # in its order, which is part of its state
        return
    yield kind
    if kind is list:
        yield tuple(value)
    elif kind is dict:
        yield from (tuple(value), tuple(value.values()))
    elif kind is FunctionType:
        yield from _parts_of_function(value)
    elif kind is CACHED:
        yield from (value.__wrapped__, *entries_of(value))
    elif issubclass(kind, type | ModuleType):
        yield from variables_of(value).items()
    elif numpy and issubclass(kind, numpy.ndarray):
        is_view = isinstance(whole := value.base, numpy.ndarray)
        yield from (str(value.dtype), value.shape, getattr(value, "__dict__", None))
        yield (whole, value.ctypes.data - whole.ctypes.data, value.strides) if is_view else None
        plain = value.view(numpy.ndarray)  # a masked array would leave out what it hides
        yield plain.tolist() if plain.dtype.hasobject else hashlib.blake2b(plain.tobytes()).digest()
    else:
        yield _state(value)


def _parts_of_function(function: FunctionType) -> Iterator[object]:
    yield from (function.__code__, function.__defaults__, function.__kwdefaults__, vars(function))
    scope = function.__globals__  # which `exec` may have made
    if scope is not getattr(sys.modules.get(scope.get("__name__", "")), "__dict__", None):
        yield tuple((name, scope[name]) for name in function.__code__.co_names if name in scope)
    yield from (tuple(gc.get_referents(cell)) for cell in function.__closure__ or ())


def _state(value: Any) -> object:
    if not hasattr(type(value), "_func_restype_"):  # a ctypes library pickles its address
        with suppress(Exception):
            return _reduced(value)
    try:
        return state_of(value)
    except Opaque:
        return os.urandom(16)  # equal to nothing


@cache
def _steps(code: CodeType) -> tuple[object, ...]:
    """Its instructions, without what differs when a module is compiled one statement at a time."""
    return tuple(
        (
            each.opname.replace("METHOD", "ATTR"),
            None if each.opcode in dis.hasjrel else _constant(each.argval),
        )
        for each in dis.get_instructions(code)
        if each.opname not in ("PUSH_NULL", "EXTENDED_ARG")
    )


def _constant(value: object) -> object:
    return tuple(sorted(map(repr, value))) if type(value) is frozenset else value


def _reduced(value: Any) -> tuple[object, ...]:
    """What pickle would save. Its fourth and fifth parts are iterators."""
    reduce = copyreg.dispatch_table.get(type(value))
    reduced: Any = reduce(value) if reduce else value.__reduce_ex__(4)
    if isinstance(reduced, str):
        return (reduced,)
    return tuple(tuple(each) if at in (3, 4) and each else each for at, each in enumerate(reduced))
