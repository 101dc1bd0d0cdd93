"""The host's one connection to its site controller: finding it, beating, and noticing that it has gone.

Nothing is queued while there is none, because each connection begins with all that the host has.
"""

import asyncio
import logging
import random
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Protocol

import aiohttp

from tidepool.host.memory import Memory
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import (
    BUSY_BEAT_SECONDS,
    IDLE_BEAT_SECONDS,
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

WELCOME_SECONDS = 10.0
FAREWELL_SECONDS = 1.0
NEEDS_PERSON_SECONDS = 30.0
ASK_BROKERS_EVERY_SECONDS = 5.0
OWN_PAUSE_SECONDS = 0.25  # a timer that is this late shows that the silence was ours


class Host(Protocol):
    @property
    def is_busy(self) -> bool: ...

    def hello(self) -> Hello: ...

    def obey(self, order: JobOrder) -> None: ...


class Pulse:
    """Sends the beats of one connection, and ends it when one goes unanswered."""

    def __init__(self, channel: Channel[ToHost, FromHost], is_busy: Callable[[], bool]) -> None:
        self._channel = channel
        self._is_busy = is_busy
        self._loop = asyncio.get_running_loop()
        self._next_beat: asyncio.TimerHandle | None = None
        self._deadline: asyncio.TimerHandle | None = None
        self._idling = False
        self._expect(WELCOME_SECONDS)

    def beat(self) -> None:
        if self._next_beat:
            self._next_beat.cancel()
        self._idling = not self._is_busy()
        interval = IDLE_BEAT_SECONDS if self._idling else BUSY_BEAT_SECONDS
        self._channel.send(Beat(interval))
        self._next_beat = self._loop.call_later(interval, self.beat)
        if self._deadline is None:
            self._expect(SILENCE_SECONDS)

    def keep_up(self) -> None:
        if self._idling and self._is_busy():
            self.beat()

    def heard(self) -> None:
        if self._deadline:
            self._deadline.cancel()
            self._deadline = None

    def stop(self) -> None:
        self.heard()
        if self._next_beat:
            self._next_beat.cancel()

    def _expect(self, seconds: float) -> None:
        self._deadline = self._loop.call_later(seconds, self._expire, time.monotonic() + seconds)

    def _expire(self, due: float) -> None:
        if time.monotonic() - due > OWN_PAUSE_SECONDS:
            self._expect(SILENCE_SECONDS / 2)  # the answer may be waiting in the socket
        else:
            self._channel.abort("it went silent")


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
            if not await self._try_each():
                await self._ask_brokers()
            # Quick while a failover is likely, and then slow enough for thousands to come back at once.
            await asyncio.sleep(random.uniform(0.1, 1.0) * min(0.3 + self._alone_for() / 10, 4.0))

    async def _try_each(self) -> bool:
        """Returns whether any controller has served the host."""
        known = self._memory.known.controllers
        waiting = list(dict.fromkeys([*self._suggested, *random.sample(known, len(known))]))
        waiting.sort(key=lambda address: address == self._latest)  # the one just lost is the least likely
        tried = set()
        while waiting and not self._closing:
            address = waiting.pop(0)
            if address in tried:
                continue
            tried.add(address)
            alone_since = self._alone_since
            refusal = await self._visit(address)
            if refusal and refusal.needs_person:
                await asyncio.sleep(NEEDS_PERSON_SECONDS)
            if self._alone_since != alone_since and not (refusal and refusal.try_instead):
                return True
            if refusal and refusal.try_instead:
                waiting.insert(0, refusal.try_instead)
        return False

    async def _ask_brokers(self) -> None:
        knows_any = self._suggested or self._memory.known.controllers
        if knows_any and (time.monotonic() < self._ask_brokers_at or self._alone_for() < SILENCE_SECONDS):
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

    async def _visit(self, address: Address) -> TurnAway | None:
        name = tls_name(Role.SITE)
        try:
            async with connect(
                self._http, address, "/host", name, ToHost, timeout=self._patience()
            ) as channel:
                refusal = await self._converse(address, channel)
        except TidepoolError as error:
            refusal = TurnAway(error.message, needs_person=error.code is Code.UNKNOWN_FORMAT)
        finally:
            self._idle.set()
        if refusal:
            self._complain(address, refusal.reason, logging.ERROR if refusal.needs_person else logging.INFO)
        return refusal

    async def _converse(self, address: Address, channel: Channel[ToHost, FromHost]) -> TurnAway | None:
        self._idle.clear()
        channel.send(self._host.hello())
        self._channel = channel
        self._pulse = pulse = Pulse(channel, lambda: self._host.is_busy)
        welcomed = False
        try:
            async for message in channel:
                if isinstance(message, TurnAway):
                    return message
                if welcomed:
                    pulse.heard()
                    if not isinstance(message, Beat | Welcome):
                        self._host.obey(message)
                if isinstance(message, Welcome):
                    if not self._memory.accept(message):
                        return self._outdated(message)
                    welcomed = True
                    self._settle_with(address, pulse)
            return TurnAway(channel.reason)
        finally:
            pulse.stop()
            self._channel = self._pulse = None
            if welcomed:
                self._alone_since = time.monotonic()

    def _settle_with(self, address: Address, pulse: Pulse) -> None:
        log.info("Served by the controller at %s", address)
        self._latest, self._suggested = address, ()
        self._complaints.clear()
        pulse.heard()
        pulse.beat()

    def _outdated(self, welcome: Welcome) -> TurnAway:
        memory = self._memory
        return TurnAway(
            f"its generation {welcome.generation} is older than {memory.known.generation}. If that lasts "
            f"because the pool's ledger was recovered or wiped, stop this agent, delete {memory.path}, and "
            "start it again."
        )

    def _complain(self, server: str, complaint: str, level: int) -> None:
        if self._complaints.get(server) != complaint:
            self._complaints[server] = complaint
            log.log(level, "Not served by %s: %s", server, complaint)

    def _alone_for(self) -> float:
        return time.monotonic() - self._alone_since

    def _patience(self) -> float:
        """Short at first, to get past a frozen server; longer later, in case it is only busy."""
        return min(1.0 + self._alone_for() / 5, 10.0)
