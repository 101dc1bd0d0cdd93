"""No broker can lead without the ledger's cold files, so they are copied more surely than any other."""

import msgspec
import pytest

from tests.vault.test_vault_service import refused
from tidepool.broker.core.schema import Inputs, Table
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.storage import Salvage, _write
from tidepool.broker.vault.catch_up import PUSHES_AT_ONCE
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs
from tidepool.model.errors import Code
from tidepool.model.job import JobRecord, JobState
from tidepool.model.spec import Bundle, JobSpec

DIGEST, BLOB = blobs.encode(b"finished jobs")
FILE = Namespace.of_ledger_file(f"7-{DIGEST}")
INPUTS = Table.INPUTS.key(f"ada/{DIGEST}"), msgspec.msgpack.encode(Inputs(1, Bundle(DIGEST, 1), True))
COLD_DIGEST, COLD_BLOB = blobs.encode(msgspec.msgpack.encode([INPUTS]))
COLD = Namespace.of_ledger_file(f"8-{COLD_DIGEST}")


def note_puts(vaults):
    puts = []
    vaults.on_request = lambda request: request.method == "PUT" and puts.append(request.path)
    return puts


async def test_a_file_is_sent_once_to_each_broker(three):
    puts = note_puts(three)
    await three.running["b1"].write_ledger_file(FILE, BLOB, three.members)
    assert all(DIGEST in three.blobs(name) for name in three.members)
    await three.settle()
    assert len(puts) == 2


@pytest.mark.parametrize("broken", ["b1", "b3"])
async def test_a_majority_is_not_enough(three, broken):
    (three.path / broken / "users/tidepool").touch()
    with refused(Code.UNAVAILABLE):
        await three.running["b1"].write_ledger_file(FILE, BLOB, three.members)


async def test_a_wiped_broker_is_given_them_first(three):
    disk = three.running["b1"].replicas.disk
    for job in range(1, 200):
        disk.put(Namespace.of_job("ada", str(job)), *blobs.encode(b"output"))
    disk.put(FILE, DIGEST, BLOB)
    await three.stop("b2")
    puts = note_puts(three)
    await three.catch_up_once("b1")
    assert f"/vault/peer/blobs/{FILE}/{DIGEST}" in puts[:PUSHES_AT_ONCE]


async def test_a_file_is_collected_only_by_a_ledger_that_is_believed(one):
    vault = one.running["b1"]
    await vault.write_ledger_file(FILE, BLOB, one.members)
    await vault.collector.round()
    one.core.file_is_unused = lambda *_: True
    one.core.trust.begin(copied=True)
    await vault.collector.round()
    assert DIGEST in one.blobs("b1")
    one.core.trust.accept()
    await vault.collector.round()
    assert not one.blobs("b1")


async def test_a_file_stays_while_a_ledger_that_was_set_aside_names_it(one):
    vault, aside = one.running["b1"], one.path / "ledger/set-aside-9-term"
    await vault.write_ledger_file(FILE, BLOB, one.members)
    aside.parent.mkdir()
    _write(aside, Salvage(Disk(1, 9, {}, True), with_checksum([(f"cold/{FILE.name}", b"1")])))
    one.core.file_is_unused = lambda *_: True
    await vault.collector.round()
    assert DIGEST in one.blobs("b1")
    aside.unlink()
    await vault.collector.round()
    assert not one.blobs("b1")


async def set_aside_with_files(one):
    """The running ledger has let go of a cold file and two uploads. One set aside names all but the last."""
    vault, aside = one.running["b1"], one.path / "ledger/set-aside-9-term"
    named, other = (Namespace.of_inputs("ada", DIGEST, number) for number in (1, 2))
    vault.replicas.disk.put(COLD, COLD_DIGEST, COLD_BLOB)
    for namespace in (named, other):
        vault.replicas.disk.put(namespace, DIGEST, BLOB)
    aside.parent.mkdir()
    records = with_checksum([("format", b"2"), (f"cold/{COLD.name}", b"1")])
    _write(aside, Salvage(Disk(1, 9, {}, True), records))
    one.core.file_is_unused = one.core.storage.inputs_dropped = lambda *_: True
    return aside, named, other


async def left_by_a_round(one):
    await one.running["b1"].collector.round()
    return set(one.running["b1"].replicas.disk.namespaces())


async def test_so_do_its_inputs(one):
    aside, named, _ = await set_aside_with_files(one)
    assert await left_by_a_round(one) == {COLD, named}
    aside.unlink()
    assert not await left_by_a_round(one)


async def test_all_that_it_may_name_stays_while_it_cannot_be_verified(one):
    aside, named, other = await set_aside_with_files(one)
    sound = aside.read_bytes()
    aside.write_bytes(sound[:-1])
    assert await left_by_a_round(one) == {COLD, named, other}
    aside.write_bytes(sound)
    assert await left_by_a_round(one) == {COLD, named}


async def test_a_folder_of_such_a_name_is_no_ledger(one):
    aside, *_ = await set_aside_with_files(one)
    aside.unlink()
    aside.mkdir()
    assert not await left_by_a_round(one)


async def test_other_output_of_a_job_that_it_knows_stays_though_the_job_is_over(one):
    aside, job = one.path / "ledger/set-aside-9-term", Namespace.of_job("ada", "1")
    one.running["b1"].replicas.disk.put(job, DIGEST, BLOB)
    aside.parent.mkdir()
    _write(aside, Salvage(Disk(1, 9, {}, True), with_checksum([("format", b"2"), ("submission/1", b"1")])))
    one.core.storage.record = lambda _: JobRecord("1", "ada", 1, JobState.SUCCEEDED, JobSpec(("x",)).needs)
    await left_by_a_round(one)
    assert one.blobs("b1")
    aside.unlink()
    await left_by_a_round(one)
    assert not one.blobs("b1")
