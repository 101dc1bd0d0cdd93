"""Planned events that `--upkeep` mixes in with the faults: drains and class changes."""

from random import Random

from drills.chaos.faults import Faults
from drills.chaos.process import sleep
from drills.chaos.world import World

RUSH_SHARE = 0.6  # of a lab's hosts


class Upkeep(Faults):
    def __init__(self, world: World, random: Random) -> None:
        super().__init__(world, random)
        self.host_faults += [self.drain, self.rush] * 6  # so that most seeds draw them
        self._ended_drains: set[str] = set()  # before any old ledger came back

    def drain(self) -> None:
        desktop = self._pick().desktop
        name = self._random.choice((desktop.name, desktop.lab))
        self._say("a host or lab is drained", name)
        self._world.clients.spawn(self._drain_for, name, self._duration())

    def rush(self) -> None:
        world, seconds = self._world, self._random.uniform(3, 25)
        self._say("a class is about to begin", f"in {seconds:.1f} s")
        world.clock.after(seconds, self._strike, self._begin_class, [])

    def end_revived_drains(self) -> None:
        """An old ledger brings back the drains of its day, and only an administrator can end them again."""
        for view in self._world.ledger.reread().drainer.views():
            if view.name in self._ended_drains:
                self._world.clients.spawn(self._set_drained, view.name, False)

    def _begin_class(self) -> None:
        lab = self._victim("a class begins").desktop.lab
        for machine in self._world.machines.values():
            if machine.desktop.lab == lab and self._random.random() < RUSH_SHARE:
                machine.power_off()
                self._later(machine.start)

    async def _drain_for(self, name: str, seconds: float) -> None:
        await self._set_drained(name, True)
        self._ended_drains.discard(name)
        await sleep(seconds)
        await self._set_drained(name, False)
        if not self._world.oracle.ledger_went_back:
            self._ended_drains.add(name)

    async def _set_drained(self, name: str, drained: bool) -> None:
        self._world.oracle.ever_drained.add(name)
        await self._administer(lambda core: core.drainer.set(name, drained))
