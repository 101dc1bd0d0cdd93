import asyncio
import errno
import gc
import os
import random
import struct

import pytest

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    attempt,
    describe,
    flip,
    lend,
    new_store,
    noise,
    pipe,
    push,
    restored,
    save,
    tracker_of,
    write_at,
)
from tidepool.checkpoint import transfer
from tidepool.checkpoint.capture import outlook
from tidepool.checkpoint.exchange import Bounds
from tidepool.checkpoint.wire import messages
from tidepool.model.host_messages import TransferFault
from tidepool.model.job import Checkpoint

SIZE = 4 * MIB
BLOCK = 16 * PAGE


@pytest.fixture
def first(runner, work):
    (work / "state").write_bytes(noise(SIZE))
    return save(runner, work, 1)


def rewrite_pages(path, seed=1):
    for page in random.Random(seed).sample(range(SIZE // PAGE), 30):
        write_at(path, page * PAGE, noise(PAGE, seed * 10_000 + page))


def bump_counters(path):
    for page in range(0, SIZE // PAGE, 5):
        flip(path, page * PAGE + 64)


def splice(path, at, removed, inserted):
    content = path.read_bytes()
    path.write_bytes(content[:at] + inserted + content[at + removed :])


def insert_often(path):
    content = path.read_bytes()
    path.write_bytes(b"+".join(content[at : at + 20_000] for at in range(0, SIZE, 20_000)))


def write_anew(path, name, edit):
    path.with_name("new").write_bytes(path.read_bytes())
    edit(path.with_name("new"))
    path.unlink()
    path.with_name("new").rename(path.with_name(name))


CHANGES = {
    "nothing": (lambda path: None, 0),
    "pages rewritten": (rewrite_pages, 30 * PAGE),
    "counters bumped": (bump_counters, 4000),
    "zeroed": (lambda path: write_at(path, 100, bytes(MIB)), 2 * PAGE),
    "bytes inserted": (lambda path: splice(path, 5000, 0, b"x" * 100), 2000),
    "bytes inserted all over": (insert_often, 8000),
    "far shift": (lambda path: splice(path, 0, 2 * MIB + 3, b""), 2000),
    "renamed": (lambda path: path.rename(path.with_name("other")), 0),
    "renamed over": (lambda path: write_anew(path, "state", rewrite_pages), 30 * PAGE),
    "new name": (lambda path: write_anew(path, "state.2", rewrite_pages), 30 * PAGE),
    "new name and shifted": (lambda path: write_anew(path, "2", lambda new: splice(new, 0, 7, b"")), 2000),
}


@pytest.mark.parametrize("name", CHANGES)
def test_a_delta_costs_about_what_changed_and_is_relayed_as_it_is(
    runner, holder, work, tmp_path, first, name, monkeypatch
):
    change, cost = CHANGES[name]
    relayed = new_store(tmp_path / "relayed")
    push(runner, holder, first)
    push(holder, relayed, first)
    change(work / "state")
    sealed = lend(runner, work, 2, first)

    sent = push(runner, holder, sealed.checkpoint)
    holder.drop(JOB, first)
    assert sent < cost + 4000
    assert abs(sent - sealed.delta_size) < 100
    assert push(holder, relayed, sealed.checkpoint) == sent
    assert describe(restored(relayed, sealed.checkpoint, tmp_path)) == describe(work)


def test_shifted_data_is_found_in_a_base_whose_pages_are_not_held(runner, holder, work, monkeypatch):
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    (work / "state").write_bytes(noise(SIZE))
    push(runner, holder, first := save(runner, work, 1))
    tracker_of(runner, work).shrink()
    splice(work / "state", 0, MIB + 3, b"")
    assert push(runner, holder, save(runner, work, 2, first)) < 6000 + PAGE  # the one that was cut


def test_numbers_that_drift_are_shuffled(runner, holder, work):
    rng = random.Random(0)
    values = [1 + rng.random() for _ in range(MIB // 8)]
    (work / "state").write_bytes(struct.pack(f"{len(values)}d", *values))
    base = save(runner, work, 1)
    push(runner, holder, base)
    (work / "state").write_bytes(struct.pack(f"{len(values)}d", *(x + rng.random() / 2**30 for x in values)))
    assert push(runner, holder, save(runner, work, 2, base)) < 0.42 * MIB


def test_the_size_of_a_first_copy_is_known_beforehand(runner, holder, work):
    (work / "state").write_bytes(noise(SIZE) + b"easy" * MIB)
    sealed = lend(runner, work, 1)
    assert (
        sealed.size == sealed.delta_size == pytest.approx(push(runner, holder, sealed.checkpoint), rel=0.05)
    )
    assert push(runner, holder, sealed.checkpoint) == 0


def test_a_returning_holder_with_another_base_gets_only_the_blocks_that_differ(
    runner, holder, work, tmp_path, first
):
    push(runner, holder, first)
    checkpoint = first
    for number in (2, 3, 4):
        write_at(work / "state", number * 3 * BLOCK, b"changed")
        checkpoint = save(runner, work, number, checkpoint)
    returned = new_store(tmp_path / "holder")
    assert push(runner, returned, checkpoint) < 3 * BLOCK + 4000
    assert describe(restored(returned, checkpoint, tmp_path)) == describe(work)


def test_a_broken_transfer_lists_nothing_and_resumes_from_any_source(runner, holder, work, tmp_path, first):
    other = new_store(tmp_path / "other")
    push(runner, other, first)
    _, *faults = attempt(runner, holder, first, budget=3.5 * MIB)
    assert faults == [TransferFault.BROKEN] * 2
    assert holder.versions(JOB) == ()
    assert push(other, holder, first) < 1.01 * MIB
    assert describe(restored(holder, first, tmp_path)) == describe(work)


def test_a_broken_delta_resumes_after_its_base_was_dropped(runner, holder, work, tmp_path, first):
    (work / "more").write_bytes(noise(SIZE, 1))
    base = save(runner, work, 2, first)
    push(runner, holder, base)
    for name in ("state", "more"):
        rewrite_pages(work / name)
    checkpoint = save(runner, work, 3, base)
    (work / "state").touch()
    attempt(runner, holder, checkpoint, budget=55 * PAGE)
    holder.drop(JOB, base)
    assert push(runner, holder, checkpoint) < SIZE
    assert holder.verify(JOB, checkpoint)


@pytest.mark.parametrize("cause", ["the lent limit", "the disk"])
def test_a_full_holder_refuses_before_the_bytes_and_takes_them_once_there_is_room(
    runner, holder, work, first, monkeypatch, cause
):
    push(runner, holder, first)
    (work / "state").write_bytes(noise(SIZE, 1))
    second, used = save(runner, work, 2, first), holder.used()
    with monkeypatch.context() as patch:
        if cause == "the disk":
            patch.setattr(
                os, "statvfs", lambda _: os.statvfs_result((PAGE, PAGE, 9999, 99, 99, 9, 9, 9, 0, 255))
            )
        else:
            holder.set_limit(used + SIZE - 1)
        end, *faults = attempt(runner, holder, second)
    assert faults == [TransferFault.FULL] * 2
    assert end.bytes_sent < 4000
    assert (holder.used(), holder.verify(JOB, first)) == (used, True)
    holder.set_limit(used + SIZE + 20 * PAGE)
    push(runner, holder, second)


def test_a_push_that_outgrows_its_order_is_broken_off_and_says_what_the_rest_needs(runner, holder, first):
    end, *faults = attempt(runner, holder, first, Bounds(wire_bytes=1000))
    assert (faults, holder.versions(JOB)) == ([TransferFault.BROKEN] * 2, ())
    assert holder.used() < 2.1 * MIB
    again, *faults = attempt(runner, holder, first, Bounds(wire_bytes=end.needs))
    assert (faults, holder.versions(JOB)) == ([None, None], (first,))
    assert again.bytes_sent == pytest.approx(end.needs, rel=0.01)


def test_a_checkpoint_larger_than_its_job_may_be_is_refused_before_the_bytes(runner, holder, first):
    end, *faults = attempt(runner, holder, first, Bounds(state_bytes=SIZE - 1))
    assert (faults, holder.used()) == ([TransferFault.FULL] * 2, 0)
    assert end.bytes_sent < 4000
    assert attempt(runner, holder, first, Bounds(SIZE, SIZE))[1:] == (None, None)


def test_pages_that_will_not_compress_are_not_stored_twice(runner, holder, work, tmp_path, first):
    push(runner, holder, first)
    for page in range(0, SIZE // PAGE, 3):
        write_at(work / "state", page * PAGE, noise(PAGE, page + 1))
    sealed = lend(runner, work, 2, first)
    assert push(runner, holder, sealed.checkpoint) == pytest.approx(sealed.delta_size, abs=100)
    assert holder.written() < 1.01 * (SIZE + SIZE // 3)
    assert describe(restored(holder, sealed.checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("changed", [1, 40])
def test_a_changed_page_that_rots_on_the_source_is_refused_and_then_found(
    runner, holder, work, tmp_path, first, changed
):
    push(runner, holder, first)
    for page in range(changed):
        write_at(work / "state", 2 * page * PAGE, fresh := noise(PAGE, 9 + page))
    second, pages = save(runner, work, 2, first), tmp_path / "runner/jobs" / JOB / "pages"
    flip(pages, pages.read_bytes().index(fresh))
    assert attempt(runner, holder, second)[1:] == (TransferFault.BAD_SOURCE,) * 2
    assert (holder.versions(JOB), runner.verify(JOB, second)) == ((first,), False)


def test_a_disk_that_fills_up_midway_is_reported_as_full(runner, holder, first, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "pwrite", full)
    assert attempt(runner, holder, first)[1:] == (TransferFault.FULL,) * 2
    assert holder.used() == 0


def test_the_remains_of_a_broken_transfer_make_way_for_a_new_copy(runner, holder, work, first):
    holder.set_limit(SIZE + MIB)
    attempt(runner, holder, first, budget=3.5 * MIB)
    (work / "state").write_bytes(noise(SIZE, 1))
    push(runner, holder, save(runner, work, 1, epoch=2))


def test_a_stale_instance_cannot_harm_the_saved_copy(runner, holder, work, tmp_path, first):
    push(runner, holder, first)
    rewrite_pages(work / "state", 1)
    saved, expected = save(runner, work, 2, first, epoch=2), describe(work)
    push(runner, holder, saved)
    rewrite_pages(work / "state", 2)
    stale = save(runner, work, 2, first, epoch=1)
    push(runner, holder, stale)
    for outlived in (first, stale):
        holder.drop(JOB, outlived)
        assert describe(restored(holder, saved, tmp_path)) == expected


def test_a_source_without_a_good_copy_is_named_and_stops_listing_it(runner, holder, tmp_path, first):
    assert attempt(runner, holder, Checkpoint(1, 2, first.root))[1:] == (TransferFault.BAD_SOURCE,) * 2
    flip(tmp_path / "runner/jobs" / JOB / "pages", 3 * MIB)
    assert attempt(runner, holder, first)[1:] == (TransferFault.BAD_SOURCE,) * 2
    assert runner.versions(JOB) == holder.versions(JOB) == ()


def test_a_holder_with_a_bad_base_blames_itself_and_recovers(runner, holder, work, tmp_path, first):
    push(runner, holder, first)
    flip(tmp_path / "holder/jobs" / JOB / "pages", BLOCK + 5 * PAGE)
    write_at(work / "state", 0, b"in the same block")
    second = save(runner, work, 2, first)
    assert attempt(runner, holder, second)[1:] == (TransferFault.BROKEN,) * 2
    assert holder.versions(JOB) == ()
    push(runner, holder, second)
    assert describe(restored(holder, second, tmp_path)) == describe(work)


async def test_cancelling_at_any_moment_leaves_nothing_open_or_reserved(runner, holder, first):
    gc.collect()  # earlier tests' stores
    descriptors = len(os.listdir("/proc/self/fd"))
    for turns in range(10):  # it takes nine messages
        near, far = pipe()
        tasks = [
            asyncio.create_task(transfer.send(runner, JOB, first, near)),
            asyncio.create_task(transfer.receive(holder, JOB, first, far)),
        ]
        while len(near.sent) + len(far.sent) < turns:
            await asyncio.sleep(0)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        holder.drop_job(JOB)
        assert (holder.used(), len(os.listdir("/proc/self/fd"))) == (0, descriptors)


async def test_a_silent_peer_ends_the_transfer(holder, first, monkeypatch):
    monkeypatch.setattr(transfer, "IDLE_SECONDS", 0.01)
    with pytest.raises(transfer.TransferError) as raised:
        await transfer.receive(holder, JOB, first, pipe()[0])
    assert raised.value.fault is TransferFault.BROKEN


async def test_the_pieces_of_a_long_offer_follow_the_granted_rate_as_it_changes():
    near, far = pipe()
    talk, rates = transfer._Conversation(near), (200_000, 100, 5 * 10**6, 10**9, 10**9)
    talk.rate = lambda: rates[near.bytes_sent // MIB]
    await talk.say(offer := messages.Offer(None, memoryview(noise(4 * MIB))))
    sizes = {len(piece) for piece in near.sent if piece.startswith(b"+")}
    assert sizes == {20_001, transfer.MIN_PIECE_BYTES + 1, 500_001}
    assert await transfer._Conversation(far).hear() == offer


@pytest.mark.parametrize(("zeros", "is_compressed"), [(PAGE // 16, False), (PAGE // 4, True)])
def test_pages_are_compressed_only_if_that_saves_a_tenth(runner, holder, work, zeros, is_compressed):
    (work / "state").write_bytes(b"".join(noise(PAGE - zeros, page) + bytes(zeros) for page in range(256)))
    assert (push(runner, holder, save(runner, work, 1)) < MIB) == is_compressed
