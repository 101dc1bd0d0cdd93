"""Which controller serves which campus. Each new appointment has a higher, durable generation (rule 9)."""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.outbox import LinkId, Outbox
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.schema import Appointment, LedgerRows, Table
from tidepool.broker.core.settings import Clock, Settings
from tidepool.broker.signer import Signer
from tidepool.model.fleet import CampusPlan
from tidepool.model.host_messages import handshake_seconds
from tidepool.model.ids import Address, CampusName, task_of
from tidepool.model.site_messages import (
    SITE_BEAT_SECONDS,
    SITE_SILENCE_SECONDS,
    Assign,
    ControllerAssignment,
    JobNews,
    Roster,
)

DEPUTYS_UPLINK = 0.25  # of the campus's own, if any has that: hellos, orders and relayed copies all cross it


@dataclass(frozen=True)
class Controller:
    name: str
    home: CampusName
    address: Address
    link: LinkId
    since: float
    is_forwarded: bool
    shares_specs: bool


def _least_loaded(controllers: Iterable[Controller], loads: Counter[str]) -> Controller:
    return min(controllers, key=lambda each: (loads[each.name], each.name))


class Assignments:
    def __init__(
        self,
        ledger: LedgerRows,
        outbox: Outbox,
        members: Members,
        directory: Directory,
        jobs: Jobs,
        dispatcher: Dispatcher,
        clock: Clock,
        settings: Settings,
        signer: Signer,
    ) -> None:
        self._signer = signer
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._jobs = jobs
        self._dispatcher = dispatcher
        self._clock = clock
        self._settings = settings
        rows = ledger.rows(Table.POSTING, Appointment)  # a recovery ends every earlier appointment
        self.appointments = {
            campus: each for campus, each in rows if each.generation > outbox.floors.generation
        }
        self.connected: dict[str, Controller] = {}
        self._awaited: set[str] = set()  # controllers that keep their campuses until `_patient_until`
        self._lost: str | None = None  # one of those, for which its deputy need not wait
        self._patient_until = 0.0
        self._awaited_since = 0.0
        self._reviewed_at = clock.now
        self._woke_at = -inf
        self._left_at = clock.now
        self._astray: dict[
            CampusName, tuple[float, float]
        ] = {}  # the first and last calls of its hosts elsewhere
        self._out_of_reach: dict[
            CampusName, tuple[LinkId, float]
        ] = {}  # whom they could not reach, and until when
        self._reserved: dict[CampusName, tuple[int, int]] = {}

    @property
    def seconds_deserted(self) -> float:
        """For which no controller has been connected, in a pool that has had one."""
        return self._clock.now - self._left_at if self.appointments and not self.connected else 0.0

    def hear_astray(self, campus: CampusName, name: str) -> None:
        """Hosts that keep calling elsewhere, while their controller hears none of them, cannot reach it."""
        now, appointment, patience = (
            self._clock.now,
            self.appointments.get(campus),
            self._settings.astray_seconds,
        )
        current = self.connected.get(appointment.controller) if appointment else None
        hosts = self._directory.campuses.get(campus)
        if (
            not (current and hosts)
            or current.name == name
            or any(state.in_touch for _, state, _ in hosts.census)
        ):
            self._astray.pop(campus, None)
            return
        first, last = self._astray.get(campus, (now, now))
        self._astray[campus] = (first := first if now < last + patience else now), now
        if now >= first + patience:
            self._out_of_reach[campus] = current.link, now + self._settings.out_of_reach_seconds
            self._appoint(campus, self.connected[name])
            self.review(announce=True)

    def has_had_a_controller(self) -> bool:
        """Since the last recovery."""
        return bool(self.appointments or self.connected)

    def arrive(self, controller: Controller) -> None:
        if not self.connected:
            # After a broker's start or an outage all the controllers come back, and one has to be first.
            self._awaited = {appointment.controller for appointment in self.appointments.values()}
            self._awaited_since = self._clock.now
            self._patient_until = self._clock.now + self._settings.controller_grace_seconds
        self._awaited.discard(controller.name)
        self.connected[controller.name] = controller
        self._notice_pause()
        now, settings = self._clock.now, self._settings
        if len(self._awaited) == 1 and now >= self._woke_at + settings.controller_grace_seconds:
            self._patient_until = min(self._patient_until, now + settings.last_controller_seconds)
        self.review(announce=True)

    def leave(self, name: str) -> None:
        del self.connected[name]
        self._left_at = self._clock.now
        self._notice_pause()
        # After our own pause they all leave, one by one, and each would be given the others' campuses.
        if self._clock.now < (until := self._woke_at + self._settings.controller_grace_seconds):
            self._awaited.add(name)
            self._awaited_since = self._clock.now
            self._patient_until = max(self._patient_until, until)
        self.review(announce=True)

    def note_lag(self) -> None:
        """Counts as a pause, and gives those who are awaited more time to get through to us."""
        now = self._woke_at = self._clock.now
        limit = self._awaited_since + self._settings.lagging_grace_seconds
        self._patient_until = min(now + self._settings.controller_grace_seconds, limit)

    def note_lost(self, name: str | None) -> None:
        self._lost = name
        if name in self._awaited:
            self.review()

    def review(self, announce: bool = False) -> None:
        """Brings appointments and routes into line with who is connected."""
        self._notice_pause()
        if self._clock.now >= self._patient_until:
            self._awaited.clear()
        for campus in sorted(self._directory.campuses):
            if controller := self._successor(campus):
                self._appoint(campus, controller)
                announce = True
            elif campus not in self._outbox.routes and (appointment := self.appointments.get(campus)):
                announce |= appointment.controller in self.connected
        if not self._awaited:  # or each controller's return to a new leader would move thousands of hosts
            announce |= self._name_deputies()
        if announce:
            self._announce()

    def reserve(self, rates: dict[CampusName, tuple[int, int]]) -> None:
        """See `ControllerAssignment.reserved`."""
        if rates != self._reserved:
            self._reserved = rates
            self._announce()

    def plans(self) -> tuple[CampusPlan, ...]:
        campuses = {*self._directory.campuses, *(plan.name for plan in self._members.plans())}
        return tuple(self._members.plan(campus) for campus in sorted(campuses))

    def addresses(self) -> tuple[Address, ...]:
        return tuple(self.connected[name].address for name in sorted(self.connected))

    def _notice_pause(self) -> None:
        if self._clock.now - self._reviewed_at > SITE_SILENCE_SECONDS - SITE_BEAT_SECONDS:
            self._woke_at = self._clock.now
        self._reviewed_at = self._clock.now

    def _successor(self, campus: CampusName) -> Controller | None:
        """The controller that the campus should be given to now, if that is a change."""
        appointment = self.appointments.get(campus)
        current = self.connected.get(appointment.controller) if appointment else None
        if not (appointment and current):
            able = list(self.connected.values())
            local = [each for each in able if each.home == campus]
            deputy = [each for each in able if appointment and each.address == appointment.deputy]
            name = appointment and appointment.controller
            if not able or (name in self._awaited and not (deputy and name == self._lost)):
                return None
            return _least_loaded(deputy or local or able, self._loads())
        if current.home != campus:
            wait = self._settings.homecoming_seconds if appointment.has_been_home else 0.0
            wait += handshake_seconds(2 * self._size(campus)) if appointment.deputy and wait else 0.0
            link, until = self._out_of_reach.get(campus, (None, -inf))
            for controller in self.connected.values():
                due = max(controller.since + wait, until if controller.link == link else -inf)
                if controller.home == campus and self._clock.now >= due:
                    return controller
        return current if current.address != appointment.address else None

    def hears_save_requests(self, campus: CampusName | None) -> bool:
        """Whether that campus has a controller."""
        return campus in self._outbox.routes and self.appointments[campus].controller in self.connected

    def _name_deputies(self) -> bool:
        """Gives each campus its own controller if it is away from it, and otherwise the least loaded."""
        loads, changed = self._loads(), False
        for each in self.connected.values():  # one that has just returned is not idle for long
            if (home := self.appointments.get(each.home)) and not self._is_at_home(each.home, home):
                loads[each.name] += self._size(each.home)
        for campus in sorted(self.appointments, key=lambda campus: (-self._size(campus), campus)):
            appointment, deputy = self.appointments[campus], None
            able = [c for c in self.connected.values() if c.name != appointment.controller]
            if able:
                least = self._members.plan(campus).uplink * DEPUTYS_UPLINK
                wide = [each for each in able if self._members.plan(each.home).uplink >= least]
                chosen = _least_loaded([each for each in able if each.home == campus] or wide or able, loads)
                loads[chosen.name] += self._size(campus)
                deputy = chosen.address
            if self.connected and deputy != appointment.deputy:
                self._post(campus, replace(appointment, deputy=deputy))
                changed = True
        return changed

    def _is_at_home(self, campus: CampusName, appointment: Appointment) -> bool:
        controller = self.connected.get(appointment.controller)
        return controller is not None and controller.home == campus

    def _loads(self) -> Counter[str]:
        loads: Counter[str] = Counter()
        for campus, appointment in self.appointments.items():
            loads[appointment.controller] += self._size(campus)
        return loads

    def _size(self, campus: CampusName) -> int:
        """Its hosts, rounded down to a power of two so that an enrolment seldom moves a deputy."""
        hosts = self._directory.campuses.get(campus)
        return 1 << ((hosts.census.total() if hosts else 0) >> 1).bit_length()

    def _appoint(self, campus: CampusName, controller: Controller) -> None:
        old = self.appointments.get(campus)
        self._astray.pop(campus, None)
        generation = max(old.generation if old else 0, self._outbox.floors.generation) + 1
        has_been_home = controller.home == campus or (old is not None and old.has_been_home)
        self._post(campus, Appointment(controller.name, generation, controller.address, has_been_home))

    def _post(self, campus: CampusName, appointment: Appointment) -> None:
        self._outbox.boundary()
        self.appointments[campus] = appointment
        self._outbox.put(Table.POSTING.key(campus), appointment)

    def _announce(self) -> None:
        old_routes = self._outbox.routes
        self._outbox.routes = {
            campus: (self.connected[appointment.controller].link, appointment.generation)
            for campus, appointment in sorted(self.appointments.items())
            if appointment.controller in self.connected
        }
        for controller in self.connected.values():
            self._outbox.send_roster(controller.link, self._roster(controller))
        for campus in old_routes.keys() - self._outbox.routes.keys():
            self._dispatcher.shut(campus)
        for campus, route in self._outbox.routes.items():
            if old_routes.get(campus) != route:
                self._dispatcher.open(campus)
                self._outbox.send(campus, self._assign(campus))

    def _roster(self, reader: Controller) -> Roster:
        relays = {name: each.home for name, each in self.connected.items()}
        assignments = tuple(
            ControllerAssignment(
                campus,
                each.generation,
                each.address,
                each.controller == reader.name,
                each.deputy,
                self._members.brokers(campus),
                self._reserved.get(campus, (0, 0)),
                relay_on=relays.get(each.controller),
                is_forwarded=each.controller in relays and self.connected[each.controller].is_forwarded,
            )
            for campus, each in sorted(self.appointments.items())
        )
        # Those that are awaited stay listed, so that a new leader gives hosts nothing new to be told.
        addresses = {
            a.controller: a.address for a in self.appointments.values() if a.controller in self._awaited
        }
        addresses |= {name: controller.address for name, controller in self.connected.items()}
        return Roster(
            assignments,
            tuple(addresses[name] for name in sorted(addresses)),
            self._members.brokers(),
            self._members.inside_addresses(),
            can_save=True,
        )

    def _assign(self, campus: CampusName) -> Assign:
        shares = self.connected[self.appointments[campus].controller].shares_specs
        jobs, last = [], None
        for job, family in sorted(self._jobs.on_campus[campus].items(), key=lambda each: each[1].number):
            if record := self._jobs.record(family, task := task_of(job)):
                spec = family.submission.spec_of(task)
                jobs.append(JobNews(record, None if shares and spec == last else spec))
                last = spec
        hosts = tuple(self._directory.lines.values())
        return Assign(self.plans(), hosts, tuple(jobs), self._signer.line_key(campus), shares, True)
