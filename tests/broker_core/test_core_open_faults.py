"""What a pool still gets wrong when neither an old ledger nor a running controller can tell it."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_absent_holders import HOSTS
from tests.broker_core.test_core_access import revoke_unheard_and_restore
from tests.broker_core.test_core_lost_ends import restore, save
from tests.broker_core.test_core_trust import restart_a_running_pool
from tidepool.model import site_messages as site
from tidepool.model.host_messages import Holding


def is_open(reason):
    return pytest.mark.xfail(strict=True, reason=reason, raises=AssertionError)


def hear_hosts(pool, but=()):
    for campus, hosts in HOSTS.items():
        pool.report(campus, *(each for each in hosts if each not in but))
    pool.wait(5)


@is_open(reason="701, 854: a copy whose commit nobody noted looks like one that was only proposed")
def test_a_job_does_not_go_on_from_before_a_copy_that_has_no_signed_record():
    pool = Pool()
    noted = save(pool, job := pool.running())
    backup, latest = list(pool.ledger.items()), save(pool, job).saved.checkpoint
    restore(pool, backup, site.KnownSave(job, noted, pool.record(job).holders), was_away=True)
    for host in pool.record(job).holders:
        pool.say("north", site.Heard(host, Holding(job, "run", 1, copies=(noted.saved.checkpoint, latest))))
    hear_hosts(pool)
    assert pool.record(job).state == "held" or pool.record(job).checkpoint == latest


def roll_back_every_node(pool, earlier):
    pool.ledger = earlier
    pool.restart()
    restart_a_running_pool(pool, new=["north", "south"])
    hear_hosts(pool)


@is_open(reason="853: an old disk is believed if no node has seen a later write")
def test_an_old_disk_commits_no_save():
    pool = Pool()
    job, earlier = pool.running(), pool.ledger.copy()
    pool.submit()
    roll_back_every_node(pool, earlier)
    pool.save(job)
    assert pool.record(job).saved is None


@is_open(reason="5528: a stamp of 0.5.0 covers no count")
def test_a_demoted_token_cannot_stop_the_pool_with_a_stamp_of_an_earlier_release():
    pool, (stamp, last) = revoke_unheard_and_restore(was_away=False)
    pool.core.trust.hear_client("bob-token", stamp, last + 1000)
    assert not pool.core.trust.explain()
