"""Power fails at every step of saving, receiving, compacting and pruning, and unsynced writes are lost."""

import os
import random
import shutil
import stat
import traceback

import pytest

from tests.checkpoint.copy_helpers import JOB, PAGE, describe, flip, new_store, noise, push, save, write_at
from tidepool.checkpoint.disk import compaction, heap
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.tables.manifest import Manifest


class Disk:
    """Knows what has been synced under `top`, and notes after every write what a power cut might leave."""

    def __init__(self, top, ignored_sync):
        self.top = top
        self.promised, self.dropped = {}, set()
        self.cuts = []
        self._ignored_sync = ignored_sync
        self._synced = {}  # by inode: a file's bytes, or a directory's entries
        self._handles = {}  # keep inode numbers from being used again
        self._rng = random.Random(1)

    def watch(self, patch):
        patch.setattr(os, "fsync", self._sync)
        for module, name in [
            (os, "pwrite"),
            (os, "replace"),
            (os, "unlink"),
            (os, "mkdir"),
            (heap, "punch_hole"),
        ]:
            patch.setattr(module, name, self._then_cut(getattr(module, name)))

    def cut(self):
        choices = [(False, False), (False, True), (True, False), (None, None), (None, None)]
        for names, data in choices:  # whether unsynced ones survive; None tosses a coin for each
            cut = (self._image(self._hold(self.top), names, data), dict(self.promised), set(self.dropped))
            if cut not in self.cuts:
                self.cuts.append(cut)

    def close(self):
        for handle in self._handles.values():
            os.close(handle)

    def _then_cut(self, call):
        def watched(*arguments, **options):
            result = call(*arguments, **options)
            self.cut()
            return result

        return watched

    def _sync(self, descriptor):
        callers = [frame.name for frame in traceback.extract_stack()]
        inode = self._hold(f"/proc/self/fd/{descriptor}")
        if not (
            self._ignored_sync and tuple(callers[-1 - len(self._ignored_sync) : -1]) == self._ignored_sync
        ):
            self._synced[inode] = self._current(inode)
        self.cut()

    def _hold(self, path):
        inode = os.stat(path).st_ino
        if inode not in self._handles:
            self._handles[inode] = os.open(path, os.O_RDONLY)
        return inode

    def _current(self, inode):
        handle = self._handles[inode]
        if stat.S_ISDIR(os.fstat(handle).st_mode):
            return {name: self._hold(f"/proc/self/fd/{handle}/{name}") for name in sorted(os.listdir(handle))}
        return os.pread(handle, os.fstat(handle).st_size, 0)

    def _image(self, inode, names, data):
        def pick(survives, new, old):
            return new if (self._rng.random() < 0.5 if survives is None else survives) else old

        now = self._current(inode)
        then = self._synced.get(inode, type(now)())
        if isinstance(now, dict):
            entries = {name: pick(names, now, then).get(name) for name in sorted(now | then)}
            return {name: self._image(child, names, data) for name, child in entries.items() if child}
        size = len(pick(data, now, then))
        pages = (pick(data, now, then)[at : at + PAGE].ljust(PAGE, b"\0") for at in range(0, size, PAGE))
        return b"".join(pages)[:size]


def unpack(image, path):
    if isinstance(image, bytes):
        path.write_bytes(image)
        return
    path.mkdir()
    for name, child in image.items():
        unpack(child, path / name)


def text(size, seed=0):
    """Its packs are shorter than their pages, and so lie at other places on the disk."""
    return noise(size, seed).hex().encode()[:size]


