"""Sets that keep the order which they had at home, since another Python hashes texts otherwise.

This file travels with an `Executor`'s calls and Snakemake's jobs, and imports nothing of Tidepool's.
"""

from collections.abc import Iterator
from typing import Any

NAME_AT_HOME, NAME_IN_A_JOB = "tidepool.client.sets", "_tidepool_sets"


def _in_order(plain: Any) -> Any:
    def items(self: Any) -> Iterator[object]:
        backwards = getattr(self, "backwards", [])
        while backwards and backwards[-1] not in self:  # or emptying it from the front would be quadratic
            backwards.pop()
        yield from (each for each in reversed(backwards) if each in self)
        known = set(backwards)
        yield from (each for each in plain.__iter__(self) if each not in known)

    def shown(self: Any) -> str:
        text = "{" + ", ".join(map(repr, self)) + "}" if self else ""
        return text if text and plain is set else f"{plain.__name__}({text})"

    methods = {"__iter__": items, "__repr__": shown, "__reduce__": lambda self: (plain, (list(self),))}
    return type(plain.__name__, (plain,), methods)


_KINDS: dict[type, Any] = {plain: _in_order(plain) for plain in (set, frozenset)}


def make(plain: type, items: list[object]) -> object:
    return _KINDS[plain](items)


def fill(made: Any, items: list[object]) -> None:
    made.backwards = items[::-1]
    if isinstance(made, set):
        made.update(items)


class InOrder:
    """A set's persistent id, as a pickler asks about sets in no other way. It is unpickled as the set."""

    def __init__(self, value: set[Any] | frozenset[Any]) -> None:
        self._value, items = value, list(value)
        self.is_needed = any(type(each) is not int for each in items) or list(set(items)) != items

    def __reduce__(self) -> tuple[Any, ...]:
        plain, items = type(self._value), list(self._value)
        return make, (plain, [] if plain is set else list(items)), items, None, None, fill


def stand_in(value: Any, known: dict[int, InOrder]) -> InOrder | None:
    """`known` keeps one set one."""
    if type(value) not in _KINDS or len(value) < 2:
        return None
    if id(value) not in known:
        known[id(value)] = InOrder(value)
    return known[id(value)] if known[id(value)].is_needed else None
