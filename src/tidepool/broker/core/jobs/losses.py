"""What a job has lost so far, and to what."""

from itertools import pairwise

from tidepool.model.job import FINAL_STATES, JobRecord
from tidepool.model.limits import MAX_HISTORY
from tidepool.model.views import InstanceView, Losses


def losses_of(record: JobRecord, instances: list[InstanceView], now: float) -> Losses:
    """From its instances that were not trials, oldest first."""
    latest = instances[-1]
    is_over = record.state in FINAL_STATES
    stopped_at = record.lost_at if record.runner else _stopped_at(latest)
    pairs = list(pairwise(instances))[len(instances) >= MAX_HISTORY :]  # a full history has a gap
    waiting = sum(max(0.0, after.started_at - (_stopped_at(before) or now)) for before, after in pairs)
    if stopped_at and not is_over:
        waiting += max(0.0, now - stopped_at)
    redone = sum(each.unsaved_seconds for each in (instances[:-1] if is_over else instances))
    saving = record.saved.cost.so_far if record.saved and record.saved.cost else 0.0
    return Losses(max(saving, record.use.saving_seconds if record.use else 0.0), redone, waiting)


def _stopped_at(instance: InstanceView) -> float | None:
    return instance.stopped_at or instance.ended_at
