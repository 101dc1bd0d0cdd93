"""The host's one connection to its site controller: finding it, beating, and noticing that it has gone.

Nothing is queued while there is none, because each connection begins with all that the host has.
"""

import asyncio
import logging
import random
import time
from collections.abc import Sequence
from contextlib import suppress
from enum import IntEnum
from typing import Protocol

import aiohttp

from tidepool.host.memory import Memory
from tidepool.host.pulse import Pulse
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import (
    SILENCE_SECONDS,
    Beat,
    FromHost,
    Hello,
    JobOrder,
    ToHost,
    TurnAway,
    Welcome,
)
from tidepool.model.ids import Address
from tidepool.net.channel import Channel, connect
from tidepool.net.identity import Role, tls_name
from tidepool.node.servers import ask_for_servers

log = logging.getLogger(__name__)

FAREWELL_SECONDS = 1.0
NEEDS_PERSON_SECONDS = 30.0
ASK_BROKERS_EVERY_SECONDS = 5.0
ABSENT = "the host serves nothing while it is not lent"


class Reception(IntEnum):
    NONE = 0
    TURNED_AWAY = 1
    SERVED = 2


class Host(Protocol):
    @property
    def is_busy(self) -> bool: ...

    def hello(self) -> Hello: ...

    def obey(self, order: JobOrder) -> None: ...

    def stand_down(self) -> None: ...


class Link:
    def __init__(
        self, http: aiohttp.ClientSession, memory: Memory, first_brokers: Sequence[Address], host: Host
    ) -> None:
        self._http = http
        self._memory = memory
        self._host = host
        self._first_brokers = first_brokers
        self._suggested: Sequence[Address] = ()  # by a broker, since the last welcome
        self._channel: Channel[ToHost, FromHost] | None = None
        self._pulse: Pulse | None = None
        self._latest: Address | None = None
        self._alone_since = time.monotonic()
        self._ask_brokers_at = 0.0
        self._complaints: dict[Address, str] = {}
        self._closing = False
        self._idle = asyncio.Event()
        self._idle.set()
        self._present = asyncio.Event()
        self._present.set()

    @property
    def is_connected(self) -> bool:
        return self._channel is not None

    def set_present(self, present: bool) -> None:
        """An absent host keeps no connection, so the pool counts its copies as out of reach."""
        if present:
            self._present.set()
        else:
            self._present.clear()
            if self._channel:
                self._channel.close(ABSENT)

    def brokers(self) -> Sequence[Address]:
        return self._memory.known.brokers or self._first_brokers

    def send(self, message: FromHost) -> None:
        if self._channel and self._pulse:
            self._channel.send(message)
            self._pulse.keep_up()

    async def close(self) -> None:
        """Delivers what has been sent, if it can within about a second, and connects no more."""
        self._closing = True
        if self._channel:
            self._channel.close("the host's agent is shutting down")
            with suppress(TimeoutError):
                await asyncio.wait_for(self._idle.wait(), FAREWELL_SECONDS)

    async def keep_connected(self) -> None:
        while not self._closing:
            best = await self._try_each()
            # A controller that turns the host away is likely to know better soon, which spares the brokers.
            if best is Reception.NONE or (
                best is Reception.TURNED_AWAY and self._alone_for() > SILENCE_SECONDS
            ):
                await self._ask_brokers()
            # Quick while a failover is likely, and then slow enough for thousands to come back at once.
            await asyncio.sleep(random.uniform(0.1, 1.0) * min(0.3 + self._alone_for() / 10, 4.0))

    async def _try_each(self) -> Reception:
        known = self._memory.known.controllers
        waiting = [*self._suggested, *random.sample(known, len(known))]
        waiting.sort(key=lambda address: address == self._latest)  # the one just lost is the least likely
        best = Reception.NONE
        tried: set[Address] = set()
        while waiting and not self._closing:
            address = waiting.pop(0)
            if address in tried:
                continue
            tried.add(address)
            reception, parting = await self._visit(address)
            self._complain(address, parting.reason, logging.ERROR if parting.needs_person else logging.INFO)
            best = max(best, reception)
            if parting.needs_person:
                await asyncio.sleep(min(1.0 + self._alone_for(), NEEDS_PERSON_SECONDS))
            if parting.try_instead:
                waiting.insert(0, parting.try_instead)
            elif reception is Reception.SERVED:
                break
        return best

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
            self._complain("the brokers", "none answers", logging.INFO)

    async def _visit(self, address: Address) -> tuple[Reception, TurnAway]:
        """Returns when the connection is over, with how far it got and why it ended."""
        await self._present.wait()
        site, patience = tls_name(Role.SITE), self._patience()
        try:
            async with connect(self._http, address, "/host", site, ToHost, timeout=patience) as channel:
                return await self._converse(address, channel)
        except TidepoolError as error:
            return Reception.NONE, TurnAway(error.message, needs_person=error.code is Code.UNKNOWN_FORMAT)
        finally:
            self._idle.set()

    async def _converse(
        self, address: Address, channel: Channel[ToHost, FromHost]
    ) -> tuple[Reception, TurnAway]:
        if not self._present.is_set():
            return Reception.NONE, TurnAway(ABSENT)
        self._idle.clear()
        channel.send(self._host.hello())
        self._channel = channel
        self._pulse = pulse = Pulse(channel, lambda: self._host.is_busy)
        reception = Reception.TURNED_AWAY
        try:
            async for message in channel:
                match message:
                    case TurnAway():
                        if message.revoked:
                            self._host.stand_down()
                        return reception, message
                    case Welcome():
                        if not self._memory.accept(message):
                            return reception, self._outdated(message)
                        pulse.sparing = message.sparing
                        if reception is not Reception.SERVED:
                            reception = Reception.SERVED
                            self._settle_with(address, pulse)
                    case _ if reception is Reception.SERVED:
                        pulse.heard()
                        if not isinstance(message, Beat):
                            self._host.obey(message)
            return reception, TurnAway(channel.reason)
        finally:
            pulse.stop()
            self._channel = self._pulse = None
            if reception is Reception.SERVED:
                self._alone_since = time.monotonic()

    def _settle_with(self, address: Address, pulse: Pulse) -> None:
        log.info("Served by the controller at %s", address)
        self._latest, self._suggested = address, ()
        self._complaints.clear()
        pulse.heard()
        pulse.beat()

    def _outdated(self, welcome: Welcome) -> TurnAway:
        return TurnAway(f"its generation {welcome.generation} is older than {self._memory.known.generation}")

    def _complain(self, server: str, complaint: str, level: int) -> None:
        if self._complaints.get(server) != complaint:
            self._complaints[server] = complaint
            log.log(level, "Not served by %s: %s", server, complaint)

    def _alone_for(self) -> float:
        return time.monotonic() - self._alone_since

    def _patience(self) -> float:
        """Short at first, to get past a frozen server; longer later, in case it is only busy."""
        return min(1.0 + self._alone_for() / 5, 10.0)
