"""Gets what can be proved out of a damaged segment. Only its header names the output before it.

A segment's name is the hash of its header, so no guess here can pass for the truth.
"""

import re
from collections.abc import Iterable, Iterator

import zstandard

from tidepool.broker.vault import records
from tidepool.broker.vault.links import is_link
from tidepool.files import blobs, segments
from tidepool.files.blobs import HEADER_BYTES
from tidepool.model.job import Head

_ZSTD_MARK = re.compile(re.escape(zstandard.FRAME_HEADER))
MOST_PLACES = 4096  # at which a blob may begin, in one stretch


def rescue(head: Head, stretches: Iterable[bytes], ends: Iterable[Head]) -> bytes | None:
    """The segment that ends at `head`, or else just its header.

    `stretches` are the damaged bytes. `ends` are those of the sound segments, one of which came before it.
    """
    ends, header = {Head(), *ends}, None
    for stretch in stretches:
        for start in _places(stretch):
            stated = stretch[start : start + HEADER_BYTES]
            if blobs.name_of(stated) == head.digest:
                header = stated
            if content := _content(stretch[start + HEADER_BYTES : start + blobs.MAX_BLOB_BYTES]):
                _, length, digest = blobs.link_in(stated)
                for before in ends | {Head(length, digest if length else "")}:
                    if before.length + len(content) == head.length:
                        after, blob = segments.extend(before, content)
                        if after == head:
                            return blob
    return header


def pieces_in(stretches: Iterable[bytes]) -> Iterator[bytes]:
    """What may be a header, or a blob with nothing before it. Only a reader who wants its name can tell."""
    for stretch in stretches:
        for start in _places(stretch):
            stated = stretch[start : start + HEADER_BYTES]
            content = _content(stretch[start + HEADER_BYTES : start + blobs.MAX_BLOB_BYTES])
            if is_link(stated) and (
                content or stretch[:start][-records.FRAME_BYTES :].startswith(records.MARK)
            ):
                yield stated
            if content:
                yield blobs.encode(content)[1]


def _places(stretch: bytes) -> list[int]:
    """A file of its own begins with the blob. In a pack, the record's mark or the content's shows where."""
    marked = (found.start() + records.FRAME_BYTES for found in re.finditer(records.MARK, stretch))
    framed = (found.start() - HEADER_BYTES for found in _ZSTD_MARK.finditer(stretch, HEADER_BYTES))
    return sorted({0, records.FRAME_BYTES, *marked, *framed})[:MOST_PLACES]


def _content(frame: bytes) -> bytes:
    try:
        if 0 < zstandard.frame_content_size(frame) <= blobs.MAX_CONTENT_BYTES:
            return zstandard.ZstdDecompressor().decompress(frame)
    except zstandard.ZstdError:
        pass
    return b""
