"""A block that a new version shares with an older one counts only once it has been read back (rule 4)."""

import fcntl
import os

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    attempt,
    describe,
    flip,
    noise,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint.disk.version import Reader
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.store import CopyStore
from tidepool.checkpoint.tables.manifest import Manifest
from tidepool.model.errors import TidepoolError

STATE = noise(MIB)
PACK_HEAD = 24  # bytes


def place_of(top, page):
    [(path, offset)] = [
        (path, offset)
        for path in top.glob("jobs/*/*")
        if (offset := path.read_bytes().find(STATE[page * PAGE :][:PAGE])) >= 0
    ]
    return path, offset


def rot(top, page):
    flip(*place_of(top, page))


def saves(runner, work):
    (work / "state").write_bytes(STATE)
    checkpoint = None
    for number in range(1, 10):
        write_at(work / "state", 0, bytes([number]))
        yield (checkpoint := save(runner, work, number, checkpoint))


@pytest.mark.parametrize("page", [1, 100], ids=["beside a changed page", "in an unchanged block"])
def test_a_holder_vouches_for_nothing_that_rests_on_rot_however_fresh(runner, work, tmp_path, page):
    named, made = [], saves(runner, work)
    holder = CopyStore(tmp_path / "holder", 2**40, named.append)
    push(runner, holder, next(made))
    push(runner, holder, next(made))
    rot(tmp_path / "holder", page)
    third = next(made)
    assert attempt(runner, holder, third)[2] is not None
    assert holder.versions(JOB) == ()
    assert "checkpoint 2 of job 7" in named
    push(runner, holder, third)
    assert describe(restored(holder, third, tmp_path)) == describe(work)


@pytest.mark.parametrize(
    "fault", ["zeros", "zeros since a restart", "another pack", "another pack since a restart"]
)
def test_nor_on_a_write_that_was_lost_or_misplaced(runner, work, tmp_path, fault):
    holder, made = CopyStore(tmp_path / "holder", 2**40), saves(runner, work)
    push(runner, holder, first := next(made))
    if fault.endswith("restart"):  # so it has no sums
        holder = CopyStore(tmp_path / "holder", 2**40)
        assert holder.verify(JOB, first)
    push(runner, holder, next(made))
    (path, start), (_, stop) = place_of(tmp_path / "holder", 64), place_of(tmp_path / "holder", 96)
    start, stop = start - PACK_HEAD, stop - PACK_HEAD
    write_at(
        path, stop, path.read_bytes()[start:stop] if fault.startswith("another") else bytes(stop - start)
    )
    assert attempt(runner, holder, next(made))[2] is not None
    assert holder.versions(JOB) == ()


def test_after_a_restart_no_save_unpacks_what_was_verified_at_the_start(runner, work, tmp_path, monkeypatch):
    holder, made = CopyStore(tmp_path / "holder", 2**40), saves(runner, work)
    push(runner, holder, first := next(made))
    holder = CopyStore(tmp_path / "holder", 2**40)
    assert holder.verify(JOB, first)
    second, checked, check = next(made), [], Manifest.check
    monkeypatch.setattr(Manifest, "check", lambda *given: (checked.extend(given[1]), check(*given)))
    push(runner, holder, second)
    assert set(checked) <= {0}


def test_shared_blocks_are_read_past_the_page_cache_at_every_save(
    runner, holder, work, tmp_path, monkeypatch
):
    direct, preadv, made = [], os.preadv, saves(runner, work)

    def counting(descriptor, *arguments):
        length = preadv(descriptor, *arguments)
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            direct.append(length)
        return length

    def read_for_next():
        checkpoint = next(made)
        direct.clear()
        push(runner, holder, checkpoint)
        return sum(direct)

    try:
        os.close(os.open(tmp_path / "holder/format", os.O_DIRECT))
    except OSError:
        pytest.skip("this file system has no disk behind its cache")
    monkeypatch.setattr(os, "preadv", counting)
    assert read_for_next() == 0
    assert read_for_next() >= MIB - PAGE
    assert read_for_next() >= MIB - PAGE


@pytest.mark.parametrize("names", [["format"], ["format.again"], ["format", "format.again"]])
def test_format_markers_with_any_bit_flipped_are_made_again(runner, work, tmp_path, names):
    first, named = next(saves(runner, work)), []
    sound = {tmp_path / "runner" / name: (tmp_path / "runner" / name).read_bytes() for name in names}
    for bit in range(16):
        for marker, content in sound.items():
            marker.write_bytes((int.from_bytes(content) ^ 1 << bit).to_bytes(len(content)))
        assert CopyStore(tmp_path / "runner", 2**40, named.append).verify(JOB, first)
        assert {marker: marker.read_bytes() for marker in sound} == sound
    assert len(named) == (14 if names == ["format"] else 16)  # two flips give formats that are upgraded


def test_the_same_flip_in_both_lines_of_a_marker_is_no_later_version(runner, tmp_path):
    (again := tmp_path / "runner/format.again").write_text("7\n7\n")
    CopyStore(tmp_path / "runner", 2**40, (named := []).append)
    assert again.read_text() == "3\n3\n" and len(named) == 1


def test_a_later_version_is_not_taken_for_a_flipped_bit(runner, tmp_path):
    (tmp_path / "runner/format").write_text("4\n")
    (tmp_path / "runner/format.again").write_text("4\n4\n")
    with pytest.raises(TidepoolError, match="version 4"):
        CopyStore(tmp_path / "runner", 2**40)


def test_every_version_with_the_bad_page_is_withdrawn_before_any_is_read_whole(
    runner, work, tmp_path, monkeypatch
):
    made = saves(runner, work)
    first, _, _ = next(made), next(made), next(made)
    rot(tmp_path / "runner", 100)
    monkeypatch.setattr(Reader, "verify", lambda _: pytest.fail("it read a whole version first"))
    with pytest.raises(BadCopy):
        restored(runner, first, tmp_path)
    assert runner.versions(JOB) == ()
