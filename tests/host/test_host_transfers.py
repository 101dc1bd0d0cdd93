"""Whole agents: a push that outgrows its order, and a restore on its holder."""

import asyncio
import os
import threading
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tests.exits import EXIT_IF_DUE, exit_after
from tests.host.test_host_agent import QUEUED, pool, transfer_order  # noqa: F401
from tidepool.checkpoint.capture import outlook
from tidepool.checkpoint.capture.blocks import Readers
from tidepool.checkpoint.exchange import Receiver
from tidepool.checkpoint.store import CopyStore
from tidepool.drivers.exit.sandbox import ProcessSandbox
from tidepool.host.lending import owner
from tidepool.model.host_messages import Due, Holding, News, Persist, TransferFailed, TransferFault
from tidepool.model.job import Saved, Stamp
from tidepool.model.spec import GIB, JobSpec

pytestmark = pytest.mark.timeout(60)

SIZE = 4_000_000
SPEC = JobSpec(
    (
        "sh",
        "-c",
        f"[ -e state ] || head -c {SIZE} /dev/urandom > state; "
        f"{exit_after()}; while :; do {EXIT_IF_DUE}; sleep 0.05; done",
    ),
    checkpoint="exit",
)


async def proposed(runner, number):
    def is_it(held):
        return held.instance.proposal and held.instance.proposal.checkpoint.number == number

    return (await runner.says(Holding, is_it)).instance.proposal


def order(runner, holder, checkpoint, size):
    for end in (runner, holder):
        name = f"{checkpoint.number}-{size}"
        end.channel.send(transfer_order(name, checkpoint, runner.peer, holder.peer, size, GIB, limit=GIB))


async def test_a_push_is_held_to_its_order_and_its_holder_restores_it(pool):  # noqa: F811
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    record = await runner.run(QUEUED, SPEC)

    async def save(checkpoint, size):
        order(runner, holder, checkpoint, size)
        await holder.says(Holding, lambda held: checkpoint in held.copies)
        saved = replace(
            record, version=record.version + 1, saved=Saved(checkpoint, SIZE, 0.0), holders=("b",)
        )
        for end in (runner, holder):
            end.channel.send(News("7", saved, Stamp(saved.version, "term", "seal")))
        return saved

    first = (await proposed(runner, 1)).checkpoint
    order(runner, holder, first, size=1000)
    failure = await holder.says(TransferFailed)
    assert failure.fault is TransferFault.BROKEN and 0 < failure.needs < SIZE
    record = await save(first, failure.needs)

    runner.channel.send(Due("7", 1, 2, 0.0, 10.0))
    second = await proposed(runner, 2)
    record = await save(second.checkpoint, second.delta_size)
    await holder.run(record, SPEC)
    (original,), (state,) = (pool.path.glob(f"{host}/data/work/*/state/state") for host in "ab")
    assert state.read_bytes() == original.read_bytes()


async def test_a_draft_is_relayed_as_it_arrives_and_written_only_when_it_is_to_be_saved(pool):  # noqa: F811
    site = await pool.controller()
    runner, first, second = [await pool.start(name, site) for name in "abc"]
    await runner.run(QUEUED, SPEC)
    checkpoint = (await proposed(runner, 1)).checkpoint
    for source, target in ((runner, first), (first, second)):
        hop = transfer_order(
            target.peer.name, checkpoint, source.peer, target.peer, SIZE, GIB, GIB, in_memory=True
        )
        for end in (source, target):
            end.channel.send(hop)
    for host in (first, second):
        assert (await host.says(Holding, lambda held: held.in_memory == (checkpoint,))).copies == ()
    assert not any(path.stat().st_size for path in pool.path.glob("[bc]/data/copies/jobs/7/*"))
    second.channel.send(Persist("7", checkpoint))
    assert (await second.says(Holding, lambda held: held.copies == (checkpoint,))).in_memory == ()


