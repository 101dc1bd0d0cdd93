"""Plays one machine's part of the trace, by the clock.

A machine cannot silence one node of many, so a power-off freezes the node, and kills it when the power
returns. With a firewall, a machine whose nodes are all off or cut off also drops their packets. The loss of
unsynced writes must come from outside. A player that is started again after that catches up with the trace,
reads the hosts' disks as the cut left them, and starts its nodes.
"""

import itertools
import math
import time
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec import structs

from drills import trace
from drills.history import disks
from drills.history.errands.spools import follow_spools
from drills.record import Crash
from drills.scenario import LONGEST_REBOOT_SECONDS, Action, Group
from drills.spread import steps
from drills.spread.gauges import UplinkMeter, usage
from drills.spread.notes import Imposed, Notebook
from drills.spread.share import Share
from tidepool.local.plan import Node
from tidepool.model.views import Role

_TICK_SECONDS = 0.1
_CRASHES_SECONDS = 2.0  # between looks for them, which at every tick took a twentieth of a core
_TAKES_EFFECT_SECONDS = 2.0  # after which a node that was stopped has surely written its last
_USAGE_EVERY = 5  # seconds
_SURVEY_SECONDS = 10.0  # between one running host's disk and the next
_SPOOLS_SECONDS = 1.0
_ENDING = {Action.KILL, Action.WIPE}
_FREEZING = {Action.POWER_OFF, Action.PAUSE}


