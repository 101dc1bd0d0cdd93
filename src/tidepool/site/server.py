"""The controller's process: sockets and timers around `ControllerCore`."""

import asyncio
import logging
import os
import random
import secrets
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, assert_never

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from tidepool.model.errors import UNEXPECTED, Code, TidepoolError
from tidepool.model.host_messages import Beat, FromHost, Hello, InHand, ToHost, TurnAway
from tidepool.model.ids import Address
from tidepool.model.site_messages import (
    SILENT_BEATS,
    SITE_BEAT_SECONDS,
    SITE_SILENCE_SECONDS,
    VIGIL_PATH,
    FromCampus,
    FromSite,
    Roster,
    ToSite,
    Witness,
)
from tidepool.net.addresses import checked_address, is_forwarded, join_address
from tidepool.net.channel import ANY_FRAME_BYTES, SMALL_FRAME_BYTES, Channel, accept, connect
from tidepool.net.http import client_session, json_response, require_member, serve
from tidepool.net.identity import Role, tls_name
from tidepool.net.knock import knock
from tidepool.node.folder import Folder
from tidepool.node.heap import put_off_collections
from tidepool.node.known_brokers import KnownBrokers
from tidepool.node.renewal import NodeTls
from tidepool.node.servers import NO_BROKER_ANSWERS, ask_for_servers
from tidepool.node.succession import BROKERS_PATH, MAX_BROKERS
from tidepool.node.version import is_too_old, too_old
from tidepool.policy.tuning import Tuning
from tidepool.relay.process import RelayProcess
from tidepool.site.controller import ControllerCore, Grant, MustStop, Probe, ToConnection
from tidepool.site.gathering import Gathering
from tidepool.site.saves_file import SavesFile
from tidepool.site.services.health import doubled
from tidepool.site.stamp_file import StampFile

HELLO_SECONDS = 10.0
ABANDON_SECONDS = 600.0  # a host that lost power leaves its socket open for ever
PROBE_SECONDS = 3.0
REPROBE_SECONDS = 30.0
REDIAL_SECONDS = 0.2
DOUBTED_BEATS = 3  # unheard: the other brokers are dialled, so that an heir finds us already waiting
DIAL_SECONDS = 10.0  # a busy leader is slow to let us in, and a new attempt would start from nothing
ASK_SECONDS = 1.0
SUGGESTED_BROKERS = 8
REPORTS_A_TURN = 100  # of the loop, so that a wave of work delays no beat
TURN_SECONDS = 0.1  # for a campus's decisions, likewise (journal/leader-at-scale.md)
REPORTS_AHEAD = 64  # that one host may have waiting
REST_SECONDS = (0.2, 60.0)  # after an unexpected error: least and most

log = logging.getLogger(__name__)


async def run(folder: Folder) -> None:
    """An error in what jobs share may leave the core half changed. It is all soft state, so it is rebuilt."""
    errors = 0
    while True:
        serving, began = asyncio.Event(), time.monotonic()
        try:
            await _serve(folder, serving)
        except Exception:
            if not serving.is_set():
                raise
            log.exception("%s, so this controller begins afresh", UNEXPECTED)
        errors = errors + 1 if time.monotonic() < began + REST_SECONDS[1] else 1
        await asyncio.sleep(doubled(REST_SECONDS[0], errors, REST_SECONDS[1]))


async def _serve(folder: Folder, serving: asyncio.Event) -> None:
    tls = NodeTls(folder, admits_visitors=True)
    session = client_session(tls.client, folder.source_ip)
    async with session, asyncio.TaskGroup() as tasks:
        controller = Controller(folder, session, tasks)
        tasks.create_task(tls.keep_renewed(lambda: controller.known.addresses))
        app = web.Application()
        app.router.add_get(BROKERS_PATH, controller.name_brokers)
        app.router.add_get("/host", controller.serve_host)
        app.router.add_get("/standby", partial(controller.serve_host, idle=True))
        async with serve(app, folder.listen, tls.server, controller.relay.handover):
            tasks.create_task(controller.relay.keep_running())
            tasks.create_task(controller.keep_placed(folder))
            serving.set()
            await controller.act()


def _place_of(folder: Folder) -> tuple[Address | None, bool]:
    """Where its own campus reaches it, and whether others come through a NAT."""
    return folder.inside_address, is_forwarded(folder.listen, folder.address)


