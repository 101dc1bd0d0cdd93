"""A restored ledger does not know which of its jobs have ended since."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import OFFER, SIGNER, Pool
from tests.broker_core.test_core_absent_holders import HOSTS
from tests.broker_core.test_core_trust import give_back, hello_of, lose_saves
from tidepool.broker.backup.restore import _recovered
from tidepool.broker.core.accounts.storage import LOST_JOBS
from tidepool.broker.core.recovery import cancellations
from tidepool.broker.core.recovery.trust import review_of
from tidepool.broker.core.schema import LedgerRows, SkippedNumbers
from tidepool.model import site_messages as site
from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.job import ResourceUse
from tidepool.model.reasons import Reason
from tidepool.model.views import EditRequest, ReleaseRequest


def restore(pool, backup, *listed, lacks_list=False, **more):
    stamp, pool.ledger = pool.core.stamp(), dict(_recovered(backup, [], 0))
    for campus in ("north", "south"):
        pool.restart()
        saves = listed if campus == "north" else ()
        hello = replace(hello_of(campus, stamp, []), saves=saves, lacks_list=lacks_list, **more)
        hello = replace(hello, listed_until=1e9) if campus == "south" else hello  # it says nothing of north
        pool.core.sites.connect(f"{campus}-site", hello)
        pool.flush()
    pool.core.trust.hear_administrator(stamp, 0)
    pool.connect("north", "south", stamp=stamp)


def save(pool, job):
    assert not pool.save(job)
    return pool.record(job).committed(pool.record(job).saved)


@pytest.mark.parametrize(("saves_at_backup", "was_away"), [(0, False), (1, False), (1, True)])
def test_a_job_that_has_ended_does_not_go_on_from_a_copy_on_a_host_that_was_off(saves_at_backup, was_away):
    pool = Pool()
    job = pool.running()
    for _ in range(saves_at_backup):
        save(pool, job)
    backup, outlived = list(pool.ledger.items()), save(pool, job)
    assert not pool.save(job) and not pool.end(job)
    restore(pool, backup, was_away=was_away)
    assert give_back(pool, job, outlived).state == "held" and pool.status(job).may_lack_end


@pytest.mark.parametrize("is_list_older", [False, True])
def test_a_restarted_controllers_list_counts_against_the_saves_that_it_would_have_had(is_list_older):
    pool = Pool()
    job = pool.running()
    pool.wait(10)
    backup, copy = list(pool.ledger.items()), save(pool, job)
    restore(pool, backup, was_away=True, listed_until=copy.saved.at - is_list_older)
    give_back(pool, job, copy)
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    assert (pool.record(job).state == "held") == pool.status(job).may_lack_end == (not is_list_older)


def test_a_restarted_controller_of_0_5_0_may_have_lost_its_list_and_so_ends_no_job():
    pool = Pool()
    save(pool, job := pool.running())
    restore(pool, list(pool.ledger.items()), was_away=True, lacks_list=None)
    assert not pool.record(job).has_lost_end


def test_a_job_that_its_controller_still_has_goes_on():
    pool = Pool()
    latest = save(pool, job := pool.running())
    restore(pool, list(pool.ledger.items()), site.KnownSave(job, latest, pool.record(job).holders))
    assert pool.record(job).state == "restoring" and not pool.status(job).may_lack_end


def test_a_job_that_was_on_hold_at_the_backup_and_has_ended_since_may_lack_output():
    pool = Pool()
    save(pool, job := pool.running())
    pool.core.control.hold("ada", job)
    pool.flush()
    backup = list(pool.ledger.items())
    pool.core.control.release("ada", job)
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1") and not pool.end(job)
    restore(pool, backup)
    assert pool.status(job).may_lack_end


@pytest.mark.parametrize("was_away", [False, True])
def test_a_first_save_that_no_controller_heard_of_does_not_pass_for_an_end(was_away):
    pool = Pool()
    job = pool.running()
    pool.wait(1)
    backup, stamp = list(pool.ledger.items()), pool.core.stamp()
    save(pool, job)
    pool.ledger = dict(_recovered(list(pool.ledger.items()), [], 0, backup))
    pool.restart()
    for campus in HOSTS:
        hello = replace(hello_of(campus, stamp, []), lacks_list=False, was_away=was_away)
        pool.core.sites.connect(f"{campus}-site", hello)
    pool.core.trust.hear_administrator(stamp, 0)
    assert not (pool.core.trust.explain() or pool.record(job).has_lost_end)


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_time_limit_that_was_lifted_stays_so(is_listed):
    pool = Pool()
    save(pool, job := pool.running(time_limit=60))
    backup = list(pool.ledger.items())
    latest = pool.record(job).committed(pool.record(job).saved) if is_listed else save(pool, job)
    latest = replace(latest, time_limit=None)
    pool.submit()  # a write that the backup lacks
    restore(pool, backup, *[site.KnownSave(job, latest, pool.record(job).holders)] * is_listed)
    assert give_back(pool, job, latest).time_limit is None


def test_a_list_from_before_a_time_limit_was_set_does_not_lift_it():
    pool = Pool()
    stale = replace(save(pool, job := pool.running(time_limit=60)), time_limit=None)
    restore(pool, list(pool.ledger.items()), site.KnownSave(job, stale, pool.record(job).holders))
    assert pool.record(job).time_limit == 60


def test_time_that_was_lost_by_sharing_cores_comes_back_with_a_save():
    pool = Pool()
    job = pool.running(time_limit=60)
    backup = list(pool.ledger.items())
    save(pool, job)
    record = replace(pool.record(job), ran_seconds=70.0, use=ResourceUse(shared_seconds=30.0))
    restore(pool, backup)
    assert give_back(pool, job, record.committed(record.saved)).shared_seconds == 30


@pytest.mark.parametrize("first_saves", [False, True])
def test_saves_that_come_back_keep_an_array_to_its_max_running(first_saves):
    pool = Pool()
    array = pool.submit(array=4, max_running=1)
    first, second = f"{array}.0", f"{array}.1"
    assert pool.open("north", 1) == [first] and not pool.claim(first, "north-a1")
    if first_saves:
        save(pool, first)
    backup = list(pool.ledger.items())
    assert not pool.end(first) and pool.open("north", 1) == [second] and not pool.claim(second, "north-a1")
    restore(pool, backup, site.KnownSave(second, save(pool, second), pool.record(second).holders))
    pool.report("north", *HOSTS["north"])
    pool.open("north", 4)
    assert list(pool.core._jobs.numbered(int(array)).progress.placed) == [1]


def test_a_cancellation_does_not_hide_that_output_may_be_lost():
    pool = Pool()
    save(pool, job := pool.running())
    lose_saves(pool, job, 0)
    assert not pool.change(job, site.Hold("No copy is left.", Reason.ALL_COPIES_GONE))
    pool.core.control.cancel("ada", job)
    assert pool.status(job).may_lack_end


def roll_forward(pool, backup):
    """To the ledger as it stands. No controller says anything."""
    later = list(pool.ledger.items())
    pool.ledger = {key: value for key, value in _recovered(later, [], 0, backup) if key != "doubt/pool"}
    pool.restart()
    pool.connect("north", "south")


def test_the_old_ledger_names_the_latest_save_and_its_holders_that_joined_since():
    pool = Pool()
    job = pool.running()
    backup = [row for row in pool.ledger.items() if not row[0].endswith(("/north-b1", "/north-c1"))]
    latest = save(pool, job)
    roll_forward(pool, backup)
    assert (pool.record(job).saved, pool.record(job).holders) == (latest.saved, ("north-b1", "north-c1"))


def test_an_old_ledger_of_0_3_gives_back_its_unsigned_saves():
    pool = Pool()
    job = pool.running()
    backup, latest = list(pool.ledger.items()), save(pool, job)
    record = replace(pool.record(job), saved=replace(latest.saved, mac=""))
    pool.ledger[f"job/{job}"] = msgspec.msgpack.encode(record)
    roll_forward(pool, backup)
    assert (pool.record(job).saved, pool.record(job).holders) == (record.saved, record.holders)


def test_an_ended_job_keeps_its_end_and_all_its_output_through_two_restores():
    pool = Pool()
    save(pool, job := pool.running())
    backup = list(pool.ledger.items())
    assert not pool.save(job) and not pool.end(job)
    output = pool.record(job).output
    for _ in range(2):
        roll_forward(pool, backup)
        view = pool.status(job)
        assert (view.state, view.output, view.may_lack_end) == ("succeeded", output, False)


def test_a_controller_need_not_have_heard_of_the_last_write_of_an_old_ledger():
    pool = Pool()
    stamp, backup = pool.core.stamp(), list(pool.ledger.items())
    job = pool.submit()
    pool.ledger = dict(_recovered(list(pool.ledger.items()), [], 0, backup))
    pool.restart()
    for campus in ("north", "south"):
        pool.core.sites.connect(f"{campus}-site", replace(hello_of(campus, stamp, []), lacks_list=False))
    assert not pool.core.trust.explain() and pool.record(job).state == "queued"


@pytest.mark.parametrize("are_joins_logged", [False, True])
def test_jobs_go_on_by_themselves_only_if_the_lost_ledger_logged_who_joined(are_joins_logged):
    pool = Pool()
    job = pool.running()
    pool.core.unheard.note_logging(by_all=are_joins_logged)
    pool.flush()
    restore(pool, list(pool.ledger.items()), was_away=True)
    pool.core.unheard.note_logging(by_all=True)
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    pool.wait(5)
    assert (pool.record(job).state == "held") != are_joins_logged


@pytest.mark.parametrize("copy_comes_first", [False, True])
def test_a_host_that_saw_a_job_end_stands_in_for_its_lost_controller(copy_comes_first):
    pool = Pool()
    job = pool.running()
    backup, outlived, epoch = list(pool.ledger.items()), save(pool, job), pool.record(job).epoch
    restore(pool, backup, was_away=True, lacks_list=True)
    if copy_comes_first:
        give_back(pool, job, outlived)
    pool.say("north", seen := site.Witness(pool.core.stamp(), ends={job: epoch}))
    give_back(pool, job, outlived)
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    assert pool.record(job).state == "held" and pool.status(job).may_lack_end
    pool.core.control.release("ada", job)
    pool.say("north", seen)
    assert pool.record(job).state != "held"


def test_lost_jobs_copies_are_kept_for_a_day_however_often_the_leader_changes():
    pool = Pool()
    pool.running()
    pool.checking, row = False, SkippedNumbers(LedgerRows([])).add(LOST_JOBS, 10, 100)
    for key, value in row.items():
        pool.core._outbox.put_encoded(key, value)
    pool.flush()
    for _ in range(24):
        pool.restart()
        assert pool.core.storage.may_return("50")
        pool.wait(3600)
    assert not pool.core.storage.may_return("50")


@pytest.mark.parametrize("is_salvaged", [False, True])
def test_limits_that_were_raised_after_the_last_save_come_back(is_salvaged):
    pool = Pool()
    save(pool, job := pool.running(time_limit=60.0))
    backup = list(pool.ledger.items())
    pool.core.control.hold("ada", job)
    pool.core.control.release("ada", job, ReleaseRequest(time_limit=3600.0))
    pool.flush()
    record = pool.record(job)
    if is_salvaged:
        roll_forward(pool, backup)
    else:
        restore(pool, backup, site.KnownSave(job, record.committed(record.saved), record.holders))
    assert pool.record(job).time_limit == 3600


def test_a_list_ends_no_job_that_was_saved_after_it():
    pool = Pool()
    job = pool.running()
    pool.wait(10)
    first = save(pool, job)
    restore(pool, list(pool.ledger.items()), was_away=True, listed_until=first.saved.at - 1)
    assert not pool.record(job).has_lost_end


def test_a_list_that_another_restore_has_emptied_ends_no_job():
    pool = Pool()
    save(pool, job := pool.running())
    restored = _recovered(list(pool.ledger.items()), [], 0)
    others = SIGNER.stamp(LedgerRows(restored).floors().sequence + 1, "another")
    pool.ledger = dict(_recovered(restored, [], 0)) | review_of(restored, is_logged=True, is_after_halt=True)
    pool.restart()
    for campus in ("north", "south"):
        pool.core.sites.connect(f"{campus}-site", replace(hello_of(campus, others, []), lacks_list=False))
    assert not (pool.core.trust.explain() or pool.record(job).has_lost_end)


def test_a_cancellation_spares_any_number_of_successes(monkeypatch):
    monkeypatch.setattr(cancellations, "RANGES_IN_A_NAME", 2)
    pool, spared = Pool(), range(1, 11, 2)
    array = pool.submit(array=12)
    assert pool.open("north", 3)
    for name in cancellations.names_of("ada", array, [], 7, spared=spared):
        pool.core.control.cancel_again(name)
    assert [n for n in range(12) if pool.record(f"{array}.{n}").state != "cancelled"] == list(spared)


def test_a_late_note_of_its_end_does_not_stop_a_job_that_was_released():
    pool = Pool()
    save(pool, job := pool.running())
    backup = list(pool.ledger.items())
    assert not pool.end(job)
    restore(pool, backup)
    pool.core.control.release("ada", job)
    pool.report("north", *HOSTS["north"])
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    pool.say("north", site.Witness(pool.core.stamp(), ends={job: 1}))
    assert pool.record(job).state == "running"


def lose_a_release(pool, job, *, is_salvaged=False):
    backup = list(pool.ledger.items())
    pool.core.control.release("ada", job, ReleaseRequest(cores=2, time_limit=3600.0))
    pool.flush()
    hello = hello_of("north", pool.core.stamp(), pool.core._outbox.revocations.values())
    if is_salvaged:
        roll_forward(pool, backup)
    else:
        pool.ledger = dict(_recovered(backup, [], 0))
        pool.restart()
        pool.core.sites.connect("north-site", hello)
    pool.flush()


ONLY_THE_LEDGER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="1093: no other node has them")


@pytest.mark.parametrize("is_salvaged", [True, pytest.param(False, marks=ONLY_THE_LEDGER)])
def test_an_arrays_unstarted_jobs_keep_their_raised_limits(is_salvaged):
    pool = Pool()
    pool.core.control.hold("ada", array := pool.submit(array=3, time_limit=60.0))
    lose_a_release(pool, array, is_salvaged=is_salvaged)
    assert pool.record(f"{array}.2").time_limit == 3600


@pytest.mark.parametrize("is_seen_to_end", [False, True])
def test_a_hosts_note_of_an_end_counts_against_a_list_from_before_a_stand_in(is_seen_to_end):
    pool = Pool()
    job = pool.running()
    backup, copy = list(pool.ledger.items()), save(pool, job)
    restore(pool, backup, site.KnownSave(job, copy, pool.record(job).holders), was_away=True)
    pool.say("north", site.Witness(pool.core.stamp(), ends={job: 1} if is_seen_to_end else {}))
    for campus, hosts in HOSTS.items():
        pool.report(campus, *hosts)
    assert (pool.record(job).state == "held") == pool.status(job).may_lack_end == is_seen_to_end


def test_a_job_whose_cores_come_back_is_counted_with_them():
    pool = Pool()
    pool.core.control.hold("ada", job := pool.running(time_limit=60.0))
    lose_a_release(pool, job, is_salvaged=True)
    pool.core.control.cancel("ada", job)
    assert pool.core._jobs._queue.slots("ada") == 0


def test_a_repeated_restore_waits_for_every_controller_again():
    pool = Pool()
    stamp = pool.core.stamp()
    for campus in ("north", "south"):
        pool.ledger = dict(_recovered(list(pool.ledger.items()), [], 0))
        pool.restart()
        pool.core.sites.connect(f"{campus}-site", replace(hello_of(campus, stamp, []), lacks_list=False))
        pool.flush()
    assert "It waits for north-site" in pool.core.trust.explain()


@pytest.mark.parametrize("since", [None, 0, 1, 10**6], ids=["wiped", "of 0.6.0", "all along", "too late"])
@pytest.mark.parametrize("is_copy_late", [False, True])
def test_with_no_list_a_job_goes_on_only_if_every_host_has_its_notes_of_ends(since, is_copy_late):
    pool = Pool()
    job = pool.running()
    backup, copy = list(pool.ledger.items()), save(pool, job)
    restore(pool, backup, was_away=True, lacks_list=True)
    if not is_copy_late:
        give_back(pool, job, copy)
    for campus, hosts in HOSTS.items():
        notes = [(host, since if host == "north-a1" else 1) for host in hosts]
        lines = tuple(HostInfo(host, campus, host[:-1], HostState.READY, offer=OFFER) for host in hosts)
        shown = (site.Witness(pool.core.stamp(), ends_since=each) for each in notes if each[1] is not None)
        pool.say(campus, site.Directory(lines), *shown)  # in a controller's order
    assert (give_back(pool, job, copy).state == "held") == (since != 1)


@pytest.mark.parametrize("before", [None, 900])
def test_a_lost_save_that_comes_late_undoes_no_edit_since_the_restore(before):
    pool = Pool()
    save(pool, job := pool.running(time_limit=before))
    backup, latest = list(pool.ledger.items()), save(pool, job)
    restore(pool, backup)
    pool.core.editor.edit("ada", job, EditRequest(time_limit=500))
    record = give_back(pool, job, latest)
    assert (record.checkpoint, record.time_limit) == (latest.saved.checkpoint, 500)
