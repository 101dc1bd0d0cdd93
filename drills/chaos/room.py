"""Whether a job would fit on a host, by the manual's rules and from what is really there.

It uses neither the product's sums nor its agent's books, so that a fault in either shows.
"""

from drills.chaos.disk import stored
from drills.chaos.machine import Machine
from drills.chaos.world import World
from tidepool.model.job import JobRecord
from tidepool.model.spec import JobSpec


def fits(world: World, host: Machine, record: JobRecord, spec: JobSpec) -> bool:
    """With its copy, beside all that the host has or is being sent."""
    assert host.agent is not None
    offer, runs = host.desktop.offer, [worker.run for worker in host.agent.workers.values()]
    orders = [world.oracle.orders[run.ticket] for run in runs]
    at_work = [order.record.needs for run, order in zip(runs, orders, strict=True) if run.fate is None]
    if (
        len(at_work) >= offer.slots
        or record.needs.cores + sum(each.cores for each in at_work) > offer.total.cores
        or record.needs.memory + sum(each.memory for each in at_work) > offer.total.memory
    ):
        return False
    lent, copy = offer.total.disk, record.saved.size if record.saved else 0
    taken = sum(_files(each.record, each.spec) for each in orders) + _copies(world, host, but=record)
    taken += max((each.record.needs.memory for each in orders if each.spec.snapshots), default=0)
    if record.needs.disk + copy > lent:  # its copy then counts within its `disk`
        return 2 * copy <= lent and not taken
    wanted = _files(record, spec) + copy
    wanted += _overflow(spec, lent - wanted) + (spec.first_files.size if spec.first_files and not copy else 0)
    return taken + min(wanted, lent) <= lent


def _files(record: JobRecord, spec: JobSpec) -> int:
    """What is mounted lies there packed and unpacked."""
    return record.needs.disk + 2 * sum(bundle.size for bundle in spec.mounted)


def _overflow(spec: JobSpec, beyond_files: int) -> int:
    return min(spec.memory, max(beyond_files, 0) // 2) if spec.snapshots else 0


def _copies(world: World, host: Machine, but: JobRecord) -> int:
    """One that the ledger has outlived is no excuse, since the pool is free to delete it."""
    assert host.agent is not None
    total = stored(
        (job, state.size)
        for (job, checkpoint), state in host.disk.written.items()
        if (job, checkpoint) != (but.id, but.checkpoint)
        if not world.oracle.records[job].has_outlived(checkpoint)
    )
    arriving = (each.order for each in host.agent.peers.sessions.values() if not each.is_sending)
    return total + sum(order.size for order in arriving if not order.in_memory and order.job != but.id)
