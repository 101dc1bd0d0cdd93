"""An old ledger keeps its finished jobs in files of the vault, which may be gone."""

import msgspec
import pytest
from msgspec.structs import replace

from tests.broker_core.harness import SIGNER, Pool, commit
from tests.server import test_repeated_restores
from tests.server.test_repeated_restores import FILES, dataset, keep_ledger, restore
from tests.server.test_restore import back_up
from tidepool.broker.core import recover
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs, segments
from tidepool.model.job import Head, Output, Stream
from tidepool.model.views import Member, Role, UserRequest

broker = test_repeated_restores.broker


def freeze(pool, *prefixes):
    """Returns the cold file's name and blob."""
    pool.flush()
    pool.checking = False
    records = [(key, pool.ledger.pop(key)) for key in list(pool.ledger) if key.startswith(prefixes)]
    digest, blob = blobs.encode(msgspec.msgpack.encode(records))
    name = f"{pool.core.stamp().sequence}-{digest}"
    pool.ledger |= {"format": b"2", f"cold/{name}": b"1"}
    return name, blob


def save_output(pool, job):
    head, _ = segments.extend(Head(), b"later")
    receipt = SIGNER.segment(job, Stream.STDOUT, Head(), head)
    assert not pool.save(job, output=Output(head), receipts=(receipt,))


def ended(pool):
    job = pool.running()
    assert not pool.end(job, output=Output(), receipts=())
    return job


@pytest.mark.parametrize("is_older", [False, True], ids=["a later file", "one from before the backup"])
def test_it_gives_back_the_jobs_that_it_has_itself(broker, tmp_path, is_older):
    pool = Pool()
    backup, job = back_up(pool, broker, tmp_path / "backup"), pool.submit()
    name, _ = freeze(pool)
    if is_older:
        pool.ledger[f"cold/1-{name.partition('-')[2]}"] = pool.ledger.pop(f"cold/{name}")
    restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "old"))
    assert pool.record(job).state == ("queued" if is_older else "held")


def test_it_gives_back_ends_holds_and_settings_and_the_rest_when_its_file_turns_up(broker, tmp_path):
    pool = Pool()
    before, known = ended(pool), pool.running()
    pool.core.control.hold("ada", held := pool.submit())
    pool.flush()
    backup = back_up(pool, broker, tmp_path / "backup")
    assert not pool.end(known, output=Output(), receipts=())
    gone, torn, running = ended(pool), ended(pool), pool.running()
    pool.core.control.release("ada", held)
    child = pool.submit(after=(gone,))
    pool.core.accounts.set_user(UserRequest("bob", group="Lab"))
    pool.core.accounts.add_token("bob", "later")
    keys = (f"{table}/{job}" for table in ("job", "submission", "history") for job in (before, gone))
    name, blob = freeze(pool, *keys, f"job/{torn}", "audit/", "member/", "offer/")
    old = keep_ledger(pool, tmp_path / "old")
    [warning] = restore(pool, backup, tmp_path / "new", old, is_served=True).warnings
    assert "Part of the ledger" in warning and pool.core.accounts.authenticate("later").group == "Lab"
    states = [pool.record(each).state for each in (before, known, torn, running, held, child)]
    assert states == ["succeeded", "succeeded", "held", "queued", "queued", "held"]
    far = turn_up(tmp_path, name, blob)
    restore(pool, backup, tmp_path / "again", keep_ledger(pool, tmp_path / "new"), old, far)
    assert [pool.record(each).state for each in (gone, torn)] == ["succeeded"] * 2


def test_a_task_whose_end_is_lost_is_held_though_others_of_its_array_run(broker, tmp_path):
    pool = Pool()
    backup, array = back_up(pool, broker, tmp_path / "backup"), pool.submit(array=2)
    for job in pool.open("north", 2):
        assert not pool.claim(job, "north-a1")
    assert not pool.end(f"{array}.0", output=Output(), receipts=())
    freeze(pool, f"job/{array}.0")
    restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "old"))
    assert [pool.status(f"{array}.{task}").state for task in range(2)] == ["held", "queued"]


@pytest.mark.parametrize("is_held", [False, True])
def test_a_job_that_has_saved_since_the_backup_is_named_and_gets_no_twin(broker, tmp_path, is_held):
    pool = Pool()
    job = pool.running()
    backup = back_up(pool, broker, tmp_path / "backup")
    save_output(pool, job)
    if is_held:
        pool.core.control.hold("ada", job)
    saved = pool.record(job).checkpoint
    freeze(pool)
    summary = restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "old"))
    assert not any(key.startswith("twin/") for key in pool.ledger)
    assert any(f"latest output of 1 job: {job}." in each for each in summary.warnings)
    assert (pool.record(job).checkpoint, pool.record(job).state == "held") == (saved, is_held)


