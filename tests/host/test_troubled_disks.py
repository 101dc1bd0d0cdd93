"""A host keeps and serves its copies whatever else its disk or its neighbours do."""

import asyncio
import errno
import os
import subprocess
import time
from contextlib import nullcontext
from pathlib import Path

import pytest

from tests.checkpoint.copy_helpers import JOB, lend, new_store, push
from tests.files.test_bundles import contents_of, write
from tests.host.test_host_agent import pool, saved_on, transfer_order  # noqa: F401
from tidepool.checkpoint.disk import job_store
from tidepool.checkpoint.tables import spill
from tidepool.drivers.sandbox import memory_folders
from tidepool.host import agent, server, store_adapter
from tidepool.host.inputs import unpacked
from tidepool.host.lending.leaving import leave
from tidepool.model.host_messages import Holding, News
from tidepool.model.job import Stamp
from tidepool.net.identity import Role

# ruff: noqa: F811
pytestmark = pytest.mark.timeout(90)


async def serves(holder, taker, record):
    for end in (holder, taker):
        end.channel.send(transfer_order("u", record.checkpoint, holder.peer, taker.peer, 1 << 20, 1 << 20))
    await taker.says(Holding, lambda held: record.checkpoint in held.copies)


async def test_an_agent_that_can_make_no_folder_starts_and_serves_its_copies(pool, monkeypatch):
    def full(path, *arguments, **options):
        if Path(os.fsdecode(path)).is_relative_to(pool.path / "b") and not os.path.exists(path):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        mkdir(path, *arguments, **options)

    site, mkdir = await pool.controller(), os.mkdir
    record = await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    monkeypatch.setattr(os, "mkdir", full)
    holder = await asyncio.wait_for(pool.start("b", site), 30)
    assert not holder.hello.vitals.fit and "No space" in holder.hello.vitals.reason
    await serves(holder, await pool.start("c", site), record)


async def test_a_disk_that_has_become_read_only_serves_its_copies(pool, mount):
    site = await pool.controller()
    record = await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    (pool.path / "b/data/work/left").mkdir()
    mount(pool.path / "b/data", "--bind", "-o", "ro", pool.path / "b/data")
    holder = await asyncio.wait_for(pool.start("b", site), 30)
    await serves(holder, await pool.start("c", site), record)


async def test_a_copy_that_cannot_be_read_for_a_while_is_kept_and_vouched_for_again(pool, monkeypatch):
    def no_descriptor(_):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    site = await pool.controller()
    record = await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    monkeypatch.setattr(store_adapter, "SWEEP_EVERY_SECONDS", 0.05)
    monkeypatch.setattr(store_adapter, "REREAD_SECONDS", (0.1, 0.1), raising=False)
    with monkeypatch.context() as patch:
        patch.setattr(job_store.pages, "evict", no_descriptor)
        patch.setattr(job_store.Reader, "verify", no_descriptor)
        holder = await pool.start("b", site)
        assert holder.hello.holdings == ()
        await asyncio.sleep(0.5)
    assert list((pool.path / "b/data/copies/jobs/7").glob("*.version"))
    await holder.says(Holding, lambda held: record.checkpoint in held.copies)


def test_giving_up_drafts_spares_one_that_was_saved_meanwhile(tmp_path, monkeypatch):
    def listed_then_saved(self, *standings):
        found = listed(self, *standings)
        if standings == (job_store.Standing.IN_MEMORY,) and found:
            monkeypatch.undo()
            holder.persist(JOB, draft)
        return found

    runner, holder, listed = new_store(tmp_path / "a"), new_store(tmp_path / "b"), job_store.JobStore.listed
    holder.set_memory_limit(1 << 30)
    draft = lend(runner, write(tmp_path / "work", {"state": os.urandom(100_000)}), 1).checkpoint
    push(runner, holder, draft, in_memory=True)
    holder.set_memory_limit(0)
    monkeypatch.setattr(job_store.JobStore, "listed", listed_then_saved)
    holder.trim()
    assert holder.versions(JOB) == (draft,)


@pytest.mark.parametrize("test", ["-mtime", "-atime"])
def test_a_cleaner_of_old_files_is_noticed(tmp_path, monkeypatch, test):
    monkeypatch.setattr(memory_folders, "ROOT", tmp_path)
    folder = memory_folders.MemoryFolder()
    os.utime(write(folder.directory, {"input": b"1"}) / "input", (1e9, 1e9))
    subprocess.run(["find", tmp_path, "-type", "f", test, "+3650", "-delete"], check=True)
    with pytest.raises(OSError, match="cleaned"):
        folder.require_intact()
    folder.remove()


