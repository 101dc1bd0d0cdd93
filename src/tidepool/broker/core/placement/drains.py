"""The labs and hosts that an administrator wants empty. Controllers hear of them in the campuses' plans."""

from tidepool.broker.core.accounts.members import Members
from tidepool.broker.core.jobs.records import Jobs
from tidepool.broker.core.placement.directory import Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.placement.placed import placed_jobs
from tidepool.broker.core.placement.platforms import platforms_in_use, stranded_by_drains
from tidepool.model.ids import CampusName, HostName
from tidepool.model.job import FINAL_STATES, JobState
from tidepool.model.line import placements_of
from tidepool.model.upkeep import DrainView, PlatformView, no_such_place


class Drainer:
    def __init__(self, members: Members, directory: Directory, jobs: Jobs, dispatcher: Dispatcher) -> None:
        self._members = members
        self._directory = directory
        self._jobs = jobs
        self._dispatcher = dispatcher

    def set(self, name: str, drained: bool) -> DrainView:
        campus = self._campus_of(name)
        self._members.set_drained(campus, name, drained)
        self._directory.set_drained(self._members.drained)
        self._dispatcher.wake()
        return self._views({name: campus})[0]

    def views(self) -> tuple[DrainView, ...]:
        return self._views(self._members.drained)

    def platforms(self) -> tuple[PlatformView, ...]:
        return tuple(platforms_in_use(self._jobs, self._directory))

    def _campus_of(self, name: str) -> CampusName:
        if host := self._directory.lines.get(name):
            return host.campus
        for campus, hosts in self._directory.campuses.items():
            if name in hosts.labs:
                return campus
        raise no_such_place(name)

    def _is_cut_off(self, campus: CampusName) -> bool:
        """Its controller may then be starting trials that the ledger knows nothing of."""
        lines = (line for line in self._directory.lines.values() if line.campus == campus)
        return not any(self._dispatcher.state_as_known(campus, line.state).in_touch for line in lines)

    def _views(self, places: dict[str, CampusName]) -> tuple[DrainView, ...]:
        jobs, copies = dict.fromkeys(places, 0), dict.fromkeys(places, 0)

        def places_of(host: HostName) -> list[str]:
            line = self._directory.usable(host)
            return [name for name in (line.name, line.lab) if name in places] if line else []

        cut_off = set(filter(self._is_cut_off, set(places.values())))
        for _, record in placed_jobs(self._jobs) if places else ():
            running = {name for placement in placements_of(record) for name in places_of(placement.host)}
            if record.campus in cut_off and record.state not in (*FINAL_STATES, JobState.HELD):
                running.update(name for name, campus in places.items() if campus == record.campus)
            for name in running:
                jobs[name] += 1
            are_gone = record.has_no_copy_left or record.has_outlived_its_copies
            for holder in () if are_gone else record.holders:
                for name in places_of(holder):
                    copies[name] += 1
        in_use = list(stranded_by_drains(self._jobs, self._directory)) if places else []

        def stranded(name: str) -> tuple[PlatformView, ...]:
            return tuple(view for view, suitable in in_use if name in suitable)

        return tuple(
            DrainView(
                name,
                campus,
                name in self._members.drained,
                jobs[name],
                copies[name],
                stranded(name),
                campus in cut_off,
            )
            for name, campus in sorted(places.items())
        )
