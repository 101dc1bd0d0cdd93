import pytest

from drills import record
from drills.figures import figures_of
from drills.scenario import Action
from drills.trace import Task

HOSTS = [record.NodeEntry(name, "host", "c", "lab", 1, "", "") for name in ("a", "b")]


def job(name, length, started, ended, problem="", instances=()):
    view = {"submitted_at": 0, "started_at": started, "state": "running", "reason": ""}
    events = [
        record.Submit(0, "user", name, "kind", (Task(length, 1),), name, [name], "", at=0),
        record.Status(0, name, view | {"saved_checkpoint": 0, "saved_at": None}, at=started),
    ]
    if ended:
        events += [
            record.Output(0, name, 0, b"", 0, True, at=ended),
            record.History(name, list(instances), at=ended),
            record.Answer(name, problem, at=ended),
        ]
    return events


def figures(*events, slots=2):
    begin = record.Begin("test", 1, 100, "", HOSTS, {"c": 10.0}, at=0)
    return figures_of([begin, record.Lent(slots, at=0), *events, record.End(at=999)])


def test_lost_time_is_weighted_by_length_and_an_unfinished_job_is_all_lost():
    found = figures(*job("1", 90, 0, 100), *job("2", 10, 0, None))
    assert found.lost_time == pytest.approx(0.9 * 0.1 + 0.1 * 1)
    assert found.goodput == pytest.approx(90 / 200)
    assert found.problems == ["2 was not done in time. It was running: "]


@pytest.mark.parametrize(("is_awaited", "lost"), [(True, 0.1), (False, 0.0)])
def test_an_end_that_is_shown_late_is_lost_time_unless_nobody_was_asking(is_awaited, lost):
    submit, status, _, *rest = job("1", 90, 0, 100)
    over = record.Status(91, "1", status.view | {"ended_at": 90}, at=91)
    output = record.Output(99, "1", 0, b"", 0, True, is_awaited, at=100)
    assert figures(submit, status, over, output, *rest).lost_time == pytest.approx(lost)


def test_waiting_is_lost_only_while_a_slot_stands_free():
    found = figures(*job("1", 50, 0, 50), *job("2", 40, 60, 100), slots=1)
    assert found.lost_time_by_job.worst == pytest.approx(1 - 40 / 50)
    assert not found.problems


def test_a_wrong_answer_a_crash_or_an_empty_run_is_a_problem():
    assert figures(*job("1", 50, 0, 50, problem="the chain breaks")).problems == ["1: the chain breaks"]
    assert figures(*job("1", 50, 0, 50), record.Crash("a", 1, at=9)).problems == ["a ended by itself, with 1"]
    assert figures().problems == ["no job was acknowledged"]


def test_a_restore_is_timed_from_the_fault_on_its_runner():
    instances = [
        {"epoch": epoch, "host": host, "started_at": at, "ended_at": None, "on_trial": False}
        for epoch, host, at in ((1, "a", 0), (2, "b", 23), (3, "a", 60))
    ]
    fault = record.Fault(True, Action.POWER_OFF, "lab", ("a",), at=20)
    found = figures(fault, *job("1", 90, 0, 100, instances=instances))
    assert found.running_again["power_off of lab"].worst == 3
    assert (found.restores, found.unprovoked_restores) == (2, 1)


def test_link_use_is_the_busiest_ten_seconds_of_the_busier_way():
    samples = [record.Links({"c": (second, 150 if second >= 15 else 0)}, at=second) for second in range(30)]
    assert figures(*samples).peak_link_use == {"c": 1.5}


@pytest.mark.parametrize(
    ("campus", "ended_at", "at", "had_jobs"),
    [
        ("c", None, 5, True),
        ("c", None, 25, True),
        ("c", 4, 5, False),
        ("other", None, 5, False),
        ("", None, 5, True),
        ("", None, 25, True),
        ("", 4, 5, False),
    ],
)
def test_a_controller_with_no_job_is_told_from_one_whose_jobs_never_save(campus, ended_at, at, had_jobs):
    site = record.NodeEntry("site", "site", "c", "", 0, "", "")
    submit, status = job("1", 90, 0, None)
    status = record.Status(at, "1", status.view | {"campus": campus, "ended_at": ended_at}, at=at)
    fault = record.Fault(True, Action.KILL, "controllers", ("site",), at=20)
    begin = record.Begin("test", 1, 100, "", [site], {"c": 10.0}, at=0)
    [stall] = figures_of([begin, record.Lent(2, at=0), submit, status, fault, record.End(at=99)]).stalls
    assert (stall.save, stall.had_jobs) == (None, had_jobs)
