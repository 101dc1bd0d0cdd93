"""The synchronous core of a controller's process: its connections, its postings, and a core for each campus.

Hand it events, each with the time, and then call `drain` for what to do. Call `drain` at `next_wake` too.
"""

from collections.abc import Callable, Iterable
from itertools import product
from math import inf
from random import Random
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from tidepool.model.fleet import HostInfo, HostState
from tidepool.model.host_messages import (
    IDLE_BEAT_SECONDS,
    Beat,
    FromHost,
    Hello,
    Holding,
    InHand,
    Prepare,
    Summons,
    ToHost,
    Transfer,
    TurnAway,
    Welcome,
    handshake_seconds,
)
from tidepool.model.ids import Address, CampusName, HostName, JobId, LabName
from tidepool.model.job import JobRecord, JobState, Stamp
from tidepool.model.line import TRIALS
from tidepool.model.site_messages import (
    SITE_SILENCE_SECONDS,
    Assign,
    Directory,
    FromCampus,
    KnownSave,
    Plans,
    Roster,
    SiteHello,
    Stranger,
    ToCampus,
    Witness,
)
from tidepool.policy.liveness import CHECK_SECONDS, Liveness
from tidepool.policy.tuning import Tuning
from tidepool.site.campus import CampusCore
from tidepool.site.fleet import Host
from tidepool.site.relay_shares import RelayShares
from tidepool.site.services.detector import ORPHAN_SECONDS
from tidepool.site.session import CONNECTED_AGAIN, LOST_WRITES, REPLACED, REVOKED, Connection, Session
from tidepool.site.waiting_room import WaitingRoom

MANY_HOSTS = 1500  # later hosts ask for fewer answers to their beats, which are much of our work
ONLY_ORPHAN_SECONDS = 120.0  # if there was no other, someone would first have to set one up
STAMP_SECONDS = 60.0  # even an idle host is a witness of the ledger, at the price of a write to its disk
ASTRAY_SECONDS = 2.0  # between reports that another controller's hosts call here
CROWD_HOSTS = 20  # connecting between two checks; a healthy host may be waiting behind so many handshakes
LISTING_BYTES = 1 << 30  # that a relay allows besides, for the names of a transfer's files
CLONE = (
    "Another running agent has this host's name and key. If this machine was cloned from an image, "
    "delete its node folder and run `tidepool host join` with a new name."
)


class ToConnection(NamedTuple):
    connection: Connection
    message: ToHost  # after a `TurnAway`, close the connection


class Probe(NamedTuple):
    """Try a bare TCP connection, and hand the result to `probed`."""

    connection: Connection
    campus: CampusName
    host: HostName
    address: Address


class Grant(NamedTuple):
    """Let this controller's relay join the two hosts that show that token."""

    token: str
    most_bytes: int


Effect: TypeAlias = ToConnection | Probe | Grant | FromCampus
MustStop: TypeAlias = Callable[[], bool]


def _endless_turn() -> MustStop:
    return lambda: False


