"""A holder passes a version on while it arrives, and takes one from two senders at once."""

import asyncio
from math import inf

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    lend,
    new_store,
    noise,
    pipe,
    push,
    restored,
    save,
    write_at,
)
from tidepool.checkpoint import transfer
from tidepool.checkpoint.errors import NoBase
from tidepool.checkpoint.wire import messages
from tidepool.model.host_messages import TransferFault

SIZE = 16 * MIB


class Hop:
    """One transfer, whose sender waits once it has sent `allowed` bytes."""

    def __init__(self, source, target, checkpoint, allowed=inf, **faults):
        self.near, self.far = pipe(**faults)
        self.near.allowed = allowed
        self.ends = [
            asyncio.create_task(self._run(transfer.send, source, checkpoint, self.near)),
            asyncio.create_task(self._run(transfer.receive, target, checkpoint, self.far)),
        ]

    async def faults(self):
        return await asyncio.gather(*self.ends)

    async def _run(self, role, store, checkpoint, end):
        try:
            await role(store, JOB, checkpoint, end)
        except transfer.TransferError as error:
            return error.fault
        finally:
            end.close()


async def until(condition):
    async with asyncio.timeout(30):
        while not condition():
            await asyncio.sleep(0.001)


@pytest.fixture
def second(tmp_path):
    return new_store(tmp_path / "second")


@pytest.fixture
def first(runner, work):
    (work / "state").write_bytes(noise(SIZE))
    return save(runner, work, 1)


@pytest.mark.parametrize("with_base", ["neither", "the first", "both"])
async def test_a_relay_passes_on_what_has_arrived_before_the_rest_has(
    runner, holder, second, work, tmp_path, first, with_base
):
    checkpoint = first
    if with_base != "neither":
        for target in (holder, second) if with_base == "both" else (holder,):
            await Hop(runner, target, first).faults()
        for page in range(0, SIZE // PAGE, 2):
            write_at(work / "state", page * PAGE, noise(PAGE, page + 1))
        checkpoint = save(runner, work, 2, first)
    with holder.arrivals.expecting(JOB, checkpoint):
        relay = Hop(holder, second, checkpoint)
        await until(lambda: relay.far.sent)
        hop = Hop(runner, holder, checkpoint, allowed=5 * MIB)
        await until(lambda: relay.near.bytes_sent > 3 * MIB)
        assert checkpoint not in holder.versions(JOB)
        hop.near.allowed = inf
        assert await hop.faults() == await relay.faults() == [None, None]
    assert relay.near.bytes_sent < 1.01 * (SIZE if with_base == "the first" else hop.near.bytes_sent)
    assert describe(restored(second, checkpoint, tmp_path)) == describe(work)


async def test_a_relay_breaks_with_its_source_and_both_resume(runner, holder, second, first):
    with holder.arrivals.expecting(JOB, first):
        hop = Hop(runner, holder, first, allowed=9 * MIB, budget=10 * MIB)
        relay = Hop(holder, second, first)
        await until(lambda: relay.near.bytes_sent > 7 * MIB)
        hop.near.allowed = inf
        assert await hop.faults() == await relay.faults() == [TransferFault.BROKEN] * 2
    for source, target in ((runner, holder), (holder, second)):
        again = Hop(source, target, first)
        assert await again.faults() == [None, None]
        assert again.near.bytes_sent < 10 * MIB and target.verify(JOB, first)


async def test_a_relay_that_waits_can_be_cancelled(holder, second, first):
    with holder.arrivals.expecting(JOB, first):
        relay = Hop(holder, second, first)
        await until(lambda: relay.far.sent)
        await asyncio.sleep(0.01)
        relay.ends[0].cancel()
        await until(relay.ends[0].done)
    assert await relay.ends[1] is TransferFault.BROKEN


@pytest.mark.parametrize("slow_bytes", [MIB, 8 * MIB])
async def test_two_senders_share_the_work_by_their_speeds(
    runner, holder, second, work, tmp_path, first, slow_bytes
):
    await Hop(runner, holder, first).faults()
    slow = Hop(runner, second, first, allowed=slow_bytes)
    await until(lambda: slow.near.bytes_sent >= slow_bytes)
    quick = Hop(holder, second, first, allowed=SIZE - slow_bytes + 4 * MIB)
    await until(lambda: second.versions(JOB))
    slow.near.allowed = quick.near.allowed = inf
    assert await slow.faults() == await quick.faults() == [None, None]
    assert second.written() < SIZE + MIB
    assert describe(restored(second, first, tmp_path)) == describe(work)


async def test_short_raw_frames_are_joined_into_one_message(runner, holder, work, tmp_path, monkeypatch):
    monkeypatch.setattr(messages, "PLAIN_FRAME_PAGES", 816)
    base = None
    for number in (1, 2):
        (work / "state").write_bytes(noise(SIZE, number))
        base = lend(runner, work, number, base).checkpoint
        hop = Hop(runner, holder, base)
        assert await hop.faults() == [None, None]
        assert len(hop.near.sent) == 8  # an offer, six frames and the end
        assert describe(restored(holder, base, tmp_path)) == describe(work)


async def test_a_source_that_holds_only_a_delta_says_so(runner, holder, second, first):
    class OnlyDelta:
        manifest, packing = None, 1.0

        def delta(self, have, most_rows):
            return None

        def whole(self, rows):
            raise NoBase

    await Hop(runner, holder, first).faults()
    OnlyDelta.manifest = holder.manifest(JOB, first)
    holder.drop(JOB, first)
    holder.lend(JOB, OnlyDelta())
    assert await Hop(holder, second, first).faults() == [TransferFault.NO_BASE] * 2
    assert holder.in_memory(JOB) == (first,)
    await Hop(runner, holder, first).faults()
    assert holder.in_memory(JOB) == ()
    assert await Hop(holder, second, first).faults() == [None, None]


@pytest.mark.parametrize("is_relay", [False, True])
@pytest.mark.parametrize("edit", [noise(PAGE, 1), b"x"], ids=["pages", "bytes"])
async def test_a_holder_that_missed_the_drafts_is_sent_only_what_has_changed(
    runner, holder, second, work, first, tmp_path, is_relay, edit
):
    holder.set_memory_limit(SIZE)
    for target in (holder, second):
        assert await Hop(runner, target, first).faults() == [None, None]
    for number in (2, 3, 4):
        for block in range(SIZE // (16 * PAGE)):
            write_at(work / "state", (16 * block + number) * PAGE, edit)
        latest = lend(runner, work, number, first).checkpoint
        if number < 4:
            await asyncio.to_thread(push, runner, holder, latest, in_memory=True)
    with holder.arrivals.expecting(JOB, latest):
        feed = Hop(runner, holder, latest, allowed=1 if is_relay else inf)
        if not is_relay:
            await feed.faults()
        onward = Hop(holder, second, latest)
        await until(lambda: onward.near.bytes_sent)
        feed.near.allowed = inf
        assert await feed.faults() == await onward.faults() == [None, None]
    assert onward.near.bytes_sent < (SIZE * 3 // 16 * 1.02 if len(edit) == PAGE else SIZE // 100)
    assert describe(restored(second, latest, tmp_path)) == describe(work)