def live_through(disk, role, work, tmp_path, patch, fill):
    """Returns what every version holds. The watched store saves them, or receives them from another."""
    other = new_store(tmp_path / "other")
    (work / "state").write_bytes(fill(40 * PAGE))
    edits = [(0, 1), (3 * PAGE, 2 * PAGE), (16 * PAGE, 12 * PAGE), (3 * PAGE, 1), (35 * PAGE, PAGE)]
    edits += [(0, 30 * PAGE), (5 * PAGE, 30 * PAGE), (PAGE, 1)]  # which overwrite zones that have died
    drops = {2: [1], 4: [3], 5: [2, 4], 6: [5], 7: [6], 8: [7]}  # bases, one in the middle, two in a row
    patch.setattr(heap, "ZONE_GROUPS", 1)
    for constant, value in {"START_AT": 1.3, "STOP_AT": 1, "SLACK_BYTES": 0}.items():
        patch.setattr(compaction, constant, value)
    expected, names = {}, {0: None}

    def drop(name):
        del disk.promised[name]
        store.drop(JOB, name)
        disk.dropped.add(name)
        disk.cut()

    disk.watch(patch)
    store = new_store(disk.top / "store")
    store.set_memory_limit(2**30)
    for number, (offset, size) in enumerate(edits, 1):
        write_at(work / "state", offset, fill(size, number))
        name = names[number] = save(store if role == "runner" else other, work, number, names[number - 1])
        if role == "holder":
            push(other, store, name, in_memory=number in (3, 7))
            store.persist(JOB, name)
        expected[name] = disk.promised[name] = describe(work)
        disk.cut()
        for old in drops.get(number, []):
            drop(names[old])
        if number == 5:  # it has to give back its dead space
            store.set_limit(0)
            store.trim()
            store.set_limit(2**30)
    drop(names[8])
    store.drop_job(JOB)
    return expected


def check_every_cut(role, work, tmp_path, monkeypatch, ignored_sync=None, fill=noise):
    (tmp_path / "disk").mkdir()
    disk = Disk(tmp_path / "disk", ignored_sync)
    with monkeypatch.context() as patch:
        expected = live_through(disk, role, work, tmp_path, patch, fill)
    disk.close()
    scratch = tmp_path / "after"
    for image, promised, dropped in disk.cuts:
        unpack(image, scratch)
        store = new_store(scratch / "store")
        assert not dropped & set(store.unverified(JOB)), "a broken promise: a dropped copy came back"
        good = [name for name in store.unverified(JOB) if store.verify(JOB, name)]
        assert set(promised) <= set(good), "a broken promise: a listed copy was lost"
        later = save(store, work, 9, good[-1] if good else None)  # it must work on, and harm nothing
        for name, contents in {**{name: expected[name] for name in good}, later: describe(work)}.items():
            store.materialise(JOB, name, scratch / name.root)
            assert describe(scratch / name.root) == contents
        shutil.rmtree(scratch)
    return len(disk.cuts)


@pytest.mark.parametrize("fill", [noise, text])
@pytest.mark.parametrize("role", ["runner", "holder"])
def test_every_listed_copy_survives_power_loss_at_every_step(role, fill, work, tmp_path, monkeypatch):
    assert check_every_cut(role, work, tmp_path, monkeypatch, fill=fill) > 100


@pytest.mark.parametrize(
    "sync",
    [
        ("commit", "sync"),
        ("_compact", "sync"),
        ("commit", "_list", "write_record", "write_file"),
        ("commit", "_list", "write_record", "write_file", "sync_directory"),
        ("_compact", "_list", "write_record", "write_file"),
        ("_compact", "_list", "write_record", "write_file", "sync_directory"),
        ("drop", "sync_directory"),
        ("_load", "make_directory", "sync_directory"),
    ],
    ids="-".join,
)
def test_the_check_catches_a_missing_sync(sync, work, tmp_path, monkeypatch):
    with pytest.raises(AssertionError, match="a broken promise"):
        check_every_cut("runner", work, tmp_path, monkeypatch, sync)


def test_only_verification_stands_between_a_flipped_bit_and_the_job(runner, work, tmp_path, monkeypatch):
    (work / "state").write_bytes(noise(40 * PAGE))
    checkpoint = save(runner, work, 1)
    flip(tmp_path / "runner/jobs" / JOB / "pages", 20 * PAGE)
    with monkeypatch.context() as patch:
        patch.setattr(Manifest, "check", lambda *_: None)
        runner.materialise(JOB, checkpoint, tmp_path / "unchecked")
    assert describe(tmp_path / "unchecked") != describe(work)
    with pytest.raises(BadCopy):
        runner.materialise(JOB, checkpoint, tmp_path / "checked")
