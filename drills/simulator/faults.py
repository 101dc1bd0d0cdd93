"""Imposes a trace's faults on desktops and controllers. No heartbeat is sent: silence is noticed when due."""

from collections.abc import Callable
from math import inf
from random import Random

from msgspec.structs import replace

from drills.scenario import LONGEST_REBOOT_SECONDS, Action, Group, Scenario
from drills.simulator.clock import Clock
from drills.simulator.costs import Costs
from drills.simulator.desktop import Desktop
from drills.simulator.lending import Lending
from drills.simulator.runs import Run
from drills.simulator.servers import Servers
from drills.simulator.transfers import Transfers
from drills.simulator.wires import Wires, address_of
from drills.trace import Outage, Outages
from tidepool.host.core import events
from tidepool.host.core.events import Going
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import BUSY_BEAT_SECONDS, IDLE_BEAT_SECONDS, SILENCE_SECONDS
from tidepool.policy.liveness import CHECK_SECONDS

RESET_SECONDS = 0.03  # to notice a broken connection
SEARCH_SECONDS = (0.4, 4.0)  # for a host to find its campus's new controller
USUAL_STOP_SECONDS = 20.0  # of an orderly outage. An agent that takes longer puts off its machine's boot.
STAYS_ON = frozenset({Action.SLOW, Action.PAUSE, Action.RECLAIM, Action.CUT_OFF})


def refuse_unknown(scenario: Scenario, faults: list[Outage]) -> None:
    """A campus can lose power with its servers, or be cut off, as long as the brokers keep a majority."""
    nodes = scenario.nodes()
    hosts, first = {node.name for node in nodes if node.lab}, scenario.campuses[0].name
    with_brokers = {node.campus for node in nodes if node.role == "broker"}
    campuses = {
        frozenset(node.name for node in nodes if node.campus == campus.name): campus.name
        for campus in scenario.campuses
    }
    for outage in faults:
        campus = campuses.get(frozenset(outage.nodes), first)
        if outage.action is Action.CUT_OFF:
            is_known = campus not in with_brokers
        elif outage.action is Action.POWER_OFF and campus != first:
            is_known = True
        else:
            is_on_hosts = bool(outage.nodes) and hosts.issuperset(outage.nodes)
            is_aimed = outage.cause in (Group.RUNNER, Group.HOLDERS)
            is_known = is_on_hosts or is_aimed or outage.action is Action.KILL_RELAY
        if not is_known:
            raise TidepoolError(
                Code.INVALID,
                f"Only hosts fail in a simulation, and not {outage.cause}. But any campus after the first"
                " can lose power, and one that has no broker can be cut off.",
            )


