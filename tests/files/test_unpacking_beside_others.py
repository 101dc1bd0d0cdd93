"""Whatever else is at work in its folder, unpacking puts only whole files in place, under their own names."""

import errno
import fcntl
import os
import subprocess
from contextlib import suppress
from types import SimpleNamespace

import pytest

from tests.files.test_bundles import contents_of, write
from tidepool import linux
from tidepool.client import downloads
from tidepool.files import syncing
from tidepool.files import unpack as module
from tidepool.files.unpack import unpack
from tidepool.model.errors import TidepoolError


def interrupting(monkeypatch, other):
    """Runs `other` once the first file has been written, and before it has its name."""
    write_file = module._write_extents

    def then_other(*arguments):
        monkeypatch.setattr(module, "_write_extents", write_file)
        write_file(*arguments)
        other()

    monkeypatch.setattr(module, "_write_extents", then_other)


def test_two_unpackings_of_one_bundle_never_swap_files(tmp_path, monkeypatch):
    packed, here = contents_of(write(tmp_path / "source", {"a": b"first", "b": b"second"})), tmp_path / "here"

    def other():
        """It gets as far as writing its second file, and stands still there."""

        def stand_still(descriptor, entry, data):
            write_file(descriptor, entry, data)
            if entry.path == b"b":
                patch.setattr(module, "_remove", lambda *_: None)
                raise InterruptedError

        write_file = module._write_extents
        with monkeypatch.context() as patch, suppress(InterruptedError):
            patch.setattr(module, "_write_extents", stand_still)
            unpack(packed.bundle, packed.blob, here, overwrite=True)

    interrupting(monkeypatch, other)
    with suppress(TidepoolError, OSError):
        unpack(packed.bundle, packed.blob, here, overwrite=True)
    assert (here / "a").read_bytes() == b"first"
    unpack(packed.bundle, packed.blob, here)
    assert sorted(os.listdir(here)) == ["a", "b"]


def test_a_file_that_appears_meanwhile_is_not_replaced_unasked(tmp_path, monkeypatch):
    packed, here = contents_of(write(tmp_path / "source", {"a": b"ours"})), tmp_path / "here"
    interrupting(monkeypatch, lambda: write(here, {"a": b"theirs"}))
    with pytest.raises(TidepoolError, match="Another program"):
        unpack(packed.bundle, packed.blob, here)
    assert {file.name: file.read_bytes() for file in here.iterdir()} == {"a": b"theirs"}


@pytest.mark.parametrize("overwrite", [False, True])
def test_a_disk_that_ignores_case_costs_no_file(tmp_path, monkeypatch, overwrite):
    def folding(function):
        def call(*arguments, **options):
            names = (
                each.lower() if isinstance(each, bytes) and b"/" not in each else each for each in arguments
            )
            return function(*names, **options)

        return call

    packed = contents_of(write(tmp_path / "source", {"A.txt": b"upper", "a.txt": b"lower"}))
    blobs = {part.digest: packed.blob(part.digest) for part in packed.manifest.data}
    for name in ("open", "stat", "rename", "link"):  # few kernels here can mount such a disk
        monkeypatch.setattr(os, name, folding(getattr(os, name)))
    for _ in range(2):
        with pytest.raises(TidepoolError):
            unpack(
                packed.bundle,
                lambda d: blobs.get(d) or packed.blob(d),
                tmp_path / "here",
                overwrite=overwrite,
            )
        assert (tmp_path / "here/a.txt").read_bytes() == b"upper"


def test_fetches_into_one_folder_take_turns(pool, tidepool, tmp_path):
    job = tidepool("submit", "--", "sh", "-c", "seq 100000 >out", config=pool.client_file).stdout.strip()
    tidepool("wait", job, config=pool.client_file)
    (here := tmp_path / "here").mkdir()
    with module.taking_turns(here), pytest.raises(subprocess.TimeoutExpired):
        tidepool("fetch", job, here, config=pool.client_file, timeout=2)
    assert not os.listdir(here)
    tidepool("fetch", job, here, config=pool.client_file)
    assert os.listdir(here) == ["out"]