@pytest.mark.parametrize("choice", ["-type d -exec rm -r {} +", "-type f ! -user root -delete"])
def test_so_is_one_that_takes_only_folders_or_spares_roots_files(tmp_path, monkeypatch, choice):
    monkeypatch.setattr(memory_folders, "ROOT", tmp_path)
    folder = memory_folders.MemoryFolder()
    subprocess.run(["find", tmp_path, "-depth", "-mtime", "+3650", *choice.split()], check=True)
    with pytest.raises(OSError, match="cleaned"):
        folder.require_intact()
    folder.remove()


@pytest.mark.parametrize(
    "harm",
    [
        lambda top: (top / "bin/tool").chmod(0o644),
        lambda top: (top / "bin/stray").touch(),
        lambda top: (top / "bin").chmod(0o711),
        lambda top: top.chmod(0o644),
        lambda top: (
            time.sleep(0.02) or (top / "bin/tool").rename(top.parent / "away").rename(top / "bin/tool")
        ),
    ],
    ids=["mode", "stray", "folder", "top", "moved and put back"],
)
def test_unpacked_software_is_checked_for_more_than_its_content(tmp_path, harm):
    (write(tmp_path / "source", {"bin/tool": b"1"}) / "bin/tool").chmod(0o755)
    packed = contents_of(tmp_path / "source")
    files = unpacked.Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    files.check(time.monotonic())
    assert not files.is_damaged
    harm(files.folder)
    files.check(time.monotonic())
    assert files.is_damaged


@pytest.mark.parametrize("is_large", [False, True])
def test_software_in_use_is_checked_for_changes_and_for_rot(tmp_path, monkeypatch, is_large):
    packed = contents_of(write(tmp_path / "source", {"table": b"right"}))
    if is_large:
        monkeypatch.setattr(unpacked, "LARGE_BYTES", 0)
    else:
        monkeypatch.setattr(unpacked.Unpacked, "_stamps_now", lambda _: b"")  # rot changes no time
    files = unpacked.Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    time.sleep(0.02)  # a tick of the file system's clock
    (files.folder / "table").write_bytes(b"wrong")
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged


@pytest.mark.parametrize("opened", [None, "a/table", "b/link", "too many to note"])
def test_of_large_software_only_what_was_opened_is_read(tmp_path, monkeypatch, opened):
    monkeypatch.setattr(unpacked, "LARGE_BYTES", 0)
    source = write(tmp_path / "source", {"a/table": b"right", "b/one": b"1", "b/two": b"2"})
    os.link(source / "a/table", source / "b/link")
    monkeypatch.setattr(unpacked, "give_to_jobs", lambda top: (top / "a/table").write_bytes(b"wrong"))
    packed = contents_of(source)
    files = unpacked.Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    if opened == "too many to note":
        with open("/proc/sys/fs/inotify/max_queued_events") as most, files._opened._lock:  # so none is read
            for name in ["b/one", "b/two"] * int(most.read()):
                (files.folder / name).read_bytes()
    elif opened:
        (files.folder / opened).read_bytes()
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged == bool(opened)


def test_fresh_rot_in_large_software_is_seen(tmp_path, monkeypatch):
    monkeypatch.setattr(unpacked, "LARGE_BYTES", 0)
    monkeypatch.setattr(unpacked.Unpacked, "_stamps_now", lambda _: b"")
    packed = contents_of(write(tmp_path / "source", {"table": b"right"}))
    files = unpacked.Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    (files.folder / "table").write_bytes(b"wrong")
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged


@pytest.mark.parametrize("offset", [0, 2**21 - 1, 2**21 + 4])
def test_a_large_file_is_hashed_once_and_any_later_rot_in_it_is_still_seen(tmp_path, monkeypatch, offset):
    monkeypatch.setattr(unpacked.Unpacked, "_stamps_now", lambda _: b"")
    packed = contents_of(write(tmp_path / "source", {"table": b"x" * (2**21 + 5)}))
    files = unpacked.Unpacked(packed.bundle, packed.blob, tmp_path / "files")
    files.check(time.monotonic(), is_in_use=True)
    with monkeypatch.context() as without_hashing:
        without_hashing.delattr(unpacked.tree, "scan")
        files.check(time.monotonic(), is_in_use=True)
    assert not files.is_damaged
    with (files.folder / "table").open("r+b") as file:
        os.pwrite(file.fileno(), b"y", offset)
    files.check(time.monotonic(), is_in_use=True)
    assert files.is_damaged


