from math import inf

from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.policy.links import Plans
from tidepool.policy.rushes import Rushes
from tidepool.policy.timetable import DAY, Timetable

HOUR = 3600


def closing_at_six(timezone):
    return Timetable(
        Plans([CampusPlan("north", timezone=timezone, labs=(LabPlan("a", closes_at=18 * HOUR),))])
    )


def power_off(timetable, lab, wall):
    for left in reversed(range(20)):
        timetable.lost_host(lab, left, wall)


def test_a_configured_closing_time_comes_round_every_day():
    timetable = closing_at_six("UTC")
    assert timetable.closes_in("north", "a", 17 * HOUR) == HOUR
    assert timetable.closes_in("north", "a", 19 * HOUR) == 23 * HOUR


def test_a_time_zone_that_this_machine_lacks_costs_only_the_closing_time():
    assert closing_at_six("Europe/Londn").closes_in("north", "a", 0) == inf


def test_a_closing_time_is_learnt_from_two_evenings_and_not_from_two_surprises():
    timetable = Timetable(Plans(()))
    for day, surprise in enumerate((3, 11)):
        power_off(timetable, "unlucky", day * DAY + surprise * HOUR)
        power_off(timetable, "regular", day * DAY + 18 * HOUR)
    assert timetable.closes_in("north", "regular", 2 * DAY + 17 * HOUR) == HOUR
    assert timetable.closes_in("north", "unlucky", 2 * DAY + 10 * HOUR) == inf


def test_labs_that_go_down_at_once_are_remembered_together():
    timetable = Timetable(Plans(()))
    for lab, wall in (("a", 0), ("b", 5), ("c", HOUR)):
        power_off(timetable, lab, wall)
    assert (timetable.shared_outages("b", "a"), timetable.shared_outages("a", "c")) == (1, 0)


def test_a_rush_is_expected_again_and_steady_churn_is_not():
    rushes = Rushes()
    for loss in range(100):
        rushes.lost_host(1000, loss * 30.0)
    assert rushes.next_after(3000) == inf
    for _ in range(50):
        rushes.lost_host(1000, HOUR + 3)
    assert rushes.next_after(HOUR + 10) == 2 * HOUR
    assert rushes.next_after(4 * HOUR) == DAY + HOUR


def test_a_lab_is_risky_before_the_hour_of_the_week_at_which_it_emptied_until_that_is_forgotten():
    timetable, week = Timetable(Plans(())), 7 * DAY
    power_off(timetable, "a", 10 * HOUR)
    assert timetable.riskiness("a", 20, week + 9.5 * HOUR) > 3
    assert timetable.riskiness("b", 20, week + 9.5 * HOUR) == 1
    assert timetable.riskiness("a", 20, week + 10.5 * HOUR) == 1
    assert timetable.riskiness("a", 20, 4 * week + 9.5 * HOUR) == 1
