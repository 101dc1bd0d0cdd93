"""The host's connection to its site controller: finding it, beating, and noticing that it has gone.

Nothing is queued while there is none, because each connection begins with all that the host has.
A handshake is dear when thousands need one, so a silent connection is kept until another controller has
welcomed the host, and the search for one ends if it speaks again.
"""

import asyncio
import logging
import random
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Protocol

import aiohttp
from msgspec.structs import replace

from tidepool.host.inputs.data_log import DataLog
from tidepool.host.servers.line import Deputy, Line
from tidepool.host.servers.memory import Memory
from tidepool.host.servers.pulse import Pulse
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import (
    SILENCE_SECONDS,
    Beat,
    FromHost,
    Hello,
    Holding,
    InHand,
    JobOrder,
    News,
    Summons,
    TurnAway,
    Welcome,
)
from tidepool.model.ids import Address
from tidepool.net.addresses import join_address
from tidepool.node.servers import NO_BROKER_ANSWERS, ask_for_servers

log = logging.getLogger(__name__)

FAREWELL_SECONDS = 1.0
NEEDS_PERSON_SECONDS = 30.0
ASK_BROKERS_EVERY_SECONDS = 5.0
# For a deputy to call, before the other controllers are troubled. The more hosts, the dearer that would be.
LEAST_SUMMONS_SECONDS, SUMMONS_SECONDS = 1.0, 10.0
FAILOVER_SECONDS = 5.0
CROWD_SECONDS = 5.0  # of handshakes: a campus that large has only some of its beats answered
ABSENT = "the host serves nothing while it is not lent"


class Host(Protocol):
    @property
    def is_busy(self) -> bool: ...

    def hello(self) -> Hello: ...

    def obey(self, order: JobOrder) -> None: ...

    def welcomed(self, welcome: Welcome) -> None: ...

    def stand_down(self) -> None: ...