class Controller:
    def __init__(self, folder: Folder, session: aiohttp.ClientSession, tasks: asyncio.TaskGroup) -> None:
        self._source_ip = folder.source_ip
        self._campus, self._place = folder.identity.campus, _place_of(folder)
        self._run = secrets.token_hex(8)
        self._session = session
        self._tasks = tasks
        self._core = ControllerCore(folder.address, Tuning(), random.Random(), time.monotonic())
        self._core.unsafe_hosts = os.environ.get("TIDEPOOL_UNSAFE_HOSTS") == "1"
        self._stamp_file = StampFile(folder.data)
        self._saves_file = SavesFile(folder.data)
        self._core.recall(self._stamp_file.stored)
        self.relay = RelayProcess()
        self.known = KnownBrokers(folder)
        self._suggested: tuple[Address, ...] = ()  # by a host, so only asked, and not kept
        self._dialling: set[Address] = set()
        self._leader: Channel[ToSite, FromSite] | None = None
        self._beats_unheard = 0
        self._beat_due_in = SITE_BEAT_SECONDS  # as the leader last said
        self._leader_address: Address | None = None
        self._following = asyncio.Lock()
        self._searching = asyncio.Event()  # while there is no leader, or it is doubted
        self._searching.set()
        self._stirred = asyncio.Event()
        self._backlog: deque[Callable[[float], object]] = deque()  # in order of arrival; each takes the time
        self._bug: Exception | None = None

    async def act(self) -> None:
        """Carry out the core's effects, in one batch for all the events of a turn of the loop."""
        self._dial_new_brokers()
        self._tasks.create_task(self._beat())
        self._tasks.create_task(self.known.keep_saved())
        self._tasks.create_task(self._stamp_file.keep_written(lambda: self._core.stamp))
        self._tasks.create_task(self._saves_file.keep_written(self._core))
        self._tasks.create_task(self._ask_for_brokers())
        loop, gathering = asyncio.get_running_loop(), Gathering()
        unread = 0  # of the reports that were waiting when the campuses last acted
        while self._bug is None:
            self._stirred.clear()
            unread = unread or len(self._backlog)
            for _ in range(min(unread, REPORTS_A_TURN)):
                self._backlog.popleft()(time.monotonic())
                unread -= 1
            for effect in self._core.drain(
                time.monotonic(), time.time(), behind=unread > 0, turn=_begin_turn
            ):
                match effect:
                    case ToConnection(channel, message):
                        assert isinstance(channel, Channel)
                        channel.send(message)
                        if isinstance(message, TurnAway):
                            channel.close(message.reason)
                    case FromCampus():
                        if self._leader:
                            self._leader.send(effect)
                    case Probe():
                        self._tasks.create_task(self._probe(effect))
                    case Grant():
                        self.relay.grant(*effect)
                    case _:
                        assert_never(effect)
            if self._backlog:
                await asyncio.sleep(0)
                continue
            timer = loop.call_later(max(0.001, self._core.next_wake - time.monotonic()), self._stirred.set)
            await self._stirred.wait()
            timer.cancel()
            await gathering.before_turn()
        raise self._bug

    async def name_brokers(self, _request: web.Request) -> web.Response:
        response = json_response(self.known.addresses[:MAX_BROKERS])
        response.force_close()
        return response

    async def serve_host(self, request: web.Request, *, idle: bool = False) -> web.StreamResponse:
        require_member(request, Role.HOST)
        async with accept(request, FromHost, SMALL_FRAME_BYTES, SMALL_FRAME_BYTES) as channel:
            try:
                if idle:
                    if "greet" in request.query:  # a host of 0.6.0 would hang up
                        channel.send(Beat(wants_answer=False))
                    self._core.host_awaits_summons(channel, channel.peer.name, channel.peer.campus)
                    self._stirred.set()
                await self._listen_to_host(channel, None if idle else HELLO_SECONDS)
            except TimeoutError:
                channel.abort("it said nothing")
            except Exception as bug:  # aiohttp would only log it, and leave the core half changed
                self._bug = bug
            finally:
                self._defer(partial(self._core.host_disconnected, channel))
        return channel.response

    async def _listen_to_host(self, channel: Channel[FromHost, ToHost], hello_seconds: float | None) -> None:
        core, greeted, waiting, renew_at = self._core, False, 0, 0.0

        def read(report: FromHost, now: float) -> None:
            nonlocal waiting
            core.from_host(channel, report, now)
            if (waiting := waiting - 1) == 0:
                channel.go_on()

        def take(message: FromHost) -> None:
            nonlocal greeted, waiting, renew_at
            now = time.monotonic()
            try:
                if isinstance(message, InHand):
                    core.host_has_capture(channel, message)
                elif not greeted:
                    greeted = self._take_hello(channel, message)
                elif isinstance(message, Beat):  # answered with others, at the next drain
                    core.from_host(channel, message, now)
                else:
                    self._defer(partial(read, message))
                    if (waiting := waiting + 1) >= REPORTS_AHEAD:
                        channel.hold()
            except Exception as bug:  # the loop would only log it, and leave the core half changed
                self._bug = bug
                channel.abort()
            if greeted and now > renew_at and not deadline.expired():
                renew_at = now + ABANDON_SECONDS / 2
                deadline.reschedule(asyncio.get_running_loop().time() + ABANDON_SECONDS)

        async with asyncio.timeout(hello_seconds) as deadline:
            await channel.deliver(take)

    def _take_hello(self, channel: Channel[FromHost, ToHost], hello: FromHost) -> bool:
        peer = channel.peer
        if isinstance(hello, Hello) and is_too_old(hello.offer.version):
            log.warning("%s", refusal := too_old(peer.name))
            channel.send(TurnAway(refusal, needs_person=True))
            channel.close(refusal)
        elif isinstance(hello, Hello) and 0 < hello.port < 1 << 16:
            self._take_suggestion(hello.brokers)
            address, now = _address_of(hello, channel.peer_ip), time.monotonic()
            self._core.host_connected(
                channel, peer.name, peer.campus, address, hello, now, peer.lab, peer.enrolment
            )
            self._stirred.set()
        else:
            channel.close("the first message must be a hello with a port")
        return not channel.closed

    def _defer(self, event: Callable[[float], object]) -> None:
        self._backlog.append(event)
        self._stirred.set()

    async def _probe(self, probe: Probe) -> None:
        assert isinstance(probe.connection, Channel)
        while True:
            was_open = not probe.connection.closed
            failure = await knock(probe.address, self._source_ip, PROBE_SECONDS)
            if failure is None and not was_open:  # a killed process closes its sockets one by one
                await asyncio.sleep(0.02)
                failure = await knock(probe.address, self._source_ip, PROBE_SECONDS)
            refused = isinstance(failure, ConnectionRefusedError) and not was_open
            self._core.probed(probe, accepted=failure is None, refused=refused, now=time.monotonic())
            self._stirred.set()
            if failure is None or probe.connection.closed:
                return
            await asyncio.sleep(REPROBE_SECONDS)
            if probe.connection.closed:
                return

    async def _beat(self) -> None:
        while True:
            await asyncio.sleep(SITE_BEAT_SECONDS)
            self._beats_unheard += 1
            if self._leader and self._beats_unheard * SITE_BEAT_SECONDS > SILENT_BEATS * self._beat_due_in:
                self._leader.abort("it fell silent")
            elif self._leader:
                self._leader.send(Beat(SITE_BEAT_SECONDS))
                if self._beats_unheard >= DOUBTED_BEATS:
                    self._searching.set()

    async def _ask_for_brokers(self) -> None:
        """The leader may be a broker that joined while this controller was away."""
        has_complained = False
        while True:
            await self._searching.wait()
            await asyncio.sleep(ASK_SECONDS)
            if self._leader:
                continue
            suggested, self._suggested = self._suggested, ()
            if servers := await ask_for_servers(self._session, [*self.known.addresses, *suggested]):
                self.known.learn(servers.brokers)
                self._dial_new_brokers()
            elif not has_complained:
                log.warning("Of the brokers at %s, %s", ", ".join(self.known.addresses), NO_BROKER_ANSWERS)
            has_complained = not servers

    def _take_suggestion(self, brokers: tuple[Address, ...]) -> None:
        if self._leader is None and (new := [each for each in brokers if each not in self.known.addresses]):
            with suppress(TidepoolError):
                self._suggested = tuple(map(checked_address, new[:SUGGESTED_BROKERS]))

    def _dial_new_brokers(self) -> None:
        for address in self.known.addresses:
            if address not in self._dialling:
                self._dialling.add(address)
                self._tasks.create_task(self._dial(address))

    async def _beat_for(self, address: Address) -> None:
        """Whether it leads or not, so that as an heir it knows at once whom to wait for."""
        errors = 0
        while True:
            with suppress(TidepoolError):
                async with connect(
                    self._session, address, VIGIL_PATH, tls_name(Role.BROKER), Beat
                ) as channel:
                    errors = 0
                    while not channel.closed:
                        channel.send(Beat(SITE_BEAT_SECONDS, wants_answer=False))
                        await asyncio.sleep(SITE_BEAT_SECONDS)
            errors += 1
            await asyncio.sleep(doubled(SITE_BEAT_SECONDS, errors, REPROBE_SECONDS))

    async def keep_placed(self, folder: Folder) -> None:
        """Its machine's address may change, and DNS may not have answered at its start."""
        while True:
            await asyncio.sleep(REPROBE_SECONDS)
            place = await asyncio.to_thread(_place_of, folder)
            if place[0] and place != self._place:
                self._place = place
                if self._leader:
                    self._leader.abort("this controller's address has changed")

    async def _dial(self, address: Address) -> None:
        """Every broker is tried at once, so that a paused one delays nothing. Only the leader accepts."""
        beating = self._tasks.create_task(self._beat_for(address))
        while address in self.known.addresses:
            await self._searching.wait()
            if address == self._leader_address:
                await asyncio.sleep(REDIAL_SECONDS)
                continue
            attempt = self._tasks.create_task(self._attempt(address))
            # One that is slow stays open beside the next, as its packets may have been lost instead.
            await asyncio.wait([attempt], timeout=SITE_SILENCE_SECONDS)
            await asyncio.sleep(attempt.result() if attempt.done() else 0)
        beating.cancel()
        self._dialling.remove(address)

    async def _attempt(self, address: Address) -> float:
        """Follows that broker for as long as it leads. Returns how long to wait before the next attempt."""
        began = time.monotonic()
        try:
            async with connect(
                self._session,
                address,
                "/site",
                tls_name(Role.BROKER),
                ToSite,
                max_frame_bytes=ANY_FRAME_BYTES,
                timeout=DIAL_SECONDS,
            ) as channel:
                if self._searching.is_set():
                    self._searching.clear()
                    if self._leader:
                        self._leader.abort("another broker leads")
                    async with self._following:
                        await self._follow(channel, address)
                return REDIAL_SECONDS
        except TidepoolError as error:
            if error.code is not Code.UNAVAILABLE:
                log.error("%s: %s", address, error)
                return REPROBE_SECONDS
        return max(0.0, began + REDIAL_SECONDS - time.monotonic())  # a follower has kept us waiting

    async def _follow(self, channel: Channel[ToSite, Any], address: Address) -> None:
        self._leader, self._leader_address, self._beats_unheard = channel, address, 0
        self._beat_due_in = SITE_BEAT_SECONDS
        self._searching.clear()

        def heard() -> None:
            if not channel.closed:
                self._beats_unheard = 0
                self._searching.clear()

        channel.on_life(heard)
        revocations, own = self._stamp_file.revocations, self._core.stamp or self._stamp_file.vouching
        hello = replace(
            self._core.greet_broker(self._saves_file.current(self._core)),
            revocations=revocations,
            run=self._run,
            inside=self._place[0],
            is_forwarded=self._place[1],
            own_sequence=own.sequence if own else 0,
        )
        if not self._core.stamp:
            hello = replace(hello, saves=self._saves_file.stored, lacks_list=not self._saves_file.was_whole)
        hello = replace(hello, listed_until=self._saves_file.listed_until)
        channel.send(hello)
        log.info("Connected to broker %s", channel.peer.name)
        try:
            while batch := await channel.receive_batch():
                heard()
                for message in batch:
                    if not isinstance(message, Beat):
                        self._core.from_broker(message, time.monotonic())
                    elif message.wants_answer:
                        channel.send(Beat(SITE_BEAT_SECONDS))
                    else:
                        self._beat_due_in = message.next_in
                    if isinstance(message, Witness):
                        self._stamp_file.keep(message.revocations)
                    if isinstance(message, Roster):
                        put_off_collections()  # an `Assign` may follow
                        self.known.learn(message.brokers)
                        self.known.learn_inside(message.inside.get(self._campus, {}))
                        self._dial_new_brokers()
                self._stirred.set()
        finally:
            if channel.reason:
                log.warning("Lost broker %s: %s", channel.peer.name, channel.reason)
            self._leader = self._leader_address = None
            self._searching.set()
            self._core.broker_lost(time.monotonic())


def _begin_turn() -> MustStop:
    ends_at = time.monotonic() + TURN_SECONDS
    return lambda: time.monotonic() > ends_at


def _address_of(hello: Hello, connected_from: str) -> Address:
    with suppress(TidepoolError):
        return checked_address(hello.advertise or "")
    return join_address(connected_from, hello.port)
