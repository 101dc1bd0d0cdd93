"""Output as chains of immutable segments. The leader's core says who may write."""

from drills.chaos.program import LINE_BYTES, Lines, digest_of
from tidepool.broker.signer import SECRET_BYTES, Signer
from tidepool.model.ids import JobId
from tidepool.model.job import Head, SegmentReceipt, Stream

SIGNER = Signer(bytes(SECRET_BYTES))


def head_after(before: Head, lines: Lines) -> Head:
    return (
        Head(before.length + LINE_BYTES * len(lines), digest_of((before.digest, lines))[:16])
        if lines
        else before
    )


class Vault:
    def __init__(self) -> None:
        self.is_full = False
        self._streams: dict[tuple[JobId, Head], Lines] = {}

    def append(self, job: JobId, before: Head, lines: Lines) -> SegmentReceipt:
        after = head_after(before, lines)
        self._streams[job, after] = self.read(job, before) + lines
        return SIGNER.segment(job, Stream.STDOUT, before, after)

    def read(self, job: JobId, head: Head) -> Lines:
        return self._streams[job, head] if head.length else ()
