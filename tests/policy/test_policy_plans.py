"""Which way of protecting a job loses least."""

from dataclasses import replace
from math import inf, sqrt

import pytest

from tidepool.policy.cadence import Delta
from tidepool.policy.save_plans import Planner

MB, HAZARD = 1e6, 2e-5


def delta_of(size):
    delta = Delta()
    delta.size = size
    return delta


LIGHT, HEAVY = delta_of(10 * MB), delta_of(2000 * MB)
FREE = Planner(HEAVY, HAZARD, 0.2, 0.0, 0.0, 0.0, 0.0, 125 * MB, 1800.0, inf)
PRESSURE = 1500 / sqrt(2000 * MB)  # it affords the heavy job a delta every 1,500 s


def test_with_free_bytes_the_interval_is_young_and_dalys():
    assert FREE.saves_only().interval == pytest.approx(sqrt(2 * 0.2 / HAZARD))


@pytest.mark.parametrize(
    "cost", [{"keeping": 2e-9}, {"link_pressure": PRESSURE}, {"disk_pressure": PRESSURE}]
)
def test_dear_bytes_put_off_only_large_saves(cost):
    free = FREE.saves_only().interval
    assert replace(FREE, **cost).saves_only().interval > 4 * free
    assert replace(FREE, delta=LIGHT, **cost).saves_only().interval < 1.1 * free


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
