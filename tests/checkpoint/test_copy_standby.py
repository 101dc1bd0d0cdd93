"""A standby makes a restore quick, and whatever befalls it, the restore is exact."""

import errno
import os
import time

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    flip,
    new_store,
    noise,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.restore import standby

SIZE = 2 * MIB


@pytest.fixture
def first(runner, work):
    (work / "deep").mkdir()
    (work / "deep/state").write_bytes(noise(SIZE))
    (work / "deep/state").chmod(0o440)
    os.link(work / "deep/state", work / "same")
    (work / "note").write_text("small")
    checkpoint = save(runner, work, 1)
    assert runner.keep_standby(JOB, checkpoint)
    (work / "deep/state").chmod(0o640)
    return checkpoint


@pytest.fixture
def second(runner, work, first):
    write_at(work / "deep/state", 5 * PAGE, b"changed")
    return save(runner, work, 2, first)


@pytest.fixture
def blocks_read(monkeypatch):
    rows, read = [], Reader.read
    monkeypatch.setattr(Reader, "read", lambda reader, some: rows.extend(some) or read(reader, some))
    return rows


def standby_files(tmp_path):
    return list((tmp_path / "runner/standbys").glob("*/[0-9]*"))


def test_a_restore_reads_only_what_the_standby_lacks(runner, work, tmp_path, second, blocks_read):
    (file,) = standby_files(tmp_path)
    inode = file.stat().st_ino
    out = restored(runner, second, tmp_path)
    assert describe(out) == describe(work)
    assert (len(blocks_read), (out / "same").stat().st_ino) == (2, inode)  # one changed, and the small file


def test_an_update_writes_only_the_pages_that_changed(runner, second, monkeypatch):
    written, pwrite = [], os.pwrite
    monkeypatch.setattr(os, "pwrite", lambda *call: written.append(len(call[1])) or pwrite(*call))
    assert runner.keep_standby(JOB, second)
    assert written == [PAGE]


def test_a_standby_serves_one_start(runner, work, tmp_path, second):
    write_at(restored(runner, second, tmp_path) / "same", 0, b"the job runs")
    assert describe(restored(runner, second, tmp_path)) == describe(work)
    assert runner.used() == runner.used(JOB)


def test_a_standby_that_is_ahead_goes_back(runner, holder, tmp_path, first, second):
    push(runner, holder, first)
    assert runner.keep_standby(JOB, second)
    assert describe(restored(runner, first, tmp_path)) == describe(restored(holder, first, tmp_path))


MISHAPS = {
    "written to": lambda file: flip(file, MIB),
    "cut short": lambda file: os.truncate(file, MIB),
    "deleted": lambda file: file.unlink(),
    "manifest damaged": lambda file: flip(file.with_name("manifest"), 200),
}


@pytest.mark.parametrize("mishap", MISHAPS)
def test_a_standby_that_was_meddled_with_is_not_used(runner, work, tmp_path, first, second, mishap):
    time.sleep(0.02)  # a file's times tick in steps
    MISHAPS[mishap](*standby_files(tmp_path))
    assert describe(restored(runner, second, tmp_path)) == describe(work)
    assert runner.versions(JOB) == (first, second)


def test_a_scrub_finds_rot_that_left_no_trace(runner, work, tmp_path, second, monkeypatch):
    runner.standbys.drop(JOB)
    monkeypatch.setattr(standby, "_seal", lambda status: ())
    assert runner.keep_standby(JOB, second) and runner.verify(JOB, second)
    flip(*standby_files(tmp_path), MIB)
    assert runner.verify(JOB, second)
    assert describe(restored(runner, second, tmp_path)) == describe(work)


def test_rot_since_the_last_scrub_does_not_reach_the_job(runner, work, tmp_path, second, monkeypatch):
    runner.standbys.drop(JOB)
    monkeypatch.setattr(standby, "_seal", lambda status: ())
    assert runner.keep_standby(JOB, second)
    flip(*standby_files(tmp_path), MIB)
    assert describe(restored(runner, second, tmp_path)) == describe(work)


@pytest.mark.parametrize("call", ["pwrite", "fsync", "ftruncate"])
def test_an_update_that_fails_leaves_no_standby(runner, work, tmp_path, second, monkeypatch, call):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch:
        patch.setattr(os, call, fail)
        assert not runner.keep_standby(JOB, second)
    assert (standby_files(tmp_path), runner.used()) == ([], runner.used(JOB))
    assert describe(restored(runner, second, tmp_path)) == describe(work)


def test_a_standby_on_another_file_system_is_passed_over(runner, work, tmp_path, second, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.EXDEV, "Invalid cross-device link")

    monkeypatch.setattr(os, "rename", refuse)
    assert describe(restored(runner, second, tmp_path)) == describe(work)


def test_a_rotten_copy_never_reaches_a_standby(runner, tmp_path, second):
    pages = tmp_path / "runner/jobs" / JOB / "pages"
    flip(pages, pages.read_bytes().index(b"changed"))
    assert not runner.keep_standby(JOB, second)
    assert (standby_files(tmp_path), second in runner.versions(JOB)) == ([], False)


def test_no_standby_outlives_its_run(tmp_path, first):
    flip(tmp_path / "runner/jobs" / JOB / "pages", MIB)
    again = new_store(tmp_path / "runner")
    assert standby_files(tmp_path) == []
    with pytest.raises(BadCopy):
        restored(again, first, tmp_path)


def test_a_standby_counts_as_used_and_makes_way_for_a_copy(runner, work, tmp_path, first):
    assert runner.used() >= runner.used(JOB) + SIZE
    runner.set_limit(runner.used() + MIB)
    write_at(work / "deep/state", 0, noise(SIZE, 1))
    second = save(runner, work, 2, first)
    assert standby_files(tmp_path) == []
    assert not runner.keep_standby(JOB, second)


def test_a_state_of_small_files_gets_no_standby(runner, work):
    for name in "abc":
        (work / name).write_bytes(noise(20 * PAGE))
    assert not runner.keep_standby(JOB, save(runner, work, 1))


def test_too_many_large_files_get_no_standby_and_restore_exactly(runner, work, tmp_path, monkeypatch):
    monkeypatch.setattr("tidepool.checkpoint.restore.standby.MAX_FILES", 1)
    (work / "one").write_bytes(noise(MIB))
    assert runner.keep_standby(JOB, save(runner, work, 1))
    (work / "two").write_bytes(noise(MIB, 1))
    assert not runner.keep_standby(JOB, second := save(runner, work, 2))
    assert describe(restored(runner, second, tmp_path)) == describe(work)
