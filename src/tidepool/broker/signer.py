"""MACs (`seal` on the wire) that only brokers can make. The core can trust what hosts bring back."""

import hmac
from contextlib import suppress

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.model.ids import JobId
from tidepool.model.job import (
    Checkpoint,
    CommittedSave,
    Head,
    Outcome,
    Output,
    ResultsReceipt,
    SegmentReceipt,
    Stamp,
    Stream,
)
from tidepool.model.platforms import Platform
from tidepool.model.revocations import Revocation, Revoked
from tidepool.model.spec import Bundle

SECRET_BYTES = 32


class Signer:
    def __init__(self, pool_secret: bytes) -> None:
        self._secret = pool_secret

    def segment(
        self, job: JobId, stream: Stream, before: Head, after: Head, series: int = 0
    ) -> SegmentReceipt:
        mac = self._receipt_mac(series, "segment", job, stream, before, after)
        return SegmentReceipt(stream, before, after, mac)

    def results(self, job: JobId, bundle: Bundle, series: int = 0) -> ResultsReceipt:
        return ResultsReceipt(bundle, self._receipt_mac(series, "results", job, bundle))

    def save(
        self,
        job: JobId,
        checkpoint: Checkpoint,
        end: Outcome | None,
        output: Output,
        platform: Platform | None,
    ) -> str:
        facts = ("save", job, checkpoint, end and (end.cause, end.exit_code), output)
        if not platform:
            return self._mac(*facts)
        # A holder of 0.4.0 keeps the MAC, and no field for the platform.
        return f"{self._mac(*facts, platform)}/{msgspec.json.encode(platform).decode()}"

    def made_save(self, job: JobId, save: CommittedSave) -> bool:
        saved = save.saved
        expected = self.save(job, saved.checkpoint, saved.end, save.output, saved.platform)
        return _same(saved.mac.partition("/")[0], expected.partition("/")[0])

    def stamp(self, sequence: int, term: str) -> Stamp:
        return Stamp(sequence, term, self._mac("stamp", sequence, term))

    def counted(self, stamp: Stamp, last_revocation: int) -> Stamp:
        """A client's, whose MAC covers that count too."""
        return replace(stamp, mac=self._mac("stamp", stamp.sequence, stamp.term, last_revocation))

    def without_count(self, shown: Stamp, last_revocation: int) -> Stamp:
        """One that is false, or from an earlier release, stays as it is."""
        is_ours = _same(shown.mac, self.counted(shown, last_revocation).mac)
        return self.stamp(shown.sequence, shown.term) if is_ours else shown

    def revocation(self, number: int, kind: Revoked, name: str, after: int) -> Revocation:
        return Revocation(number, kind, name, self._revocation_mac(number, kind, name, str(after)))

    def rescue_token(self, number: int) -> str:
        return self._mac("administrator", number)

    def sign_in_token(self, id_token: str) -> str:
        return self._mac("sign-in", id_token)

    def line_key(self, campus: str) -> str:
        return self._mac("line", campus)

    def ping_secret(self, host: str) -> str:
        return self._mac("ping", host)

    def forwarding_mark(self, follower: str) -> str:
        return f"{follower}/{self._mac('forwarding', follower)}"

    def made_forwarding_mark(self, mark: str) -> bool:
        return mark.isascii() and _same(mark, self.forwarding_mark(mark.partition("/")[0]))

    def made_revocation(self, shown: Revocation) -> bool:
        return _same(
            shown.mac, self._revocation_mac(shown.number, shown.kind, shown.name, shown.named_before)
        )

    def made_segment(self, job: JobId, receipt: SegmentReceipt, series: int = 0) -> bool:
        return _same(
            receipt.mac, self.segment(job, receipt.stream, receipt.before, receipt.after, series).mac
        )

    def made_results(self, job: JobId, receipt: ResultsReceipt, series: int = 0) -> bool:
        return _same(receipt.mac, self.results(job, receipt.bundle, series).mac)

    def made_stamp(self, stamp: Stamp) -> bool:
        return _same(stamp.mac, self.stamp(stamp.sequence, stamp.term).mac)

    def _revocation_mac(self, number: int, kind: Revoked, name: str, after: str) -> str:
        facts = ("withdrawal", number, kind, name)
        return f"{after}/{self._mac(*facts, after)}" if after else self._mac(*facts)

    def _receipt_mac(self, series: int, *facts: object) -> str:
        return f"{series}/{self._mac(*facts, series)}" if series else self._mac(*facts)

    def _mac(self, *facts: object) -> str:
        return blake3(msgspec.msgpack.encode(facts), key=self._secret).hexdigest(16)


def with_its_platform(save: CommittedSave) -> CommittedSave:
    """As far as its MAC says."""
    with suppress(msgspec.DecodeError):
        platform = msgspec.json.decode(save.saved.mac.partition("/")[2], type=Platform)
        return replace(save, saved=replace(save.saved, platform=save.saved.platform or platform))
    return save


def is_of_series(receipt: SegmentReceipt | ResultsReceipt, series: int) -> bool:
    """As far as it says itself."""
    return (receipt.mac.rpartition("/")[0] or "0") == str(series)


def _same(shown: str, expected: str) -> bool:
    return hmac.compare_digest(shown.encode(), expected.encode())
