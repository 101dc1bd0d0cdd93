from math import inf

from tidepool.model.fleet import CampusPlan, LabPlan
from tidepool.policy.links import Plans
from tidepool.policy.timetable import closes_in

HOUR = 3600


def closing_at_six(timezone):
    return Plans([CampusPlan("north", timezone=timezone, labs=(LabPlan("a", closes_at=18 * HOUR),))])


def test_a_configured_closing_time_comes_round_every_day():
    plans = closing_at_six("UTC")
    assert closes_in(plans, "north", "a", 17 * HOUR) == HOUR
    assert closes_in(plans, "north", "a", 19 * HOUR) == 23 * HOUR


def test_a_time_zone_that_this_machine_lacks_costs_only_the_closing_time():
    assert closes_in(closing_at_six("Europe/Londn"), "north", "a", 0) == inf
