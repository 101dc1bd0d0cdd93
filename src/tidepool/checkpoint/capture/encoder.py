"""No one encoding suits all state, so each frame gets the best for it. See journal/delta-format.md."""

from __future__ import annotations

from typing import NamedTuple

from tidepool.checkpoint.capture.shifts import ShiftFinder
from tidepool.checkpoint.tables.arrays import Array, to_masks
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
    encoding = Encoding.PLAIN if former is None or not len(pages) else _best_encoding(pages, former)
    if former is not None and encoding is not Encoding.PLAIN:
        payload = codec.compress(codec.transform(encoding, pages, former))
        frame = Frame(*outline, encoding, [], memoryview(payload))
    else:
        kept = [-1] * len(rows) if is_all_new.all() else outline[1]
        frame = codec.plain_frame(outline[0], kept, outline[2], pages)
    # Data that has moved changes every page in its way, which scattered writes seldom do.
    may_have_moved = 4 * sent[is_all_new].sum() >= len(pages)
    if shifts and may_have_moved and len(frame.payload) * _GOOD_RATIO > pages.nbytes > 0:
        reference, patch = shifts.patch(pages, sources, len(frame.payload))
        if reference and len(patch) < len(frame.payload):
            return Frame(*outline, Encoding.PATCH, reference, memoryview(patch))
    return frame


def xor_gain(pages: Array, former: Array) -> float:
    """What knowing the former pages saves, as a share of the pages."""
    sizes = _sizes(pages, former)
    return (sizes[Encoding.PLAIN] - min(sizes.values())) / float(pages.nbytes)


def _sizes(pages: Array, former: Array) -> dict[Encoding, int]:
    choices = Encoding.PLAIN, Encoding.XOR, Encoding.XOR_SHUFFLE
    return {each: len(codec.compress(codec.transform(each, pages, former))) for each in choices}


def _best_encoding(pages: Array, former: Array) -> Encoding:
    stride = codec.SAMPLE_STRIDE if len(pages) > 2 * codec.SAMPLE_STRIDE else 1
    pages, former = pages[::stride], former[::stride]
    size, best = min((size, each) for each, size in _sizes(pages, former).items())
    return best if size < codec.INCOMPRESSIBLE * pages.nbytes else Encoding.PLAIN
