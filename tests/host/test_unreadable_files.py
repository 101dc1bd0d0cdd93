"""A node's own small files, where the file system reports rot as a read error."""

import errno
import os
from pathlib import Path

import pytest

from tests.host.test_host_agent import pool  # noqa: F401
from tidepool.host.memory import Known, Memory
from tidepool.net.identity import Role
from tidepool.node import spares
from tidepool.node.checked_file import write_checked
from tidepool.node.folder import Layout
from tidepool.site.stamp_file import StampFile


@pytest.fixture
def rot(monkeypatch):
    """Makes a file unreadable until it is written again."""
    rotten, real = {}, Path.read_bytes

    def read(path):
        if rotten.get(path) == (status := path.stat()).st_mtime_ns + status.st_ino:
            raise OSError(errno.EIO, "Input/output error")
        return real(path)

    def rot(path):
        rotten[path] = (status := path.stat()).st_mtime_ns + status.st_ino

    monkeypatch.setattr(Path, "read_bytes", read)
    return rot


def test_a_host_starts_without_what_it_knew(tmp_path, rot):
    write_checked(path := tmp_path / "known.json", Known(generation=5))
    rot(path)
    damage = []
    assert (Memory(path, damage.append).known, damage) == (Known(), ["known.json"])


@pytest.mark.parametrize("name", ["stamp.json", "withdrawals.json"])
def test_so_does_a_controller(tmp_path, rot, name):
    (tmp_path / name).write_text("{}")
    rot(tmp_path / name)
    assert StampFile(tmp_path).stored is None


@pytest.mark.parametrize("name", ["node.pem", "spares.jsonl"])
async def test_a_key_and_its_second_copy_mend_each_other(pool, rot, monkeypatch, name):  # noqa: F811
    monkeypatch.setattr(spares, "SETTLED_SECONDS", -1.0)
    layout = Layout(pool.enrol(Role.HOST, "desk").path)
    os.utime(layout.keys / "node.pem", (0, 0))  # so that writing it again shows
    layout.spares.keep()
    sound = (file := layout.keys / name).read_bytes()
    rot(file)
    layout.spares.keep()
    assert len(file.read_bytes()) == len(sound) and (name != "node.pem" or file.read_bytes() == sound)
