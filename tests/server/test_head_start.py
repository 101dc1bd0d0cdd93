"""What a follower does, and knows, before it leads."""

import asyncio
import weakref
from math import inf

import pytest

from tidepool.broker import vigil
from tidepool.broker.head_start import HeadStart
from tidepool.broker.ledger import checksum
from tidepool.broker.ledger.interface import LedgerDamaged
from tidepool.broker.tasks import until
from tidepool.node import heap

RECORDS = [("format", b"1"), ("job/1", b"old")]
STORED = checksum.with_checksum(RECORDS)
TERM = checksum.checked_id("term")


@pytest.mark.parametrize(
    ("records", "term", "builds"),
    [(RECORDS, TERM, 1), ([RECORDS[0], ("job/1", b"new")], TERM, 2), (RECORDS, "another", 2)],
)
async def test_an_early_core_is_used_once_and_only_for_its_own_records_and_term(records, term, builds):
    built, omens = [], asyncio.Queue()
    head_start = HeadStart(lambda *given: built.append(given) or given, None)
    omens.put_nowait(("term", STORED.copy))
    ready = asyncio.create_task(head_start.keep_ready(omens.get))
    await until(lambda: built)
    assert (await head_start.core_for(records, term), len(built)) == ((records, term), builds)
    await head_start.core_for(records, term)
    assert len(built) == builds + 1
    ready.cancel()


async def test_records_that_differ_from_those_verified_early_are_verified_themselves():
    built, omens = [], asyncio.Queue()
    head_start = HeadStart(lambda *given: built.append(given), None)
    omens.put_nowait(("term", STORED.copy))
    ready = asyncio.create_task(head_start.keep_ready(omens.get))
    await until(lambda: built)
    with pytest.raises(LedgerDamaged):
        head_start.verify([STORED[0], ("job/1", b"rot"), STORED[2]])
    ready.cancel()


async def test_a_needless_core_is_freed_though_the_collector_comes_by(monkeypatch):
    class Core:
        def __init__(self, *given):
            self.itself = self
            built.append(weakref.ref(self))
            heap.Collector().review(inf)

    monkeypatch.setattr("tidepool.broker.head_start.KEPT_SECONDS", 0)
    monkeypatch.setattr(heap, "MANY_OBJECTS", 0)
    built, omens = [], asyncio.Queue()
    omens.put_nowait(("term", STORED.copy))
    ready = asyncio.create_task(HeadStart(Core, None).keep_ready(omens.get))
    async with asyncio.timeout(30):
        await until(lambda: built and built[0]() is None)
    ready.cancel()


@pytest.fixture(autouse=True)
def collecting(monkeypatch):
    monkeypatch.setattr("tidepool.broker.head_start.put_off_collections", lambda: None)


def looks(watch, count, *beating):
    for _ in range(count):
        watch.look()
        for name in beating:
            watch.heard(name)
    return watch.lost


def test_a_controller_is_lost_only_after_the_whole_silence_and_if_it_alone_is_silent():
    watch = vigil.Vigil()
    looks(watch, 1, "a", "b", "c")
    assert looks(watch, vigil.SILENT_LOOKS, "b", "c") is None
    assert looks(watch, 1, "b", "c") == "a"
    assert looks(watch, vigil.SILENT_LOOKS + 1, "c") is None
    assert looks(watch, 1, "a", "b", "c") is None
