"""How a job that has lost its host may fit on one that has no slot for it. Hosts and controllers agree on it.

It may take memory that other jobs were promised and do not use, and share their cores.
"""

from tidepool.model.fleet import Offer, Room
from tidepool.model.job import JobRecord
from tidepool.model.spec import JobSpec, Resources

JOBS_A_CORE = 2  # at most, so that every job keeps half its speed
# What a job may take before its host next measures it: for each of its first cores, and besides.
CORE_MARGIN_BYTES, MARGIN_CORES, MARGIN_BYTES = 205 << 20, 3, 96 << 20


def peak_memory(record: JobRecord) -> int:
    """As of its latest save or draft. 0 if that is not known."""
    uses = (record.use, record.draft_proposal.use if record.draft_proposal else None)
    return max((use.peak_memory for use in uses if use), default=0)


def unused_memory(record: JobRecord, spec: JobSpec) -> int:
    """What a restore is not expected to need of its `memory`."""
    needs, peak = record.needs, peak_memory(record)
    margin = peak // 16 + min(needs.cores, MARGIN_CORES) * CORE_MARGIN_BYTES + MARGIN_BYTES
    return max(needs.memory - peak - margin, 0) if peak and spec.snapshots else 0


def fits_by_sharing(needs: Resources, spec: JobSpec, offer: Offer, room: Room, unused: int) -> bool:
    """Disk aside. `unused` is the memory that it and the host's jobs leave of what they asked for.

    Only a snapshot can be taken at once, so no other job may count on that memory.
    """
    spare_cores = room.free.cores + (offer.jobs_a_core - 1) * offer.total.cores
    return (
        offer.jobs_a_core > 0
        and (room.slots > 0 or offer.slots >= offer.total.cores)  # fewer are its owner's own limit
        and needs.cores <= spare_cores
        and needs.memory <= room.free.memory + unused * spec.snapshots
    )
