"""The account of repeated work that is made from hosts' steps."""

from drills.record import Fault, Submit
from drills.scenario import Action
from drills.spread.repeats import repeated_work
from drills.spread.steps import HALTS, Step, What

SUBMIT = Submit(0.0, "ada", "key", "kind", (), "1", ["1"], "")


def steps(*rest):
    return [Step(1, "a", What.RUNS, "1"), Step(10, "a", What.CAPTURING, "1", 1), *rest]


def test_a_job_that_runs_on_while_it_moves_repeats_that_time():
    moved = steps(Step(40, "a", What.REMOVED, "1"), Step(41, "b", What.RUNS, "1", 1))
    assert repeated_work([SUBMIT], moved) == {"a move": [30]}


def test_a_job_that_halts_for_its_last_capture_repeats_nothing():
    moved = steps(Step(20, "a", What.CAPTURING, "1", 2, detail=HALTS), Step(41, "b", What.RUNS, "1", 2))
    assert repeated_work([SUBMIT], moved) == {"a move": [0]}


def test_a_last_capture_that_is_passed_over_counts_up_to_the_halt():
    moved = steps(Step(20, "a", What.CAPTURING, "1", 2, detail=HALTS), Step(41, "b", What.RUNS, "1", 1))
    assert repeated_work([SUBMIT], moved) == {"a move": [10]}


def test_a_killed_job_that_starts_over_repeats_all_that_it_ran():
    kill = Fault(True, Action.KILL, "hosts", ("a",), at=25)
    assert repeated_work([SUBMIT, kill], steps(Step(41, "b", What.RUNS, "1"))) == {"kill of hosts": [24]}


def test_a_trial_that_is_discarded_repeats_nothing():
    beside = steps(Step(41, "b", What.RUNS, "1", 1), Step(50, "a", What.CAPTURING, "1", 2))
    assert repeated_work([SUBMIT], beside) == {}


def test_a_later_move_is_not_blamed_for_what_a_kill_lost():
    kill = Fault(True, Action.KILL, "hosts", ("a",), at=100)
    restored = Step(110, "b", What.RUNS, "1", 1), Step(120, "b", What.CAPTURING, "1", 2)
    both = steps(*restored, Step(123, "c", What.RUNS, "1", 2))
    assert repeated_work([SUBMIT, kill], both) == {"a move": [3], "kill of hosts": [90]}