class Faults:
    def __init__(
        self,
        scenario: Scenario,
        seed: int,
        clock: Clock,
        costs: Costs,
        wires: Wires,
        transfers: Transfers,
        servers: Servers,
        lending: Lending,
        desktops: dict[str, Desktop],
    ) -> None:
        self._random = Random(seed)
        self._clock = clock
        self._costs = costs
        self._wires = wires
        self._transfers = transfers
        self._servers = servers
        self._lending = lending
        self._desktops = desktops
        self._erased = frozenset(scenario.erased)
        self._controllers = {node.name: node.campus for node in scenario.nodes() if node.role == "site"}
        self._outages = Outages()
        self._off: set[str] = set()
        self._boots_at: dict[str, float] = {}  # of a host that was shut down; infinite until it is off
        self._turns = dict.fromkeys(desktops, 0)  # voids the boot of a host that has gone off again
        servers.on_new_controller = self._meet_new_controller

    def set_out(self, in_force: list[Outage]) -> None:
        """At the beginning of a run."""
        for outage in in_force:
            self._outages.begin(outage, outage.nodes)
        for name, desktop in self._desktops.items():
            actions = self._outages.actions(name)
            self._lending.note(name, self._clock.now, absent=bool(actions - {Action.SLOW}))
            if actions - {Action.SLOW, Action.RECLAIM}:
                self._off.add(name)
            else:
                self._boot(desktop, 0)
        for name in self._controllers:
            self._apply_to_controller(name)

    def begin(self, outage: Outage, nodes: tuple[str, ...]) -> None:
        if outage.action is Action.KILL_RELAY:
            for controller in nodes:
                self._transfers.kill_relay(address_of(controller))
        else:
            self._outages.begin(outage, nodes)
            self._apply(outage.cause, nodes)

    def end(self, outage: Outage) -> None:
        self._apply(outage.cause, self._outages.end(outage))

    def put_to_sleep(self, desktop: Desktop) -> None:
        """Until it is woken, or anything else happens to it."""
        self._off.add(desktop.name)
        self._stop(desktop, desktop.power_off, "sleep", reset=True)

    def wake(self, desktop: Desktop) -> None:
        self._apply_to_host(desktop, "sleep")

    def _apply(self, cause: str, nodes: tuple[str, ...]) -> None:
        for name in nodes:
            if desktop := self._desktops.get(name):
                self._apply_to_host(desktop, cause)
            elif name in self._controllers:
                self._apply_to_controller(name)

    def _apply_to_controller(self, name: str) -> None:
        actions, campus = self._outages.actions(name), self._controllers[name]
        self._servers.set_away(campus, bool(actions))
        if self._wires.set_cut_off(campus, Action.CUT_OFF in actions):
            self._transfers.break_cut_off()
            self._servers.set_cut_off(campus, Action.CUT_OFF in actions)
            for desktop in self._on_campus(campus):
                desktop.repace_vault()

    def _apply_to_host(self, desktop: Desktop, cause: str) -> None:
        name, actions = desktop.name, self._outages.actions(desktop.name)
        if self._wires.set_slow(name, Action.SLOW in actions):
            self._transfers.repace(desktop)
        self._lending.note(name, self._clock.now, absent=bool(actions - {Action.SLOW}))
        if fatal := actions - STAYS_ON:
            self._off.add(name)
            self._turns[name] += 1
            if fatal == {Action.SHUT_DOWN} and desktop.core and desktop.paused_at is None:
                self._shut_down(desktop, cause)
            else:
                self._boots_at.pop(name, None)
                self._stop(desktop, desktop.power_off, cause, reset=bool(fatal & {Action.KILL, Action.WIPE}))
            if Action.WIPE in fatal:
                desktop.erase()
        elif name in self._off:
            self._switch_on(desktop, cause)
        elif desktop.core:
            self._follow(desktop, actions, cause)

    def _shut_down(self, desktop: Desktop, cause: str) -> None:
        name, began = desktop.name, self._clock.now
        lasts = max(each.until - began for each in self._outages.on(name) if each.action is Action.SHUT_DOWN)

        def go_off() -> None:
            # A controller learns that an agent has ended by dialling it.
            self._stop(desktop, desktop.power_off, cause, reset=name not in self._wires.closed)
            late = self._clock.now - began - USUAL_STOP_SECONDS
            self._boots_at[name] = at = (
                max(began + lasts + late, self._clock.now) if is_reboot else self._clock.now
            )
            self._clock.at(at, self._apply_to_host, desktop, cause)

        is_reboot = lasts <= LONGEST_REBOOT_SECONDS
        self._boots_at[name] = inf
        desktop.shut_down(cause, Going.REBOOT if is_reboot else Going.STOP, go_off)

    def _follow(self, desktop: Desktop, actions: set[Action], cause: str) -> None:
        """What can happen to an agent that goes on."""
        if Action.PAUSE in actions:
            if desktop.paused_at is None:
                self._stop(desktop, desktop.pause, "pause", reset=False)
            return
        was_paused = desktop.paused_at is not None
        if was_paused:
            desktop.resume()
        desktop.set_reclaimed(Action.RECLAIM in actions, cause)
        if Action.CUT_OFF in actions:
            cut = next(each for each in self._outages.on(desktop.name) if each.action is Action.CUT_OFF)
            desktop.cut_off(cut.cause)
        if was_paused:
            self._connect(desktop)
        elif not desktop.connected:
            self._search(desktop)

    def _switch_on(self, desktop: Desktop, cause: str) -> None:
        if Action.PAUSE in self._outages.actions(desktop.name):
            return
        if self._clock.now < self._boots_at.get(desktop.name, 0.0):
            return
        self._off.remove(desktop.name)
        if desktop.lab in self._erased:
            desktop.erase()
        seconds = self._costs.agent_start + desktop.store.verify_seconds(desktop.parked)
        self._clock.after(seconds, self._boot, desktop, self._turns[desktop.name])

    def _stop(self, desktop: Desktop, how: Callable[[str], None], cause: str, *, reset: bool) -> None:
        was_connected, was_busy = desktop.connected, desktop.core is not None and desktop.core.is_busy
        runs = list(desktop.runs.values())
        how(cause)
        if was_connected:
            self._lose_touch(desktop, runs, was_busy, reset=reset)

    def _lose_touch(self, desktop: Desktop, runs: list[Run], was_busy: bool, *, reset: bool) -> None:
        beat, now = BUSY_BEAT_SECONDS if was_busy else IDLE_BEAT_SECONDS, self._clock.now
        last_heard = now - self._random.uniform(0, beat)
        noticed_at = last_heard + beat + SILENCE_SECONDS + self._random.uniform(0, CHECK_SECONDS)
        noticed_at = now + RESET_SECONDS if reset else noticed_at
        for run in runs:
            run.noticed_at = noticed_at
        self._clock.at(noticed_at, self._notice, desktop, None if reset else last_heard)

    def _notice(self, desktop: Desktop, last_heard: float | None) -> None:
        if desktop.connected:
            return
        campus, host = self._servers.stir(desktop.campus, desktop.name)
        if last_heard is None:
            campus.host_died(host, self._clock.now)
        else:
            campus.host_silent(host, last_heard, self._clock.now)

    def _boot(self, desktop: Desktop, turn: int) -> None:
        actions = self._outages.actions(desktop.name)
        if turn == self._turns[desktop.name] and Action.PAUSE in actions:
            self._off.add(desktop.name)  # it boots when the pause ends
        elif turn == self._turns[desktop.name]:
            desktop.boot()
            desktop.set_reclaimed(Action.RECLAIM in actions, "churn")
            self._connect(desktop)

    def _meet_new_controller(self, campus: str) -> None:
        for desktop in self._on_campus(campus):
            desktop.connected = False
            self._search(desktop)

    def _search(self, desktop: Desktop) -> None:
        self._clock.after(self._random.uniform(*SEARCH_SECONDS), self._connect, desktop)

    def _connect(self, desktop: Desktop) -> None:
        core, name, now = desktop.core, desktop.name, self._clock.now
        if core is None or desktop.connected or desktop.paused_at is not None:
            return
        desktop.rejoin()
        hello = replace(core.hello(1, 0, None, now), own_address=name)
        campus, host = self._servers.stir(desktop.campus, name)
        campus.host_joined(host, hello, name, now)
        desktop.handle(events.Welcomed(can_save=True, is_erased=host.lab.is_erased))
        if name in self._wires.closed:
            campus.host_probed(host, None, now)

    def _on_campus(self, campus: str) -> list[Desktop]:
        return [desktop for desktop in self._desktops.values() if desktop.campus == campus]
