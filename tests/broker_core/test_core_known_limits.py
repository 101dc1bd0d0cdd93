"""What a restore, a merge or a new key still loses, lets in or keeps waiting."""

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_absent_holders import restore_with_north
from tests.broker_core.test_core_lost_writes import commit_other_output, give_up
from tests.broker_core.test_core_open_faults import is_open
from tests.broker_core.test_core_two_histories import ids
from tests.server.test_merged_ledgers import merge


@is_open("921: hosts keep copies only under the first job's id")
def test_a_twin_has_the_checkpoint_that_hosts_held():
    pool = Pool()
    job, old = pool.running(), pool.ledger.copy()
    assert not pool.save(job)
    theirs, lost = pool.record(job), give_up(pool, old)
    pool.report("north", "north-a2", "north-b1", "north-c1")
    assert not pool.claim(job, "north-a2")
    commit_other_output(pool, job)
    merge(pool, lost)
    [_, twin] = ids(pool)
    assert pool.record(twin).saved == theirs.saved


@is_open("314: any two hosts may hold a save that the restored ledger lacks")
def test_a_job_that_never_ran_goes_on_after_a_restore_though_two_hosts_stay_off():
    pool, *_ = restore_with_north("restarted")
    pool.wait(3600)
    assert pool.record(pool.wanted).state != "held"
