"""Only changed pages are hashed, and yet a block's name is the library's BLAKE3 hash of all its pages."""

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
    pages, present = np.frombuffer(b"".join(blocks), np.uint8).reshape(-1, PAGE), np.array(masks, "<u2")
    first = present & np.array([rng.getrandbits(16) for _ in masks], "<u2")
    known, hashes = np.zeros((len(masks), 16, 32), np.uint8), np.zeros((len(masks), 32), np.uint8)
    (calls := native.calls()).use_vectors(vectors)
    try:
        for given in (first, present & ~first):
            some = pages[to_flags(given)[to_flags(present)]]
            calls.hash_pages(*map(native.address, (some, present, given)), len(masks), native.address(known))
        calls.join_parts(native.address(known), native.address(present), len(masks), native.address(hashes))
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
    with pytest.raises(BadCopy):
        lend(runner, work, 9, checkpoint)
    push(runner, holder, checkpoint := lend(runner, work, 10, checkpoint).checkpoint)
    assert describe(restored(holder, checkpoint, work.parent)) == describe(work)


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