def test_a_fetch_does_not_wait_for_the_lock_of_the_script_that_runs_it(pool, tidepool, tmp_path):
    job = tidepool("submit", "--", "sh", "-c", "seq 100000 >out", config=pool.client_file).stdout.strip()
    tidepool("wait", job, config=pool.client_file)
    (here := tmp_path / "here").mkdir()
    fcntl.flock(folder := os.open(here, os.O_RDONLY), fcntl.LOCK_EX)
    tidepool("fetch", job, here, config=pool.client_file, timeout=60)
    os.close(folder)
    assert os.listdir(here) == ["out"]


def test_a_script_of_submit_wait_and_fetch_can_be_run_again(pool, tidepool, tmp_path):
    def run(*words):
        return tidepool(*words, config=pool.client_file).stdout.strip()

    def script():
        run(
            "wait", first := run("submit", "--key", "one", "--", "sh", "-c", "head -c 500K /dev/urandom >out")
        )
        run("fetch", first, tmp_path / "stage")
        os.utime(tmp_path / "stage/out")
        return run("submit", "--key", "two", "-i", tmp_path / "stage", "--", "true")

    assert script() == script() != ""
    (tmp_path / "stage/out").write_text("other")
    other = ("submit", "--key", "two", "-i", tmp_path / "stage", "--", "true")
    assert "key" in tidepool(*other, config=pool.client_file, check=False).stderr


@pytest.mark.parametrize("trouble", ["many files", "a disk that syncs no folder"])
def test_a_fetch_ends_only_once_its_files_are_on_the_disk(tmp_path, monkeypatch, trouble):
    def refuse(folder):
        raise OSError(errno.EINVAL, "Invalid argument")

    packed, synced = contents_of(write(tmp_path / "source", {"model": b"1"})), []
    monkeypatch.setattr(linux, "sync_file_system", lambda folder: synced.append(os.listdir(folder)))
    if trouble == "many files":
        monkeypatch.setattr(syncing, "MOST_SINGLY", 0)
    else:
        monkeypatch.setattr(syncing, "durable", SimpleNamespace(sync_directory=refuse))
    downloads._fetch(packed.blob, packed.bundle, tmp_path / "here", lambda *_: None, downloads.Fetching())
    assert synced == [["model"]]


def test_a_fetch_of_a_few_files_syncs_those_and_their_folders_and_nobody_elses(tmp_path, monkeypatch):
    packed, synced = contents_of(write(tmp_path / "source", {"out/model": b"1"})), []
    monkeypatch.setattr(linux, "sync_file_system", pytest.fail)
    monkeypatch.setattr(os, "fsync", lambda file: synced.append(os.readlink(f"/proc/self/fd/{file}")))
    downloads._fetch(packed.blob, packed.bundle, tmp_path / "new/here", lambda *_: None, downloads.Fetching())
    assert {
        str(tmp_path / each) for each in ("new/here/out/model", "new/here/out", "new/here", "new", "")
    } == set(synced)


def test_a_file_that_appears_after_the_last_look_is_not_replaced(tmp_path, monkeypatch):
    packed, here = contents_of(write(tmp_path / "source", {"a": b"ours"})), tmp_path / "here"
    look = module._Names.require_free
    monkeypatch.setattr(module._Names, "require_free", lambda *it: look(*it) or write(here, {"a": b"theirs"}))
    with pytest.raises(TidepoolError, match="has just made"):
        unpack(packed.bundle, packed.blob, here)
    assert [each.read_bytes() for each in here.iterdir()] == [b"theirs"]


def test_a_resumed_unpacking_closes_a_read_only_folder(tmp_path, monkeypatch):
    (write(tmp_path / "source", {"o/a": b"new"}) / "o").chmod(0o555)
    packed, here, modes = contents_of(tmp_path / "source"), tmp_path / "here", []
    for left in (0o755, 0o555):
        (write(here, {"o/a": b"old"}) / "o").chmod(left)
        interrupting(monkeypatch, lambda: modes.append((here / "o").stat().st_mode & 0o777))
        unpack(packed.bundle, packed.blob, here, overwrite=True)
        assert (here / "o").stat().st_mode & 0o777 == 0o555
        (here / "o").chmod(0o755)
    assert modes == [0o755, 0o755]
