import mmap
import os
import socket
import stat
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    new_store,
    noise,
    restored,
    save,
    sealed_into,
    tracker_of,
    write_at,
)
from tidepool.checkpoint.capture import scan
from tidepool.checkpoint.capture.tracker import Tracker
from tidepool.checkpoint.errors import TooLarge
from tidepool.checkpoint.tables import entries, spill
from tidepool.checkpoint.tree import remove_tree
from tidepool.model.errors import TidepoolError

NOBODY = 65534


def test_every_kind_of_entry_comes_back(runner, work, tmp_path):
    (work / "folder/empty").mkdir(parents=True)
    (work / "folder/large").write_bytes(noise(MIB + 17))
    (work / os.fsdecode(b"\xff\xfe\n not text")).write_text("small")
    (work / "nothing").touch(0o751)
    (work / "dangling").symlink_to("/no/such/place")
    os.mkfifo(work / "fifo", 0o640)
    for name in ("folder/large", "dangling", "fifo"):
        os.link(work / name, work / f"z{name[-4:]}", follow_symlinks=False)
    os.utime(work / "nothing", ns=(0, -1_234_567_891))
    (work / "folder").chmod(0o1550)
    checkpoint = save(runner, work, 1, extra=b"heads")

    assert runner.materialise(JOB, checkpoint, tmp_path / "out") == b"heads"
    assert describe(tmp_path / "out") == describe(work)


def test_sockets_and_setuid_bits_are_left_out(runner, work, tmp_path, monkeypatch):
    monkeypatch.chdir(work)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("socket")
    (work / "program").touch()
    (work / "program").chmod(0o6755)
    out = restored(runner, save(runner, work, 1), tmp_path)
    assert os.listdir(out) == ["program"]
    assert stat.S_IMODE((out / "program").stat().st_mode) == 0o755


def test_links_lead_nowhere(runner, work, tmp_path):
    (tmp_path / "private").mkdir()
    (tmp_path / "private/key").write_bytes(b"the owner's secret")
    (work / "directory").symlink_to(tmp_path / "private")
    (work / "file").symlink_to("../private/key")
    out = restored(runner, save(runner, work, 1), tmp_path)
    remove_tree(out)
    assert not any(b"secret" in path.read_bytes() for path in (tmp_path / "runner/jobs" / JOB).iterdir())
    assert (tmp_path / "private/key").exists()
    with pytest.raises(NotADirectoryError):
        save(runner, work / "directory", 2)


def test_holes_and_zero_pages_take_no_room(runner, work, tmp_path):
    (work / "disk").write_bytes(bytes(4 * MIB))
    write_at(work / "disk", 2**38 + 5, b"far")
    os.truncate(work / "disk", 2**39)
    out = restored(runner, save(runner, work, 1), tmp_path) / "disk"
    assert runner.used() <= 8 * PAGE
    assert (out.stat().st_size, out.stat().st_blocks * 512 <= 4 * PAGE) == (2**39, True)
    with out.open("rb") as file:
        assert os.pread(file.fileno(), 9, 2**38) == b"\0\0\0\0\0far\0"


