"""Keeps calls from drawing the same random numbers unawares."""

import hashlib
import pickle
import random
import sys
from collections.abc import Container, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from types import ModuleType
from typing import Any, NamedTuple

from .graph import Graph

_GLOBAL = {
    "random": ("random", "_inst"),
    "numpy.random": ("numpy.random.mtrand", "_rand"),
    "torch": ("torch", "default_generator"),
}
_found: dict[int, dict[tuple[str, str], Any]] = {}  # by how many modules there were


def _kinds() -> tuple[type, ...]:
    names = {"numpy.random": ("RandomState", "BitGenerator", "SeedSequence"), "torch": ("Generator",)}
    found = (getattr(sys.modules.get(module), name, None) for module in names for name in names[module])
    return random.Random, *filter(None, found)


def _state_of(generator: Any) -> bytes:
    if isinstance(generator, random.Random):
        state: object = random.Random.getstate(generator)
    else:
        state = generator.get_state().tolist() if hasattr(generator, "manual_seed") else generator
    return hashlib.blake2b(pickle.dumps(state)).digest()


def _global_generators() -> dict[ModuleType, Any]:
    loaded = sys.modules
    return {loaded[name]: getattr(loaded[at], it) for name, (at, it) in _GLOBAL.items() if loaded.get(name)}


def of_libraries(own: Container[str]) -> dict[tuple[str, str], Any]:
    """By module and name, the global generators of those that are imported, such as Faker's."""
    if (count := len(sys.modules)) not in _found:
        found = {
            id(value): ((module, name), value)
            for module, each in list(sys.modules.items())
            if type(each) is ModuleType and module not in ("__main__", "__mp_main__")
            for name, value in list(vars(each).items())
            if (type(value) is random.Random or (module, name) in _GLOBAL.values()) and module not in own
        }
        _found[count] = dict(found.values())
    return _found[count]


def place_of(value: object, own: Container[str]) -> tuple[str, str] | None:
    """A copy of a global generator would give every call the same numbers."""
    places = of_libraries(own).items() if issubclass(type(value), _kinds()) else ()
    return next((place for place, each in places if each is value), None)


def begin_streams(own: Container[str], number: int) -> None:
    """Gives that call a stream of its own from each, and again if a library seeds one as it is imported."""

    def load(name: str, *more: object) -> object:
        if name in sys.modules:
            return usual(name, *more)
        machinery["_find_and_load"] = usual  # the imports within this one are part of it
        before = {id(each): _state_of(each) for each in of_libraries(own).values()}
        try:
            return usual(name, *more)
        finally:
            machinery["_find_and_load"] = load
            for each in of_libraries(own).values() if name not in own else ():
                if _state_of(each) != before.get(id(each)):
                    _branch(each, number)

    for each in of_libraries(own).values():
        _branch(each, number)
    machinery = vars(sys.modules["_frozen_importlib"])
    usual, machinery["_find_and_load"] = machinery["_find_and_load"], load


def _branch(generator: Any, number: int) -> None:
    if isinstance(generator, random.Random):
        generator.seed(generator.getrandbits(128) + number)
    elif hasattr(generator, "manual_seed"):
        generator.manual_seed(random.Random(generator.initial_seed() << 64 | number).getrandbits(63))
    else:
        generator.seed([*generator.bytes(16), number])


class _Seeded(NamedTuple):
    generator: Any
    state: bytes
    module: str


class SeededGenerators:
    """Those that a module makes or seeds when a call imports it. The next call's import does that again."""

    def __init__(self) -> None:
        self._importing: list[ModuleType] = []
        self._watched: dict[int, _Seeded] = {}
        self._drawn: dict[bytes, str] = {}

    def drawn(self) -> dict[bytes, str]:
        """For each that has been drawn from, the state in which the import left it, and the module."""
        changed = (each for each in self._watched.values() if _state_of(each.generator) != each.state)
        return self._drawn | {each.state: each.module for each in changed}

    def forget(self) -> None:
        self._watched.clear()

    @contextmanager
    def importing(self, module: ModuleType) -> Iterator[None]:
        self._importing.append(module)
        if len(self._importing) > 1:  # the outer import may still draw
            yield
            return
        before = set(map(_state_of, _global_generators().values()))
        try:
            yield
        finally:
            modules, self._importing = self._importing, []
        (graph := Graph({each.__name__ for each in modules})).read(modules)
        kinds, objects = _kinds(), (each for part in graph.objects.values() for each in part.values())
        own = ((each, each) for each in objects if issubclass(type(each), kinds))
        for holder, generator in (*_global_generators().items(), *own):
            if (state := _state_of(generator)) not in before:
                self._watched[id(generator)] = _Seeded(generator, state, module.__name__)
                for name in ("seed", "manual_seed"):
                    with suppress(AttributeError):
                        setattr(holder, name, partial(self._seed, generator, getattr(holder, name)))

    def _seed(self, generator: object, seed: Any, /, *args: object, **kwargs: object) -> object:
        """A call that seeds a generator before it draws has chosen its own numbers."""
        self._drawn = self.drawn()
        self._watched.pop(id(generator), None)
        return seed(*args, **kwargs)
