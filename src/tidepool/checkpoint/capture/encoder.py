"""No one encoding suits all state, so each frame gets the best for it. See journal/packed-frames.md."""

from __future__ import annotations

from typing import NamedTuple

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture.shifts import WORTH_A_BASE, ShiftFinder
from tidepool.checkpoint.tables.arrays import Array, np, to_masks
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.messages import Encoding, Frame

_GOOD_RATIO = 32  # a frame that shrinks this much is not searched for shifted data


class Changes(NamedTuple):
    rows: Array
    sources: Array
    present: Array
    sent: Array
    pages: Array


def best_frame(changes: Changes, former: Array | None, shifts: ShiftFinder | None) -> Frame:
    """`former` has the same pages as they were, if those are still held."""
    rows, sources, present, sent, pages = changes
    outline = rows.tolist(), sources.tolist(), to_masks(sent).tolist()
    is_all_new = (sent == present).all(axis=1)
    if not (frame := None if former is None else xor_frame(changes, former)):
        kept = [-1] * len(rows) if is_all_new.all() else outline[1]
        frame = codec.packed_frame(
            outline[0], kept, outline[2], packs.pack(pages, np.repeat(rows, sent.sum(axis=1)))
        )
    # Data that has moved changes every page in its way, which scattered writes seldom do.
    may_have_moved = 4 * sent[is_all_new].sum() >= len(pages)
    if shifts and may_have_moved and len(frame.payload) * _GOOD_RATIO > pages.nbytes > 0:
        reference, patch = shifts.patch(pages, sources, len(frame.payload))
        if reference and len(patch) < WORTH_A_BASE * len(frame.payload):
            return Frame(*outline, Encoding.PATCH, reference, memoryview(patch))
    return frame


def xor_frame(changes: Changes, former: Array) -> Frame | None:
    """If a sample shows that it wins by much."""
    rows, sources, _, sent, pages = changes
    stride = codec.SAMPLE_STRIDE if len(pages) > 2 * codec.SAMPLE_STRIDE else 1
    gain, encoding = xor_gain(pages[::stride], former[::stride])
    if not gain:
        return None
    payload = codec.compress(codec.transform(encoding, pages, former))
    return Frame(rows.tolist(), sources.tolist(), to_masks(sent).tolist(), encoding, [], memoryview(payload))


def xor_gain(pages: Array, former: Array) -> tuple[float, Encoding]:
    """What knowing the former pages saves, as a share of the pages, and how. 0 unless it wins by much."""
    if not len(pages):
        return 0.0, Encoding.XOR
    choices = Encoding.XOR, Encoding.XOR_SHUFFLE
    size, best = min((len(codec.compress(codec.transform(each, pages, former))), each) for each in choices)
    packed = packs.packed_bytes(pages)
    return (packed - size) / pages.nbytes if size < WORTH_A_BASE * packed else 0.0, best