def test_a_write_through_mmap_with_the_time_put_back_is_saved(runner, work, tmp_path):
    (work / "state").write_bytes(noise(MIB))
    with (work / "state").open("r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        memory[10] ^= 1
        first, before = save(runner, work, 1), (work / "state").stat()
        memory[10] ^= 1
        memory[MIB - 1] ^= 1
        os.utime(work / "state", ns=(before.st_atime_ns, before.st_mtime_ns))
        second = save(runner, work, 2, first)
    assert describe(restored(runner, second, tmp_path)) == describe(work)


def test_what_the_job_writes_after_the_pause_is_not_in_the_checkpoint(runner, work, tmp_path):
    (work / "state").write_bytes(noise(MIB))
    expected, captured = describe(work), tracker_of(runner, work).capture(None)
    write_at(work / "state", 0, b"later")
    assert describe(restored(runner, sealed_into(runner, captured, 1), tmp_path)) == expected


def as_ordinary_user(function):
    if os.geteuid():
        return function()
    child = os.fork()
    if not child:
        try:
            os.setgroups([])
            os.setgid(NOBODY)
            os.setuid(NOBODY)
            function()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    return None


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_an_ordinary_user_saves_what_the_job_made_unreadable(runner, work):
    def scenario():
        top = Path(tempfile.mkdtemp(dir="/tmp"))
        try:
            store, locked = new_store(top / "store"), ["folder/inner/file", "folder/inner", "folder", "."]
            (top / "work/folder/inner").mkdir(parents=True)
            (top / "work/folder/inner/file").write_text("hidden")
            os.link(top / "work/folder/inner/file", top / "work/link")
            for name in locked:
                (top / "work" / name).chmod(0)
            store.materialise(JOB, save(store, top / "work", 1), top / "out")
            remove_tree(restored(store, store.versions(JOB)[0], top))
            for side in ("work", "out"):
                for name in reversed(locked):
                    assert stat.S_IMODE((top / side / name).stat().st_mode) == 0
                    (top / side / name).chmod(0o700)
            assert describe(top / "out") == describe(top / "work")
        finally:
            remove_tree(top)

    (work / "file").write_text("so that every module is loaded while it can be read")
    save(runner, work, 1)
    as_ordinary_user(scenario)


def test_a_tree_deeper_than_any_path_or_descriptor_limit(runner, work, tmp_path, monkeypatch):
    monkeypatch.chdir(work)
    for _ in range(3000):
        os.mkdir("deeper")
        os.chdir("deeper")
    Path("leaf").write_text("bottom")
    os.link("leaf", work / "top")
    out = restored(runner, save(runner, work, 1), tmp_path)
    os.chdir(out)
    for _ in range(3000):
        os.chdir("deeper")
    assert Path("leaf").read_text() == "bottom"
    assert Path("leaf").samefile(out / "top")
    os.chdir(tmp_path)
    for top in (work, out):
        remove_tree(top)
        assert not top.exists()


@pytest.mark.parametrize("limit", ["MAX_ENTRIES", "MAX_BLOCKS", "MAX_PAGES"])
def test_a_directory_past_a_limit_is_refused_and_left_as_it_was(runner, work, monkeypatch, limit):
    monkeypatch.setattr(scan, limit, 10)
    (work / "folder").mkdir()
    for index in range(11):
        (work / f"folder/{index}").write_text("x")
    (work / "folder").chmod(0o100)
    with pytest.raises(TooLarge):
        save(runner, work, 1)
    assert stat.S_IMODE((work / "folder").stat().st_mode) == 0o100
    assert runner.used() == 0
    (work / "folder").chmod(0o700)


def test_the_root_covers_everything_and_nothing_else(runner, holder, work):
    file, sealed = work / "a", []
    file.write_bytes(noise(100_000))

    def root(store=runner, job=JOB, base=None, epoch=1, number=1, extra=b"", mtime=5):
        for path in (*work.iterdir(), work):
            os.utime(path, ns=(0, mtime), follow_symlinks=False)
        tracker = tracker_of(store, work) if job == JOB else Tracker(job, work, work.parent)
        sealed.append(tracker.capture(base).seal(epoch, number, extra)[1].checkpoint)
        return sealed[-1].root

    roots = [root(), root(job="8"), root(epoch=2), root(number=2), root(extra=b"x"), root(mtime=6)]
    for change in (
        lambda: file.chmod(0o400 | 0o200 | 0o100),
        lambda: write_at(file, 70_000, b"new"),
        lambda: os.truncate(file, 100_001),
        lambda: os.link(file, work / "b"),
        lambda: file.rename(work / "c"),
        lambda: file.symlink_to("b"),
    ):
        change()
        roots.append(root())
    assert len(set(roots)) == len(roots)
    assert root(holder) == root(base=sealed[-1]) == roots[-1]


def test_a_restore_refuses_a_directory_that_is_not_empty(runner, work):
    (work / "file").touch()
    with pytest.raises(TidepoolError, match="not empty"):
        runner.materialise(JOB, save(runner, work, 1), work)


def test_an_idle_store_does_not_import_numpy(runner, work, tmp_path):
    save(runner, work, 1)
    program = (
        "import sys, pathlib, tidepool.checkpoint.transfer as transfer\n"
        f"store = transfer.CopyStore(pathlib.Path(sys.argv[1]), 1)\n"
        f"assert store.unverified({JOB!r}) and store.used() and 'numpy' not in sys.modules"
    )
    subprocess.run([sys.executable, "-c", program, tmp_path / "runner"], check=True)


def test_names_and_links_that_no_manifest_could_hold_are_refused_as_they_are_found(runner, work, monkeypatch):
    monkeypatch.setattr(spill, "LARGE_BYTES", 8000)
    monkeypatch.setattr(entries, "MAX_LISTING_BYTES", 20_000)
    for number in range(10):
        (work / str(number)).symlink_to("x" * 4000)
    with pytest.raises(TooLarge, match="too long in all"):
        tracker_of(runner, work).capture(None)
