"""What upgrades, restores and merges do with packed jobs, readers, reruns, receipts and replaced hosts."""

from functools import partialmethod

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool, commit, refused
from tests.broker_core.test_core_cancellations import restore
from tests.broker_core.test_core_trust import Witnessed, give_back, lose_saves
from tests.server.test_merged_ledgers import go_back, merge
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core import recover
from tidepool.broker.core.jobs.family import Volume
from tidepool.broker.vault.questions import WriteForJob
from tidepool.model import site_messages as site
from tidepool.model.errors import Code
from tidepool.model.job import CommittedSave
from tidepool.model.reasons import Reason
from tidepool.model.spec import Bundle, Excerpt, JobSpec
from tidepool.model.views import RerunRequest

RESULTS = Bundle("a" * 64, 100)


@pytest.fixture(autouse=True)
def hosts_that_read_results(monkeypatch):
    offer = replace(OFFER, features=JobSpec(("work",), **reading("1")).features)
    monkeypatch.setattr(Pool, "report", partialmethod(Pool.report, offer=offer))


def reading(job):
    return {"excerpts": (Excerpt(job=job, path="answer"),)}


def start(pool, job):
    pool.report("north", "north-a1")
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    return job


def succeed(pool, job):
    grant = WriteForJob("north-a1", job, pool.record(job).epoch).put_to(pool.core).grant
    assert not pool.end(job, output=None, receipts=(), results=SIGNER.results(job, RESULTS, grant.series))
    assert pool.record(job).state == "succeeded"


def commit_other_output(pool, job):
    [made], series = pool.proposal(job, written=7).receipts, pool.core.storage.series
    pool.save(job, written=7, receipts=(SIGNER.segment(job, made.stream, made.before, made.after, series),))
    assert pool.record(job).output.stdout == made.after


def give_up(pool, old):
    lost = go_back(pool, old)
    pool.restart()
    pool.connect("north", "south")
    return lost


def test_jobs_start_that_a_release_with_other_demands_has_packed():
    pool = Pool(volume_jobs=3)
    jobs = [pool.submit() for _ in range(3)]
    pool.wait(1)
    volume = msgspec.msgpack.decode(pool.ledger["volume/1"], type=Volume)
    group = replace(volume.group, demand=replace(volume.group.demand, data_disk=1))
    pool.ledger["volume/1"] = msgspec.msgpack.encode(replace(volume, group=group))
    pool.restart()
    pool.connect("north", "south")
    pool.report("north", "north-a1", "north-a2", "north-b1", "north-b2")
    jobs.append(pool.submit("bob"))
    assert sorted(pool.open("north", 9)) == jobs


def restore_to_before_a_childs_start(pool, **spec):
    child = pool.submit(**spec)
    backup = list(pool.ledger.items())
    assert not pool.end("1") and not pool.save(start(pool, child))
    save = CommittedSave(pool.record(child).saved, pool.record(child).output)
    pool.ledger = {key: value for key, value in _recovered(backup, [], 0) if key != "doubt/pool"}
    pool.restart()
    pool.connect("north", "south")
    return child, save


@pytest.mark.parametrize("parent_ends_first", [False, True])
def test_a_reader_of_lost_results_keeps_its_save_and_is_held(parent_ends_first):
    pool = Pool()
    child, save = restore_to_before_a_childs_start(pool, **reading(parent := pool.running()))
    if parent_ends_first:
        assert not pool.claim(parent, "north-a1") and not pool.end(parent)
    record = give_back(pool, child, save)
    assert (record.state, record.saved, record.output) == ("held", save.saved, save.output)
    assert f"read from {parent}" in record.reason


def test_a_save_shows_that_a_job_no_longer_waits():
    pool = Pool()
    child, save = restore_to_before_a_childs_start(pool, after=(pool.running(),))
    pool.core.control.hold("ada", child)
    give_back(pool, child, save)
    pool.core.control.release("ada", child)
    start(pool, child)


def test_a_job_that_may_have_ended_since_the_backup_says_that_it_may_lack_output():
    pool = Pool()
    job = pool.running()
    assert not pool.save(job)
    lose_saves(pool, job, 0)
    assert not pool.change(job, site.Hold("No copy is left.", Reason.ALL_COPIES_GONE))
    assert pool.status(job).may_lack_end


@pytest.mark.parametrize("halts", [False, True])
def test_a_job_comes_back_whose_id_had_jumped(halts):
    pool = Pool()
    old = pool.ledger.copy()
    for _ in range(2):
        pool.core.trust.begin(copied=True)
        pool.core.trust.accept()
    job = pool.submit()
    lost = give_up(pool, old)
    for writes in recover(pool.ledger.items(), even_if_running=True) if halts else ():
        commit(pool.ledger, writes)
    pool.restart()
    assert not pool.core.storage.was_removed(job)
    merge(pool, lost)
    assert pool.record(job) and int(pool.submit()) > int(job)


