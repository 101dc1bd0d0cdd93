"""A failed write-back turns part of a mapped table into zeros. That may fail a step, but not falsify it."""

import gc
import os
import random
import re
import shutil
import sys
import weakref
import zlib
from collections import defaultdict
from contextlib import nullcontext, suppress

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    PAGE,
    attempt,
    describe,
    new_store,
    noise,
    restored,
    save,
    sealed_into,
    tracker_of,
    write_at,
)
from tidepool.checkpoint.capture import outlook
from tidepool.checkpoint.tables import spill
from tidepool.checkpoint.tree import remove_tree

BLOCK = 16 * PAGE
SEEDS = int(os.environ.get("TIDEPOOL_TEST_SEEDS", 25))
SHARES = 40  # of the thousand and more pairs of a kind and a stage; 1,000 seeds try them all
CAPTURING = re.compile("tracker|snapshot|imprint|scan")


def stage():
    """Where the store's code is, outside `spill`: the two innermost lines, and the outermost."""
    frame, lines = sys._getframe(), []
    while frame := frame.f_back:
        module = frame.f_globals["__name__"]
        if module.startswith("tidepool.checkpoint.") and module != spill.__name__:
            lines.append(f"{module.rpartition('.')[2]}:{frame.f_lineno}")
    return (*lines[:2], *lines[-1:])


class Disk:
    """A table's kind is the stage that made it. A loss may come when any is made or shed."""

    def __init__(self, monkeypatch):
        self.chances = defaultdict(set)
        self.plan, self.rng, self.losses = None, random.Random(0), 0
        self._tables, self._failed, self._map = [], set(), spill._area.map
        monkeypatch.setattr(spill, "LARGE_BYTES", 1)
        monkeypatch.setattr(spill, "SPAN_ROWS", 5)
        monkeypatch.setattr(spill._area, "map", self.map)
        monkeypatch.setattr(spill, "shed", self.chance)
        monkeypatch.setattr(spill, "_SHED_EVERY_SECONDS", -1)
        monkeypatch.setattr(spill, "write_back_failed", self.report)

    def map(self, size):
        self.chance()
        before = set(spill._area._descriptors)
        mapping = self._map(size)
        self._tables.append((stage()[:2], weakref.ref(mapping), spill._area._descriptors - before))
        return mapping

    def chance(self):
        now = stage()
        self._tables = [table for table in self._tables if table[1]() is not None]
        for kind, reference, descriptors in self._tables:
            self.chances[kind].add(now)
            if (kind, now) == self.plan and (mapping := reference()) is not None:
                self.plan = None
                self._lose(mapping, descriptors, self.rng.choice([0, len(mapping) // 2]))

    def lose_all(self):
        for _, reference, descriptors in self._tables:
            if (mapping := reference()) is not None:
                self._lose(mapping, descriptors, 0)

    def _lose(self, mapping, descriptors, start):
        mapping[start:] = bytes(len(mapping) - start)
        self._failed |= descriptors
        self.losses += 1

    def report(self, descriptor):
        """Once, as the kernel does."""
        failed = descriptor in self._failed
        self._failed.discard(descriptor)
        return failed


@pytest.fixture
def disk(monkeypatch):
    yield Disk(monkeypatch)
    gc.collect()  # errors' tracebacks hold tables, and so descriptors


def live_through(top, disk, strict):
    """Two saves, pushes, a drop, a restart and restores. Whatever succeeds must be exact."""
    work, truths, base = top / "work", {}, None
    work.mkdir(parents=True)
    (work / "state").write_bytes(noise(6 * BLOCK + 100))
    (work / "small").write_bytes(noise(5000, 1))
    runner, holder = new_store(top / "runner"), new_store(top / "holder")
    may_fail = nullcontext() if strict else suppress(Exception)

    def restore_all(store, failing):
        for checkpoint in store.versions(JOB) + store.unverified(JOB):
            found = None
            with failing:
                found = describe(restored(store, checkpoint, top))
            assert found in (None, truths[checkpoint.number])

    for number in (1, 2):
        for page in (3, 70, *range(16, 32)):
            write_at(work / "state", page * PAGE, noise(PAGE, 100 * number + page))
        truths[number] = describe(work)
        with may_fail:
            base = save(runner, work, number, base)
            attempt(runner, holder, base)
    for checkpoint in holder.versions(JOB)[:-1]:
        with may_fail:
            holder.drop(JOB, checkpoint)
    restore_all(holder, may_fail)
    restarted = new_store(shutil.copytree(top / "holder", top / "restarted"))
    restore_all(restarted, may_fail)

    disk.plan = None  # what is still vouched for must be whole
    for store in (runner, holder, restarted):
        restore_all(store, nullcontext())
    assert not strict or len(runner.versions(JOB)) == 2 * len(holder.versions(JOB)) == 2
    remove_tree(top)


@pytest.mark.parametrize("as_if_large", [False, True])
@pytest.mark.parametrize("share", range(SHARES)[: max(SEEDS // 25, 1)])
def test_a_lost_page_never_makes_a_wrong_save_or_restore(tmp_path, monkeypatch, disk, as_if_large, share):
    if as_if_large:
        monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    live_through(tmp_path / "top", disk, strict=True)
    plans = sorted((kind, when) for kind, stages in disk.chances.items() for when in stages)
    plans = [plan for plan in plans if not as_if_large or CAPTURING.search(str(plan))]
    plans = [plan for plan in plans if zlib.crc32(str(plan).encode()) % SHARES == share]
    for plan in plans[: max(SEEDS // (12 if as_if_large else 4), 1)]:
        print("After", disk.losses, "losses:", plan)
        disk.plan = plan
        live_through(tmp_path / "top", disk, strict=False)
    assert disk.losses


def test_a_save_whose_table_lost_pages_fails_and_the_next_is_exact(tmp_path, disk, runner, work):
    (work / "state").write_bytes(noise(6 * BLOCK))
    save(runner, work, 1)
    capture = tracker_of(runner, work).capture(None)
    disk.lose_all()
    with pytest.raises(OSError, match="temporary table"):
        sealed_into(runner, capture, 2)
    assert len(runner.versions(JOB)) == 1
    checkpoint = save(runner, work, 3)
    assert describe(restored(runner, checkpoint, tmp_path)) == describe(work)


def test_the_kernel_reports_no_failure_for_a_sound_table(runner):
    watch = spill.Watch()
    table = spill.zeros(spill.LARGE_BYTES, "u1")
    table[:] = 1
    spill.shed()
    assert watch.is_clear()
    assert table.all()


def test_a_table_that_is_collected_while_the_kernel_is_asked_about_it_has_not_failed(runner, monkeypatch):
    monkeypatch.setattr(spill, "_area", spill._Area())
    watch, ask = spill.Watch(), spill.write_back_failed
    tables = [spill.zeros(spill.LARGE_BYTES, "u1")]
    monkeypatch.setattr(spill, "write_back_failed", lambda descriptor: tables.clear() or ask(descriptor))
    assert watch.is_clear()
    assert not spill._area._descriptors
