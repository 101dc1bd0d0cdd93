"""A node's own small files, where the file system reports rot as a read error."""

import asyncio
import errno
import os
import resource
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.host.test_host_agent import pool  # noqa: F401
from tidepool import durable
from tidepool.broker.signer import Signer
from tidepool.checkpoint.store import CopyStore
from tidepool.host.servers.memory import Known, Memory
from tidepool.model.errors import TidepoolError
from tidepool.model.formats import Format
from tidepool.model.job import Stamp
from tidepool.model.revocations import Revoked
from tidepool.net.identity import Role
from tidepool.node import spares
from tidepool.node.checked_file import write_checked
from tidepool.node.folder import Layout
from tidepool.site import stamp_file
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


@contextmanager
def unreadable(*paths):
    """An error that passes."""
    real = Path.read_bytes

    def read(path):
        if path in paths:
            raise OSError(errno.EIO, "Input/output error")
        return real(path)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Path, "read_bytes", read)
        yield


def test_a_host_starts_without_what_it_knew(tmp_path, rot):
    write_checked(path := tmp_path / "known.json", Known(generation=5))
    rot(path)
    damage = []
    assert (Memory(path, damage.append).known, damage) == (Known(), ["known.json"])


def test_it_knows_it_again_once_the_error_has_passed(tmp_path):
    write_checked(path := tmp_path / "known.json", Known(generation=5))
    with unreadable(path):
        Memory(path)
    assert Memory(path).known == Known(generation=5)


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


@pytest.fixture
def key(tmp_path, monkeypatch):
    """A key, and the spares that have it."""
    monkeypatch.setattr(spares, "SETTLED_SECONDS", -1.0)
    (key := tmp_path / "node.key").write_bytes(b"secret")
    return key, spares.Spares(tmp_path / "spares.jsonl", tmp_path / "node.toml", [key])


def test_a_key_outlives_a_read_error_on_a_disk_that_takes_no_write(key):
    key, kept = key
    kept.keep()
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with unreadable(key):
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
        try:
            kept.mend()
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    kept.keep()
    assert key.read_bytes() == b"secret"


def test_a_key_that_is_put_back_keeps_its_owner_its_mode_and_a_link_to_it(key, rot):
    key, kept = key
    key.symlink_to(real := key.rename(key.with_name("elsewhere")))
    real.chmod(0o640)
    if os.geteuid() == 0:
        os.chown(real, 12345, 12346)
    os.utime(real, (0, 0))
    before = real.stat()
    kept.keep()
    rot(key)
    kept.mend()
    after = real.stat()
    assert key.is_symlink() and key.read_bytes() == b"secret"
    assert (after.st_mode, after.st_uid, after.st_gid) == (before.st_mode, before.st_uid, before.st_gid)


def of_a_later_version(path):
    (path / "format").write_text("7\n")  # one bit from ours
    (path / "format.again").write_text("7\n7\n")


@pytest.mark.parametrize("names", [["format.again"], ["format", "format.again"]])
@pytest.mark.parametrize("was_ours", [False, True])
def test_a_later_versions_folder_is_refused_during_a_read_error_and_after_it(tmp_path, names, was_ours):
    if was_ours:
        CopyStore(tmp_path, 2**30)
        (tmp_path / "format.again").unlink()  # as every release replaces it
    of_a_later_version(tmp_path)
    with unreadable(*(tmp_path / name for name in names)), pytest.raises(TidepoolError, match="cannot read"):
        CopyStore(tmp_path, 2**30)
    with pytest.raises(TidepoolError, match="version 7"):
        CopyStore(tmp_path, 2**30)


@pytest.mark.parametrize("names", [["format"], ["format.again"], ["format", "format.again"]])
def test_a_host_starts_on_unreadable_markers_and_mends_one_from_the_other(tmp_path, rot, names):
    CopyStore(tmp_path, 2**30)
    for name in names:
        os.utime(tmp_path / name, (0, 0))
        rot(tmp_path / name)
    damage = []
    for _ in range(2):
        CopyStore(tmp_path, 2**30, damage.append)
    assert len(damage) == names.count("format") * len(names)  # at each start, if neither can mend the other
    (tmp_path / "format.again").unlink()  # as the log advises
    CopyStore(tmp_path, 2**30)
    assert (tmp_path / "format").read_bytes() == b"3\n"


async def run_briefly(file, stamp=None):
    """Until it has once looked at what to write."""
    looks = asyncio.Queue()
    task = asyncio.create_task(file.keep_written(lambda: looks.put_nowait(None) or stamp))
    for _ in range(2):
        await looks.get()
    task.cancel()


@pytest.mark.parametrize("error", ["passes", "lasts"])
async def test_a_controllers_old_stamp_never_vouches_for_an_emptied_list(tmp_path, monkeypatch, error):
    monkeypatch.setattr(stamp_file, "WRITE_EVERY_SECONDS", 0.01)
    path, stamp = tmp_path / "withdrawals.json", Stamp(7, "term", "mac")
    revocation = Signer(bytes(32)).revocation(1, Revoked.USER_TOKENS, "ada", 0)
    (file := StampFile(tmp_path)).keep([revocation])
    await run_briefly(file, stamp)
    if error == "lasts":
        path.write_text("rot")
    with unreadable(path):
        file = StampFile(tmp_path)
    await run_briefly(file)  # no broker answers
    file = StampFile(tmp_path)
    assert (file.stored, file.revocations) == ((stamp, (revocation,)) if error == "passes" else (None, ()))
    file.keep([revocation])
    await run_briefly(file, stamp)
    assert (StampFile(tmp_path).stored, StampFile(tmp_path).revocations) == (stamp, (revocation,))


def test_a_folder_is_marked_while_another_thread_renews_its_markers_link(tmp_path, monkeypatch):
    def once_it_is_gone(link, other, samefile=Path.samefile):
        link.unlink(missing_ok=True)
        return samefile(link, other)

    durable.mark_version(tmp_path, Format.VAULT)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "samefile", once_it_is_gone)
        durable.mark_version(tmp_path, Format.VAULT)
    assert (tmp_path / f"format.is-{Format.VAULT.version}").samefile(tmp_path / "format.again")
