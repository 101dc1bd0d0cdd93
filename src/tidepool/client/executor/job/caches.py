"""What a `functools` cache holds. It has no interface for that, so this asks the garbage collector."""

import functools
import gc
import pickle
from collections.abc import Iterator
from typing import Any

Entry = tuple[tuple[object, ...], dict[str, object], object]  # a call's arguments, and its result


def entries_of(cache: Any) -> Iterator[Entry]:
    """The least recently used comes first."""
    for key, result in _pairs(cache):
        parts = list(key) if type(key) is tuple else [key]
        mark = next((at for at, part in enumerate(parts) if part is _KEYWORDS_FOLLOW), None)
        count = len(parts)
        if cache.cache_parameters()["typed"]:  # the type of each value ends the key
            count = count // 2 if mark is None else mark + 1 + (count - 2 * mark - 1) // 3 * 2
        named = [] if mark is None else parts[mark + 1 : count]
        yield tuple(parts[:count][:mark]), dict(zip(named[::2], named[1::2], strict=True)), result


def _pairs(cache: Any) -> list[tuple[Any, object]]:
    own, held = vars(cache), gc.get_referents(cache)
    links = [at for at, each in enumerate(held) if type(each) is type and each.__name__ == "_lru_list_elem"]
    if cache.cache_parameters()["maxsize"] is not None:
        pairs = [(held[at - 2], held[at - 1]) for at in links[:-1]]  # the last is the cache's own
        held = held[links[-2] :] if pairs else held
    [table] = [dict(each) for each in held if type(each) is dict and each is not own]
    if cache.cache_parameters()["maxsize"] is None:
        return list(table.items())
    if len(pairs) != len(table):
        raise pickle.PicklingError(f"The cache of {cache.__qualname__} cannot be read.")
    return pairs


(_probe := functools.cache(lambda a: a))(a=1)
_KEYWORDS_FOLLOW = _pairs(_probe)[0][0][0]
