"""What a pool keeps of a history that its ledger has lost, by a rollback or with a given-up broker."""

import pytest

from tests.broker_core.harness import Pool
from tests.broker_core.test_core_lost_writes import commit_other_output, give_up, start
from tests.broker_core.test_core_open_faults import roll_back_every_node
from tests.broker_core.test_core_trust import restart_a_running_pool
from tests.server.test_merged_ledgers import NEW, merge, upload
from tidepool.broker.core import recover
from tidepool.broker.core.recovery import merging
from tidepool.broker.vault.namespace import Namespace
from tidepool.broker.vault.questions import AskVerdicts
from tidepool.model import site_messages as site


def test_no_id_is_given_twice_however_often_every_disk_is_rolled_back():
    pool = Pool()
    earlier, ids = pool.ledger.copy(), [pool.submit()]
    for _ in range(2):
        roll_back_every_node(pool, earlier.copy())
        restart_a_running_pool(pool, kept_running=["north", "south"])
        ids.append(pool.submit())
        assert int(pool.submit()) == int(ids[-1]) + 1
    assert len(set(ids)) == 3


def test_a_power_cut_does_not_pass_for_a_broker_that_was_given_up():
    pool = Pool()
    roll_back_every_node(pool, pool.ledger)
    pool.submit()
    assert not any(key.startswith("skipped/") for key in pool.ledger)


@pytest.mark.parametrize("was_away", [False, True])
def test_ids_go_on_in_order_only_if_a_controller_kept_running(was_away):
    pool = Pool()
    first, stamp = pool.submit(), pool.core.stamp()
    pool.restart()
    pool.core.trust.begin(copied=False)
    for campus in ("north", "south"):
        pool.core.sites.connect(f"{campus}-site", site.SiteHello(f"{campus}:1", stamp, was_away=was_away))
    pool.wait(5)
    assert (int(pool.submit()) > int(first) + 1) == was_away


def test_a_save_that_an_old_disk_committed_halts_the_newest_which_then_takes_it_back():
    pool = Pool()
    job, earlier = pool.running(), pool.ledger.copy()
    unseen, newest = pool.submit(), pool.ledger
    roll_back_every_node(pool, earlier)
    assert not pool.save(job)
    saved, stamp, pool.ledger = pool.record(job), pool.core.stamp(), newest
    pool.restart()
    pool.connect("north", stamp=stamp)
    assert "lost writes" in pool.core.halted
    for writes in recover(pool.ledger.items()):
        pool.ledger = {key: row for key, row in (pool.ledger | writes).items() if row is not None}
    pool.restart()
    known = site.KnownSave(job, saved.committed(saved.saved), saved.holders)
    pool.core.sites.connect("north-site", site.SiteHello("north:1", stamp, saves=(known,)))
    assert pool.record(unseen) and pool.record(job).saved == saved.saved and pool.record(job).gaps


@pytest.mark.parametrize("saves_before", [0, 2])
def test_a_merge_brings_back_the_success_of_a_job_that_both_ledgers_know(saves_before):
    pool = Pool()
    job = pool.running()
    child = pool.submit(after=(job,))
    for _ in range(saves_before):
        assert not pool.save(job)
    old = pool.ledger.copy()
    assert not pool.save(job) and not pool.end(job)
    output, lost = pool.record(job).output, give_up(pool, old)
    version = pool.record(job).version
    merge(pool, lost)
    record = pool.record(job)
    assert (record.state, record.output) == ("succeeded", output) and record.version > version
    start(pool, child)


@pytest.mark.parametrize("volume_jobs", [2, 64])
def test_so_it_does_if_the_job_had_not_started_here_but_not_if_it_was_cancelled(volume_jobs):
    pool = Pool(volume_jobs=volume_jobs)
    jobs = [pool.submit() for _ in range(4)] + [f"{pool.submit(array=1)}.0"]
    pool.wait(1)
    old = pool.ledger.copy()
    for job in jobs:
        assert not pool.end(start(pool, job))
    lost = give_up(pool, old)
    pool.core.control.cancel("ada", jobs[0])
    merge(pool, lost)
    assert [pool.record(job).state for job in jobs] == ["cancelled", *["succeeded"] * 4]


