"""Reads the state of objects that cannot be pickled, so that they too can be compared.

A compiled type can hide its state. Unless it is listed here it is opaque, and is never taken for equal.
"""

import builtins
import gc
import os
import types
from collections.abc import Callable
from typing import Any

_WORD_BYTES = 8
_COMPARED_PAGES = 8192  # of a database


class Opaque(Exception):
    pass


def _nothing(_: object) -> None:
    return None


def _referents(value: object) -> object:
    return tuple(gc.get_referents(value))


def _only_if(is_known: bool, state: object = None) -> object:
    if not is_known:
        raise Opaque
    return state


def _file(file: Any) -> object:
    if file.closed:
        return "closed"
    name = os.path.basename(file.name) if isinstance(getattr(file, "name", None), str) else None
    is_read = file.readable() and file.seekable()
    size = is_read and name and os.fstat(file.fileno()).st_size  # one that was not sent may be made empty
    return name, getattr(file, "mode", None), is_read and file.tell(), size


def _database(connection: Any) -> object:
    """By content, without its header, which has versions. No import makes a large one, so that was sent."""
    plain, contents = connection.cursor(), []
    plain.row_factory = None
    for [name] in plain.execute("select cast(name as blob) from pragma_database_list").fetchall():
        [[pages]] = plain.execute(f'pragma "{name.decode()}".page_count')
        is_small = 0 < pages <= _COMPARED_PAGES
        contents += [connection.serialize(name=name.decode())[100:] if is_small else pages] * bool(pages)
    return tuple(contents), connection.row_factory, connection.text_factory, connection.in_transaction


def _library(library: Any) -> object:
    """Without the functions that have only been looked up."""
    functions = {name: each for name, each in vars(library).items() if isinstance(each, library._FuncPtr)}
    plain = library._func_restype_
    typed = (name for name, each in functions.items() if each.argtypes or each.restype is not plain)
    return os.path.basename(library._name or ""), tuple((name, functions[name]) for name in sorted(typed))


_READERS: dict[str, Callable[[Any], object]] = {
    "_io._IOBase": _file,
    "_thread.lock": _nothing,
    "_thread.RLock": _nothing,
    "_thread._local": vars,
    "_contextvars.ContextVar": lambda it: it.get(None),
    "_queue.SimpleQueue": lambda it: _only_if(it.empty()),
    "builtins.generator": lambda it: it.gi_frame and (it.gi_frame.f_lasti, _referents(it)),
    "builtins.memoryview": lambda it: (it.obj, it.format, it.tobytes()),
    "weakref.ReferenceType": lambda it: it(),
    "mmap.mmap": lambda it: it.closed or (it.tell(), it[:]),
    "re.Match": lambda it: (it.re, it.string, it.regs),
    "_struct.Struct": lambda it: it.format,
    "_hashlib.HASH": lambda it: (it.name, it.digest()),
    "_csv.writer": _referents,
    "_csv.reader": lambda it: (it.line_num, _referents(it)),
    "_csv.Dialect": lambda it: tuple(getattr(it, name) for name in dir(it) if name[0] != "_"),
    "_json.Scanner": _referents,
    "_abc._abc_data": _nothing,
    "sqlite3.Connection": _database,
    "sqlite3.Cursor": lambda it: _only_if(it.description is None, it.connection),
    "ctypes.CDLL": _library,
    "_ctypes.CFuncPtr": lambda it: (it.__name__, tuple(it.argtypes or ()), it.restype, it.errcheck),
    "builtins.fortran": lambda it: it.__doc__,  # a routine of SciPy's
    "builtins.SuperLU": lambda it: (it.L, it.U, it.perm_r, it.perm_c),
}
_READERS["scipy.sparse.linalg._dsolve._superlu.SuperLU"] = _READERS["builtins.SuperLU"]
# Python's own building blocks consist of the objects that they refer to.
_PLAIN = {each for module in (builtins, types) for each in vars(module).values() if type(each) is type}
_PLAIN |= {type({}.keys()), type({}.values()), type({}.items())}
_PLAIN -= {types.CoroutineType, types.AsyncGeneratorType, getattr(types, "CapsuleType", None)}


def _reader_of(kind: type) -> Callable[[Any], object] | None:
    names = (f"{each.__module__}.{each.__name__}" for each in kind.__mro__)
    return next((_READERS[name] for name in names if name in _READERS), None)


def state_of(value: object) -> object:
    """Raises `Opaque` if some of it cannot be read."""
    if read := _reader_of(type(value)):
        try:
            return read(value)
        except Exception as error:
            raise Opaque from error
    return _only_if(not hides_state(type(value)), _referents(value))


def is_opaque(value: object) -> bool:
    try:
        value.__reduce_ex__(4)
    except Exception:
        return not _reader_of(type(value)) and hides_state(type(value))
    return False


def hides_state(kind: type) -> bool:
    return any(each not in _PLAIN and is_compiled(each) for each in kind.__mro__)


def is_compiled(kind: type) -> bool:
    """Whether it is built in, or makes its instances larger than a class statement could."""
    if kind in _PLAIN or kind.__base__ is None:
        return True
    slots = len(vars(kind).get("__slots__", ())) + ("__weakref__" in vars(kind))
    slots += bool(kind.__itemsize__) and "__dict__" in vars(kind)  # as a subclass of `tuple` has
    return kind.__basicsize__ > kind.__base__.__basicsize__ + _WORD_BYTES * slots
