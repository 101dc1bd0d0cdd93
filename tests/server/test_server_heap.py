import gc
import queue
import sys
import threading
import time
import weakref
from pathlib import Path

import pytest

from tidepool.node import heap

BLOCK_KIB = 64  # too small to be mapped by itself


@pytest.fixture(autouse=True)
def thawed():
    yield
    gc.unfreeze()


class Cycle:
    def __init__(self):
        self.itself = self


def resident_kib():
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0])


def test_a_server_gives_back_the_holes_in_its_heap():
    blocks = [b"x" * (BLOCK_KIB << 10) for _ in range(1000)]
    del blocks[::2]
    before = resident_kib()
    heap.Collector().collect(time.monotonic())
    assert before - resident_kib() > len(blocks) * BLOCK_KIB / 2


@pytest.mark.parametrize(
    ("resident", "available", "hours", "is_collected"),
    [(150, 9000, 100, False), (300, 9000, 1, False), (300, 9000, 7, True), (150, 100, 5, True)],
)
def test_a_large_server_walks_old_objects_only_when_memory_grows(
    monkeypatch, resident, available, hours, is_collected
):
    memory = {"VmRSS": 100, "MemAvailable": 9000}
    monkeypatch.setattr(heap, "_kibibytes", lambda file, field: memory[field])
    monkeypatch.setattr(heap, "BRIEF_SECONDS", 0.0)
    monkeypatch.setattr(heap, "WALK_SHARE", 0.1)
    collector, old = heap.Collector(), Cycle()
    collector.collect(0.0)
    was_old, was_young = weakref.ref(old), weakref.ref(Cycle())
    del old
    memory.update(VmRSS=resident, MemAvailable=available)
    collector.collect(hours * 3600.0)
    assert was_young() is None
    assert (was_old() is None) == is_collected


@pytest.mark.parametrize(("available", "is_collected"), [(9000, False), (100, True)])
def test_a_leader_walks_old_objects_only_for_lack_of_memory(monkeypatch, available, is_collected):
    memory = {"VmRSS": 100, "MemAvailable": 9000}
    monkeypatch.setattr(heap, "_kibibytes", lambda file, field: memory[field])
    monkeypatch.setattr(heap, "BRIEF_SECONDS", 0.0)
    collector, old = heap.Collector(), Cycle()
    collector.collect(0.0)
    was_old = weakref.ref(old)
    del old
    memory.update(VmRSS=300, MemAvailable=available)
    with heap.leading():
        collector.collect(100 * 3600.0)
    assert (was_old() is None) == is_collected
    collector.collect(101 * 3600.0)
    assert was_old() is None


@pytest.mark.parametrize("growth", [40_000, 400_000])
def test_no_collection_walks_many_objects_however_fast_they_come(monkeypatch, growth):
    collector, kept, walked, collect = heap.Collector(), [], [0], gc.collect
    monkeypatch.setattr(gc, "collect", lambda: (walked.append(len(gc.get_objects())), collect()))
    gc.freeze()
    for turn in range(800_000 // growth):
        kept += [[] for _ in range(growth)]
        collector.review(time.monotonic() + turn * heap.COUNT_SECONDS)
    garbage = weakref.ref(Cycle())
    collector.review(time.monotonic() + 2 * heap.COLLECT_SECONDS)
    assert garbage() is None and max(walked) <= heap.TOO_MANY_OBJECTS


def test_counting_objects_spoils_no_tuple_that_another_thread_is_building(monkeypatch):
    """11404: Python cannot resize a tuple that has a second reference. The thread goes on at every call."""
    monkeypatch.setattr(gc, "freeze", lambda: None)
    turns, outcomes = queue.SimpleQueue(), queue.SimpleQueue()

    def items():
        yield []
        outcomes.put(None)
        if not turns.get():
            sys.exit()

    def build():
        while True:
            try:
                tuple(items())
            except SystemError as error:
                errors.append(error)
            except SystemExit:
                return

    def switch(*_):
        turns.put(True)
        outcomes.get()

    errors, thread, collector = [], threading.Thread(target=build), heap.Collector()
    thread.start()
    outcomes.get()
    sys.setprofile(switch)
    try:
        collector.review(time.monotonic() + heap.COLLECT_SECONDS)
    finally:
        sys.setprofile(None)
        turns.put(False)
        thread.join()
    assert not errors
