"""Sets a job's Python up as the caller's was: her modules are imported once, and then given their state.

It travels with the calls, and imports nothing of Tidepool's.
"""

import __future__

import ast
import functools
import io
import os
import pickle
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from importlib import import_module
from importlib.machinery import ModuleSpec
from importlib.util import find_spec
from pathlib import PurePath
from types import FunctionType, GeneratorType, MappingProxyType, MemberDescriptorType, ModuleType
from typing import Any, NamedTuple

_NAME_AT_HOME = "tidepool.client.executor.arrival"
REGISTERED = "_abc_impl"  # in the state of an abstract class, its virtual subclasses
MAKES_A_CLASS = "cloudpickle.cloudpickle", "_make_skeleton_class"
_SQLITE_HEADER_BYTES = 100
_SEARCHES = {"glob.glob", "os.walk", "pathlib.Path.glob", "pathlib.Path.rglob"}
_USES = """call getitem setitem iter len bool contains eq lt gt le ge str format int float index fspath enter
add radd sub rsub mul rmul truediv rtruediv or ror reduce_ex mro_entries instancecheck next"""

Name = tuple[str, str]  # a module, and a name in it


class Source(NamedTuple):
    file: str | None  # None for a folder without __init__.py
    text: bytes
    is_package: bool


class Parcel(NamedTuple):
    """A function or its arguments, with the modules that it needs."""

    sources: dict[str, Source]
    imported: dict[str, dict[str, bytes]]  # those that the caller has imported, with their small values
    states: bytes  # a pickle for each module and class
    value: bytes
    home: str  # the caller's folder
    bases: dict[Name, list[Name]]  # of the modules' classes
    in_logging: list[Name]  # the variables whose values a logger holds too


class Unsent(NamedTuple):
    """What cannot be pickled, such as a connection or what holds one. The job's own gets its parts."""

    kind: str
    parts: dict[object, object]
    database: bytes  # if it is SQLite's, and in memory
    keys: list[object] | None  # all that are texts or numbers, if it was looked into


class Lacking(ImportError):
    """The call has used something that could neither travel nor be made again."""


class _Loading:
    is_on = False


def _lacking(why: str) -> Any:
    """Stands for a value or a class that the call may never use. It takes any part in being unpickled."""

    def use(self: object, *_: object, **__: object) -> object:
        if _Loading.is_on:
            return self
        raise Lacking(why)

    def get(self: object, name: str) -> object:
        return functools.partial(use, use(self))

    uses = {f"__{name}__": use for name in _USES.split()} | {"__getattr__": get, "__hash__": type.__hash__}
    return type("Lacks", (type,), uses)("Lacked", (), {"__new__": use, "__init_subclass__": use})


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, states: Sequence[dict[int, Any]] = ()) -> None:
        super().__init__(file)
        self._states = states

    def persistent_load(self, place: Any) -> Any:
        if isinstance(place, set | frozenset):
            return place
        if isinstance(place[0], int):
            return self._states[place[0]][place[1]]
        return attribute_of(*place) if find_spec(place[0]) else float(place[1])

    def find_class(self, module: str, name: str) -> Any:
        if module == _NAME_AT_HOME:
            return globals()[name]
        if module == (sets := import_module("_tidepool_sets")).NAME_AT_HOME:
            return getattr(sets, name)
        if (module, name) == MAKES_A_CLASS:
            return class_once
        return _if_possible(functools.partial(super().find_class, module, name))


def class_once(*arguments: Any) -> object:
    """cloudpickle would make a bare twin of one that it knows, which `__init_subclass__` may register."""
    theirs = import_module(MAKES_A_CLASS[0])
    known = theirs._DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[4])
    return getattr(theirs, MAKES_A_CLASS[1])(*arguments) if known is None else known


def _if_possible(get: Callable[[], object]) -> Any:
    try:
        return get()
    except (ImportError, AttributeError) as error:
        if not _Loading.is_on:
            raise
        return _lacking(f"{error}. Installed packages must be in `software` or `container`.")


def begin_optional() -> bool:
    was_on, _Loading.is_on = _Loading.is_on, True
    return was_on


def end_optional(was_on: bool, value: object) -> object:
    _Loading.is_on = was_on
    return value


def adopt(instance: object, attributes: dict[str, object]) -> None:
    attributes.update(vars(instance) | attributes)  # `__new__` may have set some
    vars(instance).update(attributes)
    with suppress(AttributeError, TypeError):  # a type that cannot be given one shares none
        object.__setattr__(instance, "__dict__", attributes)


def finish_array(array: Any, state: tuple[object, dict[str, object]]) -> None:
    array.__setstate__(state[0])
    vars(array).update(state[1])


