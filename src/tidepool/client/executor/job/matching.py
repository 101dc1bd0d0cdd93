"""Gives the modules that a job has imported the variables that the caller's have."""

import gc
import sys
from collections import Counter
from collections.abc import Container
from types import ModuleType
from typing import Any, NamedTuple

from .graph import WHOLE, Graph, variables_of
from .lacking import Lacking, is_stand_in, stand_in
from .parcel import State, Variable
from .unpicklable import is_opaque
from .unpickling import loads_optional

_ADVICE = "Make it, or change it, in the call or in an `initializer`. Put any file that it reads in `inputs`."


class _Replaced(NamedTuple):
    """An object that the job's import made for a variable which then got the caller's value."""

    variable: str
    is_whole: bool  # the value itself, and not a part of it
    old: Any


def match(states: list[State], own: Container[str]) -> Graph:
    """Returns where the variables' objects are, since the function's pickle may name them."""
    matching = _Matching(own)
    for state in states:
        matching.match(state)
    matching.require_forgotten()
    return matching.graph


class _Matching:
    def __init__(self, own: Container[str]) -> None:
        self._own, self.graph = own, Graph(own)
        self._replaced: list[_Replaced] = []
        self._arrived: list[object] = []

    def match(self, state: State) -> None:
        if is_stand_in(owner := loads_optional(state.owner)):
            return
        made = variables_of(owner)
        for name in made.keys() - state.variables.keys():
            if not issubclass(type(made[name]), ModuleType):
                delattr(owner, name)
        for each in loads_optional(state.virtual):
            type(owner).register(owner, each)
        for name, variable in state.variables.items():
            is_made = name in made and not is_stand_in(made[name])
            if not is_made or self.graph.digest(variable.number, made[name]) != variable.digest:
                self._replace(owner, name, variable)

    def _replace(self, owner: Any, name: str, variable: Variable) -> None:
        called = f"{getattr(owner, '__name__', owner)}.{name}"
        try:
            value, shared = loads_optional(variable.pickled or b"", self.graph)
            self._arrived.append(value)
        except Exception:  # it has no pickle, or one that does not load
            why = f"{called} cannot be pickled, and may not be as a fresh import leaves it. {_ADVICE}"
            value = stand_in(why, is_fatal=True)
            shared = {WHOLE: value}
        old = self.graph.put(variable.number, shared)
        self._replaced += (_Replaced(called, at == 0, each) for at, each in old.items())
        try:
            _set(owner, name, value)
        except (AttributeError, TypeError):
            raise Lacking(
                f"{called} is not as a fresh import leaves it, and cannot be set. {_ADVICE}"
            ) from None

    def require_forgotten(self) -> None:
        """Whatever still holds an old value would go on with it. It may hold a part that has not changed."""
        count = 0
        while self._replaced and len(self._replaced) != count:
            count, self._replaced = len(self._replaced), self._suspects()
            if self._replaced:
                gc.collect()  # the others go, with references that they hid, as compiled objects do
        if not (suspects := self._suspects()):
            return
        (arrived := Graph(self._own)).digest(0, self._arrived)
        for variable, is_whole, old in suspects:
            alike = (self._digest(each) for each in arrived.objects[0].values() if type(each) is type(old))
            if is_whole or self._digest(old) not in alike:
                raise Lacking(
                    f"{variable} may not be as a fresh import leaves it, and something else holds it too. "
                    + _ADVICE
                )

    def _suspects(self) -> list[_Replaced]:
        held = _held_from_outside(self._replaced)
        return [each for each in self._replaced if id(each.old) in held and _can_change(each.old)]

    def _digest(self, value: object) -> bytes:
        return Graph(self._own).digest(0, value)


def _set(owner: Any, name: str, value: object) -> None:
    """Past any `__setattr__` but a compiled one, since it has had its effect at home."""
    try:
        (type.__setattr__ if isinstance(owner, type) else object.__setattr__)(owner, name, value)
    except TypeError:
        setattr(owner, name, value)


def _can_change(value: object) -> bool:
    return type(value).__hash__ is None or bool(type(value).__dictoffset__) or is_opaque(value)


def _held_from_outside(replaced: list[_Replaced]) -> set[int]:
    """The ids of the objects that would outlive this list. It counts references as the collector does."""
    known, links = _with_their_parts(replaced)
    inner = Counter(id(each.old) for each in replaced)
    for parts in links.values():
        inner.update(parts)
    known[0] = object()  # which has only the references of this counting
    held = [key for key in links if sys.getrefcount(known[key]) > inner[key] + sys.getrefcount(known[0])]
    found = set(held)
    for key in held:
        held += (new := (links.keys() & links[key]) - found)
        found |= new
    return found


def _with_their_parts(replaced: list[_Replaced]) -> tuple[dict[int, Any], dict[int, list[int]]]:
    """All that they reach short of modules and classes, and what each refers to, by id."""
    known, links = {id(each.old): each.old for each in replaced}, {}
    for key in (keys := list(known)):
        parts = gc.get_referents(value := known[key])
        if _is_an_array(value):  # which hides these from the collector
            parts += (
                [value.base, *value.flat] if value.dtype == object and value.base is None else [value.base]
            )
        links[key] = list(map(id, parts))
        for part in parts:
            is_a_namespace = type(part) is dict and "__name__" in part
            is_a_holder = gc.is_tracked(part) or type(part) in (dict, tuple) or _is_an_array(part)
            is_an_end = is_a_namespace or issubclass(type(part), type | ModuleType)
            if is_a_holder and not is_an_end and id(part) not in known:
                known[id(part)] = part
                keys.append(id(part))
    return known, links


def _is_an_array(value: object) -> bool:
    return issubclass(type(value), getattr(sys.modules.get("numpy"), "ndarray", ()))
