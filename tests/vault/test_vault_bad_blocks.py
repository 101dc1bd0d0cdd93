"""Rot that the page cache hides, and rot that the file system reports as a read error."""

import errno
import io
import os
import random
from pathlib import Path

import pytest

from tidepool.broker.vault import pack, rechecks, records
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.files import blobs

UPLOAD, NEXT_UPLOAD = (Namespace.of_inputs("ada", "0" * 64, number) for number in (1, 2))
JOB = Namespace.of_job("ada", "1")
DIGEST, BLOB = blobs.encode(random.Random(1).randbytes(100_000))


@pytest.fixture
def disk(tmp_path, monkeypatch):
    monkeypatch.setattr(rechecks, "FRESH_SECONDS", 0.0)
    (disk := Disk(tmp_path, reserve=0)).put(UPLOAD, DIGEST, BLOB)
    return disk


def rot_under_the_cache(monkeypatch, path):
    """The flipped bit shows once the file has been dropped from the cache."""
    rotten = [path.stat().st_ino]

    def drop(descriptor, offset, length, advice):
        if advice == os.POSIX_FADV_DONTNEED and os.fstat(descriptor).st_ino in rotten:
            rotten.clear()
            content = path.read_bytes()
            path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))

    monkeypatch.setattr(os, "posix_fadvise", drop)


@pytest.mark.parametrize("upload", [UPLOAD, NEXT_UPLOAD], ids=["the same upload", "a later one"])
def test_a_part_that_is_sound_only_in_the_cache_is_sent_again(disk, tmp_path, monkeypatch, upload):
    rot_under_the_cache(monkeypatch, tmp_path / f"users/{UPLOAD}/{DIGEST}")
    assert disk.vouch(upload, [DIGEST]) == [DIGEST]


def test_a_part_that_arrives_is_not_linked_to_one_that_is_sound_only_in_the_cache(
    disk, tmp_path, monkeypatch
):
    rot_under_the_cache(monkeypatch, tmp_path / f"users/{UPLOAD}/{DIGEST}")
    disk.put(NEXT_UPLOAD, DIGEST, BLOB)
    assert (tmp_path / f"users/{NEXT_UPLOAD}/{DIGEST}").stat().st_nlink == 1


def test_a_scrub_reads_the_disk(disk, tmp_path, monkeypatch):
    rot_under_the_cache(monkeypatch, tmp_path / f"users/{UPLOAD}/{DIGEST}")
    assert disk.is_damaged(UPLOAD, DIGEST)
    disk.put(JOB, *blobs.encode(b"a line"))
    rot_under_the_cache(monkeypatch, tmp_path / f"users/{JOB}/pack")
    assert disk.damage_in_pack(JOB)


def test_a_part_that_cannot_be_read_is_asked_for_and_replaced(disk, tmp_path, monkeypatch):
    stored, real = tmp_path / f"users/{UPLOAD}/{DIGEST}", Path.open
    os.link(stored, bad := tmp_path / "bad")

    def opening(path, *arguments, **options):
        if path.exists() and path.samefile(bad):
            raise OSError(errno.EIO, "Input/output error")
        return real(path, *arguments, **options)

    monkeypatch.setattr(Path, "open", opening)
    assert disk.vouch(UPLOAD, [DIGEST]) == [DIGEST]
    assert stored.exists()  # the trouble may pass
    disk.put(UPLOAD, DIGEST, BLOB)
    assert (disk.vouch(UPLOAD, [DIGEST]), disk.get(UPLOAD, DIGEST)) == ([], BLOB)


def test_output_goes_on_beside_a_pack_whose_last_block_is_bad_and_none_is_lost(disk, tmp_path, monkeypatch):
    lines = dict(blobs.encode(random.Random(number).randbytes(100)) for number in range(51))
    *earlier, last = lines.items()
    for line in earlier:
        disk.put(JOB, *line)

    class BadTail(io.FileIO):
        def write(self, _):
            raise OSError(errno.EIO, "Input/output error")

        read = truncate = write

    with monkeypatch.context() as patch:
        patch.setattr(pack, "open", lambda path, mode, **_: BadTail(path, mode), raising=False)
        disk.put(JOB, *last)
    restarted = Disk(tmp_path, reserve=0)
    assert {digest: restarted.get(JOB, digest) for digest in restarted.digests(JOB)} == lines


@pytest.mark.parametrize("since", ["before the start", "after the start"])
def test_output_that_only_the_log_has_is_served_beside_such_a_pack(disk, tmp_path, monkeypatch, since):
    disk.put(JOB, *blobs.encode(b"early"))
    before = (path := tmp_path / f"users/{JOB}/pack").read_bytes()
    digest, blob = blobs.encode(b"confirmed")
    assert not any(
        disk.put_many([Write(each, {digest: blob}) for each in (JOB, Namespace.of_job("ada", "2"))])
    )
    path.write_bytes(before)  # the rest never reached the disk

    def add_to(file, content, real=pack._add_to):
        if Path(file.name) == path:
            raise pack.CannotGrow(errno.EIO, "Input/output error")
        real(file, content)

    monkeypatch.setattr(pack, "_add_to", add_to)
    if since == "before the start":
        disk = Disk(tmp_path, reserve=0)
        assert disk.get(JOB, digest) == blob
    list(disk.packer.empty_log())
    assert disk.get(JOB, digest) == blob
    assert not list((tmp_path / "log").iterdir())
    assert Disk(tmp_path, reserve=0).get(JOB, digest) == blob


def test_trimming_drops_nothing_that_a_scrub_has_just_failed_to_read(disk, monkeypatch):
    wanted, unwanted = blobs.encode(b"wanted"), blobs.encode(b"unwanted")
    for line in (wanted, unwanted):
        disk.put(JOB, *line)

    def scrub_first(its_pack, digests, real=pack.Pack.keep_only):
        with monkeypatch.context() as patch:
            patch.setattr(records, "read", lambda *_: b"")  # as on EIO
            assert its_pack.damaged_bytes()
        real(its_pack, digests)

    monkeypatch.setattr(pack.Pack, "keep_only", scrub_first)
    disk.trim(JOB, {wanted[0]})
    assert not disk.damage_in_pack(JOB)
    assert disk.get(JOB, wanted[0]) == wanted[1]
