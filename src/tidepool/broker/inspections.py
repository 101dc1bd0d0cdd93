"""The leader's questions to runners. All who ask the same thing share one question and its answer."""

import asyncio
import heapq
import secrets
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias

import msgspec
from msgspec.structs import replace

from tidepool.model.errors import Code, TidepoolError
from tidepool.model.host_messages import Inspect, Inspected
from tidepool.model.ids import JobId, UserName
from tidepool.model.job import JobRecord
from tidepool.model.live import MAX_ANSWER_BYTES, OLDEST_USE_SECONDS, Answer, Question

WAIT_SECONDS = 1.0  # well within a client's patience with a silent broker
OPEN_SECONDS = 3.0  # a late answer still serves the next to ask
USE_KEPT_SECONDS = 2.0
FILES_KEPT_SECONDS = 0.25
# Answers share the controllers' links with saves and restores, so each user gets only so much of those.
BYTES_A_SECOND = 8 << 20
LEAST_CHARGE = 16 << 10
FOLLOWERS_A_SECOND = 100  # take under a fifth of the leader's core
FOLLOWING_SECONDS = (0.5, 5.0)

_Key: TypeAlias = tuple[JobId, int, Question]
_decode = msgspec.msgpack.Decoder(Answer).decode


@dataclass
class _Asked:
    key: _Key
    at: float
    answer: asyncio.Future[Answer]
    expiry: asyncio.TimerHandle
    settle: Callable[[int], None]  # is told the answer's size


class Inspections:
    def __init__(self) -> None:
        self._by_key: dict[_Key, _Asked] = {}
        self._by_id: dict[str, _Asked] = {}
        self._followers: list[float] = []  # a heap, of when each is expected back
        self._second, self._charged = 0, Counter[UserName]()

    async def ask(
        self, record: JobRecord, question: Question, send: Callable[[Inspect], None], *, is_patient: bool
    ) -> Answer | None:
        """None if the runner is silent. Only a patient caller waits for one that is already late."""
        key = (record.id, record.epoch, question)
        asked = self._by_key.get(key) or self._send(key, record.user, send)
        seconds = WAIT_SECONDS if is_patient else asked.at + WAIT_SECONDS - time.monotonic()
        if seconds > 0 and not asked.answer.done():
            await asyncio.wait([asked.answer], timeout=seconds)
        if not asked.answer.done():
            return None
        part = (answer := asked.answer.result()).file
        if part and part.offset + len(part.data) >= part.size:
            return Answer(file=replace(part, ask_again_in=self.pause_for_follower()))
        return answer

    def hear(self, inspected: Inspected) -> None:
        asked = self._by_id.get(inspected.id)
        if asked is None or asked.key[0] != inspected.job or asked.answer.done():
            return
        try:
            answer = _decode(inspected.answer)
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            return  # a host's nonsense must not end the leader's term
        asked.answer.set_result(answer)
        asked.settle(len(inspected.answer))
        asked.expiry.cancel()
        seen = answer.processes
        kept = min(USE_KEPT_SECONDS, OLDEST_USE_SECONDS - seen.averaged_over) if seen else FILES_KEPT_SECONDS
        asyncio.get_running_loop().call_later(kept, self._forget, inspected.id)

    def pause_for_follower(self) -> float:
        now, (least, most) = time.monotonic(), FOLLOWING_SECONDS
        while self._followers and self._followers[0] < now:
            heapq.heappop(self._followers)
        seconds = min(max(len(self._followers) / FOLLOWERS_A_SECOND, least), most)
        heapq.heappush(self._followers, now + seconds)
        return seconds

    def _send(self, key: _Key, user: UserName, send: Callable[[Inspect], None]) -> _Asked:
        (job, epoch, question), now, name = key, time.monotonic(), secrets.token_hex(8)
        settle = self._charge(user, now, MAX_ANSWER_BYTES if question.file or question.folder else 0)
        send(Inspect(job, name, epoch, question))
        loop = asyncio.get_running_loop()
        expiry = loop.call_later(OPEN_SECONDS, self._forget, name)
        asked = self._by_key[key] = self._by_id[name] = _Asked(key, now, loop.create_future(), expiry, settle)
        return asked

    def _charge(self, user: UserName, now: float, expected: int) -> Callable[[int], None]:
        if int(now) != self._second:
            self._second, self._charged = int(now), Counter()
        charged = self._charged
        if charged[user] >= BYTES_A_SECOND:
            raise TidepoolError(Code.OVERLOADED, "Your jobs' hosts are being asked too much. Try again soon.")
        charged[user] += LEAST_CHARGE + expected
        return lambda size: charged.update({user: size - expected})

    def _forget(self, name: str) -> None:
        del self._by_key[self._by_id.pop(name).key]
