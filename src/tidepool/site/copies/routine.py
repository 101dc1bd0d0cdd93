"""The two reports of an ordinary save that leave nothing to decide, and so need no look at the job."""

from msgspec.structs import replace

from tidepool.model.host_messages import Holding
from tidepool.site.fleet import Host
from tidepool.site.job import Job, RunPhase
from tidepool.site.links.transfers import Transfers


def settles_quietly(
    transfers: Transfers, job: Job, host: Host, before: Holding | None, report: Holding
) -> bool:
    """True if all that the report calls for has been done."""
    if before is None or job.run.phase is not RunPhase.RUNNING or job.changing or not host.local:
        return False
    if report.instance:
        return not transfers.of(job) and _only_acknowledges(job, before, report)
    shipment, capture = transfers.of(job).get(host), job.save.to_be_saved
    if not (shipment and capture and host in job.save.holders):
        return False
    has_both = report.copies == (job.record.checkpoint, capture.proposal.checkpoint)
    if not (has_both and _is_next(transfers, job, host)):
        return False
    transfers.tidy(job)
    return _is_next(transfers, job, host) and host not in transfers.of(job)


def _is_next(transfers: Transfers, job: Job, first: Host) -> bool:
    """Whether the other holder is about to report its copy."""
    others = (transfers.of(job).get(host) for host in job.save.holders if host is not first)
    return any(each and each.is_brief and each.rate for each in others)


def _only_acknowledges(job: Job, before: Holding, report: Holding) -> bool:
    """The runner has heard that its capture was saved."""
    old, new = before.instance, report.instance
    if not (old and new and old.proposal and old.proposal.checkpoint == job.record.checkpoint):
        return False
    expected = replace(
        old,
        proposal=None,
        draft=None,
        ran_seconds=new.ran_seconds,
        shared_seconds=new.shared_seconds,
        growth=new.growth,
        due_in=new.due_in,
    )
    kept = tuple(each for each in report.in_memory if each == job.record.checkpoint)
    is_as_expected = report == replace(before, sequence=report.sequence, instance=expected, in_memory=kept)
    return is_as_expected and not old.proposal.must_be_saved
