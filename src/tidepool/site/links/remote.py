"""Books this campus's links for what other campuses' controllers order of its hosts.

Such a transfer is scheduled like any other, at no more than the rate that its own controller has given it. If
it gets less here, that controller is told, and gives the rest to others. So when there is room again, it is
booked and offered, but not used until that controller has booked it too.

If it gets nothing it stays in the queue, and its controller gives up the links there. When its turn comes,
that controller is told, and has a few seconds to order it again. A booking is a lease, and also ends with its
controller's generation.
"""

from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from itertools import chain

from msgspec.structs import replace

from tidepool.model.host_messages import ANY_RATE, Abort, Prepare, Transfer, TransferFailed, TransferFault
from tidepool.model.ids import CampusName, JobId
from tidepool.policy.bandwidth import Flow, Priority
from tidepool.policy.links import Link
from tidepool.site.fleet import Host
from tidepool.site.state import CampusState


@dataclass(eq=False)
class _Booking:
    order: Transfer | Prepare
    sender: CampusName | None
    lapses_at: float
    flow: Flow = field(init=False)
    was_slowed: bool = False
    is_queued: bool = False  # so no host has its order, even if its turn has come
    orders: Counter[Host] = field(default_factory=Counter)  # how many have come for each end


class RemoteBookings:
    def __init__(self, state: CampusState) -> None:
        self._state = state
        self._bookings: dict[str, _Booking] = {}  # by a transfer's id, or for inputs by the job's
        self._unanswered: dict[JobId, list[tuple[_Booking, Transfer, Host, int]]] = {}
        self._unclaimed: dict[tuple[Host, Abort], float] = {}  # until when each may go on without a booking

    def expect(self, host: Host, transfer: Abort) -> None:
        """The host has it under way for another campus's job, whose controller may have forgotten it."""
        self._unclaimed[host, transfer] = self._state.clock.now + self._state.tuning.lease_seconds

    def admit(self, order: Transfer, host: Host, sender: CampusName | None) -> None:
        """`answer` then passes the order on to that end, at the rate that there is room for."""
        state, priority = self._state, Priority(min(order.priority, Priority.SPARE))
        lapses_at = state.clock.now + state.tuning.lease_seconds
        if booking := self._bookings.get(order.id):
            if order.rendezvous != booking.order.rendezvous and not booking.is_queued:
                self._abort(order)  # an order of its last attempt crossed with our answer
            booking.order, booking.lapses_at, booking.is_queued = order, lapses_at, False
            state.links.limit(booking.flow, _wanted(order))
            if priority is not booking.flow.priority:
                state.links.rerank(booking.flow, priority, order.size)
        else:
            self._bookings[order.id] = booking = _Booking(order, sender, lapses_at)
            links = self._home_links(order)
            changed = partial(self._changed, booking, host)
            booking.flow = flow = Flow(links, order.size, priority, state.clock.now - order.age, changed)
            flow.ceiling, flow.bypasses_vault, flow.is_small = float(_wanted(order)), True, False
            flow.is_quick = True
            state.links.request(flow)
        booking.orders[host] += 1
        self._unanswered.setdefault(order.job, []).append((booking, order, host, booking.flow.told))

    def answer(self, job: JobId | None = None) -> None:
        """Settles the links once for all that have been admitted, if any was, or any of that job."""
        if self._unanswered and (job is None or job in self._unanswered):
            self._state.links.grant()
            unanswered, self._unanswered = self._unanswered, {}
            for booking, order, host, before in chain.from_iterable(unanswered.values()):
                if self._bookings.get(order.id) is booking:
                    self._pass_on(booking, order, host, before)

    def _pass_on(self, booking: _Booking, order: Transfer, host: Host, before: int) -> None:
        """`before` is the rate that it had been told."""
        state = self._state
        if not booking.flow.rate:
            booking.is_queued = True
            booking.lapses_at = state.clock.now + 2 * state.tuning.repeat_transfer_seconds
            state.forward(host, TransferFailed(order.job, order.id, TransferFault.BUSY, is_queued=True))
            if (host, Abort(order.job, order.id)) in self._unclaimed:
                self._abort(order)
            return
        if booking.flow.rate == before:  # the first repeat is answered, so that no more need follow so soon
            self._answer(booking, order, host, always=booking.orders[host] == 2)
        if booking.flow.rate == before or host.name != order.source.name:
            state.order(host, _as_booked(order, booking.flow))

    def admit_inputs(self, order: Prepare, host: Host, sender: CampusName | None) -> None:
        """Room is kept for about as long as they will take. With none, its controller tries another host."""
        state = self._state
        if not order.input_rate:
            state.order(host, order)
            return
        self.dismiss(order.job)
        size, now = sum(bundle.size for bundle in order.spec.bundles()), state.clock.now
        self._bookings[order.job] = booking = _Booking(order, sender, now)
        booking.flow = flow = Flow(state.fleet.path_from_vault(host), size, Priority.RESTORE, now)
        flow.ceiling, flow.is_fixed = float(order.input_rate), True
        state.links.request(flow)
        state.links.grant()
        if flow.rate:
            booking.lapses_at += size / flow.rate
            state.order(host, replace(order, input_rate=flow.rate))
        else:
            self.dismiss(order.job)

    def dismiss(self, key: str) -> None:
        if booking := self._bookings.pop(key, None):
            self._state.links.close(booking.flow)

    def dismiss_all_of(self, campus: CampusName) -> None:
        for key, booking in list(self._bookings.items()):
            if booking.sender == campus and isinstance(booking.order, Transfer):
                self._stop(key)

    def dismiss_lapsed(self) -> None:
        now = self._state.clock.now
        for key in [
            key
            for key, booking in self._bookings.items()
            if booking.lapses_at < now or booking.flow.is_outdated
        ]:
            self._stop(key)
        for host, transfer in [key for key, until in self._unclaimed.items() if until < now]:
            del self._unclaimed[host, transfer]
            if transfer.id not in self._bookings:
                self._state.order(host, transfer)

    def _home_links(self, order: Transfer) -> list[Link]:
        fleet, reach = self._state.fleet, self._state.reach
        way = reach.as_ordered(
            fleet.hosts[order.source.name], fleet.hosts[order.target.name], order.rendezvous
        )
        reach.note_relayed(way)
        ours = [each for end in (way.source, way.target) if end.local for each in end.links]
        links = {link for each in ours for link in (each.outward, each.inward)}
        if way.relay and way.relay is reach.own_relay:
            uplink = fleet.uplink_of(way.relay.campus)
            links |= {way.relay.link, uplink.outward, uplink.inward}
        return [link for link in reach.links(way) if link in links]

    def _stop(self, key: str) -> None:
        booking = self._bookings[key]
        self.dismiss(key)
        if isinstance(booking.order, Transfer) and not booking.is_queued:
            self._abort(booking.order)

    def _abort(self, order: Transfer) -> None:
        for end in self._state.named((order.source.name, order.target.name)):
            if end.local:
                self._state.order(end, Abort(order.job, order.id))

    def _changed(self, booking: _Booking, host: Host) -> None:
        state, order = self._state, booking.order
        assert isinstance(order, Transfer)
        if booking.is_queued:
            booking.lapses_at = min(booking.lapses_at, state.clock.now + state.tuning.retry_seconds)
        elif (source := state.fleet.hosts[order.source.name]).local:
            state.order(source, _as_booked(order, booking.flow))
        self._answer(booking, order, host, always=booking.is_queued)

    def _answer(self, booking: _Booking, order: Transfer, host: Host, *, always: bool) -> None:
        rate, wanted = booking.flow.rate, _wanted(order)
        booking.was_slowed |= min(rate, order.rate) < wanted  # perhaps by an earlier controller
        if booking.was_slowed or always:
            allowed = rate if rate < wanted else ANY_RATE
            self._state.forward(
                host, TransferFailed(order.job, order.id, TransferFault.BUSY, allowed=allowed)
            )


def _wanted(order: Transfer) -> int:
    return max(order.rate, order.wanted_rate)


def _as_booked(order: Transfer, flow: Flow) -> Transfer:
    """At the rate that both campuses have room for."""
    return replace(order, rate=min(order.rate, flow.rate))