def test_a_merge_takes_back_no_output_that_the_pool_has_committed_since():
    pool = Pool()
    job, old = pool.running(), pool.ledger.copy()
    assert not pool.save(job) and not pool.end(job)
    lost = give_up(pool, old)
    pool.report("north", "north-a2", "north-b1", "north-c1")
    assert not pool.claim(job, "north-a2")
    commit_other_output(pool, job)
    ours = pool.record(job)
    merge(pool, lost)
    assert pool.record(job) == ours


def ids(pool):
    return sorted((each.id for each in pool.core.reports.jobs("ada").jobs), key=int)


@pytest.mark.parametrize("dies_after", range(4))
@pytest.mark.parametrize(("array", "ends"), [(None, True), (None, False), (1, True)])
def test_a_job_that_printed_on_both_sides_keeps_both_outputs(monkeypatch, array, ends, dies_after):
    monkeypatch.setattr(merging, "CUT_AT_WRITES", 1)
    pool, task = Pool(), ".0" if array else ""
    job = start(pool, (first := pool.submit(array=array)) + task)
    old = pool.ledger.copy()
    assert not pool.save(job) and not (ends and pool.end(job))
    theirs, lost = pool.record(job), give_up(pool, old)
    pool.report("north", "north-a2", "north-b1", "north-c1")
    assert not pool.claim(job, "north-a2")
    commit_other_output(pool, job)
    ours = pool.record(job)
    for batches in (dies_after, None, None):
        merge(pool, lost, batches)
    [_, twin] = ids(pool)
    assert pool.record(job) == ours and pool.record(twin + task).output == theirs.output != ours.output
    view = pool.status(twin + task)
    assert view.state == ("succeeded" if ends else "cancelled") and f"job {job} as it was" in view.reason

    pool.core.control.cancel("ada", first)
    for removed in (first, twin):
        pool.wait(1)
        pool.core.control.remove("ada", removed)
        [verdict] = AskVerdicts((Namespace.of_job("ada", job),)).put_to(pool.core).verdicts
        assert (verdict.gone, verdict.final_output) == (removed == twin, None)
    merge(pool, lost)
    assert not ids(pool)


@pytest.mark.parametrize("ends", [False, True])
def test_a_ledger_that_is_only_behind_with_a_job_makes_no_twin(ends):
    pool = Pool()
    assert not pool.save(job := pool.running())
    behind = list(pool.ledger.items())
    assert not pool.save(job) and not (ends and pool.end(job))
    merge(pool, behind)
    assert ids(pool) == [job]


@pytest.mark.parametrize("fate", ["failed", "cancelled", "cancelled here too"])
def test_a_merge_brings_back_a_stopped_job_with_its_checkpoint(fate):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job)
    old = pool.ledger.copy()
    pool.end(job, code=1) if fate == "failed" else pool.core.control.cancel("ada", job)
    pool.core.exports.take_salvaged(*pool.core._jobs.find(job), pool.record(job).saved, upload(pool, NEW), 0)
    theirs, lost = pool.record(job), give_up(pool, old)
    if fate == "cancelled here too":
        pool.core.control.cancel("ada", job)
    merge(pool, lost)
    assert (pool.record(job).state, pool.record(job).output, ids(pool)) == (
        theirs.state,
        theirs.output,
        [job],
    )
    assert pool.core.exports.files("ada", job, NEW.digest) and pool.core.storage.has_inputs("ada", NEW)


def test_an_old_failure_does_not_end_a_job_that_has_saved_since():
    pool = Pool()
    job, old = pool.running(), pool.ledger.copy()
    assert not pool.end(job, code=1, output=None, receipts=())
    lost = give_up(pool, old)
    assert not pool.save(job, written=0)
    ours = pool.record(job)
    merge(pool, lost)
    assert pool.record(job) == ours
