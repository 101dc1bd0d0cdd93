"""A stream of output is a chain of immutable blobs, each naming the head before it (rule 2)."""

from tidepool.files import blobs
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.ids import Digest
from tidepool.model.job import Head

SEGMENT_BYTES = blobs.PART_BYTES


def extend(before: Head, content: bytes) -> tuple[Head, bytes]:
    """The head after `content`, and the segment that leads to it."""
    digest, blob = blobs.encode(content, before)
    return Head(before.length + len(content), digest), blob


def ends_of(digest: Digest, blob: bytes) -> tuple[Head, Head]:
    """The heads before and after a segment. Its header is enough."""
    size, _, before = blobs.read_header(digest, blob)
    if size == 0 or bool(before.length) != bool(before.digest):
        raise TidepoolError(Code.INVALID, f"The blob {digest[:12]} is not a segment of output.")
    return before, Head(before.length + size, digest)


def head_before(head: Head, blob: bytes) -> Head:
    """One step back along a chain. Lengths strictly fall, so every walk ends."""
    before, after = ends_of(head.digest, blob)
    if after != head:
        raise TidepoolError(Code.INVALID, f"The segment {head.digest[:12]} does not end where it should.")
    return before
