"""A large file that nothing has written is read after the pause. A capture takes nothing on trust."""

import ctypes
import mmap
import os
import time
from contextlib import nullcontext

import pytest

from tests.checkpoint.copy_helpers import (
    MIB,
    describe,
    flip,
    noise,
    restored,
    sealed_into,
    tracker_of,
    write_at,
)
from tidepool import process_tree
from tidepool.checkpoint import file_systems
from tidepool.checkpoint.capture import idle_files, rot
from tidepool.checkpoint.capture.idle_files import Overtaken

CONTENT = noise(2 * MIB) + bytes(MIB) + noise(MIB + 5, 1)


def bytes_read(count="rchar"):
    return int(process_tree.read_fields("/proc/self/io")[count])


@pytest.fixture
def capture(runner, work, monkeypatch):
    """Gives the next capture, once one with the file `idle` has been saved."""
    monkeypatch.setattr(rot, "_now", lambda: time.time_ns() + 10**9)
    monkeypatch.setattr(idle_files, "IN_PAUSE_BYTES", 0)
    monkeypatch.setattr("tidepool.checkpoint.capture.outlook.SMALL_BYTES", 0)
    tracker = tracker_of(runner, work)
    monkeypatch.setattr(tracker.outlook, "wants_whole", lambda *_: False)
    monkeypatch.setattr(tracker.mappings, "of", lambda *_: None)  # so that every read is counted
    (work / "idle").write_bytes(CONTENT)
    wait_for_a_tick(work)

    def capture():
        tracker.rot.begin(())
        return tracker.capture(max(runner.versions(tracker.job), key=lambda it: it.number, default=None))

    sealed_into(runner, capture(), 1)
    return capture


def wait_for_a_tick(work):
    while (work / "small").write_bytes(b"x") and stamp(work / "small") <= stamp(work / "idle"):
        pass


def stamp(path):
    return path.stat().st_ctime_ns


def through_a_mapping(path):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[5] ^= 1


def through_another_name(path):
    os.link(path, other := path.parent.parent / "other")
    flip(other, MIB)
    other.unlink()


def backdated(path):
    before = path.stat()
    write_at(path, 2 * MIB + 9, b"new")
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


CHANGES = [through_a_mapping, through_another_name, backdated, lambda path: os.truncate(path, MIB)]
HARMLESS = [lambda path: None, os.unlink, lambda path: write_at(path, len(CONTENT), b"more")]


@pytest.mark.parametrize("afterwards", HARMLESS)
def test_the_pause_reads_none_of_it(capture, runner, work, tmp_path, afterwards):
    wanted, before = describe(work), bytes_read()
    taken = capture()
    assert bytes_read() - before < MIB
    afterwards(work / "idle")
    assert describe(restored(runner, sealed_into(runner, taken, 2), tmp_path)) == wanted


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_before_the_pause_is_saved(capture, runner, work, tmp_path, change):
    change(work / "idle")
    assert describe(restored(runner, sealed_into(runner, capture(), 2), tmp_path)) == describe(work)


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_after_it_costs_that_capture_and_not_the_next(capture, runner, work, tmp_path, change):
    taken = capture()
    change(work / "idle")
    with pytest.raises(Overtaken):
        taken.seal(1, 2)
    wait_for_a_tick(work)
    sealed_into(runner, capture(), 3)
    wanted, taken = describe(work), capture()
    flip(work / "idle", 0)
    assert describe(restored(runner, sealed_into(runner, taken, 4), tmp_path)) == wanted


def test_a_change_that_leaves_no_stamp_is_never_saved(capture, work, monkeypatch):
    taken = capture()
    flip(work / "idle", MIB)
    monkeypatch.setattr(idle_files._Idle, "require_unwritten", lambda _: None)
    with pytest.raises(OSError, match="damaged one of the job's files"):
        taken.seal(1, 2)


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_cold_one_is_checked_on_the_disk_and_stays_cold(
    capture, runner, work, tmp_path, monkeypatch, is_damaged
):
    if file_systems.is_in_memory(work):
        pytest.skip("nothing here is ever cold")
    taken = capture()
    if is_damaged:
        flip(work / "idle", len(CONTENT) - 1)
        monkeypatch.setattr(idle_files._Idle, "require_unwritten", lambda _: None)
    with open(work / "idle", "rb") as file:
        ctypes.CDLL(None).fsync(file.fileno())  # these tests have turned off `os.fsync`
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        with pytest.raises(OSError, match="damaged one of") if is_damaged else nullcontext():
            checkpoint = sealed_into(runner, taken, 2)
        before = bytes_read("read_bytes")
        file.read(MIB)
        assert bytes_read("read_bytes") - before >= MIB
    assert is_damaged or describe(restored(runner, checkpoint, tmp_path)) == describe(work)
