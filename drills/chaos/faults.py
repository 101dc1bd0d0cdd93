"""What goes wrong. Each seed draws only some kinds, since a few at a time reach more than all at once."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from itertools import product
from random import Random

from msgspec.structs import replace

from drills.chaos.broker import LEDGER, Broker
from drills.chaos.controller import Controller
from drills.chaos.disk import Disk
from drills.chaos.layout import Desktop
from drills.chaos.machine import Machine
from drills.chaos.process import sleep
from drills.chaos.world import CLIENTS, World
from tidepool.broker.core import BrokerCore
from tidepool.host.core.events import Probed
from tidepool.model.job import Cause, Outcome
from tidepool.model.site_messages import Change, Claim, Note, Save, SetHolders
from tidepool.model.views import Member, Role

MONTH = 30 * 86_400.0


class Faults:
    def __init__(self, world: World, random: Random) -> None:
        self._world = world
        self._random = random
        self._repairs: dict[object, Callable[[], object]] = {}
        self._has_stopped = False
        self._suspects: list[str] = []
        self._images: dict[str, Disk] = {}
        self.server_faults: list[Callable[[], None]] = [
            self.crash_server,
            self.pause_server,
            self.pause_all_servers,
            self.crash_all_servers,
            self.split_servers,
            self.depose_leader,
            self.doubt_writes,
            self.jump_wall_clock,
            self.reset_connection,
            self.change_links,
        ]
        self.host_faults: list[Callable[[], None]] = [
            self.kill_agent,
            self.power_off_host,
            self.power_off_lab,
            self.shut_down_host,
            self.pause_host,
            self.reclaim_host,
            self.revoke_host,
            self.break_host,
            self.kill_job,
            self.fill_disk,
            self.corrupt_copies,
            self.wipe_host,
            self.bring_back_old_disk,
            self.isolate_node,
            self.cut_off_campus,
            self.split_at_random,
            self.slow_node,
            self.repeat_messages,
            self.raise_firewall,
            self.break_sandbox,
            self.enrol_host,
        ]

    def plan(self, kinds: list[Callable[[], None]], seconds: float) -> None:
        random = self._random
        kinds = random.sample(kinds, min(len(kinds), random.choice((2, 4, 8, 30))))
        at, gap = 3.0, random.choice((1.5, 4.0, 10.0))
        while (at := at + random.expovariate(1 / gap)) < seconds:
            self._world.clock.at(at, random.choice(kinds))
        self._world.on_change = partial(self._ambush, kinds, random.choice((0.0, 0.1, 0.4)))

    def stop(self) -> None:
        self._world.log("** the faults stop")
        self._has_stopped = True
        self._world.oracle.faults_stopped_at = self._world.clock.now
        for token in list(self._repairs):
            self._repair(token)

    def crash_server(self) -> None:
        self._crash(self._random.choice(self._servers), self._duration())

    def crash_all_servers(self) -> None:
        seconds = self._duration()
        for server in self._servers:
            self._crash(server, seconds + self._random.uniform(0, 2))

    def pause_server(self) -> None:
        self._pause(self._random.choice(self._servers), self._duration())

    def pause_controller(self, seconds: float) -> None:
        self._pause(self._random.choice(list(self._world.controllers.values())), seconds)

    def pause_all_servers(self) -> None:
        seconds = self._duration()
        for server in self._servers:
            self._pause(server, seconds)

    def split_servers(self) -> None:
        self._split([LEDGER, CLIENTS, *(server.name for server in self._servers)])

    def depose_leader(self) -> None:
        self._say("the leader's lease is lost")
        self._world.ledger.term, self._world.ledger.lease_ends = "", 0.0

    def doubt_writes(self) -> None:
        self._say("writes go unanswered")
        self._set_for_a_while(self._world.ledger, "doubtful_share", 0.2, 0.0)

    def jump_wall_clock(self) -> None:
        node = self._random.choice(self._servers).name
        self._say("a wall clock jumps", node)
        self._world.wall_errors[node] = self._random.choice(
            (-MONTH, MONTH, 0.0, self._random.uniform(-90, 90))
        )

    def reset_connection(self) -> None:
        if ends := [end for end in self._world.network.ends if end.process.is_running]:
            end = self._random.choice(ends)
            self._say("a connection breaks", end.process.node, end.peer.process.node)
            end.abort()

    def kill_agent(self) -> None:
        machine = self._victim("an agent is killed")
        machine.kill()
        self._later(machine.start)

    def power_off_host(self) -> None:
        machine = self._victim("a host loses power")
        machine.power_off()
        self._later(machine.start)

    def power_off_lab(self) -> None:
        lab, seconds = self._victim("a lab loses power").desktop.lab, self._duration()
        for machine in self._world.machines.values():
            if machine.desktop.lab == lab:
                machine.power_off()
                self._later(machine.start, seconds + self._random.uniform(0, 3))

    def shut_down_host(self) -> None:
        machine = self._victim("a host shuts down")
        machine.shut_down()
        self._later(lambda: self._world.clock.after(0.5, machine.start))

    def pause_host(self) -> None:
        machine, jobs_too = self._victim("a host is paused"), self._random.random() < 0.6
        machine.pause(jobs_too=jobs_too, clock_too=jobs_too and self._random.random() < 0.3)
        self._later(machine.resume)

    def reclaim_host(self) -> None:
        machine = self._victim("a host is reclaimed")
        machine.lend(False)
        self._later(lambda: machine.lend(True))

    def revoke_host(self) -> None:
        """Never the last host that can do a job, nor one of the last two that peers can dial."""
        world, machine = self._world, self._pick()
        others = [
            each.desktop for each in world.machines.values() if each is not machine and not each.is_revoked
        ]
        if sum(each.dialable for each in others) >= 2 and any(
            each.labels and each.dialable for each in others
        ):
            self._say("a host is revoked", machine.node)
            machine.is_revoked = True
            world.clients.spawn(self._revoke, machine.node)

    def repeat_revocations(self) -> None:
        """As the manual asks after a recovery, since an old ledger may have lost them."""
        for machine in self._world.machines.values():
            if machine.is_revoked:
                self._world.clients.spawn(self._revoke, machine.node)

    def break_host(self) -> None:
        trouble = self._random.choice((Cause.HOST_FAULT, Cause.CANNOT_START))
        machine = self._victim("a host fails every start")
        machine.has_been_broken = True
        self._set_for_a_while(machine, "trouble", trouble, None)

    def kill_job(self) -> None:
        agent = self._victim("a job is killed from outside").agent
        for worker in list(agent.workers.values())[:1] if agent else []:
            if worker.run.is_executing:
                worker.run.fate = Outcome(Cause.KILLED)
                worker.signal(worker.run.fate)

    def fill_disk(self) -> None:
        self._set_for_a_while(self._victim("a disk fills").disk, "is_full", True, False)

    def corrupt_copies(self) -> None:
        machine = self._victim("copies rot")
        for key in list(machine.disk.written):
            if self._random.random() < 0.7:
                machine.corrupt(key)

    def wipe_host(self) -> None:
        machine = self._victim("a host is wiped")
        machine.replace_disk(Disk())
        self._later(machine.start)

    def bring_back_old_disk(self) -> None:
        if not self._images or self._random.random() < 0.3:
            machine = self._pick()
            self._images[machine.node] = machine.disk.image()
            return
        node, image = self._random.choice(list(self._images.items()))
        self._say("an old disk comes back", node)
        self._world.machines[node].replace_disk(image.image())
        self._later(self._world.machines[node].start)

    def isolate_node(self) -> None:
        self._block([self._random.choice((self._pick().node, self._random.choice(self._nodes)))], self._nodes)

    def cut_off_campus(self) -> None:
        campus = self._pick().desktop.campus
        inside = [node for node in self._nodes if node.startswith(campus)]
        self._block(
            [node for node in inside if node in self._world.machines or self._random.random() < 0.7],
            self._nodes,
        )

    def cut_from_brokers(self, campus: str, seconds: float) -> None:
        """With its controller. Sometimes the hosts, or only some of them, can still reach the rest."""
        inside = [node for node in self._nodes if node.startswith(campus)]
        share = self._random.choice((1.0, 1.0, 1.0, 0.7, 0.0))
        cut = [node for node in inside if node not in self._world.machines or self._random.random() < share]
        if not self._has_stopped:
            self._block(cut, [node for node in self._nodes if node not in inside], seconds)

    def strike(self, machine: Machine) -> None:
        kinds = (self.kill_agent, self.power_off_host, self.power_off_lab, self.reclaim_host, self.pause_host)
        self._strike(self._random.choice((*kinds, self.shut_down_host)), [machine.node])

    def split_at_random(self) -> None:
        self._split(self._nodes)

    def slow_node(self) -> None:
        node, slow = self._random.choice(self._nodes), self._world.network.slow
        self._say("a node's messages are delayed", node)
        slow[node] = self._random.choice((0.3, 1.5, 4.0))
        self._later(lambda: slow.pop(node, None))

    def repeat_messages(self) -> None:
        self._say("messages are repeated")
        self._set_for_a_while(self._world, "repeat_share", 0.2, 0.0)

    def raise_firewall(self) -> None:
        machine = self._victim("a firewall goes up")
        self._set_for_a_while(machine, "is_dialable", False, machine.desktop.dialable)

    def break_sandbox(self) -> None:
        machine = self._victim("a sandbox cannot start")
        machine.has_been_broken = True
        if agent := machine.agent:
            agent.process.run(agent.tell, Probed("no bubblewrap"))
            self._later(lambda: agent.process.run(agent.tell, Probed("")))

    def enrol_host(self) -> None:
        world, beside = self._world, self._pick().desktop
        lab = self._random.choice((beside.lab, f"{beside.campus}-new"))
        desktop = Desktop(world.new_id(f"{lab}-late"), beside.campus, lab)
        self._say("a host enrols", desktop.name)
        world.clients.spawn(self._enrol, desktop)

    def change_links(self) -> None:
        plan = replace(self._random.choice(self._world.layout.plans), share=self._random.choice((0.3, 1.0)))
        self._say("a campus's budgets change", plan.name)
        self._world.clients.spawn(self._administer, lambda core: core.members.apply_plans([plan]))

    @property
    def _servers(self) -> list[Broker | Controller]:
        return [*self._world.brokers.values(), *self._world.controllers.values()]

    @property
    def _nodes(self) -> list[str]:
        return [LEDGER, CLIENTS, *(server.name for server in self._servers), *self._world.machines]

    def _ambush(self, kinds: list[Callable[[], None]], chance: float, change: Change) -> None:
        """The narrow windows lie around a change in flight, so strike then, at a host that it concerns."""
        random, action = self._random, change.action
        if random.random() < (chance / 5 if isinstance(action, Note | Save | SetHolders) else chance):
            record = self._world.oracle.records[change.job]
            suspects = [placement.host for placement in (record.runner, record.trial) if placement]
            suspects += [action.host] if isinstance(action, Claim) else getattr(action, "holders", ())
            self._world.clock.after(random.uniform(0, 0.03), self._strike, random.choice(kinds), suspects)

    def _strike(self, fault: Callable[[], None], suspects: list[str]) -> None:
        if not self._has_stopped:
            self._suspects = suspects
            fault()
            self._suspects = []

    def _pick(self) -> Machine:
        """Mostly a host that has something to lose."""
        if self._suspects:
            return self._world.machines[self._random.choice(self._suspects)]
        machines = list(self._world.machines.values())
        runners = [machine for machine in machines if machine.agent and machine.agent.workers]
        keepers = [machine for machine in machines if machine.disk.written]
        return self._random.choice(self._random.choice((runners, keepers, machines)) or machines)

    def _victim(self, fault: str) -> Machine:
        machine = self._pick()
        self._say(fault, machine.node)
        return machine

    def _say(self, fault: str, *details: object) -> None:
        self._world.note(f"fault: {fault}", *details or ("",))

    def _duration(self) -> float:
        return self._random.choice((0.3, 3.0, 8.0, 20.0, 45.0)) * self._random.uniform(0.5, 1.5)

    def _later(self, repair: Callable[[], object], seconds: float | None = None) -> None:
        token = object()
        self._repairs[token] = repair
        self._world.clock.after(seconds or self._duration(), self._repair, token)

    def _repair(self, token: object) -> None:
        if repair := self._repairs.pop(token, None):
            repair()

    def _set_for_a_while(self, owner: object, name: str, value: object, usual: object) -> None:
        setattr(owner, name, value)
        self._later(lambda: setattr(owner, name, usual))

    def _crash(self, server: Broker | Controller, seconds: float) -> None:
        if server.process.alive:
            self._say("a server crashes", server.name, f"for {seconds:.1f} s")
            server.process.kill(silently=self._random.random() < 0.5)
            self._later(server.start, seconds)

    def _pause(self, server: Broker | Controller, seconds: float) -> None:
        self._say("a server is paused", server.name, f"for {seconds:.1f} s")
        server.process.pause()
        self._later(server.process.resume, seconds)

    def _split(self, nodes: list[str]) -> None:
        self._block(self._random.sample(nodes, self._random.randint(1, len(nodes) // 2)), nodes)

    def _block(self, side: list[str], nodes: list[str], seconds: float = 0.0) -> None:
        rest, seconds = [node for node in nodes if node not in side], seconds or self._duration()
        way = self._random.choice(("both ways", "both ways", "outward", "inward"))
        self._say(f"a partition, {way}", side, f"for {seconds:.1f} s")
        paths: Counter[tuple[str, str]] = Counter()
        paths.update(product(side, rest) if way != "inward" else ())
        paths.update(product(rest, side) if way != "outward" else ())
        blocked = self._world.network.blocked
        blocked += paths
        self._later(lambda: blocked.__isub__(paths), seconds)

    async def _administer(self, use: Callable[[BrokerCore], object]) -> None:
        while isinstance(await self._world.ask(self._world.clients, use), Exception):
            await sleep(0.5)

    async def _revoke(self, name: str) -> None:
        await self._administer(lambda core: core.members.revoke(name))

    async def _enrol(self, desktop: Desktop) -> None:
        member = Member(desktop.name, Role.HOST, desktop.campus, desktop.lab)
        await self._administer(lambda core: core.members.add(member))
        self._world.machines[desktop.name] = machine = Machine(self._world, desktop, desktop.name)
        machine.start()