class ControllerLink:
    def __init__(
        self, http: aiohttp.ClientSession, memory: Memory, first_brokers: Sequence[Address], host: Host
    ) -> None:
        self._http = http
        self._memory = memory
        self._host = host
        self._data_log = DataLog()
        self._first_brokers = first_brokers
        self._near_brokers: Sequence[Address] = ()
        self._tasks = asyncio.TaskGroup()
        self._deputy = Deputy(http, self._tasks, self._answer_summons)
        self._summoned: Line | None = None
        self._handshake_seconds = 0.0  # of the whole campus
        self._suggested: Sequence[Address] = ()  # by a broker or a redial, since the last welcome
        self._greeted: dict[Line, Pulse] = {}  # each has had a hello, so every report goes to all
        self._serving: Line | None = None
        self._parting: TurnAway | None = None  # of the controller that served, until it has been heeded
        self._search: asyncio.Task[None] | None = None
        self._redial: asyncio.Task[None] | None = None  # of the silent controller, beside the search
        self._latest: Address | None = None
        self._alone_since = time.monotonic()
        self._ask_brokers_at = 0.0
        self._complaints: dict[Address, str] = {}
        self._serves_alone = False  # the controller that serves has no broker
        self._present = True
        self._running = False
        self._closing = asyncio.Event()
        self._idle = asyncio.Event()
        self._idle.set()

    @property
    def is_connected(self) -> bool:
        return self._serving is not None and not self._greeted[self._serving].is_silent

    @property
    def may_be_heard(self) -> bool:
        """By a controller that is only slow, or by another that may be taking over."""
        has_others = len(self._memory.known.controllers) > 1
        return self._serving is not None or (has_others and self._alone_for() < FAILOVER_SECONDS)

    def is_alone(self) -> bool:
        """For longer than a controller's failover takes."""
        return not self.is_connected and self._alone_for() > SUMMONS_SECONDS

    def set_present(self, present: bool) -> None:
        """An absent host keeps no connection, so the pool counts its copies as out of reach."""
        self._present = present
        if not present:
            self._hang_up(ABSENT)
        self._review()

    def greet_again(self) -> None:
        """Only a hello carries the offer."""
        self._hang_up("the host's offer has changed")
        self._review()

    def brokers(self) -> Sequence[Address]:
        return self._memory.known.brokers or self._first_brokers

    def near_brokers(self) -> Sequence[Address]:
        return self._near_brokers

    def send(self, message: FromHost) -> None:
        for line, pulse in self._greeted.items():
            line.channel.send(message)
            pulse.keep_up()
        if isinstance(message, Holding) and message.proposal:
            self._deputy.tell(InHand(message.job, message.proposal.checkpoint))

    async def close(self) -> None:
        """Delivers what has been sent, if it can within about a second, and connects no more."""
        self._closing.set()
        self._hang_up("the host's agent is shutting down")
        self._review()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._idle.wait(), FAREWELL_SECONDS)

    async def keep_connected(self) -> None:
        async with self._tasks:
            self._running = True
            try:
                self._review()
                await self._closing.wait()
            finally:
                self._running = False

    @property
    def _is_wanted(self) -> bool:
        return self._running and self._present and not self._closing.is_set()

    def _hang_up(self, reason: str) -> None:
        self._deputy.move_to(None)
        for line in self._greeted:
            line.channel.close(reason)

    def _review(self) -> None:
        """Searches exactly while no controller is heard that has a broker."""
        if (self.is_connected and not self._serves_alone) or not self._is_wanted:
            self._end_search()
        elif self._search is None:
            self._alone_since = time.monotonic()
            self._search = self._tasks.create_task(self._keep_searching())

    def _end_search(self) -> None:
        for task in filter(None, (self._search, self._redial)):
            task.cancel()
        self._search = self._redial = None

    async def _keep_searching(self) -> None:
        parting, self._parting = self._parting, None
        first = await self._heed(parting) if parting else None
        if first:
            self._latest = None  # it has given the campus up, and is not worth a handshake
        elif self._latest:
            await self._pause()
        while True:
            reached, first = await self._try_each(first), None
            # A controller that turns the host away is likely to know better soon, which spares the brokers.
            if not self._awaits_summons and (not reached or self._alone_for() > SILENCE_SECONDS):
                await self._ask_brokers()
            await self._pause()
            if (
                self._awaits_summons and self._relies_on_deputy()
            ):  # or a dead one is dialled 7,000 times a second
                await asyncio.sleep(random.uniform(0, LEAST_SUMMONS_SECONDS))

    async def _pause(self) -> None:
        """Quick while a failover is likely, and then slow enough for thousands to come back at once."""
        await asyncio.sleep(random.uniform(0.1, 1.0) * min(0.3 + self._alone_for() / 10, 4.0))

    @property
    def _awaits_summons(self) -> bool:
        """Or the welcome that follows it. A second hello would only make a busy deputy slower."""
        patience = min(LEAST_SUMMONS_SECONDS + self._handshake_seconds, SUMMONS_SECONDS)
        is_answering = self._summoned is not self._serving and self._summoned in self._greeted
        return (self._deputy.is_ready or is_answering) and self._alone_for() < patience

    def _answer_summons(self, line: Line) -> None:
        self._summoned = line
        self._greet(line)

    def _relies_on_deputy(self) -> bool:
        return self._deputy.is_ready and self._handshake_seconds >= CROWD_SECONDS

    async def _try_each(self, first: Address | None) -> bool:
        """Returns whether any controller could be reached."""
        known = self._memory.known.controllers
        waiting = [*self._suggested, *random.sample(known, len(known))]
        waiting.sort(key=lambda address: address == self._latest)  # the one just lost is the least likely
        if first:
            waiting.insert(0, first)
        reached_any = False
        tried: set[Address] = set()
        while waiting:
            address = waiting.pop(0)
            if address in tried or (self._awaits_summons and address != self._latest):
                continue
            tried.add(address)
            if self.is_connected and address == self._latest:
                continue
            if reached_any and self._serving and address == self._serving.address:
                # If it is dead, another is about to be given the campus, and must be asked again soon.
                if self._redial is None or self._redial.done():
                    self._redial = self._tasks.create_task(self._visit_aside(address))
                continue
            reached, parting = await self._visit(address)
            reached_any |= reached
            if elsewhere := await self._heed(parting):
                waiting.insert(0, elsewhere)
        return reached_any

    async def _visit_aside(self, address: Address) -> None:
        """Leaves what it learns to the search's next round."""
        _, parting = await self._visit(address)
        if parting.try_instead and parting.try_instead not in self._suggested:
            self._suggested = (parting.try_instead, *self._suggested)

    async def _heed(self, parting: TurnAway) -> Address | None:
        if parting.needs_person:
            await asyncio.sleep(min(1.0 + self._alone_for(), NEEDS_PERSON_SECONDS))
        return parting.try_instead

    async def _ask_brokers(self) -> None:
        knows_any = self._suggested or self._memory.known.controllers
        if knows_any and time.monotonic() < self._ask_brokers_at:
            return
        self._ask_brokers_at = time.monotonic() + ASK_BROKERS_EVERY_SECONDS
        brokers = list({*self.brokers(), *self._first_brokers})
        try:
            async with asyncio.timeout(self._patience()):
                servers = await ask_for_servers(self._http, brokers)
        except TimeoutError:
            servers = None
        if servers:
            self._suggested = servers.controllers
        else:
            self._complain("the brokers", TurnAway(NO_BROKER_ANSWERS))

    async def _visit(self, address: Address) -> tuple[bool, TurnAway]:
        """Whether it was reached, and why it does not serve. A welcome cancels this, but not the talk."""
        try:
            line = await Line.dial(self._http, address, self._patience())
        except TidepoolError as error:
            parting = TurnAway(error.message, needs_person=error.code is Code.UNKNOWN_FORMAT)
            self._complain(address, parting)
            return False, parting
        return True, await asyncio.shield(self._greet(line))

    def _greet(self, line: Line) -> asyncio.Task[TurnAway]:
        self._idle.clear()
        hello = replace(
            self._host.hello(), ends=self._memory.known.ends, ends_since=self._memory.known.ends_since
        )
        own_address = join_address(line.channel.own_ip, hello.port)
        line.channel.send(replace(hello, brokers=tuple(self.brokers()), own_address=own_address))
        self._greeted[line] = Pulse(
            line.channel, lambda: self._host.is_busy, self._relies_on_deputy, self._review
        )
        return self._tasks.create_task(self._converse(line))

    async def _converse(self, line: Line) -> TurnAway:
        try:
            parting = await self._listen(line)
            self._complain(line.address, parting)
            if line is self._serving:
                self._parting = parting
            return parting
        finally:
            self._greeted.pop(line).stop()
            if line is self._serving:
                self._serving = None
            await line.close()
            if not self._greeted:
                self._idle.set()
            self._review()

    async def _listen(self, line: Line) -> TurnAway:
        async for message in line.channel:
            match message:
                case TurnAway():
                    if message.revoked:
                        self._host.stand_down()
                    return message
                case Welcome():
                    if message.is_alone and self.is_connected and line is not self._serving:
                        return TurnAway("it has no broker")
                    if not self._memory.accept(message):
                        return self._outdated(message)
                    self._settle_with(line, message)
                case _ if line is self._serving:
                    self._greeted[line].heard()
                    if not isinstance(message, Beat | Summons):
                        self._data_log.note(message)
                        if isinstance(message, News) and message.record:
                            self._memory.note_end(message.record)
                        self._host.obey(message)
                    elif isinstance(message, Beat) and message.stamp:
                        self._memory.witness(message.stamp)
        return TurnAway(line.channel.reason)

    def _settle_with(self, line: Line, welcome: Welcome) -> None:
        pulse = self._greeted[line]
        pulse.sparing = welcome.sparing
        self._near_brokers = welcome.near_brokers
        self._handshake_seconds = welcome.deputy_within
        self._deputy.move_to(welcome.deputy, welcome.deputy_within)
        self._host.welcomed(welcome)
        self._serves_alone = welcome.is_alone
        if line is self._serving:
            self._review()
            return
        log.info("Served by the controller at %s", line.address)
        if self._serving:
            self._serving.channel.abort("another connection has taken its place")
        self._serving, self._latest, self._suggested, self._parting = line, line.address, (), None
        self._complaints.clear()
        pulse.start()
        self._end_search()  # it awaits the end of this line, so one that must go on begins afresh
        self._review()

    def _outdated(self, welcome: Welcome) -> TurnAway:
        return TurnAway(f"its generation {welcome.generation} is older than {self._memory.known.generation}")

    def _complain(self, server: str, parting: TurnAway) -> None:
        if self._complaints.get(server) != parting.reason:
            self._complaints[server] = parting.reason
            level = logging.ERROR if parting.needs_person else logging.INFO
            log.log(level, "Not served by %s: %s", server, parting.reason)

    def _alone_for(self) -> float:
        return time.monotonic() - self._alone_since

    def _patience(self) -> float:
        """Short at first, to get past a frozen server; longer later, in case it is only busy."""
        return min(1.0 + self._alone_for() / 5, 10.0)
