"""Keeps calls from drawing the same random numbers unawares."""

import hashlib
import pickle
import random
import sys
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from types import ModuleType
from typing import Any, NamedTuple

from .graph import Graph

_GLOBAL: dict[str, Callable[[Any], Any]] = {
    "random": lambda it: it._inst,
    "numpy.random": lambda it: it.mtrand._rand,
    "torch": lambda it: it.default_generator,
}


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
    return {module: get(module) for name, get in _GLOBAL.items() if (module := sys.modules.get(name))}


def of_libraries(own: Container[str]) -> list[Any]:
    """The global generators of the libraries that are imported, such as Faker's beside `random`'s."""
    modules = (each for name, each in list(sys.modules.items()) if name not in own and name != "__main__")
    values = (value for each in modules if type(each) is ModuleType for value in list(vars(each).values()))
    found = *_global_generators().values(), *(each for each in values if type(each) is random.Random)
    return list({id(each): each for each in found}.values())


def begin_streams(generators: list[Any], number: int) -> None:
    """A script's first call goes on with its random numbers, and each later one has a stream of its own."""
    for each in generators if number else ():
        if isinstance(each, random.Random):
            each.seed(each.getrandbits(128) + number)
        elif hasattr(each, "manual_seed"):
            each.manual_seed(random.Random(each.initial_seed() << 64 | number).getrandbits(63))
        else:
            each.seed([*each.bytes(16), number])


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