class Player:
    def __init__(self, share: Share, start: float, notes: Notebook, has_firewall: bool) -> None:
        scenario = share.kit.scenario
        outages = trace.outages(scenario, share.kit.seed)
        self._share = share
        self._start = start
        self._end = start + scenario.duration + scenario.drain
        self._notes = notes
        self._meter = UplinkMeter(share) if has_firewall else None
        self._firewall = share.firewall if has_firewall else None
        self._nodes = {node.name: node for node in share.nodes}
        self._numbers = {outage: number for number, outage in enumerate(outages)}
        self._edges = trace.timeline(outages)[::-1]
        self._outages = trace.Outages()
        self._hit_earlier = {note.outage: note.nodes for note in notes.earlier if isinstance(note, Imposed)}
        self._born = time.time()
        self._unsettled = set(self._nodes)  # not yet known to be as their faults call for
        self._starting: dict[str, Future[None]] = {}
        self._down_since: dict[str, float] = {}  # of those that have lost their processes, or are to
        self._reclaimed: set[str] = set()
        self._leaving: set[str] = set()  # told to stop in good order, and not yet started again

    def play(self) -> None:
        with ThreadPoolExecutor(6) as threads:
            chores = [threads.submit(self._measure), threads.submit(self._survey_in_turn)]
            if self._share.kit.scenario.checkpoint == "snapshot":  # only those jobs sign every line
                chores.append(threads.submit(self._read_spools))
            look_at = 0.0
            try:
                while time.time() < self._end and not any(chore.done() for chore in chores):
                    if time.time() >= look_at or self._is_edge_due():
                        look_at = time.time() + _CRASHES_SECONDS
                        self._note_crashes()
                    self._advance()
                    self._settle(threads)
                    due = self._start + self._edges[-1][0] if self._edges else math.inf
                    time.sleep(max(0, min(_TICK_SECONDS, due - time.time())))
            finally:
                self._end = 0
            for chore in chores:
                chore.result()

    def _is_edge_due(self) -> bool:
        return bool(self._edges) and self._start + self._edges[-1][0] <= time.time()

    def _advance(self) -> None:
        while self._is_edge_due():
            at, begins, outage = self._edges.pop()
            if outage.action is Action.CUT_OFF and not self._firewall:
                continue
            if begins:
                self._outages.begin(outage, nodes := self._victims(outage))
            else:
                nodes = self._outages.end(outage)
            if nodes:
                self._notes.write(Imposed(self._numbers[outage], begins, nodes))
            self._unsettled.update(nodes)
            if begins and outage.action in {*_ENDING, Action.POWER_OFF}:
                self._down_since = dict.fromkeys(nodes, self._start + at) | self._down_since
            elif not begins and self._start + at < self._born:  # they have run since
                for name in (name for name in nodes if not self._outages.on(name)):
                    self._down_since.pop(name, None)

    def _victims(self, outage: trace.Outage) -> tuple[str, ...]:
        if hit := self._hit_earlier.get(self._numbers[outage]):  # a leader that was cut down leads no more
            return hit
        if outage.cause == Group.LEADER:
            brokers = self._share.with_role(Role.BROKER)
            return tuple(node.name for node in brokers if self._share.broker_state(node).leader)
        return tuple(name for name in outage.nodes if name in self._nodes)

    def _settle(self, threads: ThreadPoolExecutor) -> None:
        for name in [name for name, start in self._starting.items() if start.done()]:
            self._starting.pop(name).result()
        wanted = {name: self._outages.actions(name) for name in self._unsettled - set(self._starting)}
        self._unsettled -= set(wanted)
        self._unsettled |= self._shut_down(wanted)
        stays = {*_ENDING, *_FREEZING, Action.SHUT_DOWN}
        awake = [name for name, actions in wanted.items() if not (actions & stays or name in self._unsettled)]
        reach = self._reach() if wanted else None
        if self._firewall and reach is not None:
            self._firewall.confine(reach)
        self._share.pause(*(name for name, actions in wanted.items() if actions & _FREEZING))
        self._share.kill(*(name for name, actions in wanted.items() if actions & _ENDING))
        self._share.wipe(*(name for name, actions in wanted.items() if Action.WIPE in actions))
        self._share.kill(*(name for name in awake if name in self._down_since))
        if self._firewall and wanted and reach is None:  # only now, so that what lost power says no more
            self._firewall.confine(None)
        self._share.resume(*awake)
        self._obey_owners(wanted)
        if stopped := [name for name in awake if not self._share.process(self._nodes[name])]:
            since = {name: self._down_since.pop(name, None) for name in stopped if name not in self._leaving}
            self._leaving -= set(stopped)
            self._starting |= dict.fromkeys(stopped, threads.submit(self._survey_and_start, stopped, since))

    def _shut_down(self, wanted: dict[str, set[Action]]) -> set[str]:
        """Returns those whose time to come back has come before they have left."""
        for name in wanted.keys() - self._leaving:
            if stops := [e.until - e.at for e in self._outages.on(name) if e.action is Action.SHUT_DOWN]:
                self._leaving.add(name)
                self._share.tell_to_stop(self._nodes[name], max(stops) <= LONGEST_REBOOT_SECONDS)
        due = (name for name in self._leaving & wanted.keys() if not wanted[name])
        return {name for name in due if self._share.process(self._nodes[name])}

    def _reach(self) -> frozenset[str] | None:
        """The nodes that this machine can reach, if not all."""
        if all(Action.POWER_OFF in self._outages.actions(name) for name in self._nodes):
            return frozenset()
        cuts = (each for each in self._outages.on(next(iter(self._nodes))) if each.action is Action.CUT_OFF)
        return next((frozenset(each.nodes) for each in cuts if self._nodes.keys() <= set(each.nodes)), None)

    def _obey_owners(self, wanted: dict[str, set[Action]]) -> None:
        for name, actions in wanted.items():
            node = self._nodes[name]
            if node.role is Role.HOST and (Action.RECLAIM in actions) != (name in self._reclaimed):
                self._reclaimed ^= {name}
                self._share.set_reclaimed(node, name in self._reclaimed)

    def _survey_and_start(self, names: list[str], down_since: dict[str, float | None]) -> None:
        """Only those that died are read first. Reading all that a reboot stops would outlast it."""
        for name, since in down_since.items():
            if self._nodes[name].role is Role.HOST:
                self._survey(self._nodes[name], since and since + _TAKES_EFFECT_SECONDS)
        self._share.launch([self._nodes[name] for name in names])

    def _read_spools(self) -> None:
        hosts = {node.name: self._share.folder(node) for node in self._share.with_role(Role.HOST)}
        for printed in follow_spools(hosts, _SPOOLS_SECONDS, lambda: time.time() >= self._end):
            self._notes.write(printed)

    def _survey_in_turn(self) -> None:
        hosts = itertools.cycle(self._share.with_role(Role.HOST))
        while time.time() < self._end:
            if host := next(hosts, None):
                self._survey(host, math.inf)
            time.sleep(_SURVEY_SECONDS)

    def _survey(self, host: Node, unchanged_since: float | None) -> None:
        survey = disks.survey(host.name, self._share.folder(host))
        since = unchanged_since and min(unchanged_since, survey.at)
        self._notes.write(structs.replace(survey, unchanged_since=since))

    def _measure(self) -> None:
        while time.time() < self._end:
            if self._meter:
                self._notes.write(self._meter.read())
            if int(time.time()) % _USAGE_EVERY == 0:
                self._notes.write(usage(self._share))
            self._notes.copy_steps(self._share.path / steps.FILE)
            time.sleep(1 - time.time() % 1)

    def _note_crashes(self) -> None:
        away = {*self._unsettled, *self._starting, *self._down_since, *self._leaving}
        for name in self._nodes.keys() - away:
            if not self._share.process(self._nodes[name]):
                self._notes.write(Crash(name, None))
                self._down_since[name] = time.time()