class ControllerCore:
    def __init__(self, address: Address, tuning: Tuning, random: Random, now: float) -> None:
        self._address = address
        self._tuning = tuning
        self.unsafe_hosts = False  # as in `LabPlan`, whatever the plans say; a local pool sets it
        self._random = random
        self._roster = Roster((), (), ())
        self._campuses: dict[CampusName, CampusCore] = {}
        self._generations: dict[CampusName, int] = {}
        self._appointed: dict[CampusName, tuple[int, Stamp]] = {}  # kept while there is no broker
        self._sessions: dict[HostName, Session] = {}
        self._open: dict[Connection, Session] = {}
        self._room = WaitingRoom()
        self._relay_shares = RelayShares()
        self._callers: set[HostName] = set()  # since the last check
        self._astray_at: dict[CampusName, float] = {}
        self._liveness = Liveness(now)
        self._stamp: Stamp | None = None
        self._shown: Stamp | None = None  # by a host; kept apart, as a false one must not hide the brokers'
        self._orphaned_at: float | None = now
        self._effects: list[Effect] = []
        self._check_at = self._awake_at = now
        self._was_away = True

    @property
    def next_wake(self) -> float:
        return min([self._check_at, *(campus.next_wake for campus in self._campuses.values())])

    @property
    def stamp(self) -> Stamp | None:
        """The latest that a broker has sent."""
        return self._stamp

    def recall(self, stamp: Stamp | None) -> None:
        """One that an earlier run stored."""
        self._shown = _later(self._shown, stamp)

    def records(self) -> dict[JobId, JobRecord]:
        return {job.id: job.ledger for each in self._campuses.values() for job in each.state.jobs.values()}

    def known_saves(self, records: Iterable[JobRecord]) -> tuple[KnownSave, ...]:
        """Of some of `records()`."""
        return tuple(
            KnownSave(
                each.id,
                each.committed(each.saved),
                each.holders,
                self._places_of(each),
                has_ended=each.has_lost_end or each.state is JobState.FAILED,
                has_copies=not each.has_outlived_its_copies,
            )
            for each in records
            if each.saved
        )

    def _places_of(self, record: JobRecord) -> dict[HostName, tuple[CampusName, LabName]]:
        assert record.campus is not None
        holders = self._campuses[record.campus].state.named(record.holders)
        return {host.name: (host.lab.campus, host.lab.name) for host in holders}

    def greet_broker(self, saves: tuple[KnownSave, ...] | None = None) -> SiteHello:
        """The first message of each connection to the leader. `saves` spares working them all out."""
        return SiteHello(
            self._address,
            self._stamp or self._shown,
            has_relay=True,
            is_new=not self._sessions,
            saves=self.known_saves(self.records().values()) if saves is None else saves,
            was_away=self._was_away,
            lacks_list=False,
            shares_specs=True,
            keeps_offers=True,
        )

    def broker_lost(self, now: float) -> None:
        self._generations.clear()
        if self._orphaned_at is None:
            self._orphaned_at = now

    def from_broker(self, message: Roster | Witness | ToCampus, now: float) -> None:
        self._notice_lag(now)
        if isinstance(message, Roster):
            self._take_roster(message, now)
            return
        if isinstance(message, Witness):
            self._stamp = _later(self._stamp, message.stamp)
            return
        name = message.campus
        if not any(
            p.yours and (p.campus, p.generation) == (name, message.generation) for p in self._roster.postings
        ):
            return
        if assign := next((item for item in message.items if isinstance(item, Assign)), None):
            self._take_campus(message, assign, now)
        if self._generations.get(name) != message.generation:
            return
        self._stamp = _later(self._stamp, message.stamp)
        campus = self._campuses[name]
        campus.state.leader_offset = None if message.wall is None else message.wall - now
        was_alone = campus.state.is_alone
        campus.from_broker(message.items, message.stamp, now)
        has_plans = any(isinstance(item, Assign | Plans) for item in message.items)
        for each in self._open.values() if was_alone or has_plans else ():
            if each.campus is campus and (was_alone or each.is_erased != each.host.lab.is_erased):
                self._effects.append(self._welcome(each))
        for item in message.items:
            if isinstance(item, Assign | Directory):
                for info in item.hosts:
                    if session := self._sessions.get(info.name):
                        self._dismiss_if_put_out(session, info, now)

    def _dismiss_if_put_out(self, session: Session, info: HostInfo, now: float) -> None:
        if info.state is HostState.REVOKED:
            self._dismiss(session, REVOKED)
        elif session.enrolment < info.enrolment:
            self._dismiss(session, REPLACED)
            del self._sessions[info.name]
            self._liveness.forget(info.name)
            session.campus.host_died(session.host, now)

    def host_awaits_summons(self, connection: Connection, name: HostName, campus: CampusName) -> None:
        """It says nothing until it is summoned."""
        if not self._may_serve(campus):
            self._effects.append(ToConnection(connection, self._redirect(campus)))
        elif earlier := self._room.enter(connection, campus, name):
            self._effects.append(ToConnection(earlier, CONNECTED_AGAIN))
        if campus in self._generations:
            self._room.call(campus, [name])

    def host_has_capture(self, connection: Connection, capture: InHand) -> None:
        """One that awaits its summons."""
        if (campus := self._room.note(connection, capture)) and campus in self._generations:
            self._hurry(self._campuses[campus], capture.job)

    def _hurry(self, campus: CampusCore, job: JobId) -> None:
        if known := campus.state.jobs.get(job):
            self._room.hurry(campus.state.fleet.campus, known.ledger)

    def host_connected(
        self,
        connection: Connection,
        name: HostName,
        campus: CampusName,
        address: Address,
        hello: Hello,
        now: float,
        lab: LabName = "",
        enrolment: int = 0,
    ) -> None:
        """`address` is where peers would dial it. All but that and `hello` is from its certificate."""
        self._notice_lag(now)
        self._room.leave(connection)
        self._callers.add(name)
        core = self._campuses.get(campus)
        host = core.host(name) if core else None
        self._shown = _later(self._shown, hello.stamp)
        if refusal := self._refusal(campus, host, hello, enrolment, now):
            if host is None and refusal.try_instead is None:
                self._effects.append(FromCampus(campus, 0, (Stranger(name, lab, hello.stamp),)))
            elif core is None and now >= self._astray_at.get(campus, -inf) + ASTRAY_SECONDS:
                self._astray_at[campus] = now
                self._effects.append(FromCampus(campus, 0, (Stranger(name, lab, None, is_astray=True),)))
            elif core and hello.stamp:
                core.witness(hello.stamp)
            self._effects.append(ToConnection(connection, refusal))
            return
        assert core and host
        if earlier := self._sessions.get(name):
            self._dismiss(earlier, CONNECTED_AGAIN)
        session = Session(connection, core, host, address, now, enrolment)
        self._sessions[name] = self._open[connection] = session
        self._liveness.expect(name, IDLE_BEAT_SECONDS, now)
        self._effects += [
            self._welcome(session),
            Probe(connection, campus, name, address),
        ]
        core.host_joined(host, hello, address, now)
        for each in hello.holdings if self._room.is_summoning else ():
            if each.proposal:
                self._hurry(core, each.job)

    def from_host(self, connection: Connection, message: FromHost, now: float) -> None:
        session = self._open.get(connection)
        if session is None or isinstance(message, Hello | InHand):
            return
        session.heard_at = now
        if not session.host.in_touch:
            self._liveness.expect(session.host.name, IDLE_BEAT_SECONDS, now)
            session.campus.host_heard_again(session.host, now)
        if isinstance(message, Beat):
            self._liveness.expect(session.host.name, min(IDLE_BEAT_SECONDS, message.next_in), now)
            if message.wants_answer:
                if now >= session.stamp_due_at and session.stamp != self._stamp:
                    session.stamp, session.stamp_due_at = self._stamp, now + STAMP_SECONDS
                    message = Beat(stamp=self._stamp)
                self._effects.append(ToConnection(connection, message))
        else:
            session.campus.host_said(session.host, message, now)
            if self._room.is_summoning and isinstance(message, Holding) and message.proposal:
                self._hurry(session.campus, message.job)

    def host_disconnected(self, connection: Connection, now: float) -> None:
        """The agent may have ended or may only be looking for another controller. Its port tells which."""
        self._notice_lag(now)
        self._room.leave(connection)
        if session := self._open.pop(connection, None):
            session.is_open = False
            self._liveness.expect(session.host.name, 0.0, now)
            if session.was_dialled:
                host = session.host
                self._effects.append(Probe(connection, host.lab.campus, host.name, session.address))

    def probed(self, probe: Probe, *, accepted: bool, refused: bool, now: float) -> None:
        session = self._sessions.get(probe.host)
        if session is None or session.connection != probe.connection:
            return
        if session.is_open:
            session.was_dialled = accepted
            session.campus.host_probed(session.host, probe.address if accepted else None, now)
        elif refused:
            self._liveness.forget(probe.host)
            session.campus.host_died(session.host, now)

    def drain(
        self, now: float, wall: float, *, behind: bool = False, turn: Callable[[], MustStop] = _endless_turn
    ) -> list[Effect]:
        """While reports wait unread, pass `behind`. Campuses would repeat orders that have been answered.

        `turn` begins a campus's turn. What that leaves undone is due at once.
        """
        if now >= self._check_at:
            self._check(now)
        self._effects += [ToConnection(connection, Summons()) for connection in self._room.summon()]
        self._relay_shares.divide(self._campuses, now)
        for name, campus in () if behind else self._campuses.items():
            mail = campus.drain(now, wall, turn())
            for host, order in mail.to_hosts:
                session = self._sessions.get(host)
                if session and session.is_open:
                    if isinstance(order, Transfer | Prepare):
                        self._grant_relay(order)
                    self._effects.append(ToConnection(session.connection, order))
            if mail.to_broker and name in self._generations:
                self._effects.append(FromCampus(name, self._generations[name], tuple(mail.to_broker)))
        effects, self._effects = self._effects, []
        return effects

    def _grant_relay(self, order: Transfer | Prepare) -> None:
        if order.rendezvous and order.rendezvous.relay == self._address:
            if isinstance(order, Transfer):
                size = max(order.size, order.limit)
            else:
                size = sum(bundle.size for bundle in order.spec.bundles())
            self._effects.append(Grant(order.rendezvous.token, 2 * size + LISTING_BYTES))

    def _check(self, now: float) -> None:
        self._check_at = now + CHECK_SECONDS
        self._notice_lag(now)
        if len(self._callers) >= CROWD_HOSTS:
            self._begin_grace(now, is_busy=True)
        self._callers.clear()
        self._room.stop_waiting_for_answers()
        if self._orphaned_at is not None:
            self._do_without_broker(now - self._orphaned_at, now)
        for name in self._liveness.check(now):
            if silent := self._sessions.get(name):
                silent.campus.host_silent(silent.host, silent.heard_at, now)

    def _do_without_broker(self, seconds: float, now: float) -> None:
        """Hosts stay, and look for a controller that has one. Those of 0.5.1 must be sent away for that."""
        newly_alone = []
        for campus in self._campuses.values():
            if not campus.state.is_alone:
                campus.begin_grace(now, is_busy=False)
                if seconds > ORPHAN_SECONDS and campus.state.line_key:
                    campus.go_on_alone(now)
                    newly_alone.append(campus)
        must_look = seconds > (ORPHAN_SECONDS if len(self._roster.controllers) > 1 else ONLY_ORPHAN_SECONDS)
        for session in list(self._open.values()) if newly_alone or must_look else ():
            if not (session.host.knows_lines and session.campus.state.is_alone):
                if must_look:
                    self._dismiss(session, TurnAway("This controller has lost touch with the brokers."))
            elif session.campus in newly_alone:
                self._effects.append(self._welcome(session))

    def _notice_lag(self, now: float) -> None:
        self._was_away |= now > self._awake_at + SITE_SILENCE_SECONDS
        stall, self._awake_at = (self._awake_at, now), now
        if self._liveness.lagged(now):
            for campus in self._campuses.values():
                campus.state.clock.stall = stall
            self._begin_grace(now, is_busy=True)

    def _begin_grace(self, now: float, *, is_busy: bool) -> None:
        for campus in self._campuses.values():
            campus.begin_grace(now, is_busy=is_busy)

    def _take_roster(self, roster: Roster, now: float) -> None:
        moved = _told_to_hosts(roster) != _told_to_hosts(self._roster)
        replaced = {(p.campus, p.generation) for p in self._roster.postings}
        replaced -= {(p.campus, p.generation) for p in roster.postings}
        for (other, _), campus in product(sorted(replaced), self._campuses.values()):
            campus.controller_replaced(other, now)
        is_of_rates = roster != self._roster and _without_rates(roster) == _without_rates(self._roster)
        for campus in () if is_of_rates else self._campuses.values():
            campus.roster_changed()
        self._was_away &= self._orphaned_at is None  # or this may have waited in the socket
        self._roster, self._orphaned_at = roster, None
        ours = {posting.campus for posting in roster.postings if posting.yours}
        for name in [name for name in self._campuses if name not in ours]:
            self._give_up(name)
        for name in self._room.campuses():
            if not self._may_serve(name):
                farewell = self._redirect(name)
                self._effects += [ToConnection(each, farewell) for each in self._room.clear(name)]
        self._place_servers()
        if moved:
            self._effects += map(self._welcome, self._open.values())

    def _take_campus(self, message: ToCampus, assign: Assign, now: float) -> None:
        name = message.campus
        known = self._campuses[name].state.fleet.hosts if name in self._campuses else {}
        if not known.keys() <= {info.name for info in assign.hosts}:
            self._give_up(name)  # the ledger has lost enrolments, and those hosts must ask again
        self._generations[name] = message.generation
        self._appointed[name] = message.generation, message.stamp
        if name not in self._campuses:
            self._campuses[name] = CampusCore(name, self._tuning, self._random, now, self.unsafe_hosts)
            self._place_servers()
        if self._shown:
            self._campuses[name].witness(self._shown)
        self._room.call_all(name, assign)

    def _place_servers(self) -> None:
        for posting in self._roster.postings:
            for each in self._campuses.values():
                each.place_controller(posting)
            if campus := self._campuses.get(posting.campus):
                campus.state.fleet.has_broker = bool(posting.brokers)
                campus.reserve_for_ledger(posting.reserved)

    def _may_serve(self, campus: CampusName) -> bool:
        return any(
            p.campus == campus and (p.yours or p.deputy == self._address) for p in self._roster.postings
        )

    def _give_up(self, name: CampusName) -> None:
        campus = self._campuses.pop(name)
        self._generations.pop(name, None)
        for session in [session for session in self._sessions.values() if session.campus is campus]:
            self._dismiss(session, self._redirect(name))
            del self._sessions[session.host.name]

    def _redirect(self, campus: CampusName) -> TurnAway:
        elsewhere = (p.address for p in self._roster.postings if p.campus == campus and not p.yours)
        return TurnAway(f"This controller does not serve {campus} now.", next(elsewhere, None))

    def _refusal(
        self, campus: CampusName, host: Host | None, hello: Hello, enrolment: int, now: float
    ) -> TurnAway | None:
        serves_alone = (
            host is not None and self._campuses[campus].state.is_alone and TRIALS in hello.offer.features
        )
        if host is None or not (campus in self._generations or serves_alone):
            return self._redirect(campus)
        if host.state is HostState.REVOKED:
            return REVOKED
        if enrolment < host.enrolment:
            return REPLACED
        if hello.generation > self._appointed[campus][0]:
            return TurnAway(f"A later controller has been given {campus}. {LOST_WRITES}")
        earlier = self._sessions.get(host.name)
        if (
            earlier
            and earlier.is_open
            and host.in_touch
            and host.run != hello.run
            and not self._campuses[campus].is_a_runner(host, hello)
        ):
            host.rival_copies.update((each.job, copy) for each in hello.holdings for copy in each.copies)
            host.rival_heard_at = now
            return self._turn_rival_away(earlier, now)
        return None

    def _turn_rival_away(self, earlier: Session, now: float) -> TurnAway:
        """After a power cut the earlier run only seems to be there. A clone's twin goes on beating."""
        if earlier.contested_at is None:
            earlier.contested_at = now
        if earlier.heard_at > earlier.contested_at + IDLE_BEAT_SECONDS:
            return TurnAway(CLONE, needs_person=True)
        return TurnAway("An earlier run of this host's agent still seems to be connected.")

    def _welcome(self, session: Session) -> ToConnection:
        campus, session.is_erased = session.host.lab.campus, session.host.lab.is_erased
        generation, stamp = self._appointed[campus]
        sparing = len(self._open) > MANY_HOSTS
        roster = self._roster
        near = next((each.brokers for each in roster.postings if each.campus == campus), ())
        within = handshake_seconds(
            sum(len(lab.hosts) for lab in self._campuses[campus].state.fleet.home_labs)
        )
        deputy, inside = _deputies(roster).get(campus), roster.inside.get(campus, {})
        servers = roster.controllers, roster.brokers
        welcome = Welcome(
            generation,
            *servers,
            stamp,
            sparing,
            deputy,
            near,
            within,
            inside,
            roster.can_save,
            is_alone=self._campuses[campus].state.is_alone,
            is_erased=session.is_erased,
        )
        return ToConnection(session.connection, welcome)

    def _dismiss(self, session: Session, farewell: TurnAway) -> None:
        if session.is_open:
            session.is_open = False
            del self._open[session.connection]
            self._effects.append(ToConnection(session.connection, farewell))


def _deputies(roster: Roster) -> dict[CampusName, Address]:
    return {each.campus: each.deputy for each in roster.postings if each.yours and each.deputy}


def _without_rates(roster: Roster) -> Roster:
    return replace(roster, postings=tuple(replace(each, reserved=(0, 0)) for each in roster.postings))


def _told_to_hosts(roster: Roster) -> tuple[object, ...]:
    return roster.controllers, roster.brokers, _deputies(roster), roster.inside, roster.can_save


def _later(known: Stamp | None, other: Stamp | None) -> Stamp | None:
    return other if other and (known is None or other.sequence > known.sequence) else known
