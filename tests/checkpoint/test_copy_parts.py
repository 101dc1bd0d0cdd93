"""Only changed pages are hashed, and yet a block's name is the library's BLAKE3 hash of all its pages."""

import errno
import os
import random
from contextlib import closing

import numpy as np
import pytest
from blake3 import blake3
from msgspec.structs import replace

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    flip,
    lend,
    new_store,
    noise,
    push,
    restored,
    tracker_of,
)
from tidepool.checkpoint.capture import imprint, native, outlook
from tidepool.checkpoint.disk import parts, version
from tidepool.checkpoint.errors import BadCopy
from tidepool.checkpoint.exchange import Bounds, Receiver, Sender
from tidepool.checkpoint.tables.arrays import BLOCK, to_flags

SIZE = 8 * MIB
BLOCKS = SIZE // BLOCK


@pytest.mark.parametrize("vectors", [0, 256, 512])
def test_every_loop_gives_the_librarys_hash_for_every_count_of_pages(vectors):
    rng = random.Random(vectors)
    masks = [sum(1 << page for page in rng.sample(range(16), count)) for count in list(range(1, 17)) * 3]
    blocks = [rng.randbytes(mask.bit_count() * PAGE) for mask in masks]
    pages, present = np.frombuffer(b"".join(blocks), np.uint8).reshape(-1, PAGE), to_flags(np.array(masks))
    first = present & to_flags(np.array([rng.getrandbits(16) for _ in masks]))
    known = np.zeros((len(masks), 16, 32), np.uint8)
    native.calls().use_vectors(vectors)
    try:
        for given in (first, present & ~first):
            hashes = parts.hash_pages(pages[given[present]], present, given, known)
    finally:
        native.calls().use_vectors(512)
    assert [each.tobytes() for each in hashes] == [blake3(block).digest() for block in blocks]


@pytest.fixture
def changes(runner, work, monkeypatch):
    """The first checkpoint, and then others in which one page of each block has changed."""
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    (work / "state").write_bytes(noise(SIZE))

    def each():
        checkpoint = None
        for number in range(1, 17):
            yield (checkpoint := lend(runner, work, number, checkpoint).checkpoint)
            for at in range(number * PAGE, SIZE, BLOCK):
                flip(work / "state", at)

    return each()


@pytest.fixture
def hashed(monkeypatch):
    counts, usual = [], version.hash_pages
    monkeypatch.setattr(version, "hash_pages", lambda *given: counts.append(len(given[0])) or usual(*given))
    return counts


@pytest.mark.parametrize("is_draft", [False, True])
def test_a_holder_hashes_only_the_changed_pages(runner, holder, work, tmp_path, changes, hashed, is_draft):
    holder.set_memory_limit(SIZE)
    push(runner, holder, next(changes))
    for _ in range(2):
        hashed.clear()
        push(runner, holder, checkpoint := next(changes), is_draft)
        holder.persist(JOB, checkpoint)
        assert sum(hashed) == BLOCKS
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("fate", ["restart", "rot", "full disk"])
def test_parts_that_are_lost_cost_one_reading(
    runner, holder, work, tmp_path, changes, hashed, monkeypatch, fate
):
    def fail(*_):
        raise OSError(errno.ENOSPC, "full")

    with monkeypatch.context() as patch:
        if fate == "full disk":
            patch.setattr(parts, "write_all", fail)
        push(runner, holder, next(changes))
    if fate == "restart":
        holder = new_store(tmp_path / "holder")
    if fate == "rot":
        os.pwrite(holder.job_store(JOB)._heaps.parts._file, noise(MIB), 0)
    for expected in (16 * BLOCKS, BLOCKS):
        hashed.clear()
        push(runner, holder, checkpoint := next(changes))
        assert sum(hashed) == expected
    assert describe(restored(holder, checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("room", [BLOCKS * 2, 5])
def test_a_runner_names_blocks_from_the_parts_that_it_has_room_for(
    runner, holder, work, monkeypatch, request, room
):
    monkeypatch.setattr(imprint, "_MOST_KEPT", room)
    changes = request.getfixturevalue("changes")
    for _ in range(4):
        push(runner, holder, checkpoint := next(changes))
    kept = (tracker := tracker_of(runner, work)).latest.imprint.parts
    assert np.count_nonzero(kept) == min(room, BLOCKS) and kept.max() <= room
    flip(work / "state", 0)
    tracker.parts._room[:] = 1  # which shows that they are used, and that a wrong one is found
    with pytest.raises(AssertionError, match="BAD_SOURCE"):
        push(runner, holder, lend(runner, work, 9, checkpoint).checkpoint)


def exchange(source, target, checkpoint, change_have=lambda have: have, change_frame=lambda frame: frame):
    receiver, lengths = Receiver(target, JOB, checkpoint, Bounds()), []
    with closing(Sender(source, JOB, checkpoint)) as sender:
        for frame in sender.frames(receiver.want(sender.offer(change_have(receiver.have())))):
            lengths.append(len(frame.rows))
            receiver.take(change_frame(replace(frame, payload=memoryview(bytes(frame.payload)))))
    receiver.finish()
    receiver.close(resumable=False)
    return lengths


def test_a_frame_that_passes_another_block_off_as_unchanged_is_refused(runner, holder, changes):
    push(runner, holder, next(changes))
    with pytest.raises(BadCopy):
        exchange(runner, holder, next(changes), change_frame=lambda it: replace(it, sources=it.sources[::-1]))


def test_a_receiver_of_0_4_0_gets_short_frames_from_a_runner_and_from_a_holder(
    runner, holder, changes, tmp_path
):
    olds, first = [new_store(tmp_path / name) for name in "ab"], next(changes)
    for store in (holder, *olds):
        push(runner, store, first)
    assert exchange(runner, holder, second := next(changes)) == [BLOCKS]
    for source, old in zip((runner, holder), olds, strict=True):
        assert exchange(source, old, second, lambda have: type(have)(have.format, have.versions)) == [64, 64]
