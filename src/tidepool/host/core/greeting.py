"""Keeps a greeting within one message, however long its jobs have gone unsaved."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from tidepool.model.host_messages import Holding, InstanceReport, Phase

MOST_RECEIPTS, RECEIPT_BYTES = 20_000, 200


def abridged(holdings: Iterable[Holding]) -> Iterator[Holding]:
    """Past that many, an instance is reported as it was before it had any. Its whole report must follow."""
    left = MOST_RECEIPTS
    for holding in holdings:
        report = holding.instance
        receipts = _receipts_in(report) if report else 0
        sealed = sum(len(each.encoded) for each in holding.sealed) // RECEIPT_BYTES
        left -= receipts + sealed
        if report and receipts and left < 0:
            phase = Phase.FINISHING if report.ending else report.phase
            report = replace(report, phase=phase, proposal=None, draft=None, ending=None, receipts=())
        yield replace(holding, instance=report, sealed=()) if left < 0 and (receipts or sealed) else holding


def _receipts_in(report: InstanceReport) -> int:
    return sum(len(each.receipts) for each in (report, report.proposal, report.draft, report.ending) if each)
