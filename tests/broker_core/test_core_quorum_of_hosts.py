"""Any two sets of hosts that can confirm a ledger must have one in common. See bug 311."""

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_trust import restart_a_running_pool


def test_a_snapshot_of_the_servers_is_not_confirmed_twice_by_different_hosts():
    pool, confirmed = Pool(), []
    pool.wait(1)
    snapshot = pool.ledger.copy()
    for number in "12":
        pool.ledger = snapshot.copy()
        pool.restart()
        restart_a_running_pool(pool, new=["north", "south"])
        for campus in ("north", "south"):
            pool.report(campus, *(f"{campus}-{lab}{number}" for lab in "abc"))
        pool.wait(3600)
        confirmed.append(not pool.core.trust.is_unwitnessed)
    assert not all(confirmed)
