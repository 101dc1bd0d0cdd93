"""Packs a function with the user's own modules, as they are now, and then its arguments."""

import abc
import os
import pickle
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from types import FunctionType, ModuleType
from typing import Any

from tidepool.client.executor.job.graph import CACHED, Graph, Reading, in_libraries
from tidepool.client.executor.job.parcel import Imports, Parcel, Source, State, Variable
from tidepool.client.executor.own_modules import OwnModules, imports_of_file, reads_the_script
from tidepool.client.executor.pickler import Arguments, Pickler, optional
from tidepool.client.executor.settings import assigned_settings, generator_settings, library_settings
from tidepool.client.executor.views import shared_views

MOST_NAMES = 1000
SMALL_BYTES = 16 << 10  # a value that also travels alone, in case the statement that makes it fails


class Function:
    """Packed once for all the calls of a `map`, unless it `is_lazy` or their arguments bring more code."""

    def __init__(
        self, function: Callable[..., Any], software: Path | None, initializer: object, is_lazy: bool = False
    ) -> None:
        self._function, self._initializer, self._software = function, initializer, software
        self._is_lazy, self.parcel, self.has_inputs = is_lazy, b"", False
        self.to_come: list[object] = []  # the arguments of all the calls, if they are known
        self._generators = generator_settings()  # or arguments that are drawn would make each parcel differ
        inner = function.func if isinstance(function, partial) else function
        self.name: str = getattr(inner, "__name__", type(inner).__name__)
        self.kind = self.name, getattr(inner, "__code__", None)

    def __call__(self, *args: Any) -> Any:
        return self._function(*args)

    def pack(self, args: tuple[object, ...], kwargs: dict[str, Any]) -> bytes:
        """Returns the arguments, and brings `parcel` up to date."""
        if self._is_lazy or not self.parcel:
            self._own, self._modules = OwnModules(self._software), set[str]()
            self._defined: dict[str, object] = {}
            self._has: dict[int, object] | None = None
        while True:
            pickled = (pickler := Arguments(self._own, self._has or ())).pickled((args, kwargs))
            modules = {name for name in pickler.modules if self._own.sources([name])}
            defined = pickler.defined
            is_known = all(name in self._defined and self._defined[name] is defined[name] for name in defined)
            if self._has is not None and is_known and modules <= self._modules:
                return pickled
            while self._has is not None and self.to_come:  # or it might be packed again for each of them
                with suppress(Exception):
                    (other := Arguments(self._own, self._has)).dump(self.to_come.pop())
                    defined = other.defined | defined
            has = self._pack(self._modules | modules, self._defined | defined)
            if not any(id(each) in has for each in pickler.copied):
                return pickled

    def _pack(self, modules: set[str], defined: dict[str, object]) -> dict[int, object]:
        in_libraries.cache_clear()
        variables, settings = dict(defined), [*library_settings(), *assigned_settings(self._own)]
        value = self._function, [*settings, *self._generators], self._initializer, variables
        _with_definitions(trial := Pickler(self._own), value)
        sources = self._own.sources({*trial.modules, *modules})
        if any(reads_the_script(each.text) for each in sources.values()):
            variables |= trial.of_the_script(list(vars(sys.modules["__main__"]))) | defined
            _with_definitions(trial := Pickler(self._own), value)
        names, held = {*trial.modules, *modules}, [*trial.variables, variables]
        while more := (packing := _Packing(self._own, value, names, held)).further_modules():
            names |= more
        self._modules, self._defined, self._has = modules, defined, packing.objects
        if packing.parcel != self.parcel:  # or calls would keep many copies of it
            self.parcel = packing.parcel
        return packing.objects


