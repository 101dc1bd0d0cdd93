"""Whether a job's directory lives in memory or on the owner's disk. It need not outlive its host.

In memory, a state that changes fast is never written back, which would stall the job and wear the disk. But a
directory cannot move while its job runs, so one that outgrows its memory costs the work that is not saved:

- If the job's `memory` and whole `disk` fit its share of the host, it lives in memory, and cannot outgrow it.
- Otherwise only a job with a footprint does: a VM, or one that has been seen to rewrite much. Both are saved.
  It may take more than its share. That can idle a slot, which costs less than a job that is stalled.
"""

from tidepool.drivers.traits import traits_of
from tidepool.model.flavours import QEMU_MEMORY_BYTES
from tidepool.model.fleet import Offer, least_room
from tidepool.model.job import JobRecord
from tidepool.model.spec import JobSpec, Resources

MOST_SLACK = 2  # times the footprint
VM_OVERHEAD_BYTES = 384 << 20  # QEMU itself, and the first writes to the guest's disk


def footprint_of(record: JobRecord, spec: JobSpec) -> int:
    if not traits_of(spec).has_guest:
        return record.footprint
    given = spec.inputs.size if spec.inputs else 0
    return max(record.footprint, spec.memory + VM_OVERHEAD_BYTES + 2 * given)


def most_room(needs: Resources, spec: JobSpec) -> int:
    """The memory that a job and its directory cannot outgrow.

    A VM's files are on its drive, and at its end in a parcel too.
    """
    return needs.memory + needs.disk + (needs.disk + QEMU_MEMORY_BYTES) * traits_of(spec).has_guest


def memory_room(needs: Resources, spec: JobSpec, footprint: int, offer: Offer, free_memory: int) -> int:
    """What to set aside for a job and its directory together, or 0 if the directory goes on the disk."""
    slots_share = offer.total.memory * min(needs.cores, offer.slots) // offer.slots
    share = min(max(needs.memory, slots_share), free_memory)
    if most_room(needs, spec) <= share:
        return most_room(needs, spec)
    if 0 < least_room(footprint) <= free_memory:
        return max(least_room(footprint), min(share, max(needs.memory, MOST_SLACK * footprint)))
    return 0
