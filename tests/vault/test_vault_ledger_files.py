"""No broker can lead without the ledger's cold files, so they are copied more surely than any other."""

import pytest

from tests.vault.test_vault_service import refused
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.storage import Salvage, _write
from tidepool.broker.vault.catch_up import PUSHES_AT_ONCE
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs
from tidepool.model.errors import Code

DIGEST, BLOB = blobs.encode(b"finished jobs")
FILE = Namespace.of_ledger_file(f"7-{DIGEST}")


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