async def test_leaving_frees_what_a_killed_agent_had_in_memory(pool, tmp_path, monkeypatch):
    (shared := tmp_path / "shm").mkdir()
    monkeypatch.setattr(memory_folders, "ROOT", shared)
    os.close(memory_folders.MemoryFolder()._lock)
    leave(pool.enrol(Role.HOST, "desk").path)
    assert not list(shared.iterdir())


@pytest.mark.parametrize("point", ["data", "data/copies"])
async def test_leaving_empties_a_disk_of_its_own_and_deletes_the_key(pool, mount, point):
    folder = pool.enrol(Role.HOST, "desk")
    disk = write(mount(folder.path / point, "-t", "tmpfs", "none"), {"jobs/7/pages": b"1"})
    assert leave(folder.path) == [folder.data] and not list(disk.iterdir())


@pytest.mark.parametrize("what", ["record", "pages"])
async def test_a_copy_that_met_an_io_error_is_kept_and_served_without_a_restart(pool, monkeypatch, what):
    def opened(path, *given, real=Path.open, **named):
        if path.suffix == ".version":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return real(path, *given, **named)

    site = await pool.controller()
    record = await saved_on(await pool.start("a", site), await pool.start("b", site))
    await pool.stop("b")
    monkeypatch.setattr(store_adapter, "SWEEP_EVERY_SECONDS", 0.05)
    monkeypatch.setattr(store_adapter, "REREAD_SECONDS", (0.1, 0.1))
    with monkeypatch.context() as patch:
        if what == "record":
            patch.setattr(Path, "open", opened)
        else:
            patch.setattr(job_store.pages, "_LONG_RUN_PAGES", float("inf"))
            patch.setattr(job_store.pages, "read_short_runs", lambda *_: errno.EIO)
        holder = await pool.start("b", site)
        assert holder.hello.holdings == ()
        await asyncio.sleep(0.5)
    assert list((pool.path / "b/data/copies/jobs/7").glob("*.version"))
    await holder.says(Holding, lambda held: record.checkpoint in held.copies)
    await serves(holder, await pool.start("c", site), record)


async def test_the_remains_of_a_broken_transfer_go_once_their_job_is_removed(pool, monkeypatch):
    def with_remains(path, *given, real=server.CopyStore):
        (store := real(path, *given)).job_store("7").writer(spill.Watch()).close()
        return store

    monkeypatch.setattr(server, "CopyStore", with_remains)
    monkeypatch.setattr(agent, "ASK_IF_REMOVED_SECONDS", 0.1)
    holder = await pool.start("b", await pool.controller())
    await holder.says(Holding, lambda held: held.job == "7")
    holder.channel.send(News("7", None, Stamp(1, "term", "mac")))
    while (pool.path / "b/data/copies/jobs/7").exists():
        await asyncio.sleep(0.02)


@pytest.mark.parametrize(
    ("cleaner", "does_harm"),
    [
        ("find -name '*.tmp' -delete", True),
        ("find -type f -size +1 | xargs rm", True),
        ("rm */*/*/*.tmp", True),
        ("find -name core -delete; du", False),
    ],
)
def test_a_cleaner_that_picks_by_name_or_size_is_noticed(tmp_path, monkeypatch, mount, cleaner, does_harm):
    monkeypatch.setattr(memory_folders, "ROOT", root := mount(tmp_path / "shm", "-t", "tmpfs", "none"))
    folder = memory_folders.MemoryFolder()
    try:
        write(folder.directory, {"run/state.tmp": bytes(999)})
        folder.require_intact()
        subprocess.run(f"sleep 0.05; {cleaner}", shell=True, cwd=root, check=True)
        with pytest.raises(OSError, match="cleaned") if does_harm else nullcontext():
            folder.require_intact()
    finally:
        folder.remove()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="223: it passes the canaries by")
def test_so_is_a_deletion_by_the_exact_path(tmp_path, monkeypatch):
    monkeypatch.setattr(memory_folders, "ROOT", tmp_path)
    folder = memory_folders.MemoryFolder()
    (write(folder.directory, {"state.tmp": b"1"}) / "state.tmp").unlink()
    try:
        with pytest.raises(OSError, match="cleaned"):
            folder.require_intact()
    finally:
        folder.remove()
