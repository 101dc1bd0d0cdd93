"""Pages as an XOR with what they were, where that beats packing them. See journal/packed-frames.md."""

from __future__ import annotations

from tidepool.checkpoint import packs
from tidepool.checkpoint.capture.shifts import WORTH_A_BASE
from tidepool.checkpoint.tables.arrays import Array, to_masks
from tidepool.checkpoint.wire import codec
from tidepool.checkpoint.wire.messages import Encoding, Frame


def xor_frame(rows: Array, sources: Array, sent: Array, pages: Array, former: Array) -> Frame | None:
    """If a sample shows that it wins by much. `former` has the same pages as they were."""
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