def view_of(mapping: Any, kind: str) -> object:
    return MappingProxyType(mapping) if kind == "proxy" else getattr(mapping, kind)()


def loads(pickled: bytes) -> Any:
    return _Unpickler(io.BytesIO(pickled)).load()


main = ModuleType("__main__")


def module_named(name: str) -> Any:
    return main if name == "__main__" else _if_possible(functools.partial(import_module, name))


def globals_of(module: str) -> dict[str, Any]:
    return vars(module_named(module))  # type: ignore[no-any-return]


def attribute_of(module: str, name: str) -> Any:
    return _if_possible(lambda: getattr(module_named(module), name))


def cached(function: Callable[..., object], options: dict[str, Any]) -> object:
    cache = functools.lru_cache(**options)(inner := functools.partial(function))  # which adds no frame
    vars(functools.update_wrapper(cache, function))["_inner"] = inner
    return cache


def fill_cache(cache: Any, entries: list[tuple[tuple[object, ...], dict[str, object], object]]) -> None:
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


def finish_enum(kind: Any, state: tuple[Any, Any, dict[str, dict[str, object]]]) -> None:
    finish, own, members = state
    finish(kind, own)
    for name, attributes in members.items():
        vars(kind[name]).update(attributes)


class Modules:
    """Finds and loads the caller's own modules."""

    def __init__(self) -> None:
        self._sources: dict[str, Source] = {}
        self._imported: dict[str, dict[str, bytes]] = {}
        self._bases: dict[Name, list[Name]] = {}
        self._home = os.getcwd()
        self._files = import_module("_tidepool_sent_files").SentFiles(os.getcwd())
        sys.meta_path.insert(0, self)
        sys.addaudithook(self._on_event)

    def _on_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        """A search of a folder that only the caller has would find nothing, and raise nothing."""
        if event in _SEARCHES and isinstance(arguments[0], str | PurePath):
            path, home = PurePath(arguments[0]), PurePath(self._home)
            top = PurePath(*path.parts[: len(home.parts) + 1])  # which may be there as `software`
            is_here = os.access(home, os.W_OK) or (top != home and os.path.exists(top))
            if path.is_relative_to(home) and home.name and not is_here:
                raise Lacking(f"The job has no {path}. Put it in `inputs`, and name it by a relative path.")

    def unpack(self, packed: bytes, earlier: list[dict[int, Any]]) -> Any:
        """`earlier` has the objects in the states of the call's other parcels, and gets this one's."""
        parcel: Parcel = loads(packed)
        _Loading.is_on = False  # the call before may have failed within an optional value
        self._home = parcel.home
        self._sources |= parcel.sources
        self._imported |= parcel.imported
        self._bases |= parcel.bases
        for name in parcel.imported:
            import_module(name)
        replaced = {name: globals_of(name[0]).get(name[1]) for name in parcel.in_logging}
        states = _Unpickler(file := io.BytesIO(parcel.states), earlier)
        while file.tell() < len(parcel.states):
            _Loading.is_on = True
            try:
                state = states.load()
            finally:
                _Loading.is_on = False
            _set_state(*state)
        _give_to_logging(replaced)
        earlier.append(states.memo.copy())
        values = _Unpickler(io.BytesIO(parcel.value), earlier)
        value = values.load()
        vars(main).update(values.load())
        return value

    def find_spec(self, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name not in self._sources:
            return None
        spec = ModuleSpec(name, self, origin=self._sources[name].file)  # type: ignore[arg-type]
        spec.has_location = bool(spec.origin)
        if self._sources[name].is_package:  # its compiled parts may be among the job's inputs
            spec.submodule_search_locations = [os.path.abspath(name.replace(".", "/"))]
        return spec

    def create_module(self, spec: ModuleSpec) -> None:
        return None

    def exec_module(self, module: ModuleType) -> None:
        file, text, _ = self._sources[name := module.__name__]
        tree = ast.parse(text, file or name)
        whole = compile(tree, file or name, "exec")
        if name not in self._imported:
            exec(whole, vars(module))
            return
        flags = whole.co_flags & __future__.annotations.compiler_flag
        with _silence(), self._files.kept(self._home):  # the caller has had what it prints and writes
            for statement in tree.body:
                self._run(statement, module, flags)
                if isinstance(statement, ast.ClassDef) and self._mend_bases(statement, module, tree):
                    del vars(module)[statement.name]
                    self._run(statement, module, flags)
        module.__doc__ = ast.get_docstring(tree, clean=False)

    def _mend_bases(self, statement: ast.ClassDef, module: ModuleType, tree: ast.Module) -> bool:
        """Gives it the caller's, if the file has been edited to others since she imported it."""
        theirs = self._bases.get((module.__name__, statement.name))
        ours = [each.__qualname__ for each in getattr(vars(module).get(statement.name), "__bases__", ())]
        if not theirs or ours == [name for _, name in theirs]:
            return False
        can_have = all(each in self._sources or each in sys.modules for each, _ in theirs)
        if not can_have or sum(statement.name in _bound_by(each) for each in tree.body) > 1:
            return False
        texts = (f"__import__('importlib').import_module({each!r}).{name}" for each, name in theirs)
        statement.bases = [ast.parse(text, mode="eval").body for text in texts]
        return True

    def _run(self, statement: ast.stmt, module: ModuleType, flags: int) -> None:
        """One may fail for want of a file or a package. What it made arrives with the module's state."""
        file, scope = module.__file__ or "", vars(module)
        for each in (flags, __future__.annotations.compiler_flag):
            try:
                return exec(compile(ast.Module([statement], []), file, "exec", each), scope)
            except (Exception, SystemExit) as raised:
                error = raised
            if not isinstance(statement, ast.FunctionDef | ast.ClassDef):
                break
        if isinstance(statement, ast.Import) and len(statement.names) > 1:
            for alias in statement.names:
                self._run(ast.copy_location(ast.Import([alias]), statement), module, flags)
            return None
        acted_on = scope.get(_subject_of(statement))
        if self._is_a_librarys(acted_on) and not isinstance(error, Lacking):  # no state brings what it sets
            raise error
        small = self._imported[module.__name__]
        for name in _bound_by(statement) - scope.keys():
            scope[name] = _lacking(f"{file}, line {statement.lineno} fails in the job: {error!r}")
            if name in small:
                with suppress(ImportError, AttributeError):
                    scope[name] = loads(small[name])
        return None

    def _is_a_librarys(self, value: object) -> bool:
        module = value.__name__ if isinstance(value, ModuleType) else str(getattr(value, "__module__", ""))
        if isinstance(value, type) or module in (*self._sources, "logging") or module not in sys.modules:
            return False  # a log's file changes no answer
        if isinstance(value, ModuleType):
            return True
        return any(
            value is each
            for name in (module, module.partition(".")[0])
            for each in vars(sys.modules[name]).values()
        )


def _subject_of(statement: ast.stmt) -> str:
    """The `a` of `a.b(...)` or `a.b().c = ...`."""
    node: ast.AST = statement.targets[0] if isinstance(statement, ast.Assign) else statement
    while isinstance(node, ast.Expr | ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node.id if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load) else ""


def _bound_by(node: ast.AST) -> set[str]:
    if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef):
        return {node.name}
    if isinstance(node, ast.alias):
        return {node.asname or node.name.partition(".")[0]}
    if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
        return {node.id}
    return set[str]().union(*map(_bound_by, ast.iter_child_nodes(node)))


