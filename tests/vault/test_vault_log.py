"""Small blobs of many jobs share one sync, and survive a power cut by the log."""

import errno
import os
import random
import shutil
from pathlib import Path

import pytest

from tidepool import durable
from tidepool.broker.vault import records
from tidepool.broker.vault.disk import Disk
from tidepool.broker.vault.namespace import Namespace, Write
from tidepool.files import blobs


class Power:
    """Knows what has been synced, and can cut the power: all else is then lost."""

    def __init__(self, path, monkeypatch):
        self.path, self.syncs, self.failing = path, 0, set()
        self._contents, self._names = {}, {}
        for name in ("fsync", "fdatasync"):
            monkeypatch.setattr(os, name, self._sync)

    def _sync(self, descriptor):
        path, inode = Path(os.readlink(f"/proc/self/fd/{descriptor}")), os.fstat(descriptor).st_ino
        self.syncs += 1
        if path in self.failing:
            raise OSError(errno.EIO, "I/O error")
        if path.is_dir():
            self._names[path] = set(os.listdir(path))
        else:
            self._contents[inode] = path.read_bytes()

    def cut(self, folder=None):
        for each in list((folder or self.path).iterdir()):
            if each.name not in self._names.get(each.parent, ()):
                shutil.rmtree(each) if each.is_dir() else each.unlink()
            elif each.is_dir():
                self.cut(each)
            else:
                each.write_bytes(self._contents.get(each.stat().st_ino, b""))
        return None if folder else Disk(self.path, reserve=0)


@pytest.fixture
def power(tmp_path, monkeypatch):
    return Power(tmp_path, monkeypatch)


def write(job, content, user="ada"):
    return Write(Namespace.of_job(user, str(job)), dict([blobs.encode(content)]))


def has(disk, writes):
    return all(disk.get_small(namespace, its) == its for namespace, its in writes)


def log_of(power):
    return sorted(power.path.glob("log/*"))


def test_a_hundred_jobs_share_one_sync(power):
    disk = Disk(power.path, reserve=0)
    first, second = ([write(job, word) for job in range(1, 101)] for word in (b"one", b"two"))
    assert not any(disk.put_many(first))
    power.syncs = 0
    assert not any(disk.put_many(second))
    assert power.syncs == 1
    assert has(power.cut(), first + second)


@pytest.mark.parametrize("seed", range(20))
def test_what_was_acknowledged_survives_a_power_cut_at_any_step(power, seed):
    chance, disk, kept = random.Random(seed), Disk(power.path, reserve=0), []
    emptying = disk.packer.empty_log()
    for _ in range(60):
        match chance.choices(["put", "empty", "crash", "cut"], [4, 8, 1, 1])[0]:
            case "put":
                jobs = chance.choices(range(1, 9), k=chance.randint(1, 3))
                writes = [write(job, chance.randbytes(20), f"user{job % 3}") for job in jobs]
                assert not any(disk.put_many(writes))
                kept += writes
            case "empty":
                if next(emptying, "done"):
                    emptying = disk.packer.empty_log()
            case fault:
                disk = power.cut() if fault == "cut" else Disk(power.path, reserve=0)
                emptying = disk.packer.empty_log()
                assert has(disk, kept)
    list(disk.packer.empty_log())
    assert not log_of(power)
    assert has(power.cut(), kept)


def test_a_torn_log_costs_only_what_was_not_acknowledged(power):
    disk, whole = Disk(power.path, reserve=0), [write(1, b"a"), write(2, b"b")]
    disk.put_many([*whole, write(3, b"torn")])
    power.cut(power.path)
    [file] = log_of(power)
    file.write_bytes(file.read_bytes()[:-5])
    assert has(Disk(power.path, reserve=0), whole)


def test_nothing_is_acknowledged_if_the_log_cannot_be_synced(power):
    disk, before, after = (
        Disk(power.path, reserve=0),
        *([write(1, word), write(2, word)] for word in (b"a", b"c")),
    )
    disk.put_many(before)
    power.failing.update(log_of(power))
    with pytest.raises(OSError, match="I/O error"):
        disk.put_many([write(1, b"b"), write(2, b"b")])
    assert not any(disk.put_many(after))
    assert has(power.cut(), before + after)