class _Packing:
    def __init__(self, own: OwnModules, value: object, modules: set[str], held: list[object]) -> None:
        first = _imported_by_the_script(own)
        self._own, self._graph, self.sources = own, Graph(own), own.sources({*first, *modules})
        others = (name for name in reversed(list(sys.modules)) if name in self.sources and sys.modules[name])
        imported = list(dict.fromkeys((*first, *others)))
        owners = self._graph.read(sys.modules[name] for name in imported)
        views = shared_views(held, own, self._graph.addresses)
        function = _with_definitions(pickler := Pickler(own, graph=self._graph, views=views), value)
        self.objects = {key: each for key, (_, each) in pickler.memo.copy().items()}  # all that it has, by id
        self.objects |= {key: self._graph.at(address) for key, address in self._graph.addresses.items()}
        self._classes, self._reached = dict(pickler.bare), set[str]()
        self._small_values: dict[tuple[str, str], bytes] = {}
        # The last goes first, as each variable must bring those of its objects that later ones name.
        states = [self._state(*each) for each in reversed(owners)][::-1]
        classes = Pickler(own).pickled([optional(each) for each in self._classes.values()])
        imports = Imports(self.sources, imported, self._small_values, os.getcwd(), _beside(self.sources))
        self.parcel = pickle.dumps(Parcel(imports, classes, states, function))

    def further_modules(self) -> set[str]:
        """The user's modules that only the values of variables name."""
        return {name for name in self._reached if name in self._own} - self.sources.keys()

    def _state(self, owner: Any, readings: dict[str, Reading]) -> State:
        variables = [(name, self._variable(owner, name, readings[name])) for name in reversed(readings)]
        registered = vars(abc)["_get_dump"](owner)[0] if isinstance(owner, abc.ABCMeta) else ()
        virtual = self._pickled([each() for each in registered])
        return State(self._pickled(owner), dict(reversed(variables)), virtual)

    def _variable(self, owner: Any, name: str, reading: Reading) -> Variable:
        number, digest, value = reading
        objects = self._graph.objects[number]
        shared = {at: each for at, each in objects.items() if (number, at) in self._graph.shared}
        try:
            pickled = self._pickled((value, shared), named_below=number)
        except Exception:
            return Variable(number, digest, None)
        if type(owner) is ModuleType and len(pickled) < SMALL_BYTES and not callable(value):
            with suppress(Exception):
                if len(alone := self._pickled(value)) < SMALL_BYTES:
                    self._small_values[owner.__name__, name] = alone
        return Variable(number, digest, pickled)

    def _pickled(self, value: object, named_below: int = 0) -> bytes:
        pickler = Pickler(self._own, graph=self._graph, named_below=named_below, is_state=True)
        pickled = pickler.pickled(value)
        self._reached.update(pickler.modules)
        self._classes |= pickler.bare
        return pickled


def _beside(sources: dict[str, Source]) -> dict[str, list[str] | None]:
    """In the folders of the script and the modules, and in those that hold their packages."""
    depths = {each.file: name.count(".") + each.is_package for name, each in sources.items() if each.file}
    if script := getattr(sys.modules["__main__"], "__file__", None):
        depths[os.path.abspath(script)] = 0
    folders = {str(folder) for file, depth in depths.items() for folder in Path(file).parents[: depth + 1]}
    files, found = depths.keys(), dict[str, list[str] | None]()
    for folder in sorted(folders):
        with suppress(OSError), os.scandir(folder) as entries:
            seen = list(islice(entries, MOST_NAMES))
            names = sorted(
                each.name for each in seen if each.path not in files and each.name != "__pycache__"
            )
            found[folder] = names if len(seen) < MOST_NAMES else None
    return found


def _with_definitions(pickler: Pickler, value: object) -> bytes:
    """Two pickles: the value, and by name the script's classes and functions that it has brought."""
    pickler.dump(value)
    return pickler.pickled(dict(pickler.defined))


def _imported_by_the_script(own: OwnModules) -> list[str]:
    """A call may never name the module that sets a library up."""
    script = vars(sys.modules["__main__"])
    names = [*imports_of_file(script.get("__file__")), *map(_module_of, list(script.values()))]
    return [name for name in dict.fromkeys(names) if name in sys.modules and name in own]


def _module_of(value: object) -> str:
    if isinstance(value, ModuleType):
        return value.__name__
    return value.__module__ if isinstance(value, type | FunctionType | CACHED) else type(value).__module__
