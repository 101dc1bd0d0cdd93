"""Finds room on this campus's links for the transfers that other campuses' controllers order."""

from tidepool.model.host_messages import Abort, Prepare, Transfer
from tidepool.model.ids import CampusName, JobId
from tidepool.policy.links import Link, path
from tidepool.policy.rationing import Flow, Priority
from tidepool.site.fleet import Host
from tidepool.site.links.transfers import Cargo, Transfers
from tidepool.site.state import CampusState

KEPT_ROOM = ""  # stands among the guests' ids


class RemoteBookings:
    def __init__(self, state: CampusState, transfers: Transfers) -> None:
        self._state = state
        self._transfers = transfers
        self._rationing = transfers.rationing
        self._flows: dict[str, tuple[Flow[Cargo], float]] = {}  # and when each lapses
        self._orders: dict[str, tuple[Transfer, CampusName | None]] = {}  # and whose each is
        self._refused: dict[JobId, tuple[float, float]] = {}  # since when, and when that lapses

    def admit(self, order: Transfer, sender: CampusName | None) -> bool:
        guest = self._flows.get(order.id)
        if guest:
            flow = guest[0]
        else:
            source, target = self._state.named((order.source.name, order.target.name))
            flow = Flow[Cargo](
                None, _home_links(source, target), order.size, Priority.RESTORE, self._state.clock.now
            )
            if not self._admit_in_turn(flow, order):
                return False
        self._flows[order.id] = (flow, self._state.clock.now + self._state.tuning.lease_seconds)
        self._orders[order.id] = (order, sender)
        return True

    def admit_inputs(self, order: Prepare, host: Host) -> bool:
        """Room is kept for about as long as they will take."""
        if not order.input_rate:
            return True
        size = sum(bundle.size for bundle in order.spec.bundles())
        flow = Flow[Cargo](
            order, self._state.fleet.path_from_vault(host), size, Priority.RESTORE, self._state.clock.now
        )
        self.dismiss(order.job)
        if admitted := self._rationing.admit(flow, order.input_rate):
            self._flows[order.job] = (flow, self._state.clock.now + size / order.input_rate)
        return admitted

    def _admit_in_turn(self, flow: Flow[Cargo], order: Transfer) -> bool:
        """RemoteBookings do not queue, so room is kept for the job that has been refused longest."""
        now, refused = self._state.clock.now, self._refused
        self._transfers.grant()  # room that has just come free goes first to the transfers that queued for it
        is_first = next(iter(refused), None) == order.job
        if is_first:
            self.dismiss(KEPT_ROOM)
        if self._rationing.admit(flow, order.rate):
            refused.pop(order.job, None)
            return True
        since = refused.get(order.job, (now, now))[0]
        refused[order.job] = (since, now + self._state.tuning.lease_seconds)
        if is_first and now > since + self._state.tuning.lease_seconds:
            self._rationing.keep_free(flow, order.rate)
            self._flows[KEPT_ROOM] = (flow, now + self._state.tuning.lease_seconds)
        return False

    def dismiss(self, transfer_id: str) -> None:
        self._orders.pop(transfer_id, None)
        if guest := self._flows.pop(transfer_id, None):
            self._rationing.close(guest[0])

    def dismiss_all_of(self, campus: CampusName) -> None:
        """A controller of 0.3.0 does not sign its orders, so those go whenever any controller does."""
        for key, (order, sender) in list(self._orders.items()):
            if sender in (campus, None):
                self.dismiss(key)
                for end in self._state.named((order.source.name, order.target.name)):
                    if end.local:
                        self._state.order(end, Abort(order.job, order.id))

    def dismiss_lapsed(self) -> None:
        self._refused = {
            job: times for job, times in self._refused.items() if times[1] >= self._state.clock.now
        }
        for transfer_id in [key for key, (_, until) in self._flows.items() if until < self._state.clock.now]:
            self.dismiss(transfer_id)


def _home_links(source: Host, target: Host) -> list[Link]:
    crossed = path(source, target)
    return (crossed[0::2] if source.local else []) + (crossed[1::2] if target.local else [])
