"""How a job's delta grows, and which way of protecting it loses least."""

from dataclasses import replace
from math import exp, inf, sqrt

import pytest

from tidepool.policy.cadence import Growth
from tidepool.policy.save_plans import Planner

MB, HAZARD = 1e6, 2e-5


def growth_of(working_set, change_time, ages=(50, 200)):
    growth = Growth()
    for age in ages:
        growth.observe(age, int(working_set * (1 - exp(-age / change_time))), int(3000 * MB))
    return growth


LIGHT, HEAVY = growth_of(150 * MB, 600), growth_of(2000 * MB, 10)
FREE = Planner(HEAVY, HAZARD, 0.2, 0.0, 0.0, 0.0, 0.0, 125 * MB, 1800.0, inf)
PRESSURE = 1500 / sqrt(2000 * MB)  # it affords the heavy job a delta every 1,500 s


def test_two_deltas_of_different_ages_predict_a_third():
    assert LIGHT.after(400) == pytest.approx(150 * MB * (1 - exp(-400 / 600)), rel=0.05)
    assert HEAVY.after(1000) == pytest.approx(2000 * MB, rel=0.05)


@pytest.mark.parametrize("ages", [(200,), (190, 200)])
def test_until_then_a_delta_is_taken_not_to_grow(ages):
    growth = growth_of(150 * MB, 600, ages)
    assert growth.after(10) == growth.after(1000) > 0


def test_no_delta_is_expected_to_pass_the_state_or_to_shrink_with_age():
    for first, second in ((1, 100), (100, 1)):
        growth = Growth()
        growth.observe(50, int(first * MB), int(300 * MB))
        growth.observe(200, int(second * MB), int(300 * MB))
        assert growth.after(200) == pytest.approx(second * MB)
        assert second * MB <= growth.after(1e6) <= 300 * MB


def test_with_free_bytes_the_interval_is_young_and_dalys():
    assert FREE.saves_only().interval == pytest.approx(sqrt(2 * 0.2 / HAZARD))


@pytest.mark.parametrize(
    "cost", [{"keeping": 2e-9}, {"link_pressure": PRESSURE}, {"disk_pressure": PRESSURE}]
)
def test_dear_bytes_put_off_only_the_saves_that_rewrite_them(cost):
    free = FREE.saves_only().interval
    assert replace(FREE, **cost).saves_only().interval > 4 * free
    assert replace(FREE, growth=LIGHT, **cost).saves_only().interval < 1.1 * free


def test_an_owners_interval_outranks_disks_but_not_links():
    asked = replace(FREE, asked=60.0)
    assert replace(asked, disk_pressure=PRESSURE).saves_only().interval == 60
    assert replace(asked, link_pressure=PRESSURE).saves_only().interval == pytest.approx(1500, rel=0.01)


def test_drafts_leave_the_lab_unless_its_link_is_what_binds():
    def losses(planner):
        far = planner.drafts_to_holder(0.0, planner.link_pressure, 0.15)
        return far.loss, planner.drafts_to_neighbour(0.0, 0.3).loss, planner.saves_only().loss

    far, near, none = losses(replace(FREE, disk_pressure=PRESSURE))
    assert far < near < none
    far, near, none = losses(replace(FREE, link_pressure=PRESSURE))
    assert near < min(far, none)
