"""A large delta travels in long frames, whose buffers are used again."""

import numpy as np
import pytest
from msgspec.structs import replace

from tests.checkpoint.copy_helpers import (
    JOB,
    MIB,
    PAGE,
    describe,
    lend,
    new_store,
    push,
    restored,
    tracker_of,
)
from tests.checkpoint.test_copy_packs import KINDS, content
from tests.checkpoint.test_copy_parts import exchange
from tidepool.checkpoint import packs
from tidepool.checkpoint.capture import outlook, sealed
from tidepool.checkpoint.errors import NoCopy
from tidepool.checkpoint.wire.buffers import Buffers
from tidepool.checkpoint.wire.messages import LONG_FRAME_PAGES, MAX_FRAME_BYTES, MAX_PAYLOAD_BYTES

SIZE = 32 * MIB


def mixed(seed):
    return b"".join(content(kind, SIZE // len(KINDS), seed) for kind in KINDS if kind != "text") + content(
        "noise", SIZE // len(KINDS), seed + 9
    )


@pytest.fixture
def first(runner, holder, work, monkeypatch):
    monkeypatch.setattr(outlook, "SMALL_BYTES", 0)
    monkeypatch.setattr(sealed, "_LEAST_LONG_FRAMES", 2)
    (work / "state").write_bytes(mixed(0))
    push(runner, holder, checkpoint := lend(runner, work, 1).checkpoint)
    runner.drop(JOB, checkpoint)
    return checkpoint


def frames_of(source, target, checkpoint, change_have=lambda have: have):
    seen = []

    def note(frame):
        seen.append((frame.encoding, sum(map(int.bit_count, frame.sent)) * PAGE, bool(frame.seal)))
        return frame

    exchange(source, target, checkpoint, change_have, note)
    return seen


def test_long_frames_are_kept_and_passed_on_with_their_seals(runner, holder, work, tmp_path, first):
    push(holder, second := new_store(tmp_path / "second"), first)
    (work / "state").write_bytes(mixed(1))
    frames = frames_of(runner, holder, checkpoint := lend(runner, work, 2, first).checkpoint)
    assert max(size for _, size, _ in frames) > MAX_FRAME_BYTES and all(sealed for *_, sealed in frames)
    assert frames_of(holder, second, checkpoint) == frames
    assert describe(restored(second, checkpoint, tmp_path)) == describe(work)


@pytest.mark.parametrize("sender", ["runner", "holder"])
def test_a_host_of_0_5_1_is_sent_no_long_frame(runner, holder, work, tmp_path, first, sender):
    push(holder, old := new_store(tmp_path / "old"), first)
    (work / "state").write_bytes(mixed(1))
    push(runner, holder, checkpoint := lend(runner, work, 2, first).checkpoint)
    source = runner if sender == "runner" else holder
    frames = frames_of(source, old, checkpoint, lambda have: replace(have, takes_packs=False))
    assert max(size for _, size, _ in frames) < MAX_FRAME_BYTES
    assert describe(restored(old, checkpoint, tmp_path)) == describe(work)


def test_data_that_has_moved_is_found_in_a_large_delta(runner, holder, work, tmp_path, first):
    (work / "state").write_bytes(b"seven b" + mixed(0))
    second = lend(runner, work, 2, first)
    assert max(push(runner, holder, second.checkpoint), second.delta_size) < SIZE // 10
    assert describe(restored(holder, second.checkpoint, tmp_path)) == describe(work)


def test_a_held_page_that_rots_after_the_seal_is_never_sent(runner, holder, work, first):
    (work / "state").write_bytes(mixed(1))
    checkpoint, held = lend(runner, work, 2, first).checkpoint, tracker_of(runner, work).held
    held._memory[int(tracker_of(runner, work).latest.holding().used[-1]) * PAGE] ^= 1
    with pytest.raises(NoCopy):
        exchange(runner, holder, checkpoint)
    assert holder.versions(JOB) == (first,) and held.is_damaged


def test_a_buffer_is_used_again_only_once_nothing_refers_to_it():
    buffers = Buffers()
    view = buffers.take(packs.room_for(LONG_FRAME_PAGES))[5:9].data
    view[:] = b"kept"
    buffers.take(MAX_PAYLOAD_BYTES)[:] = 1
    assert view == b"kept"
    del view
    assert np.asarray(buffers.take(MAX_PAYLOAD_BYTES))[5:9].tobytes() == b"kept"