def restored_without_a_twin(pool, backup, tmp_path, job, *lost):
    saved = pool.record(job).checkpoint
    freeze(pool, *lost)
    summary = restore(pool, backup, tmp_path / "new", keep_ledger(pool, tmp_path / "old"), is_served=True)
    assert not any(key.startswith("twin/") for key in pool.ledger)
    assert any(f"latest output of 1 job: {job}." in each for each in summary.warnings)
    assert pool.record(job).checkpoint == saved
    return pool.record(job)


@pytest.mark.parametrize("is_end_lost", [False, True])
def test_nor_does_one_that_waited_for_a_parent_in_the_backup(broker, tmp_path, is_end_lost):
    pool = Pool()
    job = pool.submit(after=(parent := pool.running(),))
    backup = back_up(pool, broker, tmp_path / "backup")
    assert not pool.end(parent, output=Output(), receipts=())
    assert pool.open("north", 1) == [job] and not pool.claim(job, "north-a1")
    save_output(pool, job)
    lost = [f"{table}/{parent}" for table in ("job", "submission", "history")] * is_end_lost
    record = restored_without_a_twin(pool, backup, tmp_path, job, *lost)
    assert record.state == ("queued" if is_end_lost else "restoring")
    if is_end_lost:
        pool.report("north", "north-a1")
        pool.open("north", 2)
        assert not pool.claim(parent, "north-a1") and pool.record(job).state == "queued"
        assert not pool.end(parent, output=Output(), receipts=())
        assert pool.record(job).state == "restoring"


@pytest.mark.parametrize("since", ["an export", "a new holder", "a recovery"])
def test_nor_does_one_whose_record_names_what_the_backup_lacks(broker, tmp_path, since):
    pool = Pool()
    job = pool.running()
    assert not pool.save(job, output=Output(), receipts=())
    backup = back_up(pool, broker, tmp_path / "backup")
    save_output(pool, job)
    if since == "an export":
        pool.core.exports.ask("ada", job)
    elif since == "a new holder":
        pool.core.members.add(Member("north-new", Role.HOST, "north", "north-b"))
        pool.flush()
        record = pool.record(job)
        pool.ledger[f"job/{job}"] = msgspec.msgpack.encode(replace(record, holders=("north-a1", "north-new")))
        pool.restart()
    else:
        for writes in recover(pool.ledger.items(), even_if_running=True):
            commit(pool.ledger, writes)
        pool.restart()
        pool.connect("north", "south")
        pool.wait(15)
    assert restored_without_a_twin(pool, backup, tmp_path, job).state == "restoring"


def turn_up(tmp_path, name, blob):
    namespace = Namespace.of_ledger_file(name)
    Disk(tmp_path / "far/data/vault").put(namespace, namespace.upload[0], blob)
    return tmp_path / "far"


@pytest.mark.parametrize("of", ["a dataset", "a job"])
def test_an_upload_whose_row_was_in_the_lost_file_is_named_and_comes_back_with_it(broker, tmp_path, of):
    pool = Pool()
    backup = back_up(pool, broker, tmp_path / "backup")
    dataset(pool, Disk(tmp_path / "far/data/vault"), "genome")
    if of == "a job":
        pool.submit(inputs=FILES)
        pool.core.datasets.remove("ada", "genome")
    file = freeze(pool, "inputs/")
    old = keep_ledger(pool, tmp_path / "old")
    summary = restore(pool, backup, tmp_path / "new", old, is_served=True)
    assert "No folder has yet given back 1 upload or kept checkpoint of ada." in summary.warnings
    olds = keep_ledger(pool, tmp_path / "new"), old, turn_up(tmp_path, *file)
    assert not restore(pool, backup, tmp_path / "again", *olds).warnings
    assert pool.core.storage.has_inputs("ada", FILES)


@pytest.mark.parametrize("is_backed_up_again", [False, True])
def test_a_twin_does_not_keep_the_rest_from_coming_back(broker, tmp_path, is_backed_up_again):
    pool = Pool()
    child = pool.submit(after=(parent := pool.running(),))
    backup = back_up(pool, broker, tmp_path / "backup")
    assert not pool.end(parent, output=Output(), receipts=())
    assert pool.open("north", 1) == [child] and not pool.claim(child, "north-a1")
    save_output(pool, child)
    pool.core.control.cancel("ada", child)
    gone = ended(pool)
    tables = ("job", "submission", "history")
    file = freeze(pool, *(f"{table}/{job}" for table in tables for job in (parent, gone)))
    old = keep_ledger(pool, tmp_path / "old")
    restore(pool, backup, tmp_path / "new", old, is_served=True)
    assert any(key.startswith("twin/") for key in pool.ledger)
    pool.report("north", "north-a1")
    pool.open("north", 1)
    assert not pool.claim(parent, "north-a1") and not pool.end(parent, output=Output(), receipts=())
    shown = pool.record(parent)
    olds = keep_ledger(pool, tmp_path / "new"), old, turn_up(tmp_path, *file)
    if is_backed_up_again:
        backup = back_up(pool, broker, tmp_path / "later")
    restore(pool, backup, tmp_path / "again", *olds)
    assert pool.record(gone) and pool.record(gone).state == "succeeded"
    assert pool.record(parent) == shown
