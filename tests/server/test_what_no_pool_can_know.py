"""Where no pool can know the truth, as docs/guarantees.md says, this one errs on the safe side."""

import pytest

from tests.broker_core.harness import Pool, refused
from tests.broker_core.test_core_trust import restart_a_running_pool
from tidepool.broker.core.schema import LEAST_SKIP
from tidepool.model.errors import Code


@pytest.mark.parametrize("ends_with", ["most hosts", "the administrator's word"])
def test_after_a_power_cut_a_minority_of_hosts_admits_nothing_and_the_pool_says_how_to_go_on(ends_with):
    pool = Pool()
    earlier = pool.submit()
    restart_a_running_pool(pool, new=["north", "south"])
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}1" for lab in "abc"))
    pool.wait(3600)
    assert "broker recover" in refused(Code.UNAVAILABLE, pool.submit)
    pool.report("north", "north-a2") if ends_with == "most hosts" else pool.core.trust.accept()
    pool.wait(5)
    assert int(pool.submit()) > int(earlier) + LEAST_SKIP


def test_a_rollback_of_every_disk_halts_the_pool_once_a_client_shows_a_lost_write():
    pool = Pool()
    earlier = pool.ledger.copy()
    pool.submit()
    pool.flush()
    stamp, pool.ledger = pool.core.stamp(), earlier
    pool.restart()
    restart_a_running_pool(pool, new=["north", "south"])
    for campus in ("north", "south"):
        pool.report(campus, *(f"{campus}-{lab}{number}" for lab in "abc" for number in "12"))
    pool.wait(5)
    for _ in range(20):  # so that it has more writes than the lost ledger had
        pool.submit()
        pool.flush()
    pool.core.sites.witness(stamp)
    assert "lost writes" in refused(Code.UNAVAILABLE, pool.core.require_running)
