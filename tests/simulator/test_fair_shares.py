import numpy as np
import pytest

from drills.simulator.baselines.network import ROUTE_LENGTH, fair_shares


def shares(routes, wanted, room):
    padded = np.array([route + [0] * (ROUTE_LENGTH - len(route)) for route in routes])
    return fair_shares(padded, np.array(wanted, float), np.array([1e30, *room])).tolist()


def test_flows_split_a_wire_evenly():
    assert shares([[1], [1], [1]], [99, 99, 99], [30]) == pytest.approx([10, 10, 10])


def test_what_a_small_flow_leaves_goes_to_the_others():
    assert shares([[1], [1], [1]], [2, 99, 99], [30]) == pytest.approx([2, 14, 14])


def test_a_flow_held_back_on_another_wire_leaves_its_share():
    assert shares([[1, 2], [1]], [99, 99], [30, 5]) == pytest.approx([5, 25])


def test_nothing_crosses_a_wire_that_is_off():
    assert shares([[1, 2], [1]], [99, 99], [30, 0]) == pytest.approx([0, 30])
