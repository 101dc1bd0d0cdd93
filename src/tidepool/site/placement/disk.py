"""Whether a host's disk has room for a job's copy, and for a restore from it."""

from collections.abc import Sequence
from itertools import chain, islice

from tidepool.model.fleet import disk_with_copy, fixed_disk, shared_disk
from tidepool.model.job import Proposal
from tidepool.model.sharing import peak_memory
from tidepool.model.spec import Resources
from tidepool.site.fleet import Host
from tidepool.site.job import Job
from tidepool.site.state import CampusState


def disk_for(job: Job, host: Host, state: CampusState) -> int:
    """Its free disk, less the first copies of the other jobs that have chosen it, to hold or to run them."""
    free, holdings = host.unbooked.free.disk, host.holdings
    if host.booked_copies:
        free -= host.copies_to_come(job.id)
    for each in host.holder_of:
        if not (each in holdings and holdings[each].copies) and each != job.id:
            free -= state.jobs[each].stored_size
    return free


def is_short_of_disk(job: Job, state: CampusState) -> bool:
    """Whether some host has no room for its copy."""
    runner = state.runner_of(job)
    others = (host for host in state.fleet.hosts.values() if host.takes_more and host is not runner)
    return any(not host.has_base(job.id) and disk_for(job, host, state) < job.stored_size for host in others)


def lacks_disk_to_capture(job: Job, runner: Host) -> bool:
    """Its snapshots fail, and its host has set aside for them all the disk that copies leave."""
    if runner.room.free.disk or runner.offer is None:
        return False
    instance = job.instance_on(runner)
    return bool(instance and instance.trouble and not instance.is_declined and job.spec.snapshots)


def is_too_small_to_capture(job: Job, host: Host) -> bool:
    """By what it has used so far, its next snapshot could fit in neither the memory nor the disk there."""
    record, peak = job.record, peak_memory(job.record)
    if not (peak and job.spec.snapshots and host.offer):
        return False
    files = record.use.peak_disk if record.use else 0
    return files + peak > host.offer.total.disk - fixed_disk(job.spec) + max(host.spare_memory - peak, 0)


def disk_to_restore(job: Job, host: Host, holders: Sequence[Host]) -> int:
    """For its directory and its copy together."""
    copy = _copy_bytes(job, host, holders)
    return job.room_on(host, copy).disk + copy


def room_beside_copy(job: Job, host: Host, holders: Sequence[Host]) -> Resources:
    return job.room_on(host, _copy_bytes(job, host, holders))


def is_cramped_by_copy(job: Job, host: Host, holders: Sequence[Host], state: CampusState) -> bool:
    """Whether it would again be stopped for the disk that its copy takes. Two other labs would free that."""
    if job.run.outgrew != job.record.checkpoint or not disk_shared_with_copy(job, host, holders):
        return False

    def could_hold(other: Host) -> bool:
        return other in holders or (other.takes_more and disk_for(job, other, state) >= job.stored_size)

    labs = state.fleet.labs.values()
    able = (lab for lab in labs if any(each is not host and could_hold(each) for each in lab.hosts))
    return len(list(islice(able, 2))) < 2


def disk_that_no_host_lends(job: Job, proposal: Proposal, state: CampusState) -> int:
    """What a restore from that capture would need, if the hosts that suit the job all lend less. Or 0."""
    needs, copy = job.record.needs, proposal.stored or proposal.size
    likeliest_first = chain([state.runner_of(job)], state.fleet.hosts.values())
    lacking = 0  # a job that suits no host for now is saved all the same, for when one does again
    for host in likeliest_first:
        if host and not host.is_revoked:
            if job.could_be_restored_on(host, copy):
                return 0
            if job.could_run_on(host):
                lacking = disk_with_copy(needs.disk, copy, 0)
    return lacking


def disk_shared_with_copy(job: Job, host: Host, holders: Sequence[Host]) -> int:
    if not (holders and host.offer):
        return 0
    return shared_disk(job.record.needs.disk, _copy_bytes(job, host, holders), host.offer.total.disk)


def _copy_bytes(job: Job, host: Host, holders: Sequence[Host]) -> int:
    """`job.size` is compressed, and a copy is not."""
    if host in holders:
        return host.holdings[job.id].disk or job.size
    return (min(each.holdings[job.id].largest for each in holders) or job.size) if holders else 0


def can_fetch(job: Job, host: Host, holders: Sequence[Host], freed_disk: int = 0) -> bool:
    """Whether the host has the job's checkpoint, or can get it and still has the disk to run the job."""
    if not holders or host in holders:
        return True
    has_room = host.unbooked.free.disk + freed_disk >= disk_to_restore(job, host, holders)
    return has_room or host.has_base(job.id)