@pytest.mark.parametrize("step", ["save", "end", "results"])
def test_the_receipts_of_a_broker_that_was_given_up_commit_nothing(step):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job)
    before = pool.record(job)
    give_up(pool, pool.ledger.copy())
    if step == "results":
        pool.end(job, output=None, receipts=(), results=SIGNER.results(job, RESULTS))
    else:
        getattr(pool, step)(job)
    record = pool.record(job)
    assert (record.state, record.saved, record.output) == ("restoring", before.saved, before.output)
    assert not pool.claim(job, "north-a1")
    succeed(pool, job)


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_merged_reader_waits_for_the_results_that_this_ledger_lacks(is_saved):
    pool = Pool()
    parent = pool.running()
    old = pool.ledger.copy()
    assert not pool.end(parent)
    child = pool.submit(**reading(parent))
    if is_saved:
        assert not pool.save(start(pool, child))
    lost = give_up(pool, old)
    commit_other_output(pool, parent)  # so its success there cannot come back
    merge(pool, lost)
    pool.report("north", "north-a2")
    assert pool.open("north", 1) == [] and pool.status(child).reason_code == Reason.WAITING_FOR_JOBS
    succeed(pool, parent)
    assert pool.dispatched() == [child]


@pytest.mark.parametrize("volume_jobs", [1, 64])
def test_a_merged_rerun_stands_for_its_first_run(volume_jobs):
    pool = Pool(volume_jobs=volume_jobs)
    first = pool.running()
    assert not pool.end(first, code=1)
    pool.wait(1)
    old = pool.ledger.copy()
    assert not pool.end(start(pool, pool.core.admission.rerun("ada", first, RerunRequest()).id))
    merge(pool, give_up(pool, old))
    start(pool, pool.submit(after=(first,)))


def test_a_merged_cancellation_leaves_a_packed_job_that_has_succeeded():
    pool = Pool(volume_jobs=1)
    job = pool.running()
    assert not pool.save(job)
    old = pool.ledger.copy()
    assert not pool.save(job)
    pool.core.control.cancel("ada", job)
    lost = give_up(pool, old)
    assert not pool.end(job, output=None, receipts=())
    pool.wait(1)
    merge(pool, lost)
    pool.restart()
    assert pool.status(job).state == "succeeded"


def test_a_holder_that_the_ledger_never_knew_is_shown_as_away():
    pool = Pool()
    old = {key: value for key, value in pool.ledger.items() if not key.endswith("/north-c1")}
    job = pool.running()
    assert not pool.save(job)
    merge(pool, give_up(pool, old))
    assert len(pool.status(job).holders) == 2


@pytest.mark.parametrize("acts", ["replace", "revoke replace", "replace revoke", "replace revoke replace"])
def test_a_restore_lets_in_only_a_hosts_latest_key(acts):
    pool, name = Witnessed(), "north-a1"
    backup, members = list(pool.ledger.items()), pool.core.members
    for number, act in enumerate(acts.split(), 1):
        if act == "revoke":
            members.revoke(name)
        else:
            members.replace_host(members.get(name), f"key{number}", number, None, "join")
    restore(pool, backup)
    assert pool.core.members.get(name).revoked == (act == "revoke")
    if act == "replace":
        pool.core.members.refuse_if_replaced(name, number)
        refused(Code.FORBIDDEN, pool.core.members.refuse_if_replaced, name, number - 1)


def test_a_revocation_that_was_made_in_doubt_comes_back():
    pool = Witnessed()
    old = pool.ledger.copy()
    for _ in range(2):  # so that its number has jumped further than the surviving ledger's will
        pool.restart()
        pool.core.trust.begin(copied=False)
        pool.core.members.revoke("north-a1" if pool.core.members.get("north-a2").revoked else "north-a2")
        pool.flush()
    merge(pool, give_up(pool, old))
    assert pool.core.members.get("north-a1").revoked


def test_a_rerun_with_too_many_inputs_is_refused_without_comparing_each_pair(monkeypatch):
    pool, compared = Pool(), []
    parent = pool.running()
    first = pool.submit(excerpts=tuple(Excerpt(job=parent, path=f"old{n}") for n in range(100)))
    pool.core.control.cancel("ada", first)
    request = RerunRequest(excerpts=tuple(Excerpt(job=parent, path=f"new{n}") for n in range(2000)))
    monkeypatch.setattr(Excerpt, "__eq__", lambda *pair: bool(compared.append(pair)), raising=False)
    assert "number of inputs" in refused(Code.INVALID, pool.core.admission.rerun, "ada", first, request)
    assert len(compared) < 2000


def test_a_held_readers_controller_hears_of_the_results_that_were_made_again():
    pool = Pool()
    parent = pool.running()
    give_back(pool, *restore_to_before_a_childs_start(pool, **reading(parent)))
    assert not pool.claim(parent, "north-a1")
    pool.mail.clear()
    succeed(pool, parent)
    [spec] = [news.spec for _, news in pool.take_mail(site.JobNews) if news.record.id != parent]
    assert spec.gathered[parent].size >= RESULTS.size


def test_a_reader_of_results_that_the_backup_has_goes_on():
    pool = Pool()
    gate, parent = pool.running(), pool.submit()
    succeed(pool, start(pool, parent))
    child, save = restore_to_before_a_childs_start(pool, after=(gate,), **reading(parent))
    pool.mail.clear()
    assert give_back(pool, child, save).state == "restoring"
    specs = [news.spec for _, news in pool.take_mail(site.JobNews) if news.record.id == child and news.spec]
    assert specs and all(each.gathered[parent].size >= RESULTS.size for each in specs)
