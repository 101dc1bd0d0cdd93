"""A lent desktop, and the things that can happen to it."""

from collections.abc import Callable
from math import inf
from random import Random

from drills.chaos.agent import Agent
from drills.chaos.disk import Disk, Key
from drills.chaos.hardware import Hardware
from drills.chaos.layout import Desktop
from drills.chaos.servers import Servers
from tidepool.host.core import events
from tidepool.model.job import Cause, Outcome

STOP_SECONDS = 20.0  # in which a stopping agent must have captured its jobs


class Machine(Hardware):
    def __init__(self, world: Servers, desktop: Desktop, node: str) -> None:
        super().__init__(desktop, node)
        self.agent: Agent | None = None
        self._world = world
        self._is_scrapped = False
        self._stopping: Agent | None = None

    def start(self) -> None:
        self._world.network.unpowered.discard(self.node)
        if self.agent and self.agent is self._stopping:  # a restart cuts the stop short
            is_erased = self.desktop.lab in self._world.layout.erased  # so it may wait for others
            if is_erased or self._world.clock.now < self.leaves_since + STOP_SECONDS:
                self._world.oracle.work.destroyed(self)
            self._end(self.agent)
        if self.agent is None and not self._is_scrapped:
            self.silent_until = min(self.silent_until, self._world.clock.now)
            self.leaves_since = self.left_at = inf
            self.agent = Agent(self._world, self)
            self.port = self.agent.peers
            self.lend(self.is_lent)

    def kill(self, *, silently: bool = False) -> None:
        if agent := self.agent:
            self.agent = self.port = None
            self.in_memory = {}
            self._world.oracle.work.destroyed(self)
            if self.left_at == inf:
                self.silent_until = inf
            self._befall("its agent ended")
            for worker in agent.workers.values():
                worker.run.mishap, worker.run.is_executing = "its agent ended", False
                worker.run.has_place = False
            agent.jobs.kill()
            agent.process.kill(silently=silently)

    def power_off(self) -> None:
        self.kill(silently=True)
        self._world.network.unpowered.add(self.node)
        self.disk.lose_power(self._world.random)

    def shut_down(self) -> None:
        """The jobs get SIGTERM a moment before the agent does, and may seem to exit with any code."""
        agent, random = self.agent, self._world.random
        if agent is None or not agent.process.is_running:
            return self.kill()
        self._befall("its host shut down")
        seen, unseen = (Outcome(Cause.LOST),), (Outcome(Cause.EXITED, 0), Outcome(Cause.EXITED, 1))
        for worker in agent.workers.values():
            worker.run.was_signalled = True
            worker.signal(
                random.choice((*(seen if self.desktop.sees_signals else unseen), Outcome(Cause.KILLED)))
            )
        self._world.clock.after(random.uniform(0, 0.2), self._stop, agent)
        return None

    def stop_agent(self, going: events.Going = events.Going.STOP, then: Callable[[], object] = bool) -> None:
        """As a service is stopped: only the agent gets SIGTERM."""
        if agent := self.agent:
            self._stop(agent, going, then)

    def pause(self, *, jobs_too: bool = True, clock_too: bool = False) -> None:
        if self.agent:
            self.silent_until = inf
            self.agent.process.pause(clock_too=clock_too)
            if jobs_too:
                self.agent.jobs.pause()

    def resume(self) -> None:
        if agent := self.agent:
            self.silent_until = min(self.silent_until, self._world.clock.now)
            agent.jobs.resume()
            agent.process.resume()

    def lend(self, lending: bool, *, may_save: bool = True) -> None:
        self.is_lent = lending
        self.reclaimed_at = inf if lending else min(self.reclaimed_at, self._world.clock.now)
        if not lending:
            self._befall("its host was reclaimed")
            for worker in self.agent.workers.values() if self.agent else ():
                worker.run.was_reclaimed = True
        if agent := self.agent:
            owner = Random(f"{self.node} {self._world.clock.now}")  # so that the rest draw as they would
            agent.process.run(agent.tell, events.Lending(lending, saves=owner.random() < 0.8 and may_save))
            if not lending and owner.random() < 0.3:
                agent.process.after(owner.expovariate(1.0), agent.tell, events.MemoryWanted())

    def outgrow_a_job(self) -> None:
        """It passes its `memory` by so little that it can still be captured."""
        agent = self.agent
        runs = (each.run for each in agent.workers.values()) if agent else ()
        if agent and (run := next((each for each in runs if each.is_executing), None)):
            self._world.note("fault: a job passes its memory", run.job)
            run.mishap = "it passed its limit"
            passed = Outcome(Cause.MEMORY_LIMIT, used=self._world.oracle.records[run.job].needs.memory + 1)
            agent.process.run(agent.tell, events.PassedLimit(run.job, run.ticket, passed))

    def become(self, desktop: Desktop) -> None:
        self.former_desktops.append(self.desktop)
        self.desktop = desktop
        if agent := self.agent:
            agent.core.offer = desktop.offer
            for visit in list(agent.link.visits):  # so that it greets again
                agent.process.run(visit.end.abort)

    def corrupt(self, key: Key) -> None:
        self._world.oracle.before_damage(self, [key])
        self.disk.corrupt(key)
        self.has_been_broken = True

    def replace_disk(self, disk: Disk) -> None:
        """With an empty one or an old image. It stays off until it is started."""
        self.power_off()
        self._world.oracle.before_damage(self, list(self.disk.synced))
        self.disk = disk

    def scrap(self) -> None:
        """The end of a clone, and of whatever it was given in its twin's name."""
        self.replace_disk(Disk())
        self._is_scrapped = self.is_revoked = True

    def _stop(
        self, agent: Agent, going: events.Going = events.Going.STOP, then: Callable[[], object] = bool
    ) -> None:
        if self.agent is agent:
            self._befall("its host shut down")
            self.leaves_since = min(self.leaves_since, self._world.clock.now)
            for worker in agent.workers.values():
                worker.run.must_park = True
            agent.process.run(agent.tell, events.Leaving(going))
            if agent.process.is_running and not agent.core.may_leave(
                agent.process.now, is_heard=bool(agent.link.visits)
            ):
                self._stopping = agent
                self._world.clock.after(0.1, self._stop, agent, going, then)
            else:
                if agent.process.is_running:
                    is_erased = going is events.Going.REBOOT and self.desktop.lab in self._world.layout.erased
                    self._world.oracle.work.leaving(self, is_erased=is_erased)
                    self.left_at = self._world.clock.now
                self._end(agent)
                then()

    def _end(self, agent: Agent) -> None:
        agent.process.run(agent.tell, events.Shutdown())
        for visit in agent.link.visits:
            visit.end.close()
        self.kill()

    def _befall(self, mishap: str) -> None:
        for worker in self.agent.workers.values() if self.agent else ():
            worker.run.mishap = mishap
