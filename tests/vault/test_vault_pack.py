"""The file that holds a job's small blobs, through crashes and rot."""

import errno
import io
import os
import random

import pytest

from tidepool.broker.vault import pack
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace
from tidepool.files import blobs
from tidepool.files.blobs import BlobFolder

NAMESPACE = Namespace.of_job("ada", "1")
BLOBS = dict(blobs.encode(random.Random(size).randbytes(size)) for size in (1, 40, 300))


def filled(path):
    disk = Disk(path, reserve=0)
    for digest, blob in BLOBS.items():
        disk.put(NAMESPACE, digest, blob)
    return disk, path / "users" / str(NAMESPACE) / pack.NAME


def readable(path):
    disk = Disk(path, reserve=0)
    return {digest: disk.get(NAMESPACE, digest) for digest in disk.digests(NAMESPACE)}


def test_a_crash_at_any_byte_of_an_append_spoils_neither_earlier_blobs_nor_later(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    _, file = filled(tmp_path)
    whole, (*earlier, torn), (later, blob) = file.read_bytes(), BLOBS, blobs.encode(b"after the crash")
    for cut in range(1, len(BLOBS[torn]) + 12):
        for zeros in (0, cut):  # the length may have reached the disk without the bytes
            file.write_bytes(whole[:-cut] + bytes(zeros))
            Disk(tmp_path, reserve=0).put(NAMESPACE, later, blob)
            assert readable(tmp_path) == {digest: BLOBS[digest] for digest in earlier} | {later: blob}


def test_a_rotten_byte_anywhere_costs_exactly_one_blob(tmp_path):
    _, file = filled(tmp_path)
    whole = file.read_bytes()
    for at in range(len(whole)):
        file.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert readable(tmp_path).items() < BLOBS.items()
        assert len(readable(tmp_path)) == len(BLOBS) - 1


@pytest.mark.parametrize("length", [*range(506, 515), 100_000])
def test_a_long_stretch_of_damage_is_stepped_over(tmp_path, length):
    _, file = filled(tmp_path)
    file.write_bytes(bytes(length) + file.read_bytes())
    assert readable(tmp_path) == BLOBS


def test_a_blob_whose_sync_failed_is_not_vouched_for(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "I/O error")

    (disk, _), (digest, blob) = filled(tmp_path), blobs.encode(b"in the cache alone")
    with monkeypatch.context() as patch, pytest.raises(OSError, match="I/O error"):
        patch.setattr(os, "fsync", fail)
        disk.put(NAMESPACE, digest, blob)
    assert disk.vouch(NAMESPACE, [*BLOBS, digest]) == [digest]


def test_an_unreadable_sector_costs_only_the_blobs_near_it_and_only_while_it_lasts(tmp_path, monkeypatch):
    class BadSector(io.FileIO):
        def readinto(self, buffer):
            if 8192 <= (at := self.tell()) < 12288:
                raise OSError(errno.EIO, "I/O error")
            return super().readinto(memoryview(buffer)[: 8192 - at] if at < 8192 else buffer)

    disk, many = Disk(tmp_path, reserve=0), dict(blobs.encode(b"%d" % number) for number in range(200))
    for digest, blob in many.items():
        disk.put(NAMESPACE, digest, blob)
    with monkeypatch.context() as patch:
        patch.setattr(pack, "open", lambda path, *_, **__: io.BufferedReader(BadSector(path)), raising=False)
        assert 4096 <= disk.damage_in_pack(NAMESPACE) < 5500
        assert readable(tmp_path).items() < many.items() and len(readable(tmp_path)) > 140
        disk.trim(NAMESPACE, many)
    assert readable(tmp_path) == many


def test_trimming_drops_repeats_and_what_is_not_kept(tmp_path):
    (disk, file), (first, *_) = filled(tmp_path), BLOBS
    disk.put(NAMESPACE, first, BLOBS[first])
    disk.trim(NAMESPACE, {first})
    assert disk.get(NAMESPACE, first) == BLOBS[first]
    assert file.stat().st_size == 12 + len(BLOBS[first])


def test_a_vault_of_version_1_is_read_untouched_and_marked_before_its_first_pack(tmp_path):
    (tmp_path / "format").write_text("1\n")
    old, blob = blobs.encode(b"a file of its own")
    BlobFolder(tmp_path / "users" / str(NAMESPACE)).put(old, blob)
    assert readable(tmp_path) == {old: blob}
    assert (tmp_path / "format").read_text() == "1\n"
    filled(tmp_path)
    assert readable(tmp_path) == {old: blob} | BLOBS
    assert (tmp_path / "format").read_text() == "3\n"
