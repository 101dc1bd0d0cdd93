"""The share of a link that a job could have had, beside other jobs' copies that are at least as urgent."""

from collections.abc import Iterator

from drills.chaos.machine import Machine
from drills.chaos.peers import Session
from drills.chaos.world import World
from tidepool.model.job import JobRecord
from tidepool.model.reasons import Reason
from tidepool.policy.bandwidth import Priority
from tidepool.policy.links import Plans


def plans_in_force(world: World) -> Plans:
    """A fault may have changed the budgets for good."""
    assert world.leader is not None
    return Plans(world.leader.members.plans())


def left_for_restore(world: World, record: JobRecord, keepers: list[Machine], host: Machine) -> float:
    """Of the uplink into that host's campus, if its copy must come that way."""
    campus = host.desktop.campus
    if not keepers or any(each.desktop.campus == campus for each in keepers):
        return 1.0
    taken = sum(
        each.rate
        for each in _ahead_of(world, record, Priority.RESTORE)
        if each.agent.machine.desktop.campus
        != campus
        == world.machines[each.order.target.name].desktop.campus
    )
    return max(0.0, 1 - taken / plans_in_force(world).uplink_budget(campus))


def left_for_first_save(world: World, record: JobRecord) -> float:
    """Of its campus's relay, if `status` says that it waits for a link."""
    if record.saved or record.reason_code != Reason.SAVE_WAITS_FOR_LINK:
        return 1.0
    plans, campus = plans_in_force(world), record.campus or ""
    taken = sum(
        each.rate
        for each in _ahead_of(world, record, Priority.FIRST_SAVE)
        if each.order.rendezvous and each.order.rendezvous.relay == f"{campus}-site"
    )
    return max(0.0, 1 - taken / max(plans.campus(campus).host_link, plans.uplink_budget(campus)))


def _ahead_of(world: World, record: JobRecord, priority: Priority) -> Iterator[Session]:
    """Only those whose two ends have met, and so whose bytes move."""
    for agent in filter(None, (each.agent for each in world.machines.values())):
        for each in agent.peers.sessions.values():
            if (
                each.is_sending
                and each.other
                and each.order.job != record.id
                and each.order.priority <= priority
            ):
                yield each