def _set_state(owner: Any, values: dict[str, Any], unsent: dict[str, Unsent], names: list[str]) -> None:
    own, called = dict(vars(owner)), getattr(owner, "__name__", owner)
    for registered in values.pop(REGISTERED, ()):
        type(owner).register(owner, registered)
    for name, each in unsent.items():
        if not _bring_up_to_date(own.get(name), each) and type(own.get(name)).__name__ != "Lacks":
            values[name] = _lacking(f"{called}.{name} is a {each.kind}, which cannot be pickled.")
    for name in own.keys() - names if isinstance(owner, ModuleType | type) else ():
        is_machinery = name.startswith("__") or isinstance(own[name], ModuleType)
        if isinstance(own[name], FunctionType) or not is_machinery:
            with suppress(AttributeError, TypeError):
                delattr(owner, name)
    for name, value in values.items():
        with suppress(AttributeError, TypeError):  # what cannot be set has not changed since it was made
            setattr(owner, name, value)


def _bring_up_to_date(own: Any, theirs: Unsent) -> bool:
    if kind_of(own) != theirs.kind:
        return False
    if theirs.database:
        _fill_database(own, theirs.database)
    if isinstance(own, ContextVar) and theirs.parts and not isinstance(theirs.parts[0], Unsent):
        own.set(theirs.parts[0])
    if theirs.keys is None:
        return True
    whole = parts_of(own)
    unsent = {key: part for key, part in theirs.parts.items() if isinstance(part, Unsent)}
    is_unopened = False in [_bring_up_to_date(whole.get(key), part) for key, part in unsent.items()]
    if is_unopened and type(own) is threading.local:  # a new thread would find it empty too
        return True
    has_methods = any(isinstance(v, FunctionType) and k[:2] != "__" for k, v in vars(type(own)).items())
    for key, part in theirs.parts.items():
        may_say_opened = is_unopened and has_methods and isinstance(part, bool)
        is_a_place_at_home = _is_here(whole.get(key)) and _is_here(part) is False
        if not (key in unsent or may_say_opened or is_a_place_at_home):
            whole[key] = part
    if not (is_unopened and has_methods):  # or its flags could speak of what has gone
        for key in {key for key in whole if type(key) in (str, int)}.difference(theirs.keys):
            del whole[key]
    if type(own) is list and not is_unopened:
        own[:] = [whole[key] for key in theirs.keys]
    elif not isinstance(own, dict) and _slots_of(own):
        _fill_slots(own, whole)
    return True


