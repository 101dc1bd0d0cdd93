"""Why a job waits, from the same facts that dispatch decides by."""

from collections import Counter

from tidepool.broker.core.jobs.admission import why_too_much
from tidepool.broker.core.jobs.family import Family, priority_at
from tidepool.broker.core.placement.directory import Demand, Directory
from tidepool.broker.core.placement.dispatch import Dispatcher
from tidepool.broker.core.placement.reservations import Claimant
from tidepool.model.campuses import allows
from tidepool.model.fleet import HostState
from tidepool.model.ids import UserName
from tidepool.model.limits import MAX_PRIORITY
from tidepool.model.reasons import Reason
from tidepool.model.units import counted
from tidepool.policy.fair_share import FairQueue

_OUT_OF_REACH = "on a campus with no site controller"


def held_back(family: Family) -> tuple[str, str] | None:
    """The code and the words, if its own array keeps a job out of the queue."""
    if family.room > 0:
        return None
    most, running = family.submission.max_running, counted(family.active, "job")
    return (
        Reason.MAX_RUNNING,
        f"waiting for its turn: max_running is {most:,}, and its array has {running} under way",
    )


class Waits:
    def __init__(self, directory: Directory, dispatcher: Dispatcher, queue: FairQueue[Demand]) -> None:
        self._directory = directory
        self._dispatcher = dispatcher
        self._queue = queue

    def explain(self, user: UserName, demand: Demand) -> tuple[str, str]:
        """The code and the words, for a job in the broker's queue."""
        if not self._directory.offers:
            enrolled = len(self._directory.lines)
            return Reason.NO_HOSTS, f"waiting for a host: {enrolled:,} enrolled, and none has connected yet"
        if why := why_too_much(demand, self._directory.offers_on(demand.campuses)):
            return Reason.NO_SUITABLE_HOST, f"waiting for a suitable host: {why}"
        hosts = self._survey(demand)
        listed = ", ".join(f"{count:,} {what}" for what, count in sorted(hosts.items()) if count)
        code, cause = self._cause(user, hosts)
        if kept := self._dispatcher.reservations.hosts_of(Claimant(user, demand)):
            where = counted(len(kept), "host")
            code, cause = Reason.NO_ROOM_ON_HOSTS, f"waiting for room, which the pool is gathering on {where}"
        return code, f"{cause} ({counted(hosts.total(), 'host')}: {listed})"

    def top_priority(self, user: UserName) -> int:
        """Among that user's jobs in the queue."""
        front = self._queue.front(user)
        return -MAX_PRIORITY if front is None else priority_at(front)

    def _cause(self, user: UserName, hosts: Counter[str]) -> tuple[str, str]:
        if not hosts["free"] and not hosts["busy"]:
            if hosts["short of memory, disk or cores"]:
                return Reason.NO_ROOM_ON_HOSTS, "waiting for room on a suitable host"
            if hosts[_OUT_OF_REACH]:
                return Reason.NO_CONTROLLER, "waiting for a site controller"
            which = " that is not drained" if hosts["drained"] else ""
            return Reason.NO_SUITABLE_HOST, f"waiting for a suitable host{which}"
        if restores := self._dispatcher.waiting_restores:
            ahead = counted(restores, "restore")
            return Reason.BEHIND_RESTORES, f"waiting behind {ahead}, which get free slots first"
        if hosts["free"]:
            why = "the free slots are promised to other jobs or kept back"
            return Reason.SLOTS_PROMISED, f"waiting for a campus to take it: {why}"
        cause = "waiting for a free slot"
        if others := self._queue.users_waiting - 1:
            slots = counted(self._queue.slots(user), "slot")
            cause += f", in fair shares with {counted(others, 'other user')}; you have {slots}"
        return Reason.NO_FREE_SLOT, cause

    def _survey(self, demand: Demand) -> Counter[str]:
        hosts: Counter[str] = Counter()
        for name, campus in self._directory.campuses.items():
            served = name in self._dispatcher.intakes
            for (offer, state, is_drained), count in campus.census.items():
                if state is HostState.REVOKED:
                    continue
                if not allows(demand.campuses, name):
                    hosts["outside its campuses"] += count
                elif offer is None:
                    hosts["never connected"] += count
                elif not demand.met_by(offer):
                    hosts["too small" if demand.suited_by(offer) else "unsuitable"] += count
                elif is_drained:
                    hosts["drained"] += count
                elif not served:
                    hosts[_OUT_OF_REACH] += count
                elif state is HostState.BENCHED and offer.unsafe:
                    hosts["benched and unsafe (see `tidepool hosts`)"] += count
                elif state is not HostState.READY:
                    hosts[state.value] += count
                else:
                    rooms = campus.free.get(offer, {})
                    fitting = sum(room.fits(demand.needs) for room in rooms.values())
                    hosts["free"] += fitting
                    hosts["short of memory, disk or cores"] += len(rooms) - fitting
                    hosts["busy"] += count - len(rooms)
        return hosts
