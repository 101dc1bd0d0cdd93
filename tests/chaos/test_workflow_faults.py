"""Jobs that wait for others, under seeded faults. Without any one safeguard, some seed objects."""

import pytest

from drills.chaos.lineage import PROMISE
from drills.chaos.trial import run_seed
from tidepool.broker.core.jobs.dependencies import Dependencies
from tidepool.broker.core.jobs.parents import Parent


@pytest.mark.parametrize("seed", [0, 1, 7, 11, 49])
def test_children_start_after_their_parents_and_read_their_results(seed):
    result = run_seed(seed, workflows=True)
    assert not result.promise, result.how


@pytest.mark.parametrize(
    ("owner", "method", "answer", "first_seed", "promises"),
    [
        (Parent, "has_succeeded", True, 0, {PROMISE}),
        (Dependencies, "results", (), 0, {PROMISE}),
        (Dependencies, "require_removable", None, 7, {PROMISE}),
        (Dependencies, "refresh", None, 11, {"stall"}),
        (Dependencies, "review", None, 0, {"stall", "duty"}),
    ],
)
def test_a_missing_safeguard_is_caught(monkeypatch, owner, method, answer, first_seed, promises):
    monkeypatch.setattr(owner, method, lambda *_: answer)
    broken = (run_seed(seed, workflows=True).promise for seed in range(first_seed, 60))
    assert next(filter(None, broken)) in promises