def test_a_new_file_of_the_log_that_could_not_be_synced_is_not_built_on(power, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "I/O error")

    disk = Disk(power.path, reserve=0)
    with monkeypatch.context() as failing, pytest.raises(OSError, match="I/O error"):
        failing.setattr(os, "fdatasync", fail)
        disk.put_many([write(1, b"never"), write(2, b"never")])
    assert not any(disk.put_many([write(1, b"a"), write(2, b"a")]))
    [file] = log_of(power)
    assert b"never" not in file.read_bytes()


def test_a_pack_that_cannot_be_synced_stays_in_the_log_and_holds_no_other_there(power):
    disk, (bad, good) = Disk(power.path, reserve=0), (write(1, b"bad"), write(2, b"good" * 999))
    disk.put_many([bad, good])
    power.failing.add(power.path / "users/ada/jobs/1/pack")
    list(disk.packer.empty_log())
    [file] = log_of(power)
    assert b"good" not in file.read_bytes()
    assert has(power.cut(), [bad, good])


def test_a_failure_that_another_sync_was_told_of_is_mended_from_the_log(power):
    disk, writes = Disk(power.path, reserve=0), [write(1, b"a"), write(2, b"b")]
    disk.put_many(writes)
    power.failing.add(pack := power.path / "users/ada/jobs/1/pack")
    with pytest.raises(OSError, match="I/O error"):
        disk.vouch(*writes[0])
    power.failing.clear()
    pack.write_bytes(bytes(pack.stat().st_size))  # as the disk has it
    list(disk.packer.empty_log())
    assert not log_of(power)
    assert has(power.cut(), writes)


def test_what_a_full_disk_kept_from_being_replayed_is_never_called_lost(power, monkeypatch):
    def no_room(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    writes = [write(1, b"a"), write(2, b"b")]
    Disk(power.path, reserve=0).put_many(writes)
    with monkeypatch.context() as full:
        full.setattr(records, "write_all", no_room)
        disk = power.cut()
        with pytest.raises(OSError, match="No space"):
            list(disk.packer.empty_log())
        with pytest.raises(OSError, match="No space"):
            disk.get(writes[0].namespace, *writes[0].blobs)
    assert disk.get(writes[0].namespace, *writes[0].blobs) in writes[0].blobs.values()
    list(disk.packer.empty_log())
    assert has(power.cut(), writes)


def test_a_bad_write_fails_alone(power):
    disk, good = Disk(power.path, reserve=0), [write(1, b"a"), write(4, b"d")]
    (power.path / "users/ada/jobs/3/pack").mkdir(parents=True)
    damaged = Write(Namespace.of_job("ada", "2"), {"0" * 64: blobs.encode(b"b")[1]})
    failures = disk.put_many([good[0], damaged, write(3, b"c"), good[1]])
    assert list(map(bool, failures)) == [False, True, True, False]
    assert has(power.cut(), good)


def test_emptying_the_log_does_not_bring_back_a_removed_job(power):
    disk, writes = Disk(power.path, reserve=0), [write(1, b"a"), write(2, b"b")]
    disk.put_many(writes)
    disk.remove(writes[0].namespace)
    list(disk.packer.empty_log())
    assert (list(disk.namespaces()), log_of(power)) == ([writes[1].namespace], [])


def test_output_that_looks_like_the_log_is_never_replayed_as_another_jobs(power, tmp_path_factory):
    other = Disk(elsewhere := tmp_path_factory.mktemp("other"), reserve=0)
    other.put_many([write(7, b"a", "bob"), write(8, b"b", "bob")])
    chance = random.Random(0)
    lookalike = (
        chance.randbytes(3000) + next(elsewhere.glob("log/*")).read_bytes()[:160] + chance.randbytes(3000)
    )
    Disk(power.path, reserve=0).put_many([write(1, b"a"), write(2, lookalike)])
    power.cut(power.path)
    [file] = log_of(power)
    file.write_bytes(file.read_bytes()[:-5])
    assert {namespace.user for namespace in Disk(power.path, reserve=0).namespaces()} == {"ada"}


def test_a_folder_is_synced_once_for_each_pack_that_is_made_in_it(power):
    disk = Disk(power.path, reserve=0)
    first, second, third = ([write(job, word) for job in (1, 2)] for word in (b"one", b"two", b"three"))
    for writes in (first, second):
        assert not any(disk.put_many(writes))
        power.syncs = 0
        list(disk.packer.empty_log())
    assert power.syncs == 2
    folder = power.path / "users" / str(first[0].namespace)
    (folder / "pack").unlink()
    durable.sync_directory(folder)
    assert not any(disk.put_many(third))
    list(disk.packer.empty_log())
    assert has(power.cut(), third)
