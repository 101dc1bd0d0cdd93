"""Plays one machine's part of the trace, by the clock.

A machine cannot silence one node of many, so a power-off freezes the node, and kills it when the power
returns. Cuts, and the loss of unsynced writes, must come from outside. A player that is started again
after those catches up with the trace, reads the hosts' disks as the cut left them, and starts its nodes.
"""

import itertools
import math
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from msgspec import structs

from drills import trace
from drills.history import disks
from drills.record import Crash
from drills.scenario import Action, Group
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
_ENDING = {Action.KILL, Action.WIPE}
_FREEZING = {Action.POWER_OFF, Action.PAUSE}


class Player:
    def __init__(self, share: Share, start: float, notes: Notebook, meter: UplinkMeter | None) -> None:
        scenario = share.kit.scenario
        outages = trace.outages(scenario, share.kit.seed)
        self._share = share
        self._start = start
        self._end = start + scenario.duration + scenario.drain
        self._notes = notes
        self._meter = meter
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

    def play(self) -> None:
        with ThreadPoolExecutor(4) as threads:
            chores = [threads.submit(self._measure), threads.submit(self._survey_in_turn)]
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
            if outage.action is Action.CUT_OFF:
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
        awake = [name for name, actions in wanted.items() if not actions & (_ENDING | _FREEZING)]
        self._share.pause(*(name for name, actions in wanted.items() if actions & _FREEZING))
        self._share.kill(*(name for name, actions in wanted.items() if actions & _ENDING))
        self._share.wipe(*(name for name, actions in wanted.items() if Action.WIPE in actions))
        self._share.kill(*(name for name in awake if name in self._down_since))
        self._share.resume(*awake)
        self._obey_owners(wanted)
        if stopped := [name for name in awake if not self._share.process(self._nodes[name])]:
            since = {name: self._down_since.pop(name, None) for name in stopped}
            self._starting |= dict.fromkeys(stopped, threads.submit(self._survey_and_start, since))

    def _obey_owners(self, wanted: dict[str, set[Action]]) -> None:
        for name, actions in wanted.items():
            node = self._nodes[name]
            if node.role is Role.HOST and (Action.RECLAIM in actions) != (name in self._reclaimed):
                self._reclaimed ^= {name}
                verb = "reclaim" if name in self._reclaimed else "lend"
                command = [sys.executable, "-m", "tidepool.cli", "host", verb, str(self._share.folder(node))]
                subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def _survey_and_start(self, down_since: dict[str, float | None]) -> None:
        nodes = [self._nodes[name] for name in down_since]
        for node in (node for node in nodes if node.role is Role.HOST):
            since = down_since[node.name]
            self._survey(node, since and since + _TAKES_EFFECT_SECONDS)
        self._share.launch(nodes)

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
            time.sleep(1 - time.time() % 1)

    def _note_crashes(self) -> None:
        for name in self._nodes.keys() - self._unsettled - self._starting.keys() - self._down_since.keys():
            if not self._share.process(self._nodes[name]):
                self._notes.write(Crash(name, None))
                self._down_since[name] = time.time()
