"""Jobs that wait for others, under seeded faults. Without any one safeguard, some seed objects."""

import pytest

from drills.chaos.lineage import PROMISE
from drills.chaos.trial import run_seed
from tidepool.broker.core.dependencies import Dependencies
from tidepool.broker.core.parents import Parent

SEEDS = range(6)


@pytest.mark.parametrize("seed", SEEDS)
def test_children_start_after_their_parents_and_read_their_results(seed):
    result = run_seed(seed, workflows=True)
    assert not result.promise, result.how


@pytest.mark.parametrize(
    ("owner", "method", "answer", "promises"),
    [
        (Parent, "has_succeeded", True, {PROMISE}),
        (Dependencies, "results", (), {PROMISE}),
        (Dependencies, "require_removable", None, {PROMISE}),
        (Dependencies, "refresh", None, {"stall"}),
        (Dependencies, "review", None, {"stall", "duty"}),
    ],
)
def test_a_missing_safeguard_is_caught(monkeypatch, owner, method, answer, promises):
    monkeypatch.setattr(owner, method, lambda *_: answer)
    assert next(filter(None, (run_seed(seed, workflows=True).promise for seed in range(30)))) in promises
