"""One file writes a save's state, by its table, and the plan of copies is a pure function of that."""

import ast
from pathlib import Path

import pytest

from drills.chaos.layout import grid
from tests.chaos.scripted import Pool
from tests.site.test_site_futile_work import north
from tidepool.model.job import Checkpoint, Proposal
from tidepool.policy.bandwidth import Priority
from tidepool.site.copies import save
from tidepool.site.copies.plan import Medium, Role, wanted_copies
from tidepool.site.copies.save import TRANSITIONS, Asked, Capture, SavePhase, SaveState

OWNER = Path(save.__file__)
FIELDS = {*vars(SaveState(0.0)), *Capture.__slots__, *Asked.__slots__}
OTHER_OBJECTS = {
    ("run", "phase"),
    ("leg", "asked"),
    ("effort", "asked"),
}  # which have a field of the same name
MUTATORS = {"append", "extend", "insert", "remove", "pop", "clear", "sort", "reverse"}


def writes_in(source):
    for node in ast.walk(ast.parse(source)):
        is_store = isinstance(getattr(node, "ctx", None), ast.Store | ast.Del)
        if (isinstance(node, ast.Subscript) and is_store) or getattr(node, "attr", None) in MUTATORS:
            node, is_store = node.value, True
        if is_store and isinstance(node, ast.Attribute) and node.attr in FIELDS:
            owner = ast.unparse(node.value).rpartition(".")[2]
            if owner != "self" and (owner, node.attr) not in OTHER_OBJECTS:
                yield ast.unparse(node)


@pytest.mark.parametrize(
    "line", ["job.save.phase = 1", "a, s.safe_at = b", "save.holders.append(h)", "del save.holders[2:]"]
)
def test_a_write_is_noticed(line):
    assert list(writes_in(line))


def test_no_other_file_writes_the_state_of_a_save():
    others = [path for path in OWNER.parents[1].rglob("*.py") if path != OWNER]
    assert len(others) > 50
    assert [(path.name, each) for path in others for each in writes_in(path.read_text())] == []


def test_the_table_has_every_change_of_phase():
    (state,) = (
        each for each in ast.parse(OWNER.read_text()).body if getattr(each, "name", "") == "SaveState"
    )
    methods = {each.name: ast.unparse(each) for each in state.body}
    assert {name for name, code in methods.items() if f"self._go('{name}'" in code} == set(TRANSITIONS)
    stores = {
        (method.name, node.attr)
        for method in state.body
        for node in ast.walk(method)
        if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
    }
    assert {name for name, field in stores if field in ("phase", "capture")} == {"__init__", "_go"}


@pytest.mark.parametrize("phase", SavePhase)
@pytest.mark.parametrize("transition", TRANSITIONS)
def test_a_transition_keeps_the_invariants_or_is_refused(transition, phase):
    first, second = (Capture(Proposal(Checkpoint(1, n, b""), None, (), 9, 1, 0.1, 1.0), 1.0) for n in (1, 2))
    state = SaveState(0.0)
    if phase is not SavePhase.IDLE:
        state.phase, state.capture, state.draft_peer = phase, first, object()
    arguments = {"begin_draft": [second], "begin_save": [second], "drafted": [None]}
    arguments |= dict.fromkeys(("make_way", "committed", "runner_changed"), (5.0,))
    allowed, then = TRANSITIONS[transition]
    if phase not in allowed:
        with pytest.raises(AssertionError):
            getattr(state, transition)(*arguments.get(transition, ()))
        assert state.phase is phase
        return
    getattr(state, transition)(*arguments.get(transition, ()))
    assert state.phase is then
    assert (state.capture is None) == (then is SavePhase.IDLE)
    assert state.draft_peer is None or state.capture is first


def test_the_plan_lists_copies_that_are_there_too_and_changes_nothing():
    pool = Pool(grid("north", 4, 1))
    name = pool.saved_job(checkpoint_every=1000.0)
    pool.run(1)
    state = north(pool).state
    job, draws = state.jobs[name], state.random.getstate()
    before, runner = dict(vars(job.save)), state.runner_of(job)
    plan = wanted_copies(state, job, runner)
    assert {each.host.name for each in plan} == set(job.record.holders)
    assert {(each.role, each.checkpoint, each.medium) for each in plan} == {
        (Role.HOLDER, job.record.checkpoint, Medium.DISK)
    }
    assert {each.priority for each in plan} == {Priority.SPARE}
    del plan[0].host.holdings[name]
    del state.present[name][plan[0].host]
    assert {each.priority for each in wanted_copies(state, job, runner)} == {Priority.REPAIR}
    assert (vars(job.save), state.random.getstate()) == (before, draws)
    assert not (state.to_hosts or state.to_broker)