async def test_a_reclaim_takes_back_the_memory_of_drafts(pool, monkeypatch):  # noqa: F811
    monkeypatch.setattr("tidepool.host.core.host.SMALL_DRAFTS_BYTES", SIZE // 2)
    site = await pool.controller()
    runner, peer = await pool.start("a", site), await pool.start("b", site)
    await runner.run(QUEUED, SPEC)
    checkpoint = (await proposed(runner, 1)).checkpoint
    for end in (runner, peer):
        end.channel.send(
            transfer_order("t", checkpoint, runner.peer, peer.peer, SIZE, GIB, GIB, in_memory=True)
        )
    await peer.says(Holding, lambda held: held.in_memory)
    await asyncio.to_thread(owner.reclaim, pool.path / "b")
    await peer.says(Holding, lambda held: not held.in_memory)


async def test_a_reclaim_does_not_wait_for_a_slow_transfer_of_a_draft(pool, monkeypatch):  # noqa: F811
    monkeypatch.setattr("tidepool.host.core.host.SMALL_DRAFTS_BYTES", SIZE // 2)
    stores, opened, open_source = [], threading.Event(), CopyStore.source
    site = await pool.controller()
    runner, peer, far = [await pool.start(name, site) for name in "abc"]
    await runner.run(QUEUED, SPEC)
    checkpoint = (await proposed(runner, 1)).checkpoint
    for end in (runner, peer):
        end.channel.send(
            transfer_order("t", checkpoint, runner.peer, peer.peer, SIZE, GIB, GIB, in_memory=True)
        )
    await peer.says(Holding, lambda held: held.in_memory)

    @contextmanager
    def source(store, *more):
        with open_source(store, *more) as found:
            stores.append(store)
            opened.set()
            yield found

    monkeypatch.setattr(CopyStore, "source", source)
    for end in (peer, far):
        end.channel.send(transfer_order("slow", checkpoint, peer.peer, far.peer, SIZE, 8192, GIB))
    assert await asyncio.to_thread(opened.wait, 30) and stores[0].memory_used() >= SIZE
    await asyncio.to_thread(owner.reclaim, pool.path / "b")
    async with asyncio.timeout(20):
        while stores[0].memory_used():
            await asyncio.sleep(0.01)
    assert (await peer.says(TransferFailed)).id == "slow"


async def test_a_copy_that_arrives_as_its_capture_is_dropped_is_not_vouched_for(pool, monkeypatch):  # noqa: F811
    """A large capture goes once it is saved, and that deletes a copy of it that has just been written."""
    written, dropping, ended = (threading.Event() for _ in range(3))
    finish, drop = Receiver.finish, CopyStore.drop

    def slow_finish(receiver):
        finish(receiver)
        written.set()
        dropping.wait(60)

    def slow_drop(*arguments):
        dropping.set()
        ended.wait(60)
        drop(*arguments)

    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    site = await pool.controller()
    runner, holder = await pool.start("a", site), await pool.start("b", site)
    record = await runner.run(QUEUED, SPEC)
    checkpoint = (await proposed(runner, 1)).checkpoint
    order(runner, holder, checkpoint, SIZE)
    await holder.says(Holding, lambda held: held.copies)
    monkeypatch.setattr(Receiver, "finish", slow_finish)
    monkeypatch.setattr(CopyStore, "drop", slow_drop)
    order(holder, runner, checkpoint, SIZE + 1)
    await asyncio.to_thread(written.wait, 60)
    record = replace(record, version=record.version + 1, saved=Saved(checkpoint, SIZE, 0.0), holders=("b",))
    runner.channel.send(News("7", record, Stamp(record.version, "term", "seal")))
    try:
        word = await runner.says((Holding, TransferFailed), lambda it: getattr(it, "copies", True))
    finally:
        ended.set()
    assert isinstance(word, TransferFailed)


async def test_a_job_that_wakes_and_cuts_a_file_short_in_the_pause_is_captured_again(pool, monkeypatch):  # noqa: F811
    read, stayed_frozen, wakings = Readers.read, ProcessSandbox.stayed_frozen, [True]

    def cut_and_read(*arguments):
        if wakings:
            os.truncate(*pool.path.glob("a/data/work/*/state/state"), 1000)
        return read(*arguments)

    async def woke_once(sandbox):
        return not wakings.pop() if wakings else await stayed_frozen(sandbox)

    monkeypatch.setattr(Readers, "read", cut_and_read)
    monkeypatch.setattr(ProcessSandbox, "stayed_frozen", woke_once)
    runner = await pool.start("a", await pool.controller())
    await runner.run(QUEUED, SPEC)
    told = await runner.says(Holding, lambda held: held.instance.proposal or held.instance.ending)
    assert (told.instance.ending, told.instance.proposal.changed) == (None, 4096)
