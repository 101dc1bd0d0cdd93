"""Who stays in a group, and whose datasets do, as providers come and go."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_datasets import listed, put
from tests.broker_core.test_core_sign_ins import ADA, EVE, sign_in
from tidepool.broker.core.schema import Table
from tidepool.model.sign_in import Provider
from tidepool.model.spec import Bundle
from tidepool.model.views import UserRequest

FILES = Bundle("2" * 64, 0)


def add(pool, campus, *groups):
    pool.core.sign_ins.add(Provider(f"{campus}.edu", f"https://{campus}", "pool", groups=groups))
    pool.flush()


@pytest.mark.parametrize("under_0_6_0", [False, True])
def test_naming_a_group_takes_out_the_users_of_a_removed_provider(under_0_6_0):
    add(pool := Pool(), "south")
    sign_in(pool, EVE, groups=["Physics"])
    put(pool, EVE, "secret", FILES, group="Physics")
    pool.core.accounts.set_user(UserRequest("guest@east.edu", group="Physics"))
    pool.flush()
    if under_0_6_0:
        del pool.ledger[Table.SUBJECT.key(EVE)]
        pool.restart()
    pool.core.sign_ins.remove("south.edu")
    pool.flush()
    pool.restart()
    add(pool, "north", "Physics")
    sign_in(pool, ADA, groups=["Physics"])
    groups = [pool.core.accounts.get(each).group for each in (ADA, EVE, "guest@east.edu")]
    assert groups == ["Physics", "", "Physics"]
    assert not listed(pool, ADA)


def test_an_unrelated_provider_leaves_a_former_guests_dataset_shared():
    add(pool := Pool(), "north", "Physics")
    add(pool, "south")
    sign_in(pool, ADA, groups=["Physics"])
    pool.core.accounts.set_user(UserRequest(EVE, group="Physics"))
    put(pool, EVE, "d", FILES, group="Physics")
    pool.core.accounts.set_user(UserRequest(EVE, group="Chem"))
    add(pool, "west")
    assert [each.name for each in listed(pool, ADA)] == ["d"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11941: 0.6.0 noted no sign-in")
def test_and_those_of_one_that_was_removed_under_0_6_0():
    add(pool := Pool(), "south")
    sign_in(pool, EVE, groups=["Physics"])
    pool.core.sign_ins.remove("south.edu")
    pool.flush()
    del pool.ledger[Table.SUBJECT.key(EVE)]
    pool.restart()
    add(pool, "north", "Physics")
    assert not pool.core.accounts.get(EVE).group
