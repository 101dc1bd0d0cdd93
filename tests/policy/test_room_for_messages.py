"""What is paced on an uplink leaves room for what is not."""

import pytest

from tidepool.model.fleet import CampusPlan
from tidepool.policy.links import Plans, left_for_vaults

HEADERS = 1.045
MESSAGES = 400e3  # bytes a second, as measured on a campus of 100 hosts and a broker


@pytest.mark.parametrize("megabits", [40, 50, 100, 200, 500, 1000, 2000])
def test_a_full_uplink_keeps_to_its_budget(megabits):
    plan = CampusPlan("north", uplink=megabits * 125_000, links_brokers=True)
    granted = Plans([plan]).uplink_budget("north")
    assert granted * HEADERS + MESSAGES < plan.uplink * plan.share
    assert left_for_vaults(plan, 0) * HEADERS + MESSAGES < plan.uplink * plan.share
