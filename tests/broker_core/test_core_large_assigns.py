"""No one message has all of a campus's descriptions (rule 21)."""

import msgspec
import pytest

from tests.broker_core.harness import Pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="11736: an `Assign` is one message")
def test_large_descriptions_reach_a_new_controller_in_several_messages():
    pool = Pool()
    pool.checking = False
    pool.report("north", "north-a1", "north-b1", "north-c1")
    for number in range(12):
        pool.submit(env={"TEXT": f"{number}" + "x" * 100_000}, memory=1 << 20, disk=1 << 20)
    if len(pool.open("north", 12)) < 6:
        pytest.fail("too few were dispatched")
    pool.restart()
    pool.connect("north", "south")
    assert max(len(msgspec.msgpack.encode(item)) for _, item in pool.mail) < 500_000
