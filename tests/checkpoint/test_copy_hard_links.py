"""Every name of an inode comes back, however many it has and whatever its kind."""

import errno
import os

import pytest

from tests.checkpoint.copy_helpers import describe, restored, save
from tidepool.checkpoint.capture import scan
from tidepool.checkpoint.errors import TooLarge
from tidepool.files.pack import pack_whole
from tidepool.files.unpack import unpack


def test_a_file_with_as_many_names_as_the_disk_allows_is_restored(runner, work, tmp_path, monkeypatch):
    def link_up_to_four(source, *arguments, src_dir_fd, **options):
        if os.lstat(source, dir_fd=src_dir_fd).st_nlink >= 4:
            raise OSError(errno.EMLINK, "Too many links")
        link(source, *arguments, src_dir_fd=src_dir_fd, **options)

    (work / "a").write_text("x")
    for name in "bcd":
        (link := os.link)(work / "a", work / name)
    checkpoint = save(runner, work, 1)
    monkeypatch.setattr(os, "link", link_up_to_four)
    assert describe(restored(runner, checkpoint, tmp_path)) == describe(work)


def test_an_export_keeps_the_names_of_a_pipe_and_of_a_link_together(work, tmp_path):
    os.mkfifo(work / "pipe")
    (work / "link").symlink_to("nowhere")
    for name in ("pipe", "link"):
        os.link(work / name, work / f"{name}2", follow_symlinks=False)
    packed = pack_whole(work)
    unpack(packed.bundle, packed.blob, new := tmp_path / "new")
    assert [os.path.samestat((new / n).lstat(), (new / f"{n}2").lstat()) for n in ("pipe", "link")] == [
        True
    ] * 2


def test_a_file_with_more_names_than_a_disk_allows_is_not_saved(runner, work, monkeypatch):
    monkeypatch.setattr(scan, "MOST_NAMES", 3, raising=False)
    (work / "a").touch()
    for name in "bc":
        os.link(work / "a", work / name)
        (work / "folder" / name).mkdir(parents=True)
    save(runner, work, 1)
    os.link(work / "a", work / "d")
    with pytest.raises(TooLarge, match="over 3 names"):
        save(runner, work, 2)
