"""Fetching onto disks that are small, or that lack links, modes and some names."""

import errno
import os
import random

import pytest

from tests.files.test_bundles import contents_of, link_up, write
from tidepool.client import downloads
from tidepool.client.progress import ignore
from tidepool.model.errors import TidepoolError

MB = 1 << 20


def fetch(packed, folder, download=None, **how):
    return downloads._fetch(download or packed.blob, packed.bundle, folder, ignore, downloads.Fetching(**how))


def test_results_need_their_room_only_once_and_a_full_disk_is_left_clean(tmp_path, mount):
    content = random.Random(1).randbytes(40 * MB)
    packed = contents_of(write(tmp_path / "job", {"frames": content}))
    fetch(packed, enough := mount(tmp_path / "enough", "-t", "tmpfs", "-o", "size=48m", "tmpfs"))
    assert os.listdir(enough) == ["frames"] and (enough / "frames").read_bytes() == content
    with pytest.raises(TidepoolError, match="No space"):
        fetch(packed, small := mount(tmp_path / "small", "-t", "tmpfs", "-o", "size=30m", "tmpfs"))
    assert not os.listdir(small)


def test_a_part_that_several_files_share_stays_until_the_last_has_it(tmp_path):
    files = dict.fromkeys("abc", 2 * random.Random(1).randbytes(4 * MB))
    fetch(contents_of(write(tmp_path / "job", files)), tmp_path / "here")
    assert {each.name: each.read_bytes() for each in (tmp_path / "here").iterdir()} == files


def test_a_disk_like_exfat_gets_all_that_it_can_hold_and_the_rest_is_named(tmp_path, monkeypatch):
    def refusing(function, code, when=lambda *_: True):
        def call(*arguments, **options):
            if when(*arguments):
                raise OSError(code, os.strerror(code))
            return function(*arguments, **options)

        monkeypatch.setattr(os, function.__name__, call)

    job = write(tmp_path / "job", {"a": b"1", "c 12:00": b"2", "d:/inner": b"3", "z/last": b"4"})
    link_up(job, {"b": "a"})
    os.link(job / "c 12:00", job / "same")
    os.link(job / "c 12:00", job / "same2")
    packed, here = contents_of(job), tmp_path / "here"
    for function in (os.symlink, os.link, os.fchmod):
        refusing(function, errno.EPERM)
    refusing(os.rename, errno.EINVAL, lambda _, name: b":" in name)
    refusing(os.mkdir, errno.EINVAL, lambda name, *_: name == b"d:")
    for _ in range(2):
        with pytest.raises(TidepoolError, match=r"(?s)4 results.*'b', a link.*'c 12:00'.*'d:'"):
            fetch(packed, here)
        got = {str(each.relative_to(here)): each.read_bytes() for each in here.rglob("*") if each.is_file()}
        assert got == {"a": b"1", "same": b"2", "same2": b"2", "z/last": b"4"}


@pytest.mark.parametrize(
    ("only", "paths"),
    [(["*.csv"], "a.csv"), (["**/*.csv"], "a.csv out out/b.csv"), (["out/", "no"], "out out/b.csv out/c")],
)
def test_only_the_chosen_files_and_their_parts_are_fetched(tmp_path, only, paths):
    files = {"a.csv": b"1", "large": random.Random(1).randbytes(9 * MB), "out/b.csv": b"2", "out/c": b"3"}
    packed, sizes = contents_of(write(tmp_path / "job", files)), []

    def download(digest):
        sizes.append(len(blob := packed.blob(digest)))
        return blob

    assert fetch(packed, here := tmp_path / "here", download, only=only) == paths.split()
    assert sorted(str(each.relative_to(here)) for each in here.rglob("*")) == paths.split()
    assert all((here / path).read_bytes() == files[path] for path in files.keys() & paths.split())
    assert sum(sizes) < MB
