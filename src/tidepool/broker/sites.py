"""The leader's end of each site controller's websocket."""

import asyncio
import logging
from functools import partial

from aiohttp import web

from tidepool.broker.commit_loop import CommitLoop
from tidepool.broker.core import BrokerCore, LinkId
from tidepool.broker.core.sites import SLICE_ITEMS, slices_of
from tidepool.broker.echo import Echo
from tidepool.broker.leadership import Leadership
from tidepool.broker.tasks import first_of
from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Beat
from tidepool.model.job import Stamp
from tidepool.model.site_messages import (
    SILENT_BEATS,
    SITE_BEAT_SECONDS,
    FromCampus,
    FromSite,
    SiteHello,
    ToSite,
    Witness,
)
from tidepool.net.channel import LARGE_FRAME_BYTES, Channel, accept
from tidepool.net.http import require_member
from tidepool.net.identity import Identity, Role
from tidepool.node.version import too_old

PATH = "/site"
DOUBTFUL_SECONDS = 1.0

log = logging.getLogger(__name__)


async def serve_site(leadership: Leadership, echo: Echo, request: web.Request) -> web.StreamResponse:
    peer = require_member(request, Role.SITE)
    commit_loop = await leadership.coming_commit_loop()
    await commit_loop.call(partial(_admit, peer))
    if not commit_loop.is_trusted:  # it will be heard and sent away, and would be back at once
        await asyncio.sleep(DOUBTFUL_SECONDS)
    async with accept(request, FromSite, LARGE_FRAME_BYTES) as channel:
        await _Link(commit_loop, channel, echo).run()
    if commit_loop.is_trusted:
        log.info("Controller %s is gone: %s", peer.name, channel.reason)
    return channel.response


class _Link:
    def __init__(self, commit_loop: CommitLoop, channel: Channel[FromSite, ToSite], echo: Echo) -> None:
        self._echo = echo
        self._commit_loop = commit_loop
        self._channel = channel
        self._id: LinkId | None = None
        self._beats_unheard = 0
        self._shown: Stamp | None = None

    async def run(self) -> None:
        if self._commit_loop.long_steps.longest:  # the answer to its hello may be the next
            self._send_beat()
        try:
            await first_of(self._listen(), self._beat())
        except TidepoolError as error:
            if error.code is Code.CONFLICT:  # it would be back at once
                await asyncio.sleep(DOUBTFUL_SECONDS)
            self._channel.close(error.message)
        finally:
            self._echo.channels.discard(self._channel)
            if self._id is not None and not self._commit_loop.over:
                del self._commit_loop.links[self._id]
                self._commit_loop.apply(partial(_disconnect, self._id))

    async def _listen(self) -> None:
        self._channel.on_life(self._heard)
        taken = 0
        async for message in self._channel:
            for part in slices_of(message) if isinstance(message, FromCampus) else [message]:
                if taken >= SLICE_ITEMS:  # frames that have already arrived are read without a pause
                    taken = 0
                    await asyncio.sleep(0)
                taken += len(part.items) if isinstance(part, FromCampus) else 0
                self._commit_loop.apply(partial(self._take, part))
                self._heard()

    def _heard(self) -> None:
        self._beats_unheard = 0
        if self._id is not None:
            self._echo.heard()

    def _take(self, message: FromSite, core: BrokerCore) -> None:
        match message:
            case SiteHello(lacks_list=None):  # which every controller has filled in since 0.5.1
                log.warning("%s", refusal := too_old(self._channel.peer.name))
                raise TidepoolError(Code.CONFLICT, refusal)
            case SiteHello() if self._id is None:
                self._id = core.sites.connect(self._channel.peer.name, message)
                self._commit_loop.links[self._id] = self._channel
                self._echo.channels.add(self._channel)
                self._show_stamp()
                if self._commit_loop.is_trusted:
                    log.info("Controller %s has connected", self._channel.peer.name)
            case FromCampus() if self._id is not None:
                core.sites.receive(self._id, message)
            case Beat() if self._id is not None:
                pass
            case _:
                self._channel.close("a connection starts with one hello, and has no other")

    async def _beat(self) -> None:
        while self._beats_unheard <= SILENT_BEATS:
            await asyncio.sleep(SITE_BEAT_SECONDS)
            self._beats_unheard += 1
            self._send_beat()
            self._show_stamp()
        self._channel.abort("it has gone silent")

    def _send_beat(self) -> None:
        """After a long step, it asks for twice as much patience as that would have needed."""
        every = max(SITE_BEAT_SECONDS, 2 * self._commit_loop.long_steps.longest / SILENT_BEATS)
        self._channel.send(Beat(every, wants_answer=False))

    def _show_stamp(self) -> None:
        """Many writes, such as a queued job's, lead to no order that could carry their stamp (rule 15)."""
        stamp = self._commit_loop.stamp
        if stamp and stamp != self._shown and self._id is not None and self._commit_loop.is_trusted:
            self._shown = stamp
            self._channel.send(Witness(stamp))


def _admit(peer: Identity, core: BrokerCore) -> None:
    core.sites.recognise(peer.name, peer.campus)
    core.require_running()
    core.members.require(peer.name, Role.SITE)


def _disconnect(link: LinkId, core: BrokerCore) -> None:
    core.sites.disconnect(link)
