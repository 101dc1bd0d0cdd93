"""A read error may pass, so a ledger that meets one is neither deleted nor written over."""

import errno
from pathlib import Path

import pytest

from tidepool.broker.core.schema import Table
from tidepool.broker.ledger.checksum import with_checksum
from tidepool.broker.replication import storage as module
from tidepool.broker.replication.cold_start import Disk
from tidepool.broker.replication.storage import Salvage, Storage


def ledger(term, sequence):
    records = with_checksum([(Table.TERM.key(term), bytes([sequence]))])
    return Salvage(Disk(1, sequence, {}, True), records)


@pytest.mark.parametrize("step", ["a vote", "another salvage"])
def test_a_salvaged_ledger_outlives_a_read_error(tmp_path, monkeypatch, step):
    storage, only_copy, other = Storage(tmp_path), ledger("1", 9), ledger("2", 5)
    storage._keep(only_copy)

    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", fail)
        storage.discard_salvage(other.records) if step == "a vote" else storage._keep(other)
    assert [each.records for each in storage.set_aside().values()] == [only_copy.records]
    storage.discard_salvage(only_copy.records + other.records)
    assert not storage.has_set_aside()


def test_one_that_was_read_and_is_damaged_is_not_kept(tmp_path):
    storage = Storage(tmp_path)
    (tmp_path / module._SALVAGED).write_bytes(b"rot")
    storage.discard_salvage([])
    assert not storage.has_set_aside()


def test_a_folder_among_those_set_aside_does_not_stop_a_vote(tmp_path):
    storage = Storage(tmp_path)
    (folder := storage.directory / "set-aside-copies").mkdir()
    storage.discard_salvage([])
    assert folder.is_dir()


def test_a_cold_start_goes_on_once_read_errors_have_passed(brokers, tmp_path):
    pool = brokers(3)
    pool.submit(1)
    pool.pool.kill(*pool.names)
    files = {name: pool.folder(name).data / module._SALVAGED for name in pool.names[:2]}
    for name, file in files.items():
        pool.pool.start(name)
        pool.wait_until_it_says(name, "The ledger has no quorum")
        pool.pool.kill(name)
        file.rename(tmp_path / name)
        file.symlink_to("/proc/self/mem")  # whose first page gives EIO
    pool.pool.start(*pool.names)
    pool.wait_until_it_says(pool.names[2], "are empty or damaged")
    for name, file in files.items():
        (tmp_path / name).rename(file)
    pool.wait_until_ready()
    pool.check_nothing_is_lost()
