"""Asks a runner for its uncommitted output. Nothing is decided or stored, so the core has no part in it."""

import asyncio
import secrets
from typing import Any

from msgspec.structs import replace

from tidepool.model.host_messages import AskTail, Tail
from tidepool.model.ids import CampusName, HostName
from tidepool.model.job import JobRecord, Stream
from tidepool.model.site_messages import FromCampus, Heard, Tell, ToCampus, ToSite
from tidepool.net.channel import Channel

ANSWER_SECONDS = 1.5


class Tails:
    def __init__(self) -> None:
        self._envelopes: dict[CampusName, tuple[Channel[Any, ToSite], ToCampus]] = {}
        self._questions: dict[tuple[HostName, str], asyncio.Future[Tail]] = {}

    def note_route(self, channel: Channel[Any, ToSite], sent: ToCampus) -> None:
        self._envelopes[sent.campus] = channel, replace(sent, items=())

    async def ask(self, record: JobRecord, stream: Stream, after: int) -> Tail | None:
        if record.runner is None or record.campus not in self._envelopes:
            return None
        channel, envelope = self._envelopes[record.campus]
        question = AskTail(record.id, secrets.token_hex(8), record.runner.epoch, stream, after)
        key = record.runner.host, question.id
        self._questions[key] = asyncio.get_running_loop().create_future()
        channel.send(replace(envelope, items=(Tell(record.runner.host, question),)))
        try:
            return await asyncio.wait_for(self._questions[key], ANSWER_SECONDS)
        except TimeoutError:
            return None
        finally:
            del self._questions[key]

    def take_answers(self, message: FromCampus) -> FromCampus:
        """Returns the rest of the message."""
        rest = []
        for item in message.items:
            if isinstance(item, Heard) and isinstance(item.report, Tail):
                waiter = self._questions.get((item.host, item.report.id))
                if waiter and not waiter.done():
                    waiter.set_result(item.report)
            else:
                rest.append(item)
        return replace(message, items=tuple(rest))
