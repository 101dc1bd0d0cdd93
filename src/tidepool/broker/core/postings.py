"""Which controller serves which campus. Each new appointment has a higher, durable generation (rule 9)."""

from collections import Counter
from dataclasses import dataclass

from tidepool.broker.core.directory import Directory
from tidepool.broker.core.dispatch import Dispatcher
from tidepool.broker.core.jobs import Jobs
from tidepool.broker.core.members import Members
from tidepool.broker.core.outbox import LinkId, Outbox
from tidepool.broker.core.schema import Appointment, Snapshot, Table
from tidepool.broker.core.settings import Clock, Settings
from tidepool.model.fleet import CampusPlan
from tidepool.model.ids import Address, CampusName, task_of
from tidepool.model.site_messages import Assign, JobNews, Posting, Roster


@dataclass(frozen=True)
class Controller:
    name: str
    home: CampusName
    address: Address
    link: LinkId
    since: float


class Postings:
    def __init__(
        self,
        snapshot: Snapshot,
        outbox: Outbox,
        members: Members,
        directory: Directory,
        jobs: Jobs,
        dispatcher: Dispatcher,
        clock: Clock,
        settings: Settings,
    ) -> None:
        self._outbox = outbox
        self._members = members
        self._directory = directory
        self._jobs = jobs
        self._dispatcher = dispatcher
        self._clock = clock
        self._settings = settings
        rows = snapshot.rows(Table.POSTING, Appointment)  # a recovery ends every earlier appointment
        self.appointments = {
            campus: each for campus, each in rows if each.generation > outbox.floors.generation
        }
        self.connected: dict[str, Controller] = {}
        self._awaited: set[str] = set()  # controllers that keep their campuses until `_patient_until`
        self._patient_until = 0.0

    def arrive(self, controller: Controller) -> None:
        if not self.connected:
            # After a broker's start or an outage all the controllers come back, and one has to be first.
            self._awaited = {appointment.controller for appointment in self.appointments.values()}
            self._patient_until = self._clock.now + self._settings.controller_grace_seconds
        self._awaited.discard(controller.name)
        self.connected[controller.name] = controller
        self.review(announce=True)

    def leave(self, name: str) -> None:
        del self.connected[name]
        self.review(announce=True)

    def review(self, announce: bool = False) -> None:
        """Brings appointments and routes into line with who is connected."""
        if self._clock.now >= self._patient_until:
            self._awaited.clear()
        for campus in sorted(self._directory.campuses):
            if controller := self._successor(campus):
                self._appoint(campus, controller)
                announce = True
        if announce:
            self._announce()

    def plans(self) -> tuple[CampusPlan, ...]:
        campuses = {*self._directory.campuses, *(plan.name for plan in self._members.plans())}
        return tuple(self._members.plan(campus) for campus in sorted(campuses))

    def addresses(self) -> tuple[Address, ...]:
        return tuple(self.connected[name].address for name in sorted(self.connected))

    def _successor(self, campus: CampusName) -> Controller | None:
        """The controller that the campus should be given to now, if that is a change."""
        appointment = self.appointments.get(campus)
        local = [controller for controller in self.connected.values() if controller.home == campus]
        if appointment is None or appointment.controller not in self.connected:
            if not self.connected or (appointment and appointment.controller in self._awaited):
                return None
            load = Counter(each.controller for each in self.appointments.values())
            return min(local or self.connected.values(), key=lambda each: (load[each.name], each.name))
        current = self.connected[appointment.controller]
        if current.home != campus:
            wait = self._settings.homecoming_seconds if appointment.has_been_home else 0.0
            for controller in local:
                if self._clock.now >= controller.since + wait:
                    return controller
        return current if current.address != appointment.address else None

    def _appoint(self, campus: CampusName, controller: Controller) -> None:
        old = self.appointments.get(campus)
        generation = max(old.generation if old else 0, self._outbox.floors.generation) + 1
        has_been_home = controller.home == campus or (old is not None and old.has_been_home)
        self._outbox.boundary()
        self.appointments[campus] = Appointment(
            controller.name, generation, controller.address, has_been_home
        )
        self._outbox.put(Table.POSTING.key(campus), self.appointments[campus])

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
        postings = tuple(
            Posting(campus, each.generation, each.address, each.controller == reader.name)
            for campus, each in sorted(self.appointments.items())
        )
        return Roster(postings, self.addresses(), self._members.brokers())

    def _assign(self, campus: CampusName) -> Assign:
        jobs = tuple(
            JobNews(record, family.submission.spec)
            for job, family in self._jobs.on_campus[campus].items()
            if (record := self._jobs.record(family, task_of(job)))
        )
        return Assign(self.plans(), tuple(self._directory.lines.values()), jobs)
