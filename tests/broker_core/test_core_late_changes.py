"""Changes that come late, and limits that could be passed by waiting."""

from tests.broker_core.harness import Pool, refused
from tests.broker_core.test_core_access import revoke_unheard_and_restore
from tests.broker_core.test_core_cancellations import restore
from tests.broker_core.test_core_trust import Witnessed
from tidepool.broker.api.call import Call
from tidepool.model import limits
from tidepool.model.errors import Code
from tidepool.model.spec import GIB


def test_a_save_does_not_land_on_a_host_that_was_called_empty():
    pool = Pool()
    job = pool.running()
    assert not pool.save(job)
    assert not pool.core.drainer.set("north-b2", True).copies
    assert pool.save(job, holders=("north-b2", "north-c1")) == "north-b2 is drained"
    pool.core.drainer.set("north-b1", True)
    assert not pool.save(job)


def test_jobs_that_wait_for_others_count_towards_the_limit_on_shapes(monkeypatch):
    monkeypatch.setattr(limits, "MAX_KINDS_PER_USER", 2)
    pool = Pool()
    after = (pool.running(),)
    first, *_ = (pool.submit(after=after, memory=size * GIB) for size in (1, 2, 2))
    pool.restart()
    refused(Code.OVERLOADED, pool.submit, after=after, memory=3 * GIB)
    pool.core.control.cancel("ada", first)
    pool.submit(after=after, memory=3 * GIB)


def test_a_cancellation_that_comes_back_late_does_not_run_a_packed_job_again(monkeypatch):
    pool = Witnessed()
    monkeypatch.setattr(pool, "settings", type(pool.settings)(volume_jobs=1))
    backup, job = list(pool.ledger.items()), pool.wanted
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1") and not pool.save(job)
    pool.core.control.cancel("ada", job)
    pool.flush()
    late, pool.kept = pool.kept["north"], {"north": [], "south": []}
    restore(pool, backup)
    pool.restart()
    pool.connect("north", "south")
    pool.report("north", "north-a1")
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1") and not pool.save(job)
    assert not pool.end(job)
    pool.wait(1)
    assert f"job/{job}" not in pool.ledger
    pool.core.trust.repeat_lost(late)
    pool.flush()
    pool.restart()
    assert pool.record(job).state == "succeeded"


def test_a_demoted_token_stops_the_pool_only_with_the_count_that_it_was_given():
    pool, (stamp, last) = revoke_unheard_and_restore(was_away=False)

    def call(given, shown):
        signed = pool.core.signer.counted(stamp, given)
        return Call(None, None, "bob-token", False, None, "", signed, last_revocation=shown)._user(pool.core)

    assert call(last - 1, last) == "bob"
    assert "repeat any lost `revoke`" in refused(Code.UNAVAILABLE, call, last, last)
