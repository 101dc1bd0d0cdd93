"""What `--crowd` brings: more work than slots, jobs that suit few hosts, and hosts that must be left."""

from dataclasses import replace as changed
from functools import partial
from random import Random

from msgspec.structs import replace

from drills.chaos.layout import MIB, SLOT, Layout
from drills.chaos.program import Program
from drills.chaos.upkeep import Upkeep
from drills.chaos.users import random_spec
from drills.chaos.world import World
from tidepool.model.spec import JobSpec

WATCHED_SECONDS = 330.0  # after the faults, with jobs lingering, a host drained and labs closing
CLOSES_AT = 400


def with_late_closings(layout: Layout, random: Random) -> Layout:
    """So late that their jobs are to leave once the faults have stopped."""
    plans = tuple(
        replace(
            plan,
            labs=tuple(
                replace(lab, closes_at=random.choice((None, None, None, CLOSES_AT))) for lab in plan.labs
            ),
        )
        for plan in layout.plans
    )
    return changed(layout, plans=plans, tuning=replace(layout.tuning, evacuate_seconds=600.0))


def demanding_spec(random: Random, world: World) -> JobSpec:
    """For one of the pool's hosts, and perhaps for all of it."""
    spec, host = random_spec(random, world), random.choice(world.layout.desktops)
    program = replace(
        Program.of(spec), grows_to=random.choice((0, 0, 60, 96)) * MIB, lingers=random.random() < 0.5
    )
    return replace(
        spec,
        command=program.spec().command,
        labels=random.choice(((), host.labels)),
        cores=random.choice((1, 1, host.slots)),
        memory=random.choice((spec.memory, spec.memory, host.offer.total.memory)),
        disk=random.choice((SLOT.disk, SLOT.disk, 200 * MIB)),
        array=random.choice((None, None, 3, 8)),
    )


class Crowd(Upkeep):
    def __init__(self, world: World, random: Random) -> None:
        super().__init__(world, random)
        self.host_faults.remove(self.revoke_host)  # it may be the only one that suits a job
        self.host_faults += [self.cut_pair] * 6
        self._drained = ""

    def cut_pair(self) -> None:
        one, other = (
            self._pick().node,
            self._random.choice((self._pick().node, self._random.choice(self._nodes))),
        )
        self._block([one], [other])

    def drain_a_busy_host(self) -> None:
        self._drained = self._pick().desktop.name
        self._say("a host is drained after the faults", self._drained)
        self._world.clients.spawn(partial(self._set_drained, self._drained, True))

    def end_that_drain(self) -> None:
        self._world.clients.spawn(partial(self._set_drained, self._drained, False))
