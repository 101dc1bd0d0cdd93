import collections
import itertools
from pathlib import Path

import numpy

from tidepool.client.executor.iterables import is_inert


def changing():
    yield from range(2)


def test_only_what_runs_none_of_the_users_code_is_inert():
    items = [1, 2]
    plain = [items, "ab", collections.deque(items), {1: 2}.items(), numpy.zeros(2), Path().glob("*")]
    plain += [itertools.combinations(items, 2), itertools.count(), (2 * n for n in range(2))]
    plain += [((each, items) for each in items)]
    acting = [(items[n] for n in range(2)), (2 * each for each in items)]
    acting += [itertools.groupby(items), (each.real for each in items)]
    acting += [changing(), map(print, items), itertools.chain(changing()), (print(each) for each in items)]
    acting += [(each for each in changing()), iter(print, 1), type("list", (), {"__iter__": changing})()]
    for wrap in (lambda it: it, enumerate, lambda it: zip(items, it, strict=False)):
        assert all(is_inert(wrap(each)) for each in plain)
        assert not any(is_inert(wrap(each)) for each in acting[:-1])
    assert not is_inert(acting[-1])
