"""Keeps a greeting within one message, however long its jobs have gone unsaved."""

from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from tidepool.model.host_messages import Holding, InstanceReport, Phase

MOST_RECEIPTS = 20_000  # about 4 MB


def abridged(holdings: Iterable[Holding]) -> Iterator[Holding]:
    """Past that many, an instance is reported as it was before it had any. Its whole report must follow."""
    left = MOST_RECEIPTS
    for holding in holdings:
        if (report := holding.instance) and (receipts := _receipts_in(report)):
            left -= receipts
            if left < 0:
                phase = Phase.FINISHING if report.ending else report.phase
                earlier = replace(report, phase=phase, proposal=None, draft=None, ending=None, receipts=())
                yield replace(holding, instance=earlier)
                continue
        yield holding


def _receipts_in(report: InstanceReport) -> int:
    return sum(len(each.receipts) for each in (report, report.proposal, report.draft, report.ending) if each)
