"""Makes a job's calls. What they have in common is set up once, before the first is forked."""

import io
import os
import pickle
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from importlib import import_module
from importlib.machinery import ModuleSpec
from itertools import takewhile
from multiprocessing.reduction import ForkingPickler
from types import FunctionType
from typing import Any, NamedTuple

import cloudpickle

from . import generators, lacking, purity
from .entry import FOR_WORKERS
from .graph import Graph
from .importing import Importer
from .isolation import Isolation, flush
from .matching import match
from .parcel import Outcome, Parcel
from .unpickling import Unpickler, loads, loads_optional, main

_CALL = "TIDEPOOL_CALL"  # which of the archive's calls a spawned worker belongs to
_ATOMS = (type(None), bool, int, float, str, bytes)
_TRACKED = cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_ID


class _Call(NamedTuple):
    parcel: bytes
    arguments: bytes
    number: int


class _Process:
    """This Python, on its way to being as the caller's was."""

    def __init__(self, parcel: Parcel) -> None:
        self.seeded = generators.SeededGenerators()
        self.importer = Importer(parcel.imports, self.seeded)
        self._own = parcel.imports.sources
        self._graph: Graph | None = None
        self._is_pure = False
        # A worker that `multiprocessing` spawns runs the module that this names.
        vars(main).update(__name__="__main__", __spec__=ModuleSpec(FOR_WORKERS, None))

    def set_up(self, parcel: Parcel) -> None:
        self._classes = loads_optional(parcel.classes)  # first, as making one may run a hook
        self._graph = match(parcel.states, self._own)
        pickles = Unpickler(parcel.function, self._graph)
        self._function, settings, self._initializer, of_arguments = pickles.load()
        vars(main).update(of_arguments | pickles.load())
        apply_settings(settings)
        self.importer.begin_calls(parcel.imports.beside)
        generators.of_libraries(self._own)  # once, and not in each fork
        is_pure = not self._initializer and purity.is_pure(self._function)
        self._is_pure = is_pure and purity.has_only_pythons_codecs()

    def is_harmless(self, call: _Call) -> bool:
        return self._is_pure and purity.is_plain_data(call.arguments)

    def prepare(self, call: _Call, may_draw: bool = True) -> Callable[[], object]:
        if self._graph is None:
            self.set_up(loads(call.parcel))
        args, kwargs = loads(call.arguments)
        if self._initializer:
            self._initializer()
        self.seeded.forget()
        if may_draw:
            generators.begin_streams(self._own, call.number)
        return partial(self._function, *args, **kwargs)


def run(sent: list[tuple[bytes, bytes, int]]) -> list[Outcome]:
    """Returns the outcomes of the first so many calls, and of one at least."""
    calls, isolation = [_Call(*each) for each in sent], Isolation()
    parcels: dict[bytes, Parcel] = {each: loads(each) for each in {call.parcel for call in calls}}
    process = _Process(first := parcels[calls[0].parcel])
    sys.modules["__main__"] = main
    ForkingPickler.reducer_override = _by_value_if_needed  # type: ignore[assignment]
    try:
        process.importer.import_all()
        if len(parcels) == 1:
            process.set_up(first)
    except BaseException as error:
        return [Outcome(*_failure(error, []), 0, {}, [])] * (len(calls) if len(parcels) == 1 else 1)
    served = {key for key, each in parcels.items() if process.importer.serves(each.imports)}
    calls = list(takewhile(lambda call: call.parcel in served, calls))
    if len(calls) == 1 or not isolation.begin():
        outcome = Outcome(*_make(process, 0, calls[0]))
        flush()  # as a thread that it leaves makes the job's exit abrupt
        return [outcome]
    outcomes = []
    for index, call in enumerate(calls):
        began = time.monotonic()
        is_harmless = process.is_harmless(call)
        make = partial(_make, process, index, call, may_draw=not is_harmless)
        pickled, text, _, drawn, sought = make() if is_harmless else isolation.run(make)
        is_clean = is_harmless or isolation.undo()
        outcomes.append(Outcome(pickled, text, time.monotonic() - began, drawn, sought))
        if not is_clean:
            break
    return outcomes


def set_up_a_worker(sent: list[tuple[bytes, bytes, int]]) -> dict[str, object]:
    """Returns the script's variables."""
    call = _Call(*sent[int(os.environ[_CALL])])._replace(number=int.from_bytes(os.urandom(4)))
    process = _Process(loads(call.parcel))
    process.importer.import_all()
    process.prepare(call)
    return {name: each for name, each in vars(main).items() if not name.startswith("__")}


def apply_settings(settings: list[tuple[str, str, bytes]]) -> None:
    for module, statement, value in settings:
        with suppress(ImportError):
            exec(statement, {"it": import_module(module), "value": loads(value)})


def _make(
    process: _Process, index: int, call: _Call, may_draw: bool = True
) -> tuple[bytes, str, float, dict[bytes, str], list[str]]:
    os.environ[_CALL] = str(index)
    began, callers = time.monotonic(), list[type]()
    try:
        function = process.prepare(call, may_draw)
        callers += _TRACKED.values()
        result = function()
        if lacking.fatal_uses:
            raise lacking.Lacking(lacking.fatal_uses[0])
        pickled, text = _pickled(result, callers), ""
    except BaseException as error:
        pickled, text = _failure(error, callers)
    return (
        pickled,
        text,
        time.monotonic() - began,
        process.seeded.drawn(),
        process.importer.looks.take_sought(),
    )


def _failure(error: BaseException, callers: list[type]) -> tuple[bytes, str]:
    below = error.__traceback__.tb_next if error.__traceback__ else None
    text = "".join(traceback.format_exception(type(error), error, below))
    try:
        return _pickled(error, callers), text
    except Exception:
        return b"", text


def _pickled(outcome: object, callers: list[type]) -> bytes:
    """A class of the caller's may go back bare, since she keeps her own methods."""
    if type(outcome) in _ATOMS:  # each page that a fork touches costs it a fault
        return pickle.dumps(outcome)
    with suppress(Exception):
        return bytes(cloudpickle.dumps(outcome))  # whole if it can be, as she may have dropped a local class

    class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
        def reducer_override(self, value: object) -> Any:
            reduced = super().reducer_override(value)
            is_callers = isinstance(reduced, tuple) and any(value is each for each in callers)
            return reduced[:2] if is_callers else reduced

    Pickler(file := io.BytesIO()).dump(outcome)
    return file.getvalue()


def _by_value_if_needed(_: object, value: object) -> object:
    """Lets a call pass closures and local classes to `multiprocessing`."""
    try:
        if type(value) is FunctionType or isinstance(value, type):
            pickle.dumps(value)
    except (pickle.PicklingError, AttributeError):
        return pickle.loads, (cloudpickle.dumps(value),)
    return NotImplemented
