"""MACs (`seal` on the wire) that only brokers can make. The core can trust what hosts bring back."""

import hmac
from contextlib import suppress

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from tidepool.model.access import admin_token_of
from tidepool.model.ids import JobId, submission_of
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


class LastIssued(msgspec.Struct, frozen=True):
    submission: int
    revocation: int


class Signer:
    """A former secret may be a thief's. It vouches only for the jobs and revocations of its own time."""

    def __init__(self, pool_secret: bytes, *former: bytes) -> None:
        self._secret = pool_secret
        self._former = tuple(map(Signer, former))
        self.former_until: LastIssued | None = None  # while a ledger has yet to be believed, there is no end

    def copy(self) -> "Signer":
        return Signer(self._secret, *(each._secret for each in self._former))

    @property
    def has_former(self) -> bool:
        return bool(self._former)

    @property
    def key_id(self) -> str:
        return self._mac("key")

    @property
    def admin_token(self) -> str:
        return admin_token_of(self._secret)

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
        is_ours = _same(saved.mac.partition("/")[0], expected.partition("/")[0])
        return is_ours or any(each.made_save(job, save) for each in self._former_for(job))

    def stamp(self, sequence: int, term: str) -> Stamp:
        return Stamp(sequence, term, self._mac("stamp", sequence, term))

    def counted(self, stamp: Stamp, last_revocation: int) -> Stamp:
        """A client's, whose MAC covers that count too."""
        return replace(stamp, mac=self._mac("stamp", stamp.sequence, stamp.term, last_revocation))

    def without_count(self, shown: Stamp, last_revocation: int) -> Stamp | None:
        """One that is false, or from an earlier release, stays as it is.

        One of a former secret goes, since a client needs no token to be heard.
        """
        if any(each.made_stamp(shown) for each in self._former):
            return None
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
        is_early = not self.former_until or shown.number <= self.former_until.revocation
        return _same(
            shown.mac, self._revocation_mac(shown.number, shown.kind, shown.name, shown.named_before)
        ) or (is_early and any(each.made_revocation(shown) for each in self._former))

    def made_segment(self, job: JobId, receipt: SegmentReceipt, series: int = 0) -> bool:
        return _same(
            receipt.mac, self.segment(job, receipt.stream, receipt.before, receipt.after, series).mac
        ) or any(each.made_segment(job, receipt, series) for each in self._former_for(job))

    def made_results(self, job: JobId, receipt: ResultsReceipt, series: int = 0) -> bool:
        return _same(receipt.mac, self.results(job, receipt.bundle, series).mac) or any(
            each.made_results(job, receipt, series) for each in self._former_for(job)
        )

    def made_stamp(self, stamp: Stamp) -> bool:
        return _same(stamp.mac, self.stamp(stamp.sequence, stamp.term).mac) or (
            not self.former_until and any(each.made_stamp(stamp) for each in self._former)
        )

    def _former_for(self, job: JobId) -> tuple["Signer", ...]:
        until = self.former_until
        return self._former if not until or int(submission_of(job)) <= until.submission else ()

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