def kind_of(value: object) -> str:
    """A generator that the job's import has not begun would start over."""
    has_begun = type(value) is GeneratorType and value.gi_suspended
    return type(value).__name__ + " that has begun" * has_begun


def parts_of(value: Any) -> dict[Any, Any]:
    """Its own dictionary, or a copy if it keeps parts in another way."""
    if isinstance(value, dict):
        return value
    if type(value) is list:
        return dict(enumerate(value))
    if isinstance(value, ContextVar):
        return {0: value.get()} if value.get(value) is not value else {}
    parts: dict[Any, Any] = getattr(value, "__dict__", {})
    for name, slot in _slots_of(value).items():
        with suppress(AttributeError):  # it is empty
            parts = parts | {name: slot.__get__(value)}
    return parts


def _slots_of(value: object) -> dict[str, Any]:
    scopes = (vars(kind) for kind in reversed(type(value).__mro__) if "__slots__" in vars(kind))
    return {name: each for own in scopes for name, each in own.items() if type(each) is MemberDescriptorType}


def _fill_slots(own: object, parts: dict[str, object]) -> None:
    for name in parts_of(own).keys() - parts.keys():
        object.__delattr__(own, name)
    for name, part in list(parts.items()):
        object.__setattr__(own, name, part)


def held_by_logging() -> Iterator[tuple[Any, Any, object]]:
    """Each handler and filter and their attributes, after the list or dictionary and the key that have it."""
    if not (logging := sys.modules.get("logging")):
        return
    loggers = (logging.root, *list(logging.root.manager.loggerDict.values()))
    holders: list[Any] = [getattr(each, name, []) for each in loggers for name in ("handlers", "filters")]
    for holder in holders:
        for key, part in list(parts_of(holder).items()):
            if isinstance(holder, list):
                attributes = getattr(part, "__dict__", {})
                if {"baseFilename", "queue", "target"} & attributes.keys():
                    continue  # a copy would lack the job's own file or listening thread
                holders += [attributes] * isinstance(attributes, dict)
            elif key == "filters" and type(part) is list:
                holders.append(part)
            yield holder, key, part


def _give_to_logging(replaced: dict[Name, object]) -> None:
    """Or a handler would go on writing to the buffer that the job's import made."""
    new = {id(old): globals_of(module).get(name) for (module, name), old in replaced.items()}
    for holder, key, old in list(held_by_logging()) if new else ():
        if id(old) in new and type(new[id(old)]) is type(old):
            holder[key] = new[id(old)]


def _is_here(value: object) -> bool | None:
    """None unless it is an absolute path."""
    return os.path.exists(value) if isinstance(value, str | PurePath) and os.path.isabs(value) else None


def _fill_database(own: Any, content: bytes) -> None:
    """Its own `deserialize` would crash a cursor that has rows left."""
    sqlite = import_module("sqlite3")
    with suppress(sqlite.Error):  # it is empty
        if own.serialize()[_SQLITE_HEADER_BYTES:] == content[_SQLITE_HEADER_BYTES:]:
            return
    own.commit()
    (source := sqlite.connect(":memory:")).deserialize(content)
    source.backup(own)


@contextmanager
def _silence() -> Iterator[None]:
    def point(descriptors: list[int]) -> None:
        sys.stdout.flush()
        sys.stderr.flush()
        for number, descriptor in enumerate(descriptors, 1):
            os.dup2(descriptor, number)
            os.close(descriptor)

    kept = [os.dup(1), os.dup(2)]
    point([os.open(os.devnull, os.O_WRONLY) for _ in kept])
    try:
        yield
    finally:
        point(kept)


def apply_settings(settings: list[tuple[str, str, bytes]], number: int) -> None:
    """A script's first call goes on with its random numbers, and each later one has a stream of its own."""
    for module, statement, value in settings:
        with suppress(ImportError):
            exec(statement, {"it": import_module(module), "value": loads(value), "number": number})
