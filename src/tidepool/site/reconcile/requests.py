"""How long a save that a job's owner has asked for is awaited. A hold waits for it, so every wait ends."""

from tidepool.model.host_messages import InstanceReport
from tidepool.model.spec import VM
from tidepool.site.copies.save import Asked
from tidepool.site.job import Job
from tidepool.site.state import CampusState

LEAST_SECONDS = 2.0
TROUBLE_SECONDS = 10.0  # what declines a snapshot often lasts a moment
CAPTURE_SECONDS = 120.0
SLOW_SNAPSHOT = "A snapshot has been under way"  # as hosts begin that trouble, which says that one will come
SMALL_FILES_BYTES_A_SECOND, MOST_SEEKING_SECONDS = 100e3, 1800.0


def follow_request(job: Job, now: float) -> Asked | None:
    request, save = job.record.pending_save, job.save
    if request is None:
        save.follow_request(None)
    elif save.asked is None or save.asked.version != request.version:
        save.follow_request(Asked(request.version, now, now - job.unsaved_since))
    return save.asked


def is_met(job: Job, asked: Asked) -> bool:
    saved = job.record.saved
    return saved is not None and (saved.end is not None or job.save.saved_at > asked.at <= job.save.safe_at)


def is_overdue(job: Job, asked: Asked, instance: InstanceReport, state: CampusState) -> bool:
    """Where nothing says that a save will come, it is awaited for no longer than the work that it is for."""
    is_troubled = instance.trouble and not instance.trouble.startswith(SLOW_SNAPSHOT)
    if job.has_nowhere_to_save or (is_troubled and not job.save.capture):
        allowed = min(max(asked.at_risk, LEAST_SECONDS), TROUBLE_SECONDS)
    elif job.save.capture or job.spec.snapshots or job.spec.runtime == VM:
        checked = sum(bundle.size for bundle in job.spec.mounted)  # before a capture counts
        allowed = CAPTURE_SECONDS + (job.size + checked) / state.tuning.slowest_disk
        allowed += min(checked / SMALL_FILES_BYTES_A_SECOND, MOST_SEEKING_SECONDS)
        allowed += asked.at_risk if job.save.capture else 0.0
    else:
        allowed = min(max(asked.at_risk, LEAST_SECONDS), CAPTURE_SECONDS)
    return state.clock.reached(asked.at + allowed)
