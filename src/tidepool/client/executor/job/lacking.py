"""Stand-ins for what a job cannot have. They fail only the calls that use them."""

import functools
from collections.abc import Callable
from typing import Any

_USES = """call getitem setitem delitem iter len bool contains eq lt gt le ge str repr format int float index
fspath enter add radd sub rsub mul rmul truediv rtruediv or ror reduce_ex mro_entries instancecheck next"""

NOT_HERE = "The job has no {}. Put it in `inputs`, and name it by a relative path."

fatal_uses: list[str] = []  # why the call must fail, even if it has caught the error
_is_optional = False  # whether what is being unpickled is something that the call may never use


class Lacking(ImportError):
    """The call has used something that could neither travel nor be made again."""


class _StandIn(type):
    """Its instances are classes, so that one can stand for a class as well as for a value."""


def stand_in(why: str, *, is_fatal: bool = False) -> Any:
    """It takes any part in being unpickled. A missing package is not fatal: a program may do without."""

    def use(self: object, *_: object, **__: object) -> object:
        if _is_optional:
            return self
        if is_fatal:
            fatal_uses.append(why)
        raise Lacking(why)

    def get(self: object, name: str) -> object:
        return functools.partial(use, use(self))

    uses = {f"__{name}__": use for name in _USES.split()} | {"__getattr__": get, "__hash__": type.__hash__}
    checks = (
        {"__class__": property(use), "__set__": use} if is_fatal else {}
    )  # for `isinstance` and descriptors
    return type("Lacks", (_StandIn,), uses | checks)("Lacked", (), {"__new__": use, "__init_subclass__": use})


def is_stand_in(value: object) -> bool:
    return issubclass(type(value), _StandIn)


def if_possible(get: Callable[[], object]) -> Any:
    try:
        return get()
    except (ImportError, AttributeError) as error:
        if not _is_optional:
            raise
        return stand_in(f"{error}. Installed packages must be in `software` or `container`.")


def begin_optional() -> bool:
    """This and `end_optional` are calls, so that a pickle can put them around a part of itself."""
    global _is_optional
    was_optional, _is_optional = _is_optional, True
    return was_optional


def end_optional(was_optional: bool, value: object = None) -> object:
    global _is_optional
    _is_optional = was_optional
    return value
